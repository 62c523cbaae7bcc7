package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/compiler"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
	"norvale.example/fabric/internal/wire/protocol/protocoltest"
)

func buildState(t *testing.T, transactions ...[]client.Operation) *intent.State {
	state := intent.NewState()
	for _, operations := range transactions {
		_, err := state.Apply(&intent.Command{Actor: intent.SystemActor, Operations: operations})
		require.NoError(t, err)
	}
	return state
}

// startRestoredCluster restores the state after the transaction backup. lost is the state after discarded.
func startRestoredCluster(t *testing.T, replicaCount int, backup []client.Operation, discarded ...client.Operation) (
	c *cluster, lost *intent.State,
) {
	restored := buildState(t, backup)
	restored.AdvanceForRestore(time.Now())
	return startCluster(t, replicaCount, restored), buildState(t, backup, discarded)
}

// connectLostSwitch connects the switch that the host has in lost.
func (c *cluster) connectLostSwitch(lost *intent.State, hostName string, replicaIndex int) *protocoltest.Switch {
	s, host := c.newSwitch(hostName), lost.FindHost(hostName)
	s.Table = flowtable.BuildTable(host.ID, lost.Version(), compiler.New(lost).ListSegments(host.ID)...)
	s.TunnelAddress = host.TunnelAddress
	s.Connect(c.members[replicaIndex].SwitchAddress)
	return s
}

func TestRestoreImpactNamesEachWayToLoseAPort(t *testing.T) {
	testutil.Simulate(t, testRestoreImpactNamesEachWayToLoseAPort)
}

func testRestoreImpactNamesEachWayToLoseAPort(t *testing.T) {
	backup := listTopology()
	for _, port := range []client.Port{{Name: "unbound"}, {Name: "disabled", Host: "h0", Disabled: true}, {Name: "fenced", Host: "h3"},
		{Name: "readdressed", Host: "h0"}, {Name: "moved", Host: "h0"}, {Name: "deleted", Host: "h0"}} {
		port.Network = "main"
		backup = append(backup, client.Operation{Type: client.OperationPortCreate, Tenant: "blue", Port: &port})
	}
	c, lost := startRestoredCluster(t, 1, append(backup, client.Operation{Type: client.OperationHostFence, Name: "h3"}),
		client.Operation{Type: client.OperationHostUnfence, Name: "h3"},
		client.Operation{Type: client.OperationPortMove, Tenant: "blue", Name: "unbound", Host: "h0"},
		client.Operation{Type: client.OperationMigrationBegin, Tenant: "blue", Name: "moved", Host: "h1"},
		client.Operation{Type: client.OperationPortUpdate, Tenant: "blue", Name: "disabled", Disabled: new(false)},
		client.Operation{Type: client.OperationPortUpdate, Tenant: "blue", Name: "readdressed", IP: "10.0.0.99"},
		client.Operation{Type: client.OperationPortCreate, Tenant: "blue", Port: &client.Port{Name: "late", Network: "main", Host: "h1"}},
		client.Operation{Type: client.OperationPortRegroup, Tenant: "blue", Name: "p0", Groups: []string{"web"}},
		client.Operation{Type: client.OperationPortDelete, Tenant: "blue", Name: "deleted"})
	answerQueries(t, c.connectLostSwitch(lost, "h0", 0)) // Its table also describes the ports of the hosts that are down.

	actual := map[string]string{}
	testutil.WaitUntil(t, "h0 answers", func() bool {
		_, ports, _ := c.replicas[0].GetRestoreImpact(t.Context())
		for _, port := range ports {
			actual[port.Name] += port.Change + " on " + port.Host
		}
		return len(ports) > 0
	})
	require.Equal(t, map[string]string{
		"": "removed on h1", "blue/unbound": "unbound on h0", "blue/moved": "moved on h1",
		"blue/disabled": "disabled on h0", "blue/readdressed": "readdressed on h0", "blue/fenced": "fenced on h3",
	}, actual)
}

func TestMachineWhoseNewAddressWasDiscardedIsAwaitedUntilTheUpdateIsRepeated(t *testing.T) {
	testutil.Simulate(t, testMachineWhoseNewAddressWasDiscardedIsAwaitedUntilTheUpdateIsRepeated)
}

func testMachineWhoseNewAddressWasDiscardedIsAwaitedUntilTheUpdateIsRepeated(t *testing.T) {
	update := client.Operation{Type: client.OperationHostUpdate, Name: "h2", TunnelAddress: "127.0.0.1:7000", FormerMachineStopped: true}
	c, lost := startRestoredCluster(t, 3, listTopology(), update)
	answerQueries(t, c.connectLostSwitch(lost, "h2", 1))
	testutil.WaitUntil(t, "another replica reads the unregistered machine's table", func() bool {
		impacts, ports, _ := c.replicas[0].GetRestoreImpact(t.Context())
		return len(ports) == 1 && impacts[3].Unregistered && impacts[3].InstalledVersion == lost.Version()
	})
	version := c.commit(client.Operation{Type: client.OperationRestoreRelease})
	c.waitForPending(version, "h0", "h1", "h2", "h2", "h3")

	s := c.connectLostSwitch(lost, "h2", 2)
	s.ReceiveUntil(func(message *protocol.ReplicaMessage) bool { return message.Hold != nil })
	c.commit(update)
	s.ReceiveDisconnect()
	acknowledgeDeltas(t, c.connectLostSwitch(lost, "h2", 2))
	c.waitForPending(version, "h0", "h1", "h3")
}
