package intent

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const denyAll = `type: rule_put, tenant: acme, rule: {name: deny-all, network: web, direction: ingress, priority: 1, action: deny}`

func (f *fixture) addRulesWithRemoteNetwork(remoteName string) {
	var operations []string
	for index := range 2000 {
		operations = append(operations, formatNetworkRulePut(fmt.Sprint("rule-", index), "web")+", remote_network_name: "+remoteName)
	}
	f.commit(operations...)
}

// The proposing replica may have estimated the batch before the rules were committed.
func TestApplyBoundsTheBatchOfATenant(t *testing.T) {
	for level, expectedCode := range map[int]ErrorCode{Level2: CodeNotFound, Level3: CodeRateLimited, Level4: CodeRateLimited} {
		f := newFixtureAtLevel(t, level).createTenantActor("acme")
		f.addRulesWithRemoteNetwork("db")
		sessionID := f.ApplyEntry(&Command{Actor: f.actor, SessionNonce: "nonce"}, f.Apply).(string)
		transaction := BatchTransaction{
			Operations: f.newCommand("", `type: network_delete, tenant: acme, name: db`, denyAll, `type: rule_delete, tenant: acme, name: absent`).Operations,
		}
		batch := &Batch{SessionID: sessionID, Sequence: 1, Transactions: slices.Repeat([]BatchTransaction{transaction}, 20)}
		outcomes := f.commitBatch(Command{Batch: batch})
		require.Equal(t, CodeNotFound, outcomes[0].Rejection.Code)
		require.Equal(t, expectedCode, outcomes[19].Rejection.Code)
	}
}

func TestRulesOfADeletedRemoteNetworkAreIndexedOnce(t *testing.T) {
	f := newFixture(t).createTenantActor("acme")
	f.addRulesWithRemoteNetwork("db")
	f.commit(`type: network_delete, tenant: acme, name: db`)
	f.commit(denyAll)
	before := f.GetWork()
	f.commit(`type: rule_delete, tenant: acme, name: rule-0`, denyAll)
	require.Less(t, f.GetWork()-before, Work(50_000))
}

func TestBudgetCountsThePeeringsOfADeletedNetwork(t *testing.T) {
	var requests []string
	for index := range 1000 {
		requests = append(requests, fmt.Sprint(`type: peering_request, tenant: acme, a: acme/db, b: absent/`, index))
	}
	for _, areRequestsInBatch := range []bool{false, true} {
		f := newFixture(t).createTenantActor("acme")
		if !areRequestsInBatch {
			f.commit(requests...)
		}
		budget, deletion := f.NewBatchBudget(f.actor), f.newCommand("", `type: network_delete, tenant: acme, name: db`).Operations
		if areRequestsInBatch {
			require.Nil(t, budget.AdmitTransaction(f.newCommand("", requests...).Operations))
		}
		for index := range 20 {
			require.Equal(t, index < 16, budget.AdmitTransaction(deletion) == nil, "deletion %d", index)
		}
	}
}

func TestBudgetCountsTheStoredGroupsOfAnUpdatedPort(t *testing.T) {
	var groups []string
	for index := range 256 {
		groups = append(groups, fmt.Sprint("group-", index))
	}
	regroup := `type: port_regroup, tenant: acme, name: p1, groups: [` + strings.Join(groups, ", ") + `]`
	for _, isRegroupInBatch := range []bool{false, true} {
		f := newFixture(t).createTenantActor("acme")
		if !isRegroupInBatch {
			f.commit(regroup)
		}
		budget, update := f.NewBatchBudget(f.actor), f.newCommand("", `type: port_update, tenant: acme, name: p1, disabled: true`).Operations
		if isRegroupInBatch {
			require.Nil(t, budget.AdmitTransaction(f.newCommand("", regroup).Operations))
		}
		require.Nil(t, budget.AdmitTransaction(update))
		require.NotNil(t, budget.AdmitTransaction(slices.Repeat(update, 1000)))
	}
}

// countAdmitted returns how many of 1,000 copies of a transaction fit into a batch that starts with firstOperations.
func (f *fixture) countAdmitted(firstOperations []string, operations ...string) (count int) {
	budget, transaction := f.NewBatchBudget(f.actor), f.newCommand("", operations...).Operations
	require.Nil(f.t, budget.AdmitTransaction(f.newCommand("", firstOperations...).Operations))
	for count < 1000 && budget.AdmitTransaction(transaction) == nil {
		count++
	}
	return count
}

func listSpokeCreations(count int) (operations []string) {
	for index := range count {
		operations = append(operations, fmt.Sprintf("type: network_create, tenant: acme, network: {name: spoke%d, cidr: 198.18.%[1]d.0/24}", index),
			fmt.Sprint("type: peering_create, tenant: acme, a: acme/web, b: acme/spoke", index))
	}
	return operations
}

