package intent

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/apitypes"
)

func TestTransactionOfOnlyPeeringsIsPreparable(t *testing.T) {
	peering := apitypes.Operation{Type: apitypes.OperationPeeringCreate, Tenant: "acme", A: "acme/spoke", B: "acme/web"}
	require.True(t, newFixture(t).IsPreparable(SystemActor, slices.Repeat([]apitypes.Operation{peering}, 32)))
}

// generateSpanOperation returns an operation of one of two tenants that can change spans.
func generateSpanOperation(random *rand.Rand, tenants []string, side int) string {
	network := random.IntN(3)
	peering := fmt.Sprintf("a: %s/n%d, b: %s/n%d, type: peering_", tenants[side], network, tenants[random.IntN(2)], random.IntN(3))
	choices := []string{
		peering + "create", peering + "delete",
		fmt.Sprintf("type: network_create, network: {name: n%d, cidr: 10.%[1]d.%d.0/24}", network, side),
		fmt.Sprintf("type: network_delete, name: n%d", network),
		fmt.Sprintf("type: port_create, port: {name: p%d, network: n%d, host: h%d}", random.IntN(5), network, 1+random.IntN(4)),
		fmt.Sprintf("type: port_delete, name: p%d", random.IntN(5)),
	}
	return "tenant: " + tenants[side] + ", " + choices[random.IntN(len(choices))]
}

func TestPreparedSpansEqualSerialOnes(t *testing.T) {
	for _, level := range []int{Level2, Level3} {
		random, actual, expected := rand.New(rand.NewPCG(uint64(level), 0)), newFixtureAtLevel(t, level), newFixtureAtLevel(t, level)
		applyToBoth := func(command *Command) {
			serial := *command
			serial.preparation = nil
			expectedResult, expectedError := expected.Apply(&serial)
			actualResult, actualError := actual.Apply(command)
			require.Equal(t, []any{expectedResult, expectedError}, []any{actualResult, actualError})
		}
		generateCommand := func(side int) *Command {
			var operations []string
			for range 8 {
				operations = append(operations, generateSpanOperation(random, []string{"acme", "globex"}, side))
				if _, err := expected.DryRun(expected.newCommand("", operations...)); err != nil {
					operations = operations[:len(operations)-1]
				}
			}
			return actual.newCommand("", operations...)
		}
		countsByValidity := map[bool]int{}
		for range 600 {
			side := random.IntN(2)
			command := generateCommand(side)
			if reservation := actual.GetMissingReservation(command); reservation != nil {
				applyToBoth(&Command{Reservation: reservation})
			}
			if fork := actual.ForkForTransaction(command); fork != nil {
				fork.Prepare(command)
			}
			switch random.IntN(4) {
			case 0:
				applyToBoth(generateCommand(1 - side))
			case 1:
				applyToBoth(&Command{Prune: &Prune{FloorVersion: random.Uint64N(actual.Version() + 1)}})
			}
			if p := command.preparation; p != nil && p.rejection == nil && !actual.IsPreparationOutdated(command) {
				countsByValidity[p.transaction.preparedSpans.matchesState(actual.State)]++
			}
			applyToBoth(command)
			require.Equal(t, dumpState(expected.State), dumpState(actual.State))
		}
		require.Greater(t, countsByValidity[true], 200)
		require.Greater(t, countsByValidity[false], 10)
	}
}
