package flowtable

import (
	"encoding/binary"
	"iter"
	"net/netip"
	"slices"
)

// MaxCandidateCount bounds VirtualIP.PortIDs.
const MaxCandidateCount = 8

// The destination of multicast VRRP advertisements (RFC 5798).
var (
	vrrpGroup    = netip.AddrFrom4([4]byte{224, 0, 0, 18})
	vrrpGroupMAC = MAC{0x01, 0x00, 0x5e, 0x00, 0x00, 0x12}
)

// A VirtualIP entry permits its candidates to send from an address of the network, and to receive its packets.
// Which of them gets the packets is no part of the table.
type VirtualIP struct {
	ID      uint64     `json:"id"`
	Address netip.Addr `json:"address"`
	// PortIDs has the candidates. It may name ports that the segment lacks.
	PortIDs []uint64 `json:"port_ids"`
	// Public stands for Address, in both directions.
	Public PublicAddress `json:"public,omitzero"`
}

// Encode returns the virtual IP's entry.
func (v VirtualIP) Encode() Entry {
	buffer := appendList(appendAddress(beginEntry(KindVirtualIP, v.ID), v.Address), v.PortIDs, binary.AppendUvarint)
	return Entry(OutsideAccess{OneToOne: v.Public}.appendExtensions(buffer))
}

// A virtualIPView is the allocation-free form of a VirtualIP. The unused elements of portIDs are 0.
type virtualIPView struct {
	id      uint64
	address netip.Addr
	portIDs [MaxCandidateCount]uint64
	public  PublicAddress
}

func (d *decoder) readVirtualIP(id uint64) virtualIPView {
	view := virtualIPView{id: id, address: d.readAddress()}
	for index := range d.readBounded(MaxCandidateCount) {
		if view.portIDs[index] = d.readUvarint(); view.portIDs[index] == 0 {
			d.fail("a candidate has the port id 0")
		}
	}
	if d.readTag(tagPublicAddress) {
		view.public = d.readPublicAddress()
	}
	if !view.address.Is4() {
		d.fail("a virtual IP is not IPv4")
	}
	return view
}

func (e Entry) decodeVirtualIPView() virtualIPView {
	key, fields := e.open()
	return fields.readVirtualIP(key.ID)
}

func (e Entry) decodeVirtualIP() VirtualIP {
	view := e.decodeVirtualIPView()
	return VirtualIP{ID: view.id, Address: view.address, PortIDs: view.listCandidateIDs(), Public: view.public}
}

func (v *virtualIPView) listCandidateIDs() []uint64 {
	return slices.DeleteFunc(slices.Clone(v.portIDs[:]), func(id uint64) bool { return id == 0 })
}

func (v *virtualIPView) hasCandidate(portID uint64) bool {
	return portID != 0 && slices.Contains(v.portIDs[:], portID)
}

func (s *EntrySet) getVirtualIP(id uint64) (virtualIPView, bool) {
	entry, found := s.Get(Key{KindVirtualIP, id})
	if !found {
		return virtualIPView{}, false
	}
	return entry.decodeVirtualIPView(), true
}

func (s *EntrySet) iterateVirtualIPs(yield func(virtualIPView) bool) {
	for _, entry := range s.iterateKind(KindVirtualIP) {
		if !yield(entry.decodeVirtualIPView()) {
			return
		}
	}
}

// findVirtualIP accepts a nil s.
func (s *segment) findVirtualIP(address netip.Addr) (virtualIPView, bool) {
	if s != nil && address.Is4() {
		if entry, found := s.endpointsByAddress.Get(getAddressKey(address)); found && entry.Key().Kind == KindVirtualIP {
			return entry.decodeVirtualIPView(), true
		}
	}
	return virtualIPView{}, false
}

// findOwnVirtualIP returns the virtual IP with address if endpoint is its candidate.
func (t *Table) findOwnVirtualIP(endpoint *Endpoint, address netip.Addr) (virtualIPView, bool) {
	installed, _ := t.segments.Get(endpoint.NetworkID)
	virtualIP, _ := installed.findVirtualIP(address)
	return virtualIP, virtualIP.hasCandidate(endpoint.ID)
}

// FindVirtualIP returns the id of the virtual IP with address in the network of endpoint, or 0. It does not allocate.
func (t *Table) FindVirtualIP(endpoint *Endpoint, address netip.Addr) (virtualIPID uint64, isCandidate bool) {
	virtualIP, isCandidate := t.findOwnVirtualIP(endpoint, address)
	return virtualIP.id, isCandidate
}

// resolveVirtualIP makes the candidate flow.DestinationPortID the next hop. Without one, the caller of Decide must select it.
func (s *segment) resolveVirtualIP(virtualIP *virtualIPView, flow *Flow, decision *Decision) DropReason {
	decision.VirtualIPID = virtualIP.id
	if !virtualIP.hasCandidate(flow.DestinationPortID) {
		decision.NextHop = NextHopVirtualIP
		return DropNoOwner
	}
	return s.resolvePort(flow.DestinationPortID, decision)
}

