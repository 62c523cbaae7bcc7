package conntrack

import (
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	// A search for a public port ends at an unused one, after minSearchLength if it has seen a closed connection's, or after maxSearchLength.
	minSearchLength, maxSearchLength = 16, 1024
	// minReuseIdleTime is the silence after which an entry other than established TCP gives up its public port, if no other is found.
	minReuseIdleTime Seconds = 3
	// closedRank exceeds any idle time, so that the port of a closed connection is reused first.
	closedRank = establishedTCPTimeout
)

// A PortBlock has the transport ports of a shared address that belong to one port. The bounds are inclusive and above 0.
type PortBlock struct {
	First, Last uint16
}

// Contains reports whether port is in the block.
func (b PortBlock) Contains(port uint16) bool { return b.First <= port && port <= b.Last }

// A publicKey identifies a connection through a shared address as the outside sees it. So each remote end has the whole block.
type publicKey struct {
	portID, outsideID      uint64
	remoteIP               packet.Address
	remotePort, publicPort uint16
	protocol               uint32
}

// isShared reports whether either end is a shared address. Only the port initiates such a connection.
func (k *Key) isShared() bool {
	return flowtable.IsSharedID(k.SourcePortID | k.DestinationPortID)
}

// getPublicKey requires that the destination is the shared address.
func (k *Key) getPublicKey(publicPort uint16) publicKey {
	remotePort := k.DestinationPort
	if k.Protocol == packet.ProtocolICMP {
		remotePort = 0 // It is the guest's identifier.
	}
	return publicKey{k.SourcePortID, k.DestinationPortID, k.DestinationIP, remotePort, publicPort, uint32(k.Protocol)}
}

// colocateSharedEntries replaces the bits of hash that select the shard. The entries that
// compete for a public port are then under one lock, and a reply finds their shard without the guest's port.
func (k *Key) colocateSharedEntries(hash uint32, seed *hashSeed) uint32 {
	outbound := *k
	if flowtable.IsOutsideID(k.SourcePortID) {
		outbound = k.Reverse()
	}
	public := outbound.getPublicKey(0)
	return uint32(seed.hashEnd(public.portID, public.remoteIP, public.remotePort))&shardMask | hash&^shardMask
}

// FindPrivateEnd returns the guest's address and transport port for the reply that has key, whose source is a shared address.
func (t *Table) FindPrivateEnd(key *Key, now Seconds) (address packet.Address, port uint16, found bool) {
	outbound := key.Reverse()
	s, _ := t.findShard(key)
	s.accessRecords(func() {
		index := s.publicPorts[outbound.getPublicKey(key.DestinationPort)]
		if current := &s.records[index]; index != noRecord && current.getExpiry() > now {
			address, port, found = current.key.SourceIP, current.key.SourcePort, true
		}
	})
	return address, port, found
}

// FindPublicPort returns the public port of the connection that the source of key initiated through a shared address, or 0.
func (t *Table) FindPublicPort(key *Key, now Seconds) (publicPort uint16) {
	s, hash := t.findShard(key)
	s.accessRecords(func() {
		if index, _ := s.find(key, hash, now); index != noRecord {
			publicPort = s.records[index].publicPort
		}
	})
	return publicPort
}

// trackShared is track for a packet to a shared address, which passes only with a public port of its block.
func (s *shard) trackShared(p *Packet, hash uint32, now Seconds) (verdict Verdict, changedIndex recordIndex) {
	p.PublicPort = 0
	if index, _ := s.findForPacket(p, hash, now); index != noRecord && p.Block.Contains(s.records[index].publicPort) {
		p.PublicPort = s.records[index].publicPort
	} else if index != noRecord {
		s.remove(index) // The block has been replaced.
	}
	if verdict, changedIndex = s.track(p, hash, now); verdict.Passes() && p.PublicPort == 0 {
		verdict = Untranslatable
	}
	return verdict, changedIndex
}

