package model

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
)

// computeSpan derives the span from the ports alone.
func computeSpan(version uint64, n *Network) (span []int) {
	for _, network := range append([]*Network{n}, n.ListPeers(version)...) {
		for _, port := range network.ListPorts(version) {
			span = append(span, port.GetState(version).Host)
		}
	}
	slices.Sort(span)
	return slices.Compact(span)
}

func drawOperation(random *rand.Rand, hostNames []string) client.Operation {
	name, host := fmt.Sprint("port-", random.IntN(2*maxScannedKeyCount)), hostNames[random.IntN(len(hostNames))]
	a, b := random.IntN(3), 1+random.IntN(2)
	types := []string{
		client.OperationPortCreate, client.OperationPortDelete, client.OperationPortMove, client.OperationPeeringCreate, client.OperationPeeringDelete,
	}
	return client.Operation{
		Type: types[random.IntN(len(types))], Tenant: "t", Name: name, Host: host, A: fmt.Sprint("t/n", a), B: fmt.Sprint("t/n", (a+b)%3),
		Port: &client.Port{Name: name, Network: fmt.Sprint("n", a), Host: host},
	}
}

func TestSpansEqualThoseOfThePortsAtEveryVersion(t *testing.T) {
	random, hostNames := rand.New(rand.NewPCG(1, 2)), []string{"h0", "h1", "h2", "h3", "h4", "h5", "h6", "h7"}
	m := New(hostNames)
	creation := client.Operation{Type: client.OperationTenantCreate, Tenant: "t"}
	for index := range 3 {
		creation.Networks = append(creation.Networks, client.Network{Name: fmt.Sprint("n", index), CIDR: fmt.Sprintf("10.%d.0.0/16", index)})
	}
	_, err := m.Apply(1, []client.Operation{creation}, nil)
	require.NoError(t, err)
	var effects []Effect
	for version := uint64(2); version < 2000; version++ {
		operations := []client.Operation{drawOperation(random, hostNames), drawOperation(random, hostNames), drawOperation(random, hostNames)}
		effect, _ := m.Apply(version, operations, nil) // The operations before an invalid one take effect.
		effects = append(effects, effect)
	}
	for _, effect := range effects {
		var affected []int
		for _, n := range m.ListNetworks(Latest) {
			before, after := computeSpan(effect.Version-1, n), computeSpan(effect.Version, n)
			require.ElementsMatch(t, after, n.ListSpan(effect.Version))
			if slices.Contains(effect.Networks, n) {
				affected = slices.Concat(affected, before, after)
			}
			require.ElementsMatch(t, slices.DeleteFunc(before, func(host int) bool { return slices.Contains(after, host) }), n.ListDepartures(effect.Version))
		}
		slices.Sort(affected)
		affected = slices.Compact(affected)
		require.ElementsMatch(t, affected, effect.ListAffectedHosts())
		for host := range hostNames {
			require.Equal(t, slices.Contains(affected, host), effect.AffectsHost(host))
		}
	}
}
