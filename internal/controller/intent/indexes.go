package intent

import (
	"cmp"
	"iter"
	"slices"

	"github.com/tidwall/btree"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/span"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/packed"
)

// Each replace method is the updateIndexes of a kind.

// A portSet maps the id of a port to that of its network.
type portSet = btree.Map[uint64, uint64]

type hostIndex struct {
	*Host
	ports          portSet // Includes the ports that are migrating to the host.
	tableSizeBound tableSizeBound
}

type tenantIndex struct {
	*Tenant
	tenantTables
	networks              btree.Map[string, *networkIndex]
	peerings              btree.Map[string, *Peering] // Of either side, by formatPeeringName.
	initiatedPeeringCount int
	tableSize             int // Of the records that have an entry.
	// These are the parts of rules and tableSize that are orphaned. They are 0 outside a transaction.
	orphanedRuleCount, orphanedTableSize int
	// revision counts the writes to tokens and peerings, which need not replace Tenant.
	revision uint64
}

type networkIndex struct {
	*Network
	tenant *tenantIndex
	networkTables
	tableSize int // Of the records that have an entry.
	// peerRuleCount is the number of rules with a PeerCIDR.
	peerRuleCount int
	addresses     addressSet
	macs          addressSet
	// routeDestinations holds the results of convertPrefixToNumber.
	routeDestinations addressSet
	// macOwnerSums holds the sum of the ids of the ports with each MAC. Only a transaction has several.
	macOwnerSums packed.NumberMap
	rules        packed.Map                  // Their names, by ruleKey.
	peerings     btree.Map[uint64, *Peering] // Of either side, requests included.
	peers        btree.Map[uint64, uint64]   // The ids of active peers, by base address.
	// conflictIndexes is a cache, by bucket, for the large buckets that a conflict check has searched. A fork starts with nil values.
	conflictIndexes map[uint32]*conflictIndex
}

func (n *networkIndex) getQualifiedName() string { return n.tenant.Name + "/" + n.Name }

// getTenantID returns 0 if n is nil.
func (n *networkIndex) getTenantID() uint64 {
	if n == nil {
		return 0
	}
	return n.TenantID
}

func getBaseAddress(n *Network) uint64 { return convertToNumber(n.CIDRs[0].Addr()) }

func (s *State) replaceHost(previous, next *Host) {
	s.logGatewayBindings(previous, -1)
	s.logGatewayBindings(next, +1)
	if previous == nil {
		s.hostsByID[next.ID] = &hostIndex{}
	} else {
		delete(s.hostsByAddress, previous.TunnelAddress)
		collection.AddToCount(s.tunnelMTUCounts, previous.TunnelMTU, -1)
	}
	if next == nil {
		s.hostRemovalCount++
		delete(s.hostsByID, previous.ID)
		delete(s.hostsByName, previous.Name)
		return
	}
	s.hostsByID[next.ID].Host = next
	s.hostsByName[next.Name] = next
	s.hostsByAddress[next.TunnelAddress] = next
	collection.AddToCount(s.tunnelMTUCounts, next.TunnelMTU, +1)
}

func (s *State) replaceTenant(previous, next *Tenant) {
	switch {
	case previous == nil:
		s.setTenantIndex(&tenantIndex{Tenant: next})
	case next == nil:
		delete(s.tenantsByID, previous.ID)
		s.tenantsByName.Delete(previous.Name)
	default:
		s.tenantsByID[next.ID].Tenant = next
	}
}

func (s *State) setTenantIndex(tenant *tenantIndex) {
	collection.SetMapValue(&s.tenantsByID, tenant.ID, tenant)
	s.tenantsByName.Set(tenant.Name, tenant)
}

