package reconciler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

func hasChunk(message *protocol.ReplicaMessage) bool { return len(message.UpdateChunk) > 0 }

// publishLargeSegment commits one version that sends host 1 a new segment of more than size bytes, whose entries are invalid.
func (f *fixture) publishLargeSegment(size int) (version uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	entry := flowtable.Rule{ID: 1, Priority: 1, Family: flowtable.IPv4}.Encode() + flowtable.Entry(make([]byte, size))
	return f.publishEntries(9, []flowtable.Entry{entry}, 1)
}

func TestLargeResyncHasChunks(t *testing.T) {
	testutil.Simulate(t, testLargeResyncHasChunks)
}

func testLargeResyncHasChunks(t *testing.T) {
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
	testutil.Simulate(t, testUpdateAboveTheMessageLimitArrivesAndDelaysNoOtherSwitch)
}

func testUpdateAboveTheMessageLimitArrivesAndDelaysNoOtherSwitch(t *testing.T) {
	const size = protocol.MaxMessageSize + 1
	f := newFixture(t)
	s, other := f.startSwitch(1), f.startSwitch(2)
	version := f.publishLargeSegment(size)
	other.Synchronize(f.putRules(1, 1, 1))

	socket := f.getSession(1).socket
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

func TestTransferCompletesAlthoughTheSwitchFallsBehindTheLog(t *testing.T) {
	testutil.Simulate(t, testTransferCompletesAlthoughTheSwitchFallsBehindTheLog)
}

func testTransferCompletesAlthoughTheSwitchFallsBehindTheLog(t *testing.T) {
	f := newFixture(t)
	f.putRules(2, 1, 1)
	resyncVersion := f.putRules(1, 1, 20_000)
	s := f.newSwitch(1)
	s.Connect(f.address)
	s.ReceiveUntil(hasChunk)
	var version uint64
	for range 20_000 {
		version = f.putRules(2, 1, 1)
	}
	require.Equal(t, resyncVersion, s.Synchronize(resyncVersion).Version)
	require.Equal(t, resyncVersion, s.Synchronize(version).BaseVersion)
	f.waitForAppliedVersion(1, version)
}
