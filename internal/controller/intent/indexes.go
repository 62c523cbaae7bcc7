package intent

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"
)

// Each replace method substitutes the record next for previous and updates every index. A nil previous
// inserts and a nil next deletes, so swapping the arguments undoes a call. A record is deleted only after
// the records that refer to it.

type hostIndex struct {
	*Host
	ports btree.Map[uint64, *Port] // Includes the ports that are migrating to the host.
}

type tenantIndex struct {
	*Tenant
	networks              btree.Map[string, *networkIndex]
	ports                 btree.Map[string, *Port]
	rules                 btree.Map[string, *Rule]
	tokens                btree.Map[string, *Token]
	peerings              btree.Map[string, *Peering] // Of either side, by formatPeeringName.
	initiatedPeeringCount int
	tableSize             int // Of ports and rules.
	// These are the parts of rules and tableSize that are orphaned. They are 0 outside a transaction.
	orphanedRuleCount, orphanedTableSize int
}

type networkIndex struct {
	*Network
	tenant    *tenantIndex
	portCount int
	tableSize int // Of ports and rules.
	addresses addressSet
	macs      addressSet
	rules     *btree.BTreeG[*Rule]             // Ordered by isRuleLess.
	peerings  btree.Map[uint64, *Peering]      // Of either side, requests included.
	peers     btree.Map[uint64, *networkIndex] // Active peers by base address.
	groups    btree.Map[string, groupCounts]
	// conflictIndexes is a cache, by bucket, for the large buckets that a conflict check has searched.
	conflictIndexes map[uint32]*conflictIndex
	// bindingCounts is the number of the network's ports on each host.
	bindingCounts map[uint64]int32
	// spanCounts is, for each host, how many of this network and its peers have a port on it.
	spanCounts map[uint64]int32
}

func (n *networkIndex) getQualifiedName() string { return n.tenant.Name + "/" + n.Name }

// getTenantID returns 0 if n is nil.
func (n *networkIndex) getTenantID() uint64 {
	if n == nil {
		return 0
	}
	return n.TenantID
}

func (n *networkIndex) getBaseAddress() uint64 { return convertToNumber(n.CIDRs[0].Addr()) }

type macKey struct {
	networkID, mac uint64
}

func (s *State) replaceHost(previous, next *Host) {
	setOrDelete(&s.hosts, cmp.Or(previous, next).ID, next)
	if previous == nil {
		host := &hostIndex{}
		s.hostsByID[next.ID] = host
		s.hostsByName.Set(next.Name, host)
	} else {
		delete(s.hostsByAddress, previous.TunnelAddress)
		addToCount(s.tunnelMTUCounts, previous.TunnelMTU, -1)
	}
	if next == nil {
		delete(s.hostsByID, previous.ID)
		s.hostsByName.Delete(previous.Name)
		return
	}
	s.hostsByID[next.ID].Host = next
	s.hostsByAddress[next.TunnelAddress] = next
	addToCount(s.tunnelMTUCounts, next.TunnelMTU, +1)
}

func (s *State) replaceTenant(previous, next *Tenant) {
	setOrDelete(&s.tenants, cmp.Or(previous, next).ID, next)
	switch {
	case previous == nil:
		tenant := &tenantIndex{Tenant: next}
		s.tenantsByID[next.ID] = tenant
		s.tenantsByName.Set(next.Name, tenant)
	case next == nil:
		delete(s.tenantsByID, previous.ID)
		s.tenantsByName.Delete(previous.Name)
	default:
		s.tenantsByID[next.ID].Tenant = next
	}
}

func (s *State) replaceNetwork(previous, next *Network) {
	setOrDelete(&s.networks, cmp.Or(previous, next).ID, next)
	switch {
	case previous == nil:
		network := s.networksByID[next.ID] // Set by restoreNetworkIndexes.
		if network == nil {
			network = &networkIndex{rules: newTree(isRuleLess), bindingCounts: map[uint64]int32{}, spanCounts: map[uint64]int32{}}
		}
		network.Network, network.tenant = next, s.tenantsByID[next.TenantID]
		s.networksByID[next.ID] = network
		network.tenant.networks.Set(next.Name, network)
	case next == nil:
		delete(s.networksByID, previous.ID)
		s.tenantsByID[previous.TenantID].networks.Delete(previous.Name)
	default:
		s.networksByID[next.ID].Network = next
	}
}