func (s *State) replaceNetwork(previous, next *Network) {
	switch {
	case previous == nil:
		network := s.networksByID[next.ID] // Set by restoreNetworkIndexes.
		if network == nil {
			network = new(networkIndex)
			s.tableGrowth += record.NetworkEntrySize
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
	if previous == nil || next == nil || previous.MAC != next.MAC || !slices.Equal(previous.Addresses, next.Addresses) {
		network := s.networksByID[cmp.Or(previous, next).NetworkID]
		if previous != nil {
			s.indexAddresses(network, previous, (*addressSet).remove, -previous.ID)
		}
		if next != nil {
			s.indexAddresses(network, next, (*addressSet).add, next.ID)
		}
	}
	s.networksByID[cmp.Or(previous, next).NetworkID].blocks.replacePort(previous, next)
	if previous.ListLocations() != next.ListLocations() || previous.NeedsGateways() != next.NeedsGateways() {
		s.logBindings(previous, -1)
		s.logBindings(next, +1)
	}
}

func copyAddressIndexes(destination, source *networkIndex) {
	destination.addresses.ranges, destination.macs.ranges = source.addresses.ranges.Copy(), source.macs.ranges.Copy()
	destination.macOwnerSums = source.macOwnerSums.Copy()
}

func (s *State) indexAddresses(network *networkIndex, port *Port, update func(*addressSet, uint64), ownerIncrement uint64) {
	s.addWork(workPerAddress, 1+len(port.Addresses))
	mac := convertMACToNumber(port.MAC)
	sum, _ := network.macOwnerSums.Get(mac)
	if sum+ownerIncrement == 0 {
		network.macOwnerSums.Delete(mac)
	} else {
		network.macOwnerSums.Set(mac, sum+ownerIncrement)
	}
	update(&network.macs, mac)
	for _, address := range port.Addresses {
		update(&network.addresses, convertToNumber(address))
	}
}

func (s *State) indexLocations(previous, next *Port) {
	if previous.ListLocations() == next.ListLocations() {
		return
	}
	if previous != nil {
		for _, hostID := range previous.ListHostIDs() {
			s.hostsByID[hostID].ports.Delete(previous.ID)
		}
		for _, hostID := range previous.ListFormerHostIDs() {
			former := cmp.Or(s.formerPorts[hostID], new(portSet))
			former.Delete(previous.ID)
			if former.Len() == 0 {
				delete(s.formerPorts, hostID)
			}
		}
	}
	if next != nil {
		for location := range iterateLocations(next) {
			s.addLocation(location)
		}
	}
}

// An indexedLocation is an element of the index of a host's current or former ports.
type indexedLocation struct {
	hostID, portID, networkID uint64
	isFormer                  bool
}

func iterateLocations(port *Port) iter.Seq[indexedLocation] {
	return func(yield func(indexedLocation) bool) {
		for index, hostID := range port.ListLocations() {
			if hostID != 0 && !yield(indexedLocation{hostID, port.ID, port.NetworkID, index >= 2}) {
				return
			}
		}
	}
}

func (s *State) addLocation(location indexedLocation) {
	if !location.isFormer {
		s.hostsByID[location.hostID].ports.Set(location.portID, location.networkID)
		return
	}
	if s.formerPorts[location.hostID] == nil {
		s.formerPorts[location.hostID] = new(portSet)
	}
	s.formerPorts[location.hostID].Set(location.portID, location.networkID)
}

// logBindings ignores a nil port.
func (s *State) logBindings(port *Port, increment int32) {
	if port != nil {
		for _, hostID := range port.ListHostIDs() {
			s.spanLog.bindings = append(s.spanLog.bindings, span.CountChange{NetworkID: port.NetworkID, TargetID: hostID, Increment: increment})
			if port.NeedsGateways() {
				s.spanLog.bindings = append(s.spanLog.bindings, span.CountChange{NetworkID: flowtable.GatewayListID, TargetID: hostID, Increment: increment})
			}
		}
	}
}

func (s *State) replaceRule(previous, next *Rule) {
	keepsKey := previous != nil && next != nil && previous.NetworkID == next.NetworkID && previous.GetBucket() == next.GetBucket()
	if previous != nil {
		network := s.networksByID[previous.NetworkID]
		if key := newRuleKey(previous.GetBucket(), previous.ID); !keepsKey {
			network.rules.Delete(string(key[:]))
		}
		if previous.PeerCIDR.IsValid() {
			network.peerRuleCount--
		}
		s.removeFromConflictIndex(network, previous)
	}
	if next != nil {
		network := s.networksByID[next.NetworkID]
		if key := newRuleKey(next.GetBucket(), next.ID); !keepsKey {
			network.rules.Set(string(key[:]), []byte(next.Name))
		}
		if next.PeerCIDR.IsValid() {
			network.peerRuleCount++
		}
		s.addToConflictIndex(network, next)
	}
}

func copyRuleIndexes(destination, source *networkIndex) {
	destination.rules, destination.peerRuleCount = source.rules.Copy(), source.peerRuleCount
	for bucket := range source.conflictIndexes {
		collection.SetMapValue(&destination.conflictIndexes, bucket, nil)
	}
}

var peeringIndexCopier = indexCopier{
	copyTenant: func(destination, source *tenantIndex) {
		destination.peerings, destination.initiatedPeeringCount = *source.peerings.Copy(), source.initiatedPeeringCount
	},
	copyNetwork: func(destination, source *networkIndex) {
		destination.peerings, destination.peers = *source.peerings.Copy(), *source.peers.Copy()
	},
}

func (s *State) replacePeering(previous, next *Peering) {
	if previous != nil {
		s.indexPeering(previous, nil, -1)
	}
	if next != nil {
		s.indexPeering(next, next, +1)
	}
}

// indexPeering stores value under the keys of peering and adds increment to the counts that it is part of.
func (s *State) indexPeering(peering, value *Peering, increment int32) {
	a, b := s.findPeeringSides(peering)
	s.indexPeeringSide(a, b, peering, value, increment)
	if b != nil {
		s.indexPeeringSide(b, a, peering, value, increment)
	}
}

func (s *State) indexPeeringSide(network, peer *networkIndex, peering, value *Peering, increment int32) {
	if network.ID == peering.AID {
		network.tenant.initiatedPeeringCount += int(increment)
	}
	network.indexPeering(peering, value)
	if peering.Active {
		s.indexPeer(network, peer, increment)
	}
}

func (n *networkIndex) indexPeering(peering, value *Peering) {
	collection.SetOrDelete(&n.peerings, peering.ID, value)
	collection.SetOrDelete(&n.tenant.peerings, formatPeeringName(peering.A, peering.B), value)
	n.tenant.revision++
}

func (s *State) indexPeer(network, peer *networkIndex, increment int32) {
	if increment > 0 {
		network.peers.Set(peer.getBaseAddress(), peer.ID)
		s.tableGrowth += 2 * record.PeerEntrySize // A fork may lack the other side.
	} else {
		network.peers.Delete(peer.getBaseAddress())
	}
	s.spanLog.peers = append(s.spanLog.peers, span.CountChange{NetworkID: network.ID, TargetID: peer.ID, Increment: increment})
}

func (s *State) replaceToken(previous, next *Token) {
	token := cmp.Or(previous, next)
	if token.TenantID != 0 {
		s.tenantsByID[token.TenantID].revision++
	}
	delete(s.tokensByHash, token.SecretHash)
	if next != nil {
		s.tokensByHash[next.SecretHash] = next
	}
}

func (n *networkIndex) getBaseAddress() uint64 { return getBaseAddress(n.Network) }
