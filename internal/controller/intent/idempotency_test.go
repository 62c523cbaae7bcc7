package intent

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent/idempotency"
	"norvale.example/fabric/internal/controller/intent/storedpb"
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
		require.InEpsilon(t, idempotency.TargetKeyWeight, f.keyedResults.GetWeight(), 0.001)
	}
}

func TestOwnerWithTooManyYoungKeysIsRefused(t *testing.T) {
	f := newFixture(t)
	acme := f.createTenantActor("acme")
	first := acme.commitWithKey("first", regroupPort)
	f.loadRejection(f.getKeyOwner(acme.actor, nil), idempotency.MaxOwnerKeyWeight, f.GetNextKeySequence())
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

// loadRejection stores a rejection of the given weight for owner, as if a snapshot had it.
func (f *fixture) loadRejection(owner uint64, weight int32, sequence uint64) {
	require.NoError(f.t, f.keyedResults.LoadResult(&storedpb.KeyedResult{
		Owner: owner, KeyHash: sequence, Sequence: sequence, IsShared: true, UnixMilliseconds: testTime.UnixMilli(),
		Rejection: &storedpb.Rejection{Code: string(CodeInvalid)}, RejectionWeight: weight,
	}))
}

const unrelatedKeyOwner = 1 << 40

// skipKeySequences has the effect of idempotency.MinKeyCount keys of another owner.
func (f *fixture) skipKeySequences() {
	f.loadRejection(unrelatedKeyOwner, 1, f.GetNextKeySequence()+idempotency.MinKeyCount-1)
}

// exhaustRejections makes the rejections of another owner reach the limit of the store.
func (f *fixture) exhaustRejections() {
	f.loadRejection(unrelatedKeyOwner, idempotency.MaxRejectionWeight, f.GetNextKeySequence())
}
