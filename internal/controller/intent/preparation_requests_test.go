package intent

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

// measureApplierShare commits 200 new ports and lastOperation. It returns the applier's work as a share of the preparation's.
func (f *fixture) measureApplierShare(lastOperation string) float64 {
	var operations []string
	for index := range 200 {
		operations = append(operations, formatPortCreation(fmt.Sprint("name: port", index)))
	}
	command := f.newCommand("", append(operations, lastOperation)...)
	f.reserveIDs(f.GetMissingReservation(command))
	fork := f.ForkForTransaction(command)
	fork.Prepare(command)
	previousWork := f.GetWork()
	_, err := f.Apply(command)
	require.NoError(f.t, err)
	return float64(f.GetWork()-previousWork) / float64(fork.GetWork())
}

const maxApplierShare = 0.2

func TestPeeringRequestKeepsLargeTransactionOffTheApplier(t *testing.T) {
	for _, target := range []string{"globex/web", "globex/absent", "absent/web"} {
		acme := newFixture(t).createTenantActor("acme")
		require.Less(t, acme.measureApplierShare("type: peering_request, tenant: acme, a: acme/web, b: "+target), maxApplierShare, target)
	}
}

func TestPeeringAcceptanceKeepsLargeTransactionOffTheApplier(t *testing.T) {
	f := newFixture(t)
	f.commit("type: peering_request, tenant: globex, a: globex/web, b: acme/web")
	share := f.createTenantActor("acme").measureApplierShare("type: peering_accept, tenant: acme, a: acme/web, b: globex/web")
	testutil.ExpectKnownBug(t, "noisy-tenants", share < maxApplierShare)
}

// generateRequestOperations returns operations of tenant that concern its peerings with other.
func generateRequestOperations(random *rand.Rand, tenant, other string) (operations []string) {
	for range 1 + random.IntN(2) {
		network := random.IntN(2)
		peering := fmt.Sprintf("a: %s/n%d, b: %s/n%d, type: peering_", tenant, network, other, random.IntN(2))
		choices := []string{
			peering + "request", peering + "request", peering + "delete", peering + "delete", peering + "accept", peering + "create",
			fmt.Sprintf("type: network_create, network: {name: n%d, cidr: 10.%d.0.0/24}", network, random.IntN(256)),
			fmt.Sprintf("type: network_delete, name: n%d", network),
		}
		operations = append(operations, "tenant: "+tenant+", "+choices[random.IntN(len(choices))])
	}
	return operations
}

func TestPreparedPeeringRequestsEqualSerialOnes(t *testing.T) {
	for _, level := range []int{Level2, Level3} {
		random, actual, expected := rand.New(rand.NewPCG(uint64(level), 0)), newFixtureAtLevel(t, level), newFixtureAtLevel(t, level)
		tenants, installedCount := []string{"acme", "globex"}, 0
		senders := mapSlice(tenants, actual.createTenantActor)
		mapSlice(tenants, expected.createTenantActor)
		applyToBoth := func(command *Command) {
			serial := *command
			serial.preparation = nil
			expectedResult, expectedError := expected.Apply(&serial)
			actualResult, actualError := actual.Apply(command)
			require.Equal(t, []any{expectedResult, expectedError}, []any{actualResult, actualError})
		}
		for step := 1; step <= 2000; step++ {
			var commands [2]*Command
			for index := range commands {
				side := random.IntN(2)
				sender := []*fixture{senders[side], actual}[random.IntN(2)]
				command := sender.newCommand("", generateRequestOperations(random, tenants[side], tenants[1-side])...)
				if reservation := actual.GetMissingReservation(command); reservation != nil {
					applyToBoth(&Command{Reservation: reservation})
				}
				actual.ForkForTransaction(command).Prepare(command)
				commands[index] = command
			}
			for _, command := range commands {
				if p := command.preparation; p != nil && p.rejection == nil && len(p.fork.fork.targets.ids) > 0 && !actual.IsPreparationOutdated(command) {
					installedCount++
				}
				applyToBoth(command)
			}
			if step%40 == 0 {
				require.Equal(t, dumpState(expected.State), dumpState(actual.State))
			}
		}
		require.Equal(t, dumpState(reloadState(t, actual.State)), dumpState(actual.State))
		require.Greater(t, installedCount, 100)
	}
}
