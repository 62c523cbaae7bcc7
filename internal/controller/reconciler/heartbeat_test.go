package reconciler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/wire/protocol"
)

func TestOnlyAnIsolatedReplicaReportsItselfStaleEarly(t *testing.T) {
	const age = 2 * isolationTimeout
	f := newFixture(t)
	f.confirmationAge.Store(int64(age))
	s := f.startSwitch(1)
	require.False(t, f.reconciler.updateIsolation())
	require.False(t, f.reconciler.isIsolated.Load())

	f.contactAge.Store(int64(age))
	s.ReceiveUntil(func(message *protocol.ReplicaMessage) bool { return message.GetRemainingFreshness() <= 0 })
	f.confirmationAge.Store(0)
	s.ReceiveUntil(func(message *protocol.ReplicaMessage) bool { return message.GetRemainingFreshness() > 0 })
}

func TestFirstHeartbeatIsDueAtProcessStart(t *testing.T) {
	require.True(t, new(session).needsHeartbeat(0, maxReportedStaleness))
}

func TestRequestedHeartbeatIsDueAtOnce(t *testing.T) {
	f := newFixture(t)
	s := &session{reconciler: f.reconciler}
	offset, staleness := f.reconciler.getStaleness()
	s.stampLiveness(new(protocol.ReplicaMessage))
	require.False(t, s.needsHeartbeat(offset, staleness))
	s.requestHeartbeat()
	require.True(t, s.needsHeartbeat(offset, staleness))

	connected := f.startSwitch(1)
	connected.Send(new(protocol.SwitchMessage))
	f.waitForAppliedVersion(1, connected.Synchronize(f.putRules(1, 1, 1)).Version)
}
