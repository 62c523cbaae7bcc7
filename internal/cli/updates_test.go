package cli_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
)

// runConcurrently is requireSuccess for another goroutine than the test's.
func (f *fixture) runConcurrently(commandLine string) {
	_, err := f.executeCommand(commandLine, "")
	assert.NoError(f.t, err, commandLine)
}

func TestSetQuotaKeepsConcurrentChange(t *testing.T) {
	testutil.Simulate(t, testSetQuotaKeepsConcurrentChange)
}

func testSetQuotaKeepsConcurrentChange(t *testing.T) {
	f := newFixture(t, 1)
	f.requireSuccess("tenant create acme")
	changeRate := sync.OnceFunc(func() { f.runConcurrently("tenant set-quota acme --changes-per-second 7") })
	f.interceptWrites(func(client.Transaction) *client.Problem {
		changeRate()
		return nil
	}).requireSuccess("tenant set-quota acme --max-ports 9")
	tenant, err := f.Client.GetTenant(t.Context(), "acme")
	require.NoError(t, err)
	require.Equal(t, []int{9, 7}, []int{tenant.Quota.MaxPorts, tenant.Quota.ChangesPerSecond})
}

func TestBusyTenantCannotBlockSetQuota(t *testing.T) {
	testutil.Simulate(t, testBusyTenantCannotBlockSetQuota)
}

func testBusyTenantCannotBlockSetQuota(t *testing.T) {
	f := newFixture(t, 1)
	f.requireSuccess("tenant create acme --network web=10.0.0.0/24")
	f.interceptWrites(func(client.Transaction) *client.Problem {
		f.runConcurrently("network update web -t acme --mtu 1400")
		return nil
	}).requireSuccess("tenant set-quota acme --changes-per-second 1")
}

func TestRepeatedUpdateReturnsItsFirstResult(t *testing.T) {
	testutil.Simulate(t, testRepeatedUpdateReturnsItsFirstResult)
}

func testRepeatedUpdateReturnsItsFirstResult(t *testing.T) {
	f := newFixture(t, 1)
	f.requireSuccess("tenant create acme --network web=10.0.0.0/24")
	f.requireSuccess("port create vm -t acme --network web")
	for index, test := range []struct{ update, flag, otherFlag, get string }{
		{"tenant set-quota acme", "--max-ports", "--max-rules=77", "tenant get acme"},
		{"network update web -t acme", "--mtu", "--dns-servers=192.0.2.77", "network get web -t acme"},
		{"port set-limits vm -t acme", "--bits-per-second", "--packets-per-second=77", "port get vm -t acme"},
	} {
		keyed := fmt.Sprintf("%s --idempotency-key key-%d %s=", test.update, index, test.flag)
		expected := f.requireSuccess(keyed + "1400")
		f.requireSuccess(test.update + " " + test.otherFlag)
		require.Equal(t, expected, f.requireSuccess(keyed+"1400"))
		f.requireFailure("HTTP 422", keyed+"1300")
		require.Regexp(t, `1400.*77`, f.requireSuccess(test.get))
	}
}

func TestRepeatedRulePutReturnsItsFirstResultAfterUnpeering(t *testing.T) {
	testutil.Simulate(t, testRepeatedRulePutReturnsItsFirstResultAfterUnpeering)
}

func testRepeatedRulePutReturnsItsFirstResultAfterUnpeering(t *testing.T) {
	f := newFixtureWithTenants(t)
	f.requireSuccess("peering create acme/web globex/web")
	const keyed = putRule + "allow --remote-network globex/web --idempotency-key key"
	expected := f.requireSuccess(keyed)
	f.requireSuccess("peering delete globex/web acme/web")
	require.Equal(t, expected, f.requireSuccess(keyed))
}

func TestUpdateWithoutFlagsIsRefused(t *testing.T) {
	testutil.Simulate(t, testUpdateWithoutFlagsIsRefused)
}

func testUpdateWithoutFlagsIsRefused(t *testing.T) {
	f := newFixture(t, 1)
	f.requireSuccess("tenant create acme")
	f.requireSuccess("network create web -t acme --cidr 10.0.0.0/24")
	for _, commandLine := range []string{"network update web -t acme", "tenant set-quota acme"} {
		_, err := f.executeCommand(commandLine, "")
		assert.ErrorContains(t, err, "at least one of the flags", commandLine)
	}
}
