package reconciler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/protocol"
)

func TestRejectedSwitchLearnsTheReplicas(t *testing.T) {
	testutil.Simulate(t, testRejectedSwitchLearnsTheReplicas)
}

func testRejectedSwitchLearnsTheReplicas(t *testing.T) {
	f := newFixture(t)
	s := f.newSwitch(1)
	s.Connect(f.address, func(hello *protocol.Hello) { hello.Version = 9 })
	message := s.ReceiveUntil(func(message *protocol.ReplicaMessage) bool { return message.ReplicaList != nil })
	require.Negative(t, message.GetRemainingFreshness())
	s.ReceiveDisconnect()
}

func TestSwitchLearnsAReplacementOutsideThePeriodicAnnouncement(t *testing.T) {
	t.Parallel()
	for name, isStopped := range map[string]bool{"before the first interval": false, "before the replica stops": true} {
		testutil.SimulateSubtest(t, name, func(t *testing.T) {
			f := newFixture(t)
			s := f.newSwitch(1)
			s.Connect(f.address)
			hasList := func(message *protocol.ReplicaMessage) bool { return message.ReplicaList != nil }
			s.ReceiveUntil(hasList)
			const address = "127.0.0.2:7445"
			f.replacementAddress.Store(new(address))
			if isStopped {
				f.stopServer()
			}
			require.Equal(t, []string{address}, s.ReceiveUntil(hasList).ReplicaList.Addresses)
		})
	}
}
