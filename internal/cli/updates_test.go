package cli_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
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

// precedeLevel2Writes returns a fixture that refuses update_fields, and calls precede before any other write.
func (f *fixture) precedeLevel2Writes(precede func()) *fixture {
	return f.interceptWrites(func(transaction client.Transaction) *client.Problem {
		if transaction.Operations[0].UpdateFields != nil {
			return &client.Problem{Status: http.StatusConflict, Detail: "the field update_fields requires feature level 3"}
		}
		precede()
		return nil
	})
}

func TestSetQuotaRevertsNothingBelowLevel3(t *testing.T) {
	f := newFixture(t, 1)
	f.requireSuccess("tenant create acme")
	var maxRules atomic.Int64
	contended := f.precedeLevel2Writes(func() { f.runConcurrently(fmt.Sprint("tenant set-quota acme --max-rules ", maxRules.Add(1))) })
	for _, flags := range []string{"--idempotency-key key", "--timeout 1s"} {
		_, commandErr := contended.executeCommand("tenant set-quota acme --max-ports 9 "+flags, "")
		tenant, err := f.Client.GetTenant(t.Context(), "acme")
		require.NoError(t, err)
		require.NotEqual(t, 9, tenant.Quota.MaxPorts, "%s: an outdated quota was written", flags)
		require.Error(t, commandErr, flags)
	}
}

func TestSetQuotaOfBusyTenantBelowLevel3(t *testing.T) {
	f := newFixture(t, 1)
	f.requireSuccess("tenant create acme --network web=10.0.0.0/24")
	busy := f.precedeLevel2Writes(func() { f.runConcurrently("network update web -t acme --mtu 1400") })
	complete := []string{"tenant set-quota acme --idempotency-key complete"}
	for field := range reflect.TypeFor[client.Quota]().Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		complete = append(complete, "--"+strings.ReplaceAll(name, "_", "-")+"=900")
	}
	commandLine := strings.Join(complete, " ")
	require.Equal(t, busy.requireSuccess(commandLine), busy.requireSuccess(commandLine))
	_, err := busy.executeCommand("tenant set-quota acme --max-ports 8 --idempotency-key partial", "")
	if err != nil {
		require.ErrorContains(t, err, "--max-rules")
	}
	testutil.ExpectKnownBug(t, "busy-tenant-blocks-set-quota", err == nil)
}

func TestRepeatedRulePutReturnsItsFirstResultAfterUnpeering(t *testing.T) {
	f := newFixtureWithTenants(t)
	f.requireSuccess("peering create acme/web globex/web")
	const keyed = putRule + "allow --remote-network globex/web --idempotency-key key"
	expected := f.requireSuccess(keyed)
	f.requireSuccess("peering delete globex/web acme/web")
	require.Equal(t, expected, f.requireSuccess(keyed))
}

func TestUpdateWithoutFlagsIsRefused(t *testing.T) {
	f := newFixture(t, 1)
	f.requireSuccess("tenant create acme")
	f.requireSuccess("network create web -t acme --cidr 10.0.0.0/24")
	for _, commandLine := range []string{"network update web -t acme", "tenant set-quota acme"} {
		_, err := f.executeCommand(commandLine, "")
		assert.ErrorContains(t, err, "at least one of the flags", commandLine)
	}
}
