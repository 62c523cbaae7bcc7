package replica_test

import (
	"testing"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/protocol"
)

func TestMemoryClonesOnTwoReplicasKeepTheHostPending(t *testing.T) {
	testutil.Simulate(t, testMemoryClonesOnTwoReplicasKeepTheHostPending)
}

func testMemoryClonesOnTwoReplicasKeepTheHostPending(t *testing.T) {
	c := startCluster(t, 3, nil)
	c.commit(listTopology()...)
	for _, replicaIndex := range []int{1, 2} {
		acknowledgeDeltas(t, c.startProcess("h2", 1, replicaIndex))
	}
	c.waitForReason("h2", intent.ReasonDuplicate)
	c.waitForPending(c.commit(newAllowRule("red", "allow")), "h2")
}

func TestMemoryClonesThatReplaceEachOtherAreDetected(t *testing.T) {
	testutil.Simulate(t, testMemoryClonesThatReplaceEachOtherAreDetected)
}

func testMemoryClonesThatReplaceEachOtherAreDetected(t *testing.T) {
	c := startCluster(t, 1, nil)
	c.commit(listTopology()...)
	replaced, attached := c.startProcess("h2", 1, 0), c.newSwitch("h2")
	attached.ProcessID = replaced.ProcessID
	attached.Connect(c.members[0].SwitchAddress)
	c.waitForHost("h2", "is a duplicate", func(status client.HostStatus) bool {
		needsReply := func(message *protocol.ReplicaMessage) bool {
			return message.Delta != nil || message.DiagnosticRequest != nil
		}
		if delta := attached.ReceiveUntil(needsReply).Delta; delta != nil {
			attached.Send(&protocol.SwitchMessage{Acknowledgment: &protocol.Acknowledgment{Version: delta.Version}})
		} else {
			replaced, attached = attached, replaced
			attached.Connect(c.members[0].SwitchAddress)
		}
		return status.Reason == intent.ReasonDuplicate
	})
}