// acquirePublicPort returns a port of p.Block that no entry uses toward the destination of p. It may remove an entry for that.
// The search starts at a function of the guest's end alone. So a socket keeps its public
// port across destinations if it can (RFC 4787), and both hosts of a migration choose alike.
func (s *shard) acquirePublicPort(p *Packet, now Seconds) (publicPort uint16, verdict Verdict) {
	if p.Protocol != packet.ProtocolTCP && p.Protocol != packet.ProtocolUDP && p.Protocol != packet.ProtocolICMP {
		return 0, Untranslatable
	}
	if p.PublicPort != 0 {
		return p.PublicPort, Allowed // The entry that p replaces has just released it.
	}
	const multiplier = 0x9e3779b97f4a7c15
	blockSize := uint32(p.Block.Last-p.Block.First) + 1
	start := uint32(mixWords(p.SourceIP.Low<<16|uint64(p.SourcePort), multiplier)) % blockSize
	bestIndex, bestRank := noRecord, minReuseIdleTime-1
	for count := uint32(0); count < min(blockSize, maxSearchLength) && (count < minSearchLength || bestRank < closedRank); count++ {
		candidate := p.Block.First + uint16((start+count)%blockSize)
		index := s.publicPorts[p.getPublicKey(candidate)]
		if index == noRecord {
			return candidate, Allowed
		}
		if rank := s.records[index].getReuseRank(now); rank > bestRank {
			bestIndex, bestRank = index, rank
		}
	}
	if bestIndex == noRecord {
		return 0, PortsExhausted
	}
	publicPort = s.records[bestIndex].publicPort
	s.remove(bestIndex)
	return publicPort, Allowed
}

// getReuseRank is higher for an entry whose loss does less harm.
func (r *record) getReuseRank(now Seconds) Seconds {
	if r.getExpiry() <= now {
		return 2 * closedRank
	}
	timeout := r.getTimeout(r.class)
	idleTime := timeout - min(timeout, r.getExpiry()-now)
	switch {
	case r.tcpState == TCPClosed && !r.flags.has(wasEstablished):
		return idleTime // The guest has reset the server's TIME_WAIT state for this port, and is about to repeat its SYN.
	case r.tcpState >= TCPTimeWait || r.tcpState == TCPLastACK && idleTime >= minReuseIdleTime:
		return closedRank + idleTime
	case r.tcpState >= TCPEstablished:
		return 0
	default:
		return idleTime
	}
}

// releasePublicPortFor removes the other entry that has the public port of an imported one. It returns false if that one must stay:
// an open connection outranks a closed one, and otherwise the later one has reused the port.
func (s *shard) releasePublicPortFor(entry *Entry, hasCopy bool, now Seconds) bool {
	if entry.PublicPort == 0 {
		return hasCopy || !entry.isShared() // A tombstone has no public port.
	}
	index := s.publicPorts[entry.getPublicKey(entry.PublicPort)]
	if index == noRecord || s.records[index].key == entry.Key {
		return true
	}
	holder := &s.records[index]
	isKept := holder.getAge(now) < entry.Age
	if holder.tcpState.isClosed() != entry.IsClosed() {
		isKept = entry.IsClosed()
	}
	if isKept && holder.getExpiry() > now {
		return false
	}
	s.remove(index)
	return true
}

// setPublicPort replaces the public port of an entry, and keeps the index current. 0 means none.
func (s *shard) setPublicPort(index recordIndex, publicPort uint16) {
	current := &s.records[index]
	if current.publicPort != 0 {
		delete(s.publicPorts, current.key.getPublicKey(current.publicPort))
	}
	if current.publicPort = publicPort; publicPort == 0 {
		return
	}
	if s.publicPorts == nil {
		s.publicPorts = make(map[publicKey]recordIndex)
	}
	s.publicPorts[current.key.getPublicKey(publicPort)] = index
}
