package intent

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
)

// generateLongCommand returns a transaction whose operations name one tenant. Usually all of them are valid.
func generateLongCommand(t *testing.T, random *rand.Rand, state *State) Command {
	command := Command{Actor: SystemActor, Time: testTime, IdempotencyKey: fmt.Sprint(random.IntN(20_000))}
	if tokens := state.shared.tokens.Values(); len(tokens) > 0 && random.IntN(3) == 0 {
		command.Actor = state.getTokenActor(tokens[random.IntN(len(tokens))])
	}
	for range 1 + random.IntN(40) {
		var operation apitypes.Operation
		require.NoError(t, json.Unmarshal([]byte(generateTraceOperation(random)), &operation))
		if len(command.Operations) > 0 && operation.Tenant != command.Operations[0].Tenant {
			continue
		}
		if networks := state.shared.networks.Values(); operation.Rule != nil && len(networks) > 0 && random.IntN(2) == 0 {
			operation.Rule.RemoteNetwork = networks[random.IntN(len(networks))].ID
			if random.IntN(2) == 0 {
				operation.RemoteNetworkName = state.networksByID[operation.Rule.RemoteNetwork].getQualifiedName()
				operation.Rule.RemoteNetwork = 0
			}
		}
		if random.IntN(10) == 0 {
			operation.ExpectedVersion = new(state.Version() + 1)
		}
		extended := command
		extended.Operations = append(extended.Operations, operation)
		if _, err := state.DryRun(&extended); err == nil || random.IntN(30) == 0 {
			command = extended
		}
	}
	return command
}

func TestPreparedTransactionsEqualSerialOnes(t *testing.T) {
	var installedCount, outdatedCount int
	for seed := range uint64(4) {
		random, actual, expected := rand.New(rand.NewPCG(seed, 0)), NewState(), NewState()
		applyToBoth := func(command *Command) {
			serial := *command
			serial.preparation = nil
			expectedResult, expectedError := expected.Apply(&serial)
			actualResult, actualError := actual.Apply(command)
			require.Equal(t, expectedError, actualError)
			require.Equal(t, expectedResult, actualResult)
		}
		for step := 1; step <= 300; step++ {
			command := generateLongCommand(t, random, expected)
			if reservation := actual.GetMissingReservation(&command); reservation != nil && random.IntN(10) > 0 {
				applyToBoth(&Command{Reservation: reservation})
			}
			var preparer sync.WaitGroup
			if fork := actual.ForkForTransaction(&command); fork != nil {
				preparer.Go(func() { fork.Prepare(&command) })
			}
			applyToBoth(new(generateLongCommand(t, random, expected)))
			if tenant := actual.findOnlyTenant(&command); tenant != nil && random.IntN(10) == 0 {
				applyToBoth(&Command{Reservation: &Reservation{TenantID: tenant.ID, Count: 10}})
			}
			preparer.Wait()
			if actual.IsPreparationOutdated(&command) {
				outdatedCount++
			} else if command.preparation != nil && command.preparation.rejection == nil {
				installedCount++
			}
			applyToBoth(&command)
			if step%20 == 0 {
				require.Equal(t, dumpState(expected), dumpState(actual))
			}
		}
		require.Equal(t, dumpState(reloadState(t, actual)), dumpState(actual))
	}
	require.Greater(t, installedCount, 200)
	require.Greater(t, outdatedCount, 100)
}

func TestForkAnswersLikeItsOriginAtTheTimeOfTheFork(t *testing.T) {
	comparedCount := 0
	for _, level := range []int{Level1, Level2} {
		random, state := rand.New(rand.NewPCG(1, 0)), NewStateAtLevel(level)
		for range 700 {
			command := generateLongCommand(t, random, state)
			fork := state.ForkForTransaction(&command)
			if fork == nil {
				_, _ = state.Apply(&command)
				continue
			}
			readAnswers := func(s *State) []any {
				policy, policyError := s.GetPolicy(command.Actor, fork.fork.tenant.Name)
				groups, _, _ := s.ListGroups(command.Actor, fork.fork.tenant.Name, Page{})
				hosts, dryRunError := s.DryRun(&command)
				return []any{policy, policyError, groups, hosts, dryRunError}
			}
			expected := readAnswers(state)
			_, _ = state.Apply(&command)
			if actual := readAnswers(fork); !fork.IsInsufficient() {
				require.Equal(t, expected, actual)
				comparedCount++
			}
		}
	}
	require.Greater(t, comparedCount, 500)
}

