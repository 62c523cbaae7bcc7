package replica

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
)

// Decoding a history record allocates, so the allocations measure the scans independently of the machine's load.
func TestPendingIndexScansTheHistoryOfAMovedRuleOnce(t *testing.T) {
	state := intent.NewStateAtLevel(intent.MaxFeatureLevel)
	applyOperations := func(operations ...client.Operation) {
		_, err := state.Apply(&intent.Command{Actor: intent.SystemActor, Operations: operations})
		require.NoError(t, err)
	}
	putRule := func(name, network string) {
		operation := newAllowRule("blue", name)
		operation.Rule.Network = network
		applyOperations(operation)
	}
	applyOperations(listTopology()...)
	for index, name := range []string{"second", "third"} {
		applyOperations(
			client.Operation{Type: client.OperationNetworkCreate, Tenant: "blue", Network: &client.Network{Name: name, CIDR: fmt.Sprintf("10.9.%d.0/24", index)}},
			client.Operation{Type: client.OperationPortCreate, Tenant: "blue", Port: &client.Port{Name: name, Network: name, Host: "h3"}})
	}
	for range 300 {
		putRule("moved", "main")
	}
	putRule("moved", "second")
	putRule("other", "third") // After this, only a scan finds this network's last change before the move.
	for range 300 {
		putRule("moved", "second")
	}
	uncachedCount := testing.AllocsPerRun(1, func() {
		for version := range state.Version() {
			_, _ = state.ListRequirements(version + 1)
		}
	})

	index := pendingIndex{replica: startPendingFixture(t, state, nil).replicas[0]}
	actualCount := testing.AllocsPerRun(1, func() {
		var scannedVersion uint64
		index.scanVersions(func() (uint64, bool) { return scannedVersion, true },
			func(pending *pendingVersion, _ []intent.Requirement) { scannedVersion = pending.version })
		require.Equal(t, state.Version(), scannedVersion)
	})
	require.Less(t, 5*actualCount, uncachedCount)
}