// areFellowCandidates reports whether two different ports are candidates of one virtual IP.
func (s *EntrySet) areFellowCandidates(firstID, secondID uint64) bool {
	for virtualIP := range s.iterateVirtualIPs {
		if virtualIP.hasCandidate(firstID) && virtualIP.hasCandidate(secondID) {
			return firstID != secondID
		}
	}
	return false
}

// ListFellowCandidates returns the other candidates of the virtual IPs of a local port, in ascending order.
func (t *Table) ListFellowCandidates(portID uint64) (portIDs []uint64) {
	source, _ := t.GetLocalEndpoint(portID)
	if set := t.GetSegment(source.NetworkID); set != nil {
		for virtualIP := range set.iterateVirtualIPs {
			if virtualIP.hasCandidate(portID) {
				portIDs = append(portIDs, virtualIP.portIDs[:]...)
			}
		}
	}
	slices.Sort(portIDs)
	return slices.DeleteFunc(slices.Compact(portIDs), func(id uint64) bool { return id == 0 || id == portID })
}

func (f *Flow) isMulticastAdvertisement() bool {
	return f.Protocol == protocolVRRP && f.DestinationIP == vrrpGroup
}

// resolveAdvertisement is the next hop of a multicast advertisement. Without flow.DestinationPortID, the caller of Decide must repeat it
// for each of ListFellowCandidates.
func (s *segment) resolveAdvertisement(flow *Flow, decision *Decision) DropReason {
	if flow.DestinationPortID == 0 {
		decision.NextHop = NextHopCandidates
	}
	if !s.areFellowCandidates(flow.SourcePortID, flow.DestinationPortID) {
		return DropNoDestination
	}
	return s.resolvePort(flow.DestinationPortID, decision)
}

// isAdvertisement reports whether a flow with a next hop is VRRP among the candidates of a virtual IP.
func (t *Table) isAdvertisement(flow *Flow, decision *Decision) bool {
	if flow.Protocol != protocolVRRP || decision.IsSourceRouted || decision.IsDestinationRouted {
		return false
	}
	set := t.GetSegment(decision.Source.NetworkID)
	return set != nil && set.areFellowCandidates(decision.Source.ID, decision.Destination.ID)
}

// A CandidateSet has the candidates of a virtual IP that may claim it: those that are enabled, with their unfenced bindings.
type CandidateSet struct {
	// Address is invalid on a gateway that lacks the network's segment.
	Address netip.Addr
	Targets []Target
}

func (c *CandidateSet) addTarget(portID uint64, bindings []Binding) {
	target := Target{PortID: portID}
	for _, binding := range bindings {
		if !binding.Fenced {
			target.Bindings[target.BindingCount] = binding
			target.BindingCount++
		}
	}
	if target.BindingCount > 0 {
		c.Targets = append(c.Targets, target)
	}
}

func (s *EntrySet) listCandidates(virtualIP *virtualIPView) CandidateSet {
	candidates := CandidateSet{Address: virtualIP.address}
	for _, portID := range virtualIP.portIDs {
		if entry, found := s.Get(Key{KindPort, portID}); found {
			if endpoint := entry.decodeEndpoint(s.networkID); !endpoint.Disabled {
				candidates.addTarget(portID, endpoint.Bindings[:endpoint.BindingCount])
			}
		}
	}
	return candidates
}

// ListCandidates searches every segment for a virtual IP, and then the mapping of publicIP, which may be invalid.
func (t *Table) ListCandidates(virtualIPID uint64, publicIP netip.Addr) (candidates CandidateSet, found bool) {
	for set := range t.Segments() {
		if virtualIP, found := set.getVirtualIP(virtualIPID); found {
			return set.listCandidates(&virtualIP), true
		}
	}
	mapping, found := t.FindMapping(publicIP, 0)
	if !found || mapping.VirtualIPID != virtualIPID {
		return candidates, false
	}
	for target := range mapping.Targets {
		candidates.addTarget(target.PortID, target.Bindings[:target.BindingCount])
	}
	return candidates, true
}

// LocalVirtualIPs iterates over the ids of the virtual IPs that have a candidate on the table's host.
func (t *Table) LocalVirtualIPs() iter.Seq[uint64] {
	isLocal := func(portID uint64) bool {
		_, found := t.localEndpoints.Get(portID)
		return found
	}
	return func(yield func(uint64) bool) {
		for set := range t.Segments() {
			for virtualIP := range set.iterateVirtualIPs {
				if slices.ContainsFunc(virtualIP.portIDs[:], isLocal) && !yield(virtualIP.id) {
					return
				}
			}
		}
	}
}

// HasVirtualIPs reports in constant time whether any segment has a virtual IP. It is undefined with a SegmentCache.
func (t *Table) HasVirtualIPs() bool { return t.virtualIPCount > 0 }