func (f *fixture) prepareCommand(operations ...string) *Command {
	command := f.newCommand("", operations...)
	if reservation := f.GetMissingReservation(command); reservation != nil {
		f.reserveIDs(reservation)
	}
	require.NotNil(f.t, f.ForkForTransaction(command).Prepare(command))
	return command
}

func TestPreparationIsOutdatedOnlyByWhatItRead(t *testing.T) {
	for intervening, expected := range map[string]bool{
		`type: port_create, tenant: globex, port: {name: p, network: web, host: h2}`: false,
		`type: host_fence, name: h3`:           false,
		`type: host_fence, name: h2`:           true,
		`type: token_delete, name: portal`:     true,
		`type: tenant_delete, tenant: globex`:  true,
		`type: tenant_delete, tenant: initech`: false,
		regroupPort:                            true,
	} {
		f := newFixture(t)
		f.commit(acmeToGlobex+"peering_create", formatAllowRule("peer", "web")+", remote_network_name: globex/web")
		f.commit(acmeToGlobex + "peering_delete")
		f.createActor("other", "role: administrator")
		command := f.createActor("portal", "role: administrator").prepareCommand(formatPortCreation("name: p2, host: h2"),
			`type: rule_put, tenant: acme, rule: {name: r, network: web, direction: ingress, priority: 5, action: deny, `+
				`remote_cidr: 10.9.0.0/24}`)
		f.commit(intervening)
		require.Equal(t, expected, f.IsPreparationOutdated(command), intervening)
	}
}

func TestBatchPreparesAtMostTheFirstTransactionOfEachTenant(t *testing.T) {
	f := newFixture(t)
	for index := range minLargeWriteCount {
		rule := formatAllowRule(fmt.Sprint("r", index), "web")
		f.commit(rule, strings.Replace(rule, "acme", "globex", 1))
	}
	const deleteAcme, deleteGlobex = `type: network_delete, tenant: acme, name: web`, `type: network_delete, tenant: globex, name: web`
	listPrepared := func(sender *fixture, operations ...string) []string {
		entry := sender.newBatch("session", 1, operations...)
		entry.Actor = sender.actor
		return collection.MapSlice(entry.ListLargeTransactions(f.CountRules), func(command *Command) string { return command.Operations[0].Tenant })
	}
	require.Equal(t, []string{"acme", "globex"}, listPrepared(f, deleteAcme, deleteAcme, deleteGlobex, deleteGlobex))
	require.Equal(t, []string{"globex"}, listPrepared(f, regroupPort, deleteAcme, deleteGlobex))
	acme := f.createTenantActor("acme")
	require.Equal(t, []string{"acme"}, listPrepared(acme, deleteAcme, deleteAcme, deleteGlobex))
	require.Empty(t, listPrepared(acme, deleteGlobex), "the size of another tenant's network has no effect")
}

func TestRestoreDiscardsReservedIDs(t *testing.T) {
	f := newFixture(t)
	f.prepareCommand(formatPortCreation("name: p2"))
	lastReservedID := f.metadata.LastID
	f.AdvanceForRestore(testTime)
	f.commit(formatPortCreation("name: p2"))
	require.Greater(t, f.readPort("p2").ID, lastReservedID)
}

func FuzzDecompressBody(f *testing.F) {
	f.Add(compressBody(make([]byte, minCompressedBodySize)))
	f.Fuzz(func(t *testing.T, data []byte) {
		body, _ := decompressBody(data)
		require.LessOrEqual(t, len(body), maxSnappyRatio*len(data))
		expected := append(make([]byte, minCompressedBodySize), data...)
		actual, err := decompressBody(compressBody(expected))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}
