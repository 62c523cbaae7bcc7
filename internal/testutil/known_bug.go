package testutil

import "testing"

// ExpectKnownBug is the last assertion of a test that shows the open bug journal/bugs/NAME.md. isPromiseKept is
// expected to be false. The test fails if it is true, so a fix must turn the call into an ordinary assertion.
func ExpectKnownBug(t testing.TB, name string, isPromiseKept bool) {
	t.Helper()
	if isPromiseKept {
		t.Fatalf("the open bug %q did not occur: if it is fixed, assert the promise and remove it from the known issues", name)
	}
	t.Logf("expected failure: %s", name)
}
