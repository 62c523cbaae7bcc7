package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/protocol"
)

func TestRaisingTheLevelEndsTheStreamOfAnOlderSwitch(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, intent.NewStateAtLevel(intent.Level1))
	c.commit(listTopology()...)
	old := c.newSwitch("h0")
	old.Connect(c.members[0].SwitchAddress, func(hello *protocol.Hello) { hello.FeatureLevel = intent.Level1 })
	old.Synchronize(1)
	version := c.commit(client.Operation{Type: client.OperationFeatureLevelSet, FeatureLevel: intent.Level2})
	message := old.ReceiveUntil(func(message *protocol.ReplicaMessage) bool {
		return message.Disconnect != nil || message.Delta.GetVersion() >= version
	})
	require.Contains(t, message.Disconnect.GetReason(), "upgrade fabric-switch")
}
