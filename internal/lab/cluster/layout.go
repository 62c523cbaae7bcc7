package cluster

import (
	"fmt"
	"net/netip"

	"norvale.example/fabric/internal/lab/cluster/loopback"
)

// Listening ports. All are below maxPort.
const (
	apiPort           = 7443
	peerPort          = 7444
	firstStreamPort   = 7445 // Plus the replica's index, because replicas may share a machine.
	monitoringPort    = 7480
	syntheticPort     = 7481
	syntheticPeerPort = 7482
	genevePort        = 6081
	firstTunnelPort   = 8000 // Of the switches that share a machine's address.
	maxPort           = 16384
)

// On a single machine, all connections of clients, switches and other replicas go to a replica's port in this range.
const (
	FirstReplicaPort = apiPort
	LastReplicaPort  = firstStreamPort
)

// maxReplicaCount is the number of loopback addresses that are set aside for replicas.
const maxReplicaCount = 31

// A layout assigns machines and addresses. Every shard computes the same assignment. On a single
// machine each node has its own loopback address; in a sharded cluster the sockets that other
// machines must reach use the machine's address.
type layout struct {
	config *Config
	block  *loopback.Block
}

func (l layout) isSharded() bool { return len(l.config.Machines) > 0 }

// hasMachinePerReplica is false if all voters and relays run on shard 0. Their indexes are in that order.
func (l layout) hasMachinePerReplica() bool {
	return len(l.config.Machines) >= l.config.ReplicaCount+l.config.RelayCount
}

func (l layout) getReplicaShard(replicaIndex int) int {
	if l.hasMachinePerReplica() {
		return min(1, l.config.DedicatedShardCount) + replicaIndex
	}
	return 0
}

// getReplicaIP returns the address of the API and of the peer connections. No two replicas share it.
func (l layout) getReplicaIP(replicaIndex int) netip.Addr {
	if l.hasMachinePerReplica() {
		return l.config.Machines[l.getReplicaShard(replicaIndex)]
	}
	return l.block.GetAddress(replicaIndex)
}

func (l layout) getStreamAddress(replicaIndex int) netip.AddrPort {
	if l.isSharded() {
		return netip.AddrPortFrom(l.config.Machines[l.getReplicaShard(replicaIndex)], uint16(firstStreamPort+replicaIndex))
	}
	return netip.AddrPortFrom(l.getReplicaIP(replicaIndex), firstStreamPort)
}

func (l layout) getHostShardCount() int {
	return max(1, len(l.config.Machines)) - l.config.DedicatedShardCount
}

func (l layout) getHostShard(hostIndex int) int {
	return l.config.DedicatedShardCount + hostIndex%l.getHostShardCount()
}

func (l layout) getHostLoopbackIP(hostIndex int) netip.Addr {
	return l.block.GetAddress(maxReplicaCount + hostIndex)
}

// getTunnelAddress returns a host's address after changeCount changes of address.
func (l layout) getTunnelAddress(hostIndex, changeCount int) (netip.AddrPort, error) {
	machineCount := l.getHostShardCount()
	hostsPerMachine := (len(l.config.Hosts) + machineCount - 1) / machineCount
	slot := hostIndex/machineCount + changeCount*hostsPerMachine
	switch {
	case !l.isSharded() && maxReplicaCount+slot < loopback.AddressCount:
		return netip.AddrPortFrom(l.getHostLoopbackIP(slot), genevePort), nil
	case l.isSharded() && firstTunnelPort+slot < maxPort:
		return netip.AddrPortFrom(l.config.Machines[l.getHostShard(hostIndex)], uint16(firstTunnelPort+slot)), nil
	}
	return netip.AddrPort{}, fmt.Errorf("no tunnel address is left with %d hosts per machine and %d address changes",
		hostsPerMachine, changeCount)
}
