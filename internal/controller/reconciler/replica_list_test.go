package reconciler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/wire/protocol"
)

func TestRejectedSwitchLearnsTheReplicas(t *testing.T) {
	f := newFixture(t)
	s := f.newSwitch(1)
	s.Connect(f.address, func(hello *protocol.Hello) { hello.Version = 9 })
	message := s.ReceiveUntil(func(message *protocol.ReplicaMessage) bool { return message.ReplicaList != nil })
	require.Negative(t, message.GetRemainingFreshness())
	s.ReceiveDisconnect()
}
