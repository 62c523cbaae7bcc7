package consensus

import (
	"net/netip"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/testutil/simnet"
)

// A transfer is one packet between two replicas. It holds at most one write of the TLS layer.
type transfer struct {
	sourceIndex, destinationIndex, size int
	isResponse                          bool // From the replica that accepted the connection.
}

// blockTransfers drops the packets for which isBlocked returns true.
func (c *testCluster) blockTransfers(isBlocked func(transfer) bool) {
	indexes := map[netip.Addr]int{}
	for index := range c.replicas {
		indexes[netip.MustParseAddrPort(c.peers.GetAddress(index)).Addr()] = index
	}
	testutil.GetSimulatedNetwork(c.t).SetFilter(func(packet simnet.Packet) bool {
		return isBlocked(transfer{indexes[packet.Source.Addr()], indexes[packet.Destination.Addr()], packet.Size, packet.IsResponse})
	})
}

func (c *testCluster) unblockTransfers() { testutil.GetSimulatedNetwork(c.t).SetFilter(nil) }

// discardTransfers ends every connection without delivering its remaining bytes.
func (c *testCluster) discardTransfers() { testutil.GetSimulatedNetwork(c.t).ResetConnections() }
