package intent

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent/collection"
)

// measureApplierShare commits 200 new ports and lastOperations. It returns the applier's work as a share of the preparation's.
func (f *fixture) measureApplierShare(lastOperations ...string) float64 {
	var operations []string
	for index := range 200 {
		operations = append(operations, formatPortCreation(fmt.Sprint("name: port", index)))
	}
	command := f.newCommand("", append(operations, lastOperations...)...)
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
	const request = "type: peering_request, tenant: globex, a: globex/web, b: acme/spare"
	const acceptance = "type: peering_accept, tenant: acme, a: acme/spare, b: globex/web"
	const deletion = "type: peering_delete, tenant: acme, a: acme/spare, b: globex/web"
	const networkDeletion = "type: network_delete, tenant: acme, name: spare"
	const rule = "type: rule_put, tenant: acme, remote_network_name: globex/web, " +
		"rule: {name: peer, network: spare, direction: ingress, priority: 1, action: allow}"
	for name, test := range map[string]struct{ committed, prepared []string }{
		"acceptance":               {[]string{request}, []string{acceptance}},
		"rule before acceptance":   {[]string{request}, []string{rule, acceptance}},
		"declined request":         {[]string{request}, []string{deletion}},
		"deleted peering":          {[]string{request, acceptance}, []string{deletion}},
		"deleted peered network":   {[]string{request, acceptance}, []string{networkDeletion}},
		"deleted request's target": {[]string{request}, []string{networkDeletion}},
	} {
		f := newFixture(t)
		f.commit("type: network_create, tenant: acme, network: {name: spare, cidr: 10.9.0.0/24}")
		f.commit(test.committed...)
		require.Less(t, f.createTenantActor("acme").measureApplierShare(test.prepared...), maxApplierShare, name)
	}
}

func TestChangesOfSpansStayOffTheApplier(t *testing.T) {
	f := newFixture(t)
	var peerings []string
	for index := range 200 {
		f.commit(fmt.Sprintf("type: host_create, name: wide%d, tunnel_address: 198.51.100.%[1]d", 1+index),
			fmt.Sprintf("type: port_create, tenant: globex, port: {name: wide%d, network: web, host: wide%[1]d}", 1+index))
	}
	for index := range 90 {
		peerings = append(peerings, fmt.Sprintf("type: network_create, tenant: acme, network: {name: spoke%d, cidr: 198.18.%[1]d.0/24}", index),
			fmt.Sprintf("type: peering_create, tenant: acme, a: acme/spoke%d, b: globex/web", index))
	}
	require.Less(t, f.measureApplierShare(peerings...), maxApplierShare)
}

// generateRequestOperations returns operations of tenant that concern its peerings with other.
func generateRequestOperations(random *rand.Rand, tenant, other string) (operations []string) {
	for range 1 + random.IntN(3) {
		network := random.IntN(2)
		peering := fmt.Sprintf("a: %s/n%d, b: %s/n%d, type: peering_", tenant, network, other, random.IntN(2))
		creation := fmt.Sprintf("type: network_create, network: {name: n%d, cidr: 10.%d.0.0/24}", network, random.IntN(5))
		deletion := fmt.Sprintf("type: network_delete, name: n%d", network)
		choices := []string{
			peering + "request", peering + "request", peering + "delete", peering + "delete", peering + "accept", peering + "create",
			creation, deletion, deletion + ";" + creation, deletion + ";" + creation + ";" + peering + "create",
			peering + "delete;" + peering + "create",
			fmt.Sprintf("type: port_create, port: {name: bound, network: n%d, host: h%d}", network, 1+random.IntN(4)),
			"type: port_delete, name: bound",
			fmt.Sprintf("type: rule_put, remote_network_name: %s/n%d, rule: {name: peer, network: n%d, direction: ingress, priority: 1, action: allow}",
				other, random.IntN(2), network),
		}
		for operation := range strings.SplitSeq(choices[random.IntN(len(choices))], ";") {
			operations = append(operations, "tenant: "+tenant+", "+operation)
		}
	}
	return operations
}

func TestPreparedPeeringRequestsEqualSerialOnes(t *testing.T) {
	for _, level := range []int{Level2, Level3} {
		random, actual, expected := rand.New(rand.NewPCG(uint64(level), 0)), newFixtureAtLevel(t, level), newFixtureAtLevel(t, level)
		tenants, installedCount := []string{"acme", "globex", "initech"}, 0
		senders := collection.MapSlice(tenants, actual.createTenantActor)
		collection.MapSlice(tenants, expected.createTenantActor)
		applyToBoth := func(command *Command) {
			serial := *command
			serial.preparation = nil
			expectedResult, expectedError := expected.Apply(&serial)
			actualResult, actualError := actual.Apply(command)
			require.Equal(t, []any{expectedResult, expectedError}, []any{actualResult, actualError})
		}
		for step := 1; step <= 3000; step++ {
			var commands [3]*Command
			for index := range commands {
				side := random.IntN(3)
				sender := []*fixture{senders[side], actual}[random.IntN(2)]
				command := sender.newCommand("", generateRequestOperations(random, tenants[side], tenants[(side+1+random.IntN(2))%3])...)
				if reservation := actual.GetMissingReservation(command); reservation != nil {
					applyToBoth(&Command{Reservation: reservation})
				}
				actual.ForkForTransaction(command).Prepare(command)
				commands[index] = command
			}
			for _, command := range commands {
				if p := command.preparation; p != nil && p.rejection == nil && !actual.IsPreparationOutdated(command) && slices.ContainsFunc(
					p.transaction.networkChanges, func(change NetworkChange) bool { return p.fork.fork.targets.networks[change.NetworkID] != nil },
				) {
					installedCount++
				}
				applyToBoth(command)
			}
			if step%10 == 0 {
				require.Equal(t, dumpState(expected.State), dumpState(actual.State))
			}
		}
		require.Equal(t, dumpState(reloadState(t, actual.State)), dumpState(actual.State))
		require.Greater(t, installedCount, 100)
	}
}

func TestNewPeerOfTheTargetOutdatesOnlyAnActivation(t *testing.T) {
	for operationType, expected := range map[string]bool{"peering_create": true, "peering_request": false} {
		f := newFixture(t)
		command := f.newCommand("", "tenant: acme, a: acme/web, b: globex/web, type: "+operationType)
		f.reserveIDs(f.GetMissingReservation(command))
		require.NotNil(t, f.ForkForTransaction(command).Prepare(command))
		f.commit("type: peering_create, tenant: initech, a: initech/web, b: globex/web") // It overlaps acme/web.
		require.Equal(t, expected, f.IsPreparationOutdated(command), operationType)
	}
}
