package replica_test

import (
	"net/netip"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/replica"
	"norvale.example/fabric/internal/controller/replica/status"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/protocol"
	"norvale.example/fabric/internal/wire/protocol/protocoltest"
)

// startInstallation returns a process of host h2 that has acknowledged its resync, once every replica knows its stream.
func (c *cluster) startInstallation(installationID, processID uint64, replicaIndex int) *protocoltest.Switch {
	s := c.newSwitch("h2")
	s.ProcessID = processID
	s.Connect(c.members[replicaIndex].SwitchAddress, func(hello *protocol.Hello) { hello.InstallationId = installationID })
	s.Synchronize(1)
	c.waitForStream(s, true)
	return s
}

func (c *cluster) waitForStream(s *protocoltest.Switch, expected bool) {
	for _, replica := range c.replicas {
		testutil.WaitUntil(c.t, "the replica knows whether the process has a stream", func() bool {
			actual := false
			for _, stream := range replica.Tracker().ListStreams(s.Table.HostID()) {
				actual = actual || stream.ProcessId == s.ProcessID
			}
			return actual == expected
		})
	}
}

func TestCopyNeverAcknowledgesForAProcessWithAnUnclosedStream(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		replicaIndex int
		cutOff       func(*cluster, *protocoltest.Switch)
	}{
		"same replica":    {1, func(*cluster, *protocoltest.Switch) {}},
		"another replica": {0, func(*cluster, *protocoltest.Switch) {}},
		"restarted replica": {2, func(c *cluster, s *protocoltest.Switch) {
			s.Reset()
			c.waitForStream(s, false)
			c.stops[2]()
			c.startReplica(2)
			testutil.WaitUntil(c.t, "a complete report has arrived", func() bool { return c.replicas[2].Tracker().GetUnclosedStream(s.Table.HostID()) != nil })
		}},
		"ended stream": {0, func(c *cluster, s *protocoltest.Switch) {
			s.Reset()
			c.waitForStream(s, false)
		}},
	} {
		testutil.SimulateSubtest(t, name, func(t *testing.T) {
			c := startCluster(t, 3, nil)
			c.commit(listTopology()...)
			original := c.startInstallation(1, 1, 1)
			c.waitForPending(original.Table.Version(), "h0", "h1")
			test.cutOff(c, original)
			version := c.commit(newAllowRule("red", "allow"))
			clone := c.startInstallation(2, 2, test.replicaIndex)
			clone.ApplyUntil(c.commit(newAllowRule("red", "later"))) // The replica has handled the first acknowledgment.
			require.Less(t, c.replicas[test.replicaIndex].Tracker().GetAppliedVersion(original.Table.HostID()), version)
			c.waitForReason("h2", intent.ReasonDuplicate)
		})
	}
}

func TestCrashReinstallationAndMoveAreNoClones(t *testing.T) {
	testutil.Simulate(t, testCrashReinstallationAndMoveAreNoClones)
}

func testCrashReinstallationAndMoveAreNoClones(t *testing.T) {
	c := startCluster(t, 1, nil)
	c.commit(listTopology()...)
	c.startInstallation(1, 1, 0).Reset()
	c.startInstallation(1, 2, 0).Reset()
	c.commit(client.Operation{Type: client.OperationHostEnroll, Name: "h2"})
	stopped := c.startInstallation(2, 3, 0)
	stopped.CloseWrite()
	stopped.ReceiveDisconnect()
	acknowledgeDeltas(t, c.startInstallation(3, 4, 0))
	c.waitForPending(c.commit(newAllowRule("red", "allow")))
}

func TestDelayedHelloFromBeforeAReinstallationIsNoClone(t *testing.T) {
	testutil.Simulate(t, testDelayedHelloFromBeforeAReinstallationIsNoClone)
}

func testDelayedHelloFromBeforeAReinstallationIsNoClone(t *testing.T) {
	c := startCluster(t, 1, nil)
	c.commit(listTopology()...)
	acknowledgeDeltas(t, c.startInstallation(2, 2, 0))
	exited := c.newSwitch("h2")
	exited.Connect(c.members[0].SwitchAddress, func(hello *protocol.Hello) { hello.InstallationId, hello.ProcessId = 1, 1 })
	exited.Send(new(protocol.SwitchMessage)) // A heartbeat request is as old as the Hello.
	exited.CloseWrite()
	exited.ReceiveDisconnect()
	require.Empty(t, c.replicas[0].GetMachineFaults().Faults)
}

