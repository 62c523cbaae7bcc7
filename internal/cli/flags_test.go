package cli_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

func TestZeroWaitDoesNotSelectTheTimeout(t *testing.T) {
	testutil.Simulate(t, testZeroWaitDoesNotSelectTheTimeout)
}

func testZeroWaitDoesNotSelectTheTimeout(t *testing.T) {
	f := newFixtureWithTenants(t)
	f.requireFailure("negative", putRule+"allow --wait=-1s")
	f.requireSuccess("host create stopped --tunnel-address 192.0.2.1")
	ctx, cancel := context.WithTimeout(t.Context(), testutil.Timeout)
	defer cancel()
	command, _ := f.newCommand("port create vm -t acme --network web --host stopped --wait=0s --timeout 1h")
	require.ErrorContains(t, command.ExecuteContext(ctx), "is committed")
	require.NoError(t, ctx.Err())
}

func TestTokenListIsFilteredByTenant(t *testing.T) {
	testutil.Simulate(t, testTokenListIsFilteredByTenant)
}

func testTokenListIsFilteredByTenant(t *testing.T) {
	f := newFixtureWithTenants(t)
	f.requireSuccess("token create acme-ci --role tenant -t acme")
	f.requireSuccess("token create globex-ci --role tenant -t globex")
	output := f.requireSuccess("token list -t acme")
	require.Contains(t, output, "acme-ci")
	require.NotRegexp(t, "globex|administrator", output)
	require.Contains(t, f.requireSuccess("token list"), "globex-ci")
	f.requireFailure("HTTP 404", "token list -t absent")
}

func TestHistoryRejectsBeforeZero(t *testing.T) {
	testutil.Simulate(t, testHistoryRejectsBeforeZero)
}

func testHistoryRejectsBeforeZero(t *testing.T) {
	newFixture(t, 1).requireFailure("invalid --before 0", "history --before 0")
}
