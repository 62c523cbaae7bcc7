package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/replica/status"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/testutil/simnet"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

// startWithRelays returns a cluster with listTopology, one voter at index 0, and relays at 1 and 2.
func startWithRelays(t *testing.T) *cluster {
	c := startCluster(t, 1, nil)
	c.commit(listTopology()...)
	for range 2 {
		index := c.allocateReplica()
		c.members[index].Relay = true
		require.NoError(t, c.replicas[0].Consensus().AddMember(t.Context(), c.members[index], 0))
		c.startReplica(index)
	}
	time.Sleep(5 * time.Second)
	return c
}

// cutOffFromPeers drops the packets between the replica at index and the others.
func (c *cluster) cutOffFromPeers(index int) (heal func()) {
	network, ip := testutil.GetSimulatedNetwork(c.t), c.getAddress(index)
	network.SetFilter(func(packet simnet.Packet) bool {
		return (packet.Source.Addr() == ip || packet.Destination.Addr() == ip) && (packet.Source.Port() == 7444 || packet.Destination.Port() == 7444)
	})
	return func() { network.SetFilter(nil) }
}

// waitForPendingOnVoter is waitForPending for the only replica whose API answers that.
func (c *cluster) waitForPendingOnVoter(version uint64, expected ...string) {
	c.t.Helper()
	(&cluster{t: c.t, replicas: c.replicas[:1]}).waitForPending(version, expected...)
}

// The wrong variants are DESIGN_FRESH_SERVES_EMPTY_SWITCH and DESIGN_TRUST_REPEATED_VERSION of test/models/relays.pml.
func TestFreshRelayGivesAnErasedSwitchNoTableOlderThanAnEnforcedVersion(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		c := startWithRelays(t)
		s := c.startSwitch("h2", 2)
		heal := c.cutOffFromPeers(1)
		version := c.commit(newAllowRule("red", "allow"))
		s.Synchronize(version)
		c.waitForPendingOnVoter(version)
		s.Close()
		require.Less(t, time.Since(c.replicas[1].Consensus().GetConfirmedTime()), protocol.StalenessLimit/2)

		s.Table, s.CommitProof = flowtable.NewTable(s.Table.HostID()), nil
		time.AfterFunc(3*time.Second, heal)
		s.Connect(c.members[1].SwitchAddress)
		require.GreaterOrEqual(t, s.ApplyUntil(1).Version, version)
	})
}

// The wrong variant is DESIGN_REPORT_ONCE.
func TestRelayRepeatsItsAcknowledgmentsAfterAPartitionOrARestartOfTheVoter(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		c := startWithRelays(t)
		s := c.startSwitch("h2", 1)
		version := c.commit(newAllowRule("red", "allow"))
		s.ApplyUntil(version)
		heal := c.cutOffFromPeers(1)
		s.Acknowledge()
		time.Sleep(time.Second)
		s.Close()
		time.Sleep(5 * time.Second)
		c.waitForPendingOnVoter(version, "h2")
		heal()
		c.waitForPendingOnVoter(version)

		c.stops[0]()
		c.startReplica(0)
		c.waitForPendingOnVoter(version)
	})
}

// The wrong variant is NO_VERSION_PER_HOST.
func TestHostGetsNoCreditForTheOtherSwitchesOfItsRelay(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		c := startWithRelays(t)
		late := c.startSwitch("h1", 2)
		late.Close()
		acknowledgeDeltas(t, c.startSwitch("h0", 1))
		version := c.commit(newAllowRule("blue", "allow"))
		c.waitForPendingOnVoter(version, "h1")
		late.Connect(c.members[1].SwitchAddress)
		late.ApplyUntil(version)
		time.Sleep(time.Second)
		enforcement, err := c.getEnforcement(0, status.EnforcementQuery{Version: version})
		require.NoError(t, err)
		require.False(t, enforcement.Enforced)
		late.Acknowledge()
		c.waitForPendingOnVoter(version)
	})
}

func TestRelayOutdatesATableOlderThanAnAcknowledgmentToAnotherRelay(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		c := startWithRelays(t)
		s := c.startSwitch("h2", 2)
		table, commitProof := s.Table, s.CommitProof
		s.Synchronize(c.commit(newAllowRule("red", "allow")))
		time.Sleep(200 * time.Millisecond)
		s.Close()
		c.stops[0]()
		s.Table, s.CommitProof = table, commitProof
		s.Connect(c.members[1].SwitchAddress)
		s.ReceiveUntil(func(message *protocol.ReplicaMessage) bool { return message.Outdated != nil })
	})
}

func TestRelaysCommitMachineFaultsAndAnswerDiagnostics(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		c := startWithRelays(t)
		original := c.startProcess("h2", 1, 1)
		acknowledgeDeltas(t, original)
		request := &protocol.DiagnosticRequest{Kind: protocol.DiagnosticKind_DIAGNOSTIC_KIND_PROCESS}
		response, err := retryUntilAvailable(t, func() (*protocol.DiagnosticResponse, error) {
			return c.replicas[0].QuerySwitch(t.Context(), original.Table.HostID(), request)
		})
		require.NoError(t, err)
		require.EqualValues(t, 1, response.ProcessId)

		acknowledgeDeltas(t, c.startProcess("h2", 2, 2))
		c.waitForReason("h2", intent.ReasonDuplicate)
	})
}

func TestCopyOnOneRelayNeverAcknowledgesForAnUnclosedStreamOnAnother(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		c := startWithRelays(t)
		original := c.startInstallation(1, 1, 1)
		original.Reset()
		c.waitForStream(original, false)
		c.stops[2]()
		c.startReplica(2)
		version := c.commit(newAllowRule("red", "allow"))
		clone := c.newSwitch("h2")
		clone.ProcessID = 2
		clone.Connect(c.members[2].SwitchAddress, func(hello *protocol.Hello) { hello.InstallationId = 2 })
		clone.Synchronize(version)
		time.Sleep(3 * time.Second)
		require.Less(t, c.replicas[0].Tracker().GetAppliedVersion(original.Table.HostID()), version)
	})
}

func TestRelayGrantsAPortToItsHost(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		c := startWithRelays(t)
		s := c.startSwitch("h2", 1)
		request := new(protocol.GrantRequest)
		for segment := range s.Table.Segments() {
			request.NetworkId = segment.NetworkID()
		}
		request.PortId = s.Table.ListChangedLocalPorts(flowtable.NewTable(s.Table.HostID()))[0]
		s.Send(&protocol.SwitchMessage{GrantRequest: request})
		s.ReceiveUntil(func(message *protocol.ReplicaMessage) bool { return message.GrantResponse != nil })
	})
}

func TestSwitchLearnsTheRelaysAndThatVotersAreFallbacks(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		c := startWithRelays(t)
		list := c.startSwitch("h2", 0).ReceiveUntil(func(message *protocol.ReplicaMessage) bool { return message.ReplicaList != nil }).ReplicaList
		require.Len(t, list.Addresses, 3)
		require.Equal(t, []string{c.members[0].SwitchAddress}, list.FallbackAddresses)
	})
}