func TestBudgetCountsTheDeletedNetworksThatAMovedRuleAwaits(t *testing.T) {
	const roundCount, spokeCount = 60, 50
	f := newFixture(t).createTenantActor("acme")
	var deletions []string
	for index := range spokeCount {
		deletions = append(deletions, fmt.Sprint("type: network_delete, tenant: acme, name: spoke", index))
	}
	for range roundCount {
		f.commit(listSpokeCreations(spokeCount)...)
		f.commit(deletions...)
	}
	update, move := formatNetworkRulePut("moved", "web"), formatNetworkRulePut("moved", "db")
	assert.Equal(t, 1000, f.countAdmitted(nil, update), "a new rule")
	assert.Less(t, f.countAdmitted([]string{move}, update), 200, "a rule that the batch creates and moves")
	f.commit(update)
	assert.Equal(t, 1000, f.countAdmitted(nil, update), "a rule that never moved")
	assert.Less(t, f.countAdmitted([]string{move}, update), 200, "a rule that the batch moves")
	f.commit(move)
	assert.Less(t, f.countAdmitted(nil, move), 200, "a rule that has moved")
	before := f.GetWork()
	f.commit(move)
	assert.Greater(t, f.GetWork()-before, roundCount*spokeCount*workPerStep)
}

func TestBudgetCountsTheSpanOfEachFurtherNetwork(t *testing.T) {
	const spokeCount = 24
	var inOneNetwork, inEachNetwork []string
	for index := range spokeCount {
		inOneNetwork = append(inOneNetwork, formatNetworkRulePut(fmt.Sprint("rule-", index), "spoke0"))
		inEachNetwork = append(inEachNetwork, formatNetworkRulePut(fmt.Sprint("rule-", index), fmt.Sprint("spoke", index)))
	}
	f, creations := newFixture(t).createTenantActor("acme"), listSpokeCreations(spokeCount)
	assert.Less(t, f.countAdmitted(creations, inEachNetwork...), 30, "networks that the batch peers")
	f.commit(creations...)
	assert.Less(t, f.countAdmitted(nil, inEachNetwork...), 30, "peered networks")
	assert.Equal(t, 1000, f.countAdmitted(nil, inOneNetwork...), "one peered network")
	for index := range spokeCount {
		f.commit(fmt.Sprint("type: peering_delete, tenant: acme, a: acme/web, b: acme/spoke", index))
	}
	assert.Equal(t, 1000, f.countAdmitted(nil, inEachNetwork...), "networks without hosts")
}

func TestApplyCountsWhatTheTransactionsOfABatchHaveDone(t *testing.T) {
	var groups, requests, deletions []string
	for index := range 1000 {
		groups = append(groups, fmt.Sprint("a-long-group-", index))
		requests = append(requests, fmt.Sprint(`type: peering_request, tenant: acme, a: acme/db, b: absent/`, index))
		deletions = append(deletions, fmt.Sprint("type: network_delete, tenant: acme, name: spoke", index))
	}
	const update, failure = `type: port_update, tenant: acme, name: p1, disabled: true`, `type: rule_delete, tenant: acme, name: absent`
	spokeCycle := slices.Concat(listSpokeCreations(50), deletions[:50])
	for name, test := range map[string]struct {
		setup, transaction []string
		isBounded          bool
	}{
		"ordinary writes":      {nil, []string{update, denyAll}, false},
		"rolled back peerings": {requests, []string{`type: network_delete, tenant: acme, name: db`, failure}, true},
		"stored groups": {
			[]string{`type: port_regroup, tenant: acme, name: p1, groups: [` + strings.Join(groups[:250], ", ") + `]`}, []string{update, update}, true,
		},
		"deleted networks that a moved rule awaits": {
			slices.Repeat(spokeCycle, 20), []string{formatNetworkRulePut("moved", "web"), formatNetworkRulePut("moved", "db")}, true,
		},
	} {
		f := newFixture(t).createTenantActor("acme")
		for operations := range slices.Chunk(test.setup, 50) {
			f.commit(operations...)
		}
		transactions := slices.Repeat([]BatchTransaction{{Operations: f.newCommand("", test.transaction...).Operations}}, 1000)
		outcomes := f.commitBatch(Command{Time: testTime, Batch: &Batch{SessionID: f.openSession(), Sequence: 1, Transactions: transactions}})
		assert.Equal(t, test.isBounded, outcomes[999].Rejection != nil && outcomes[999].Rejection.Code == CodeRateLimited, name)
	}
}

func TestCountedCostDoesNotRevealTheSizeOfAPeer(t *testing.T) {
	measureAcceptance := func(portCount int) int {
		f := newFixture(t)
		for index := range portCount {
			f.commit(fmt.Sprintf(`type: port_create, tenant: globex, port: {name: p%d, network: web, host: h2}`, index))
		}
		f.commit(globexToAcme + "peering_request")
		acme := f.createTenantActor("acme")
		before := f.countedCost
		acme.commit(acmeToGlobex + "peering_accept")
		return f.countedCost - before
	}
	require.Equal(t, foreignNetworkCost, measureAcceptance(0))
	require.Equal(t, foreignNetworkCost, measureAcceptance(100))
}
