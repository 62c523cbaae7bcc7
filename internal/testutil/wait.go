// Package testutil holds the helpers that tests of several packages share.
package testutil

import (
	"testing"
	"time"
)

// Timeout bounds every wait in a test. It detects a hang; it is not a speed requirement.
const Timeout = 60 * time.Second

const maxPollInterval = 50 * time.Millisecond

// WaitUntil polls condition on the calling goroutine, and fails the test after Timeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	deadline := time.Now().Add(Timeout)
	for interval := time.Millisecond; !condition(); interval = min(2*interval, maxPollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v while waiting until %s", Timeout, description)
		}
		time.Sleep(interval)
	}
}

// Receive returns the next value of channel, and fails the test after Timeout.
func Receive[T any](t testing.TB, channel <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(Timeout):
		t.Fatalf("timeout after %v while waiting for a value of type %T", Timeout, value)
	}
	return value
}
