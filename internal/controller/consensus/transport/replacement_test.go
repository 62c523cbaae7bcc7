package transport_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/consensus/transport/transporttest"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/pki"
)

func TestReplacedReplicaDoesNotDisplaceTheMember(t *testing.T) {
	testutil.Simulate(t, testReplacedReplicaDoesNotDisplaceTheMember)
}

func testReplacedReplicaDoesNotDisplaceTheMember(t *testing.T) {
	cluster, member, server := newPair(t)
	server.SetPeers(map[string]string{clientName: member.Address()})
	var disconnectCount, dialCount atomic.Int64
	server.OnDisconnect(func(string) { disconnectCount.Add(1) })
	transporttest.Run(t, server)
	transporttest.Run(t, member)
	testutil.WaitUntil(t, "the member is connected", func() bool { return !server.GetContactTime(clientName).IsZero() })

	replaced := transport.New(cluster.NewConfig(2, pki.Identity{Role: pki.RoleReplica, Name: clientName}))
	replaced.SetPeers(map[string]string{serverName: server.Address()})
	replaced.OnConnect(func(string) { dialCount.Add(1) })
	transporttest.Run(t, replaced)
	testutil.WaitUntil(t, "the replaced replica has dialed repeatedly", func() bool { return dialCount.Load() > 3 })
	require.Zero(t, disconnectCount.Load())
}