func TestStreamOfAMachineAtAnotherAddressProvesNoCopy(t *testing.T) {
	testutil.Simulate(t, testStreamOfAMachineAtAnotherAddressProvesNoCopy)
}

func testStreamOfAMachineAtAnotherAddressProvesNoCopy(t *testing.T) {
	c := startCluster(t, 1, nil)
	version := c.commit(listTopology()...)
	s := c.newSwitch("h2")
	// After a restore, a replica of the former cluster can report the stream of a replacement that the backup lacks.
	c.replicas[0].Tracker().SetStream(&enforcement.Stream{
		HostId: s.Table.HostID(), State: enforcement.StreamState_APPLYING, TunnelAddress: "192.0.2.1:6081",
		ProcessId: 1, InstallationId: 1, ContactVersion: version,
	})
	c.startInstallation(2, 2, 0)
	require.Empty(t, c.replicas[0].GetMachineFaults().Faults)
}

func TestCopyNeverAcknowledgesWithoutAStreamOfTheOriginal(t *testing.T) {
	testutil.Simulate(t, testCopyNeverAcknowledgesWithoutAStreamOfTheOriginal)
}

func testCopyNeverAcknowledgesWithoutAStreamOfTheOriginal(t *testing.T) {
	c := startCluster(t, 1, nil)
	c.commit(listTopology()...)
	clone := c.newSwitch("h2")
	clone.Connect(c.members[0].SwitchAddress, func(hello *protocol.Hello) { hello.IsCopy = true })
	clone.Synchronize(1)
	require.Len(t, c.replicas[0].GetMachineFaults().Faults, 1)
	c.commit(client.Operation{Type: client.OperationHostEnroll, Name: "h2"}) // It ends the machine fault, but not the copy's stream.
	clone.Synchronize(c.commit(newAllowRule("red", "allow")))
	clone.ApplyUntil(c.commit(newAllowRule("red", "later")))
	require.Zero(t, c.replicas[0].Tracker().GetAppliedVersion(clone.Table.HostID()))
}

func TestHelloThatIsDelayedPastAnEnrollmentProvesNoCopy(t *testing.T) {
	testutil.Simulate(t, testHelloThatIsDelayedPastAnEnrollmentProvesNoCopy)
}

func testHelloThatIsDelayedPastAnEnrollmentProvesNoCopy(t *testing.T) {
	c := startCluster(t, 1, nil)
	c.commit(listTopology()...)
	c.commit(client.Operation{Type: client.OperationHostEnroll, Name: "h2"})
	// This process answers no message, so it may have been killed before the enrollment.
	killed := c.newSwitch("h2")
	killed.ProcessID, killed.IgnoresRequests = 1, true
	killed.Connect(c.members[0].SwitchAddress, func(hello *protocol.Hello) { hello.InstallationId = 1 })
	killed.Send(new(protocol.SwitchMessage))
	killed.ReceiveUntil(func(message *protocol.ReplicaMessage) bool {
		return message.DiagnosticRequest != nil || message.Delta != nil
	})
	killed.Reset()
	c.waitForStream(killed, false)
	c.startInstallation(2, 2, 0)
	require.Empty(t, c.replicas[0].GetMachineFaults().Faults)
}

func TestCopyIsDetectedBeforeTheOriginalAcknowledgesItsEnrollment(t *testing.T) {
	testutil.Simulate(t, testCopyIsDetectedBeforeTheOriginalAcknowledgesItsEnrollment)
}

func testCopyIsDetectedBeforeTheOriginalAcknowledgesItsEnrollment(t *testing.T) {
	c := startCluster(t, 1, nil)
	c.commit(listTopology()...)
	version := c.commit(client.Operation{Type: client.OperationHostEnroll, Name: "h2"})
	original := c.newSwitch("h2")
	original.ProcessID = 1
	original.Connect(c.members[0].SwitchAddress, func(hello *protocol.Hello) { hello.InstallationId = 1 })
	original.ApplyUntil(version)
	original.Reset()
	c.startInstallation(2, 2, 0)
	require.Len(t, c.replicas[0].GetMachineFaults().Faults, 1)
}

