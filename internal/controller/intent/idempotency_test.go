package intent

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent/collection"
)

const (
	putAllowRule    = `type: rule_put, tenant: acme, rule: {name: r, network: web, direction: ingress, priority: 1, action: allow}`
	deleteAllowRule = `type: rule_delete, tenant: acme, name: r`
)

func (f *fixture) commitWithKey(key string, operations ...string) Result {
	f.t.Helper()
	result, err := f.Apply(f.newCommand(key, operations...))
	require.NoError(f.t, err)
	return result
}

func TestFloodOfKeysDoesNotEvictKeysOfOtherTenants(t *testing.T) {
	for _, sharesToken := range []bool{false, true} {
		f := newFixtureAtLevel(t, Level2)
		acme, globex := f.createTenantActor("acme"), f.createTenantActor("globex")
		if sharesToken {
			acme = f.createActor("portal", "role: administrator")
			globex = acme
		}
		first := acme.commitWithKey("first", putAllowRule)
		acme.commit(deleteAllowRule)

		const requestCount = 400_000
		command := globex.newCommand("", `type: rule_delete, tenant: globex, name: absent`)
		for index := range requestCount {
			command.IdempotencyKey, command.Time = strconv.Itoa(index), testTime.Add(time.Duration(index)*time.Millisecond)
			_, _ = f.Apply(command)
		}
		require.Equal(t, Result{Version: first.Version}, acme.commitWithKey("first", putAllowRule))
		require.InEpsilon(t, targetKeyWeight, f.keyedResults.weight, 0.001)
	}
}

func TestKeyRetention(t *testing.T) {
	const owner, otherOwner = 1, 2
	for name, test := range map[string]struct {
		keyCount, laterKeyCount, addedWeight int
		ageSeconds                           int64
		isKept                               bool
	}{
		"young":                             {2000, minKeyCount, 0, keyRetentionSeconds, true},
		"old":                               {1, minKeyCount, 0, keyRetentionSeconds + 1, false},
		"among the latest after clock jump": {1, 0, 0, 1e6, true},
		"from a clock that was ahead":       {1, minKeyCount, 0, -1e6, false},
		"large owner, within the minimum":   {2000, minKeyCount, targetKeyWeight, minKeyRetentionSeconds, true},
		"large owner, beyond the minimum":   {2000, minKeyCount, targetKeyWeight, minKeyRetentionSeconds + 1, false},
		"among the newest of its owner":     {minOwnerKeyCount, minKeyCount, targetKeyWeight, keyRetentionSeconds, true},
	} {
		store := &NewState().keyedResults
		for key := range uint64(test.keyCount) {
			store.addResult(owner, keyedResult{keyRecord: keyRecord{keyHash: key, version: 1}})
		}
		store.lastSequence += uint64(test.laterKeyCount)
		store.weight += test.addedWeight
		collection.GetValue(&store.queues, owner).Weight += test.addedWeight
		for key := range uint64(4 * keySweepInterval) {
			require.True(t, store.reserveCapacity(otherOwner, expiryParameters{test.ageSeconds * 1000, Level2, ClockSteps{}}))
			store.addResult(otherOwner, keyedResult{keyRecord: keyRecord{keyHash: 1e9 + key, version: 1}})
		}
		require.Equal(t, test.isKept, store.findResult(0) != nil, name)
	}
}

func TestOwnerWithTooManyYoungKeysIsRefused(t *testing.T) {
	f := newFixture(t)
	acme := f.createTenantActor("acme")
	first := acme.commitWithKey("first", regroupPort)
	collection.GetValue(&f.keyedResults.queues, f.getKeyOwner(acme.actor, nil)).Weight = maxOwnerKeyWeight
	_, err := f.Apply(acme.newCommand("second", regroupPort))
	requireCode(t, CodeRateLimited, err)
	require.Equal(t, first.Version, acme.commitWithKey("first", regroupPort).Version)
	f.commitWithKey("second", regroupPort)
}

func TestRetryWithRotatedTokenReturnsFirstResult(t *testing.T) {
	for _, fields := range []string{"role: tenant, tenant: acme", "role: administrator"} {
		f := newFixture(t)
		former, current := f.createActor("former", fields), f.createActor("current", fields)
		expected := Result{Version: former.commitWithKey("key", putAllowRule).Version}
		f.commit(deleteAllowRule)
		require.Equal(t, expected, current.commitWithKey("key", putAllowRule))

		f.commit(`type: token_delete, name: former`)
		require.Equal(t, expected, current.commitWithKey("key", putAllowRule))
		_, err := f.Apply(current.newCommand("key", regroupPort))
		requireCode(t, CodeIdempotencyKeyReused, err)
		_, err = f.Apply(f.createTenantActor("globex").newCommand("key", putAllowRule))
		requireCode(t, CodeNotFound, err)

		_, err = f.Apply(former.newCommand("proposed before the revocation", regroupPort))
		requireCode(t, CodeUnauthenticated, err)
		require.NotNil(t, current.commitWithKey("proposed before the revocation", regroupPort).Change)
	}
}

func TestValidTokensMayUseOneKeyForDifferentOperations(t *testing.T) {
	f := newFixture(t)
	const fields = "role: tenant, tenant: acme"
	first, second, third := f.createActor("first", fields), f.createActor("second", fields), f.createActor("third", fields)
	firstVersion, secondVersion := first.commitWithKey("1", putAllowRule).Version, second.commitWithKey("1", regroupPort).Version
	require.Greater(t, secondVersion, firstVersion)
	*f.State = *reloadState(t, f.State)
	_, err := f.Apply(second.newCommand("1", deleteAllowRule))
	requireCode(t, CodeIdempotencyKeyReused, err)
	require.Equal(t, Result{Version: secondVersion}, third.commitWithKey("1", regroupPort))
	require.Equal(t, Result{Version: firstVersion}, third.commitWithKey("1", putAllowRule))
}
