package reconciler

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/protocol"
	"norvale.example/fabric/internal/wire/protocol/protocoltest"
)

func (f *fixture) openStandby(hostID uint64) *protocoltest.Switch {
	s := f.newSwitch(hostID)
	s.OpenStandby(f.address)
	return s
}

func TestStandbyLearnsOfASilentReplicaAndBecomesAStream(t *testing.T) {
	testutil.Simulate(t, testStandbyLearnsOfASilentReplicaAndBecomesAStream)
}

func testStandbyLearnsOfASilentReplicaAndBecomesAStream(t *testing.T) {
	f := newFixture(t)
	s := f.openStandby(1)
	version := f.putRules(1, 1, 1)
	require.Empty(t, f.tracker.ListStreams(1))

	report := enforcement.Report{FormatVersion: 1, Streams: []*enforcement.Stream{{HostId: 1, State: enforcement.StreamState_APPLYING}}}
	payload, err := report.MarshalVT()
	require.NoError(t, err)
	require.NoError(t, f.tracker.HandleReport("silent", payload))
	s.ReceiveUntil(func(message *protocol.ReplicaMessage) bool {
		require.NotNil(t, message.StandbyStatus)
		return message.StandbyStatus.IsStreamStalled
	})
	s.SendHello()
	f.waitForAppliedVersion(1, s.Synchronize(version).Version)
}

func TestNewerStandbyAndHandoverCloseAStandby(t *testing.T) {
	testutil.Simulate(t, testNewerStandbyAndHandoverCloseAStandby)
}

func testNewerStandbyAndHandoverCloseAStandby(t *testing.T) {
	f := newFixture(t)
	first, second := f.openStandby(1), f.openStandby(1)
	_, err := first.Receive()
	require.ErrorIs(t, err, io.EOF)
	f.reconciler.HandOverSwitches(t.Context())
	_, err = second.Receive()
	require.ErrorIs(t, err, io.EOF)
}

func TestOnlyARedirectedStreamBecomesAStandby(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		redirected, other := f.startSwitch(1), f.startSwitch(2)
		other.Send(&protocol.SwitchMessage{Standby: new(protocol.Standby)})
		require.Contains(t, other.ReceiveDisconnect().Reason, "expected an acknowledgment")

		previous := f.getSession(1)
		previous.isRedirected.Store(true)
		f.putRules(1, 1, 1) // The switch ignores this delta.
		redirected.Send(&protocol.SwitchMessage{Standby: new(protocol.Standby)})
		redirected.ReceiveUntil(func(message *protocol.ReplicaMessage) bool { return message.StandbyStatus != nil })
		require.Empty(t, f.tracker.ListStreams(1))
		require.Nil(t, f.tracker.GetUnclosedStream(1))
		require.Equal(t, []uint64{1}, f.reconciler.listStandbyHosts())

		previous.send(&protocol.ReplicaMessage{Disconnect: new(protocol.Disconnect)}) // It must not reach the connection.
		version := f.putRules(1, 2, 2)
		redirected.SendHello()
		f.waitForAppliedVersion(1, redirected.Synchronize(version).Version)
	})
}
