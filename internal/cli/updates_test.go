package cli_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
)

// runConcurrently is requireSuccess for another goroutine than the test's.
func (f *fixture) runConcurrently(commandLine string) {
	_, err := f.executeCommand(commandLine, "")
	assert.NoError(f.t, err, commandLine)
}

func TestSetQuotaKeepsConcurrentChange(t *testing.T) {
	for name, refusal := range map[string]*client.Problem{
		"level 3":         nil,
		"level 2":         {Status: http.StatusConflict, Detail: "the field update_fields requires feature level 3", Field: "update_fields"},
		"earlier release": {Status: http.StatusBadRequest, Detail: "update_fields: unknown field", Field: "update_fields"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.requireSuccess("tenant create acme")
			changeRate := sync.OnceFunc(func() { f.runConcurrently("tenant set-quota acme --changes-per-second 7") })
			f.interceptWrites(func(transaction client.Transaction) *client.Problem {
				if encoded, _ := json.Marshal(transaction); refusal != nil && bytes.Contains(encoded, []byte(refusal.Field)) {
					return refusal
				}
				changeRate()
				return nil
			}).requireSuccess("tenant set-quota acme --max-ports 9")
			tenant, err := f.Client.GetTenant(t.Context(), "acme")
			require.NoError(t, err)
			require.Equal(t, []int{9, 7}, []int{tenant.Quota.MaxPorts, tenant.Quota.ChangesPerSecond})
		})
	}
}

func TestBusyTenantCannotBlockSetQuota(t *testing.T) {
	f := newFixture(t, 1)
	f.requireSuccess("tenant create acme --network web=10.0.0.0/24")
	f.interceptWrites(func(client.Transaction) *client.Problem {
		f.runConcurrently("network update web -t acme --mtu 1400")
		return nil
	}).requireSuccess("tenant set-quota acme --changes-per-second 1")
}

func TestRepeatedUpdateReturnsItsFirstResult(t *testing.T) {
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

func TestBusyTenantCannotBlockSetQuotaBelowLevel3(t *testing.T) {
	f := newFixture(t, 1)
	f.requireSuccess("tenant create acme --network web=10.0.0.0/24")
	precedeWrites := func(commandLine string) *fixture {
		return f.interceptWrites(func(transaction client.Transaction) *client.Problem {
			if transaction.Operations[0].UpdateFields != nil {
				return &client.Problem{Status: http.StatusConflict, Detail: "the field update_fields requires feature level 3"}
			}
			f.runConcurrently(commandLine)
			return nil
		})
	}
	busy := precedeWrites("network update web -t acme --mtu 1400")
	busy.requireSuccess("tenant set-quota acme --max-ports 9")
	const keyed = "tenant set-quota acme --max-ports 8 --idempotency-key key"
	require.Equal(t, busy.requireSuccess(keyed), busy.requireSuccess(keyed))
	precedeWrites("tenant set-quota acme --max-rules 7").requireFailure("may have reverted", "tenant set-quota acme --max-ports 6")
}

func TestRepeatedRulePutReturnsItsFirstResultAfterUnpeering(t *testing.T) {
	f := newFixtureWithTenants(t)
	f.requireSuccess("peering create acme/web globex/web")
	const keyed = putRule + "allow --remote-network globex/web --idempotency-key key"
	expected := f.requireSuccess(keyed)
	f.requireSuccess("peering delete globex/web acme/web")
	require.Equal(t, expected, f.requireSuccess(keyed))
}
