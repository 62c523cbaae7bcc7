package reconciler

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

func hasChunk(message *protocol.ReplicaMessage) bool { return len(message.UpdateChunk) > 0 }

// publishOpaqueUpdate commits one version that sends size bytes, which are no valid update, to host 1.
func (f *fixture) publishOpaqueUpdate(size int) (version uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.version++
	change := Change{Version: f.version}
	change.AddUpdate(flowtable.Update{NetworkID: 9, Encoded: make([]byte, size)}, slices.Values([]uint64{1}), 1)
	f.reconciler.Publish([]Change{change}, formatCommitProof(f.version))
	return f.version
}

func TestLargeResyncHasChunks(t *testing.T) {
	const ruleCount = 20_000
	f := newFixture(t)
	version := f.putRules(1, 1, ruleCount)
	s := f.newSwitch(1)
	s.Connect(f.address)
	s.ReceiveUntil(hasChunk)
	s.Synchronize(version)
	require.Equal(t, ruleCount, s.Table.Len())
}

func TestUpdateAboveTheMessageLimitArrivesAndDelaysNoOtherSwitch(t *testing.T) {
	const size = protocol.MaxMessageSize + 1
	f := newFixture(t)
	s, other := f.startSwitch(1), f.startSwitch(2)
	version := f.publishOpaqueUpdate(size)
	other.Synchronize(f.putRules(1, 1, 1))

	f.reconciler.mutex.Lock()
	socket := f.reconciler.attached[1].socket
	f.reconciler.mutex.Unlock()
	socket.mutex.Lock()
	queuedSize := len(socket.queued)
	socket.mutex.Unlock()
	require.Less(t, queuedSize, 2*protocol.ChunkSize)

	delta := s.ReceiveUntil(func(message *protocol.ReplicaMessage) bool {
		if message.Delta != nil && message.Delta.Version < version {
			s.Acknowledge() // An empty delta.
		}
		return message.Delta.GetVersion() >= version
	}).Delta
	require.GreaterOrEqual(t, len(delta.Updates), size)
}

func TestQueueOverflowLetsATransferComplete(t *testing.T) {
	f := newFixture(t)
	resyncVersion := f.putRules(1, 1, 20_000)
	s := f.newSwitch(1)
	s.Connect(f.address)
	s.ReceiveUntil(hasChunk)
	for range maxQueueLength + 2 {
		f.putRules(2, 1, 1)
	}
	s.Synchronize(resyncVersion)
	message := s.ReceiveUntil(func(message *protocol.ReplicaMessage) bool { return message.Delta != nil || message.Disconnect != nil })
	require.Equal(t, errQueueOverflow.Error(), message.Disconnect.GetReason())
	require.Equal(t, resyncVersion, f.tracker.GetAppliedVersion(1))
}