// The first stream stays open, as it does for a replica that is cut off from the report of its end.
func TestUnclosedFirstStreamProvesACopyOnlyUntilTheNextEnrollment(t *testing.T) {
	t.Parallel()
	for name, isReinstalled := range map[string]bool{"reinstallation": true, "copy": false} {
		testutil.SimulateSubtest(t, name, func(t *testing.T) {
			c := startCluster(t, 3, nil)
			version := c.commit(listTopology()...)
			c.startInstallation(1, 1, 1)
			c.commit(newAllowRule("red", "allow"))
			if isReinstalled {
				c.commit(client.Operation{Type: client.OperationHostEnroll, Name: "h2"})
			}
			acknowledgeDeltas(t, c.startInstallation(2, 2, 0))
			if isReinstalled {
				require.Empty(t, c.replicas[0].GetMachineFaults().Faults)
				c.waitForPending(c.commit(newAllowRule("red", "later")))
				return
			}
			c.waitForReason("h2", intent.ReasonDuplicate)
			require.Equal(t, version, c.replicas[0].GetMachineFaults().Faults[0].Version)
		})
	}
}

// restartWithDelayedReports restarts a replica, which handles no report of another tracker before the call of deliverReports.
func (c *cluster) restartWithDelayedReports(index int) (deliverReports func()) {
	var isDelivering atomic.Bool
	c.beforeRun = func(r *testReplica, _ replica.Config) {
		r.Transport().HandleMessage(transport.KindEnforcement, func(replicaName string, payload []byte) {
			if isDelivering.Load() {
				assert.NoError(c.t, r.Tracker().HandleReport(replicaName, payload))
			}
		})
	}
	c.stops[index]()
	c.startReplica(index)
	return func() {
		isDelivering.Store(true)
		for _, replica := range c.replicas {
			replica.Tracker().ResendState(c.members[index].Name)
		}
	}
}

func TestRestartedReplicaCountsNoAcknowledgmentBeforeTheCompleteReports(t *testing.T) {
	t.Parallel()
	for name, installationID := range map[string]uint64{"original": 1, "copy": 2} {
		testutil.SimulateSubtest(t, name, func(t *testing.T) {
			c := startCluster(t, 3, nil)
			c.commit(listTopology()...)
			original := c.startInstallation(1, 1, 1)
			original.Reset()
			c.waitForStream(original, false)
			deliverReports := c.restartWithDelayedReports(2)
			version := c.commit(newAllowRule("red", "allow"))
			s := c.startInstallation(installationID, 2, 2)
			s.ApplyUntil(c.commit(newAllowRule("red", "later"))) // The replica has handled the first acknowledgment.
			require.Less(t, c.replicas[2].Tracker().GetAppliedVersion(s.Table.HostID()), version)
			deliverReports()
			if name == "original" {
				c.waitForPending(version)
				return
			}
			s.ReceiveDisconnect()
			c.startInstallation(installationID, 2, 0)
			c.waitForReason("h2", intent.ReasonDuplicate)
			require.Less(t, c.replicas[2].Tracker().GetAppliedVersion(s.Table.HostID()), version)
		})
	}
}

func TestKnownBugCloneAtAnotherAddressIsNotAwaited(t *testing.T) {
	testutil.Simulate(t, testKnownBugCloneAtAnotherAddressIsNotAwaited)
}

func testKnownBugCloneAtAnotherAddressIsNotAwaited(t *testing.T) {
	c := startCluster(t, 1, nil)
	c.commit(append(listTopology(), newAllowRule("red", "revoked"))...)
	original, clone := c.startSwitch("h2", 0), c.newSwitch("h2")
	clone.Table, clone.CommitProof, clone.TunnelAddress = original.Table, original.CommitProof, netip.MustParseAddrPort("127.0.0.1:7000")
	clone.Connect(c.members[0].SwitchAddress)
	clone.ReceiveDisconnect()
	acknowledgeDeltas(t, original)
	version := c.commit(client.Operation{Type: client.OperationRuleDelete, Tenant: "red", Name: "revoked"})
	var actual client.Enforcement
	testutil.WaitUntil(t, "the revocation is enforced or awaits the clone", func() bool {
		actual, _ = c.getEnforcement(0, status.EnforcementQuery{Version: version})
		return actual.Enforced || len(c.replicas[0].ListUnregisteredMachines()) > 0
	})
	testutil.ExpectKnownBug(t, "exact-clone-acknowledges-for-original", !actual.Enforced)
}
