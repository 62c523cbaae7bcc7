package reconciler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/protocol"
)

func TestHeldSwitchIsConnectedOnlyWhileItAnswers(t *testing.T) {
	testutil.Simulate(t, testHeldSwitchIsConnectedOnlyWhileItAnswers)
}

func testHeldSwitchIsConnectedOnlyWhileItAnswers(t *testing.T) {
	f := newFixture(t)
	f.update(func() { f.isHeld = true })
	s := f.newSwitch(1)
	s.Connect(f.address)
	f.waitForState(1, enforcement.StreamState_UNRESPONSIVE)
	s.ReceiveUntil(func(*protocol.ReplicaMessage) bool {
		stream, _ := f.tracker.GetStream(1)
		return stream.GetState() == enforcement.StreamState_RESTORE_HOLD
	})
}

func TestSwitchHasAStreamDuringItsResync(t *testing.T) {
	testutil.Simulate(t, testSwitchHasAStreamDuringItsResync)
}

func testSwitchHasAStreamDuringItsResync(t *testing.T) {
	f := newFixture(t)
	s := f.newSwitch(1)
	s.Connect(f.address)
	s.ApplyUntil(1)
	require.NotEmpty(t, f.tracker.ListStreams(1))
	require.Empty(t, f.reconciler.ListSynchronizedSwitches())
}

func TestRejectionExpiresOnceTheSwitchStopsDialing(t *testing.T) {
	testutil.Simulate(t, testRejectionExpiresOnceTheSwitchStopsDialing)
}

func testRejectionExpiresOnceTheSwitchStopsDialing(t *testing.T) {
	f := newFixture(t)
	f.newSwitch(1).Connect(f.address, func(hello *protocol.Hello) { hello.ProtocolVersion++ })
	f.waitForState(1, enforcement.StreamState_REJECTED)
	f.waitForState(1, enforcement.StreamState_DISCONNECTED)
}
