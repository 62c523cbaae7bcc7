package intent

import (
	"cmp"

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
}

type networkIndex struct {
	*Network
	tenant    *tenantIndex
	portCount int
	addresses addressSet
	rules     *btree.BTreeG[*Rule]             // Ordered by isRuleLess.
	peerings  btree.Map[uint64, *Peering]      // Of either side, requests included.
	peers     btree.Map[uint32, *networkIndex] // Active peers by base address.
	// bindingCounts is the number of the network's ports on each host.
	bindingCounts map[uint64]int32
	// spanCounts is, for each host, how many of this network and its peers have a port on it.
	spanCounts map[uint64]int32
}

func (n *networkIndex) getQualifiedName() string { return n.tenant.Name + "/" + n.Name }

func (n *networkIndex) getBaseAddress() uint32 { return convertToNumber(n.CIDRs[0].Addr()) }

type macKey struct {
	networkID uint64
	mac       [6]byte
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
		network := &networkIndex{
			Network:       next,
			tenant:        s.tenantsByID[next.TenantID],
			rules:         newTree(isRuleLess),
			bindingCounts: map[uint64]int32{},
			spanCounts:    map[uint64]int32{},
		}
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
	if previous != nil {
		network.portCount--
		s.formerPortIDs.remove(previous.PreviousHostID, port.ID)
		addToCount(s.macCounts, macKey{network.ID, previous.MAC}, -1)
		for _, address := range previous.Addresses {
			network.addresses.remove(convertToNumber(address))
		}
		for _, hostID := range previous.ListHostIDs() {
			s.hostsByID[hostID].ports.Delete(port.ID)
		}
	}
	if next != nil {
		network.portCount++
		if next.PreviousHostID != 0 {
			s.formerPortIDs.add(next.PreviousHostID, port.ID)
		}
		addToCount(s.macCounts, macKey{network.ID, next.MAC}, +1)
		for _, address := range next.Addresses {
			network.addresses.add(convertToNumber(address))
		}
		for _, hostID := range next.ListHostIDs() {
			s.hostsByID[hostID].ports.Set(port.ID, next)
			s.countBinding(network, hostID, +1)
		}
	}
	// Old bindings are released last, so that an unchanged binding does not visit the network's peers.
	if previous != nil {
		for _, hostID := range previous.ListHostIDs() {
			s.countBinding(network, hostID, -1)
		}
	}
}

func (s *State) replaceRule(previous, next *Rule) {
	rule := cmp.Or(previous, next)
	setOrDelete(&s.rules, rule.ID, next)
	setOrDelete(&s.networksByID[rule.NetworkID].tenant.rules, rule.Name, next)
	if previous != nil {
		s.networksByID[previous.NetworkID].rules.Delete(previous)
	}
	if next != nil {
		s.networksByID[next.NetworkID].rules.Set(next)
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
	for hostID := range peer.bindingCounts {
		s.countSpanReference(network, hostID, increment)
	}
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

func (s *State) countBinding(network *networkIndex, hostID uint64, increment int32) {
	if !addToCount(network.bindingCounts, hostID, increment) {
		return
	}
	s.countSpanReference(network, hostID, increment)
	for peer := range iterateValues(&network.peers) {
		s.countSpanReference(peer, hostID, increment)
	}
}

func (s *State) countSpanReference(network *networkIndex, hostID uint64, increment int32) {
	if addToCount(network.spanCounts, hostID, increment) {
		s.changedSpanKeys = append(s.changedSpanKeys, spanKey{network.ID, hostID})
	}
}