func (s *State) replacePort(previous, next *Port) {
	port := cmp.Or(previous, next)
	network := s.networksByID[port.NetworkID]
	setOrDelete(&s.ports, port.ID, next)
	setOrDelete(&network.tenant.ports, port.Name, next)
	keepsAddresses := previous != nil && next != nil && previous.MAC == next.MAC && slices.Equal(previous.Addresses, next.Addresses)
	if previous != nil {
		network.portCount--
		if !keepsAddresses {
			s.indexAddresses(network, previous, (*addressSet).remove, -port.ID)
		}
	}
	if next != nil {
		network.portCount++
		if !keepsAddresses {
			s.indexAddresses(network, next, (*addressSet).add, port.ID)
		}
	}
	s.indexLocations(network, previous, next)
	s.addTableSize(network, next.getTableSize()-previous.getTableSize())
}

func (s *State) indexAddresses(network *networkIndex, port *Port, update func(*addressSet, uint64), ownerIncrement uint64) {
	s.addWork(workPerAddress, 1+len(port.Addresses))
	mac := convertMACToNumber(port.MAC)
	addToCount(s.macOwnerSums, macKey{network.ID, mac}, ownerIncrement)
	update(&network.macs, mac)
	for _, address := range port.Addresses {
		update(&network.addresses, convertToNumber(address))
	}
}

func (s *State) indexLocations(network *networkIndex, previous, next *Port) {
	isMoved := previous.listLocations() != next.listLocations()
	if previous != nil && isMoved {
		s.formerPortIDs.remove(previous.PreviousHostID, previous.ID)
		for _, hostID := range previous.ListHostIDs() {
			s.hostsByID[hostID].ports.Delete(previous.ID)
			s.spanLog.bindings = append(s.spanLog.bindings, bindingChange{network, hostID, -1})
		}
	}
	if next == nil {
		return
	}
	if next.PreviousHostID != 0 {
		s.formerPortIDs.add(next.PreviousHostID, next.ID)
	}
	for _, hostID := range next.ListHostIDs() {
		s.hostsByID[hostID].ports.Set(next.ID, next)
		if isMoved {
			s.spanLog.bindings = append(s.spanLog.bindings, bindingChange{network, hostID, +1})
		}
	}
}

func (s *State) replaceRule(previous, next *Rule) {
	rule := cmp.Or(previous, next)
	setOrDelete(&s.rules, rule.ID, next)
	// A rollback may have replaced the tenant's index before it restores the network of an orphaned rule.
	setOrDelete(&s.tenantsByID[s.networksByID[rule.NetworkID].TenantID].rules, rule.Name, next)
	if previous != nil {
		network := s.networksByID[previous.NetworkID]
		network.rules.Delete(previous)
		s.addTableSize(network, -previous.getTableSize())
		s.removeFromConflictIndex(network, previous)
	}
	if next != nil {
		network := s.networksByID[next.NetworkID]
		network.rules.Set(next)
		s.addTableSize(network, next.getTableSize())
		s.addToConflictIndex(network, next)
	}
}

func (s *State) replacePeering(previous, next *Peering) {
	setOrDelete(&s.peerings, cmp.Or(previous, next).ID, next)
	if previous != nil {
		s.indexPeering(previous, nil, -1)
	}
	if next != nil {
		s.indexPeering(next, next, +1)
	}
}

// indexPeering stores value under the keys of peering and adds increment to the counts that it is part of.
func (s *State) indexPeering(peering, value *Peering, increment int32) {
	a, b := s.networksByID[peering.AID], s.networksByID[peering.BID]
	a.tenant.initiatedPeeringCount += int(increment)
	for _, network := range []*networkIndex{a, b} {
		if network != nil {
			setOrDelete(&network.peerings, peering.ID, value)
			setOrDelete(&network.tenant.peerings, formatPeeringName(peering.A, peering.B), value)
		}
	}
	if peering.Active {
		s.indexPeer(a, b, increment)
		s.indexPeer(b, a, increment)
	}
}

func (s *State) indexPeer(network, peer *networkIndex, increment int32) {
	if increment > 0 {
		network.peers.Set(peer.getBaseAddress(), peer)
	} else {
		network.peers.Delete(peer.getBaseAddress())
	}
	s.spanLog.peers = append(s.spanLog.peers, peerChange{network, peer, increment})
}

func (s *State) replaceToken(previous, next *Token) {
	token := cmp.Or(previous, next)
	setOrDelete(&s.tokens, token.ID, next)
	setOrDelete(&s.tokensByName, token.Name, next)
	if token.TenantID != 0 {
		setOrDelete(&s.tenantsByID[token.TenantID].tokens, token.Name, next)
	}
	delete(s.tokensByHash, token.SecretHash)
	if next != nil {
		s.tokensByHash[next.SecretHash] = next
	}
}
