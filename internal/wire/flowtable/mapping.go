package flowtable

import (
	"encoding/binary"
	"math"
	"net/netip"
)

// A Mapping entry tells a gateway who has a public address, or one block of its ports.
//
// Each enabled allocation has a mapping with FirstPort and LastPort 0. That one has targets only under one-to-one NAT.
// A shared address also has a mapping for each block whose port is bound and enabled.
type Mapping struct {
	PortBlock
	TenantID uint64 `json:"tenant_id"`
	// VirtualIPID is 0 unless the address is attached to a virtual IP.
	VirtualIPID uint64 `json:"virtual_ip_id,omitzero"`
	// MTU is Network.MTU of the targets.
	MTU uint16 `json:"mtu,omitzero"`
	// Targets holds the port, or the candidates of the virtual IP. It omits a port that is unbound or disabled.
	Targets []Target `json:"targets,omitempty"`
}

// A Target is a port that may receive and send the packets of a mapping.
type Target struct {
	PortID       uint64 `json:"port_id"`
	BindingCount int    `json:"binding_count"`
	// Bindings holds the current host, and then the target of a migration.
	Bindings [maxBindingCount]Binding `json:"bindings"`
}

// GetMappingID returns the id in the key of a mapping. The keys of an address are adjacent, so a gateway needs no index.
func GetMappingID(address netip.Addr, firstPort uint16) uint64 {
	return getAddressKey(address)<<16 | uint64(firstPort)
}

// SplitMappingID reverses GetMappingID.
func SplitMappingID(id uint64) (address netip.Addr, firstPort uint16) {
	var octets [4]byte
	binary.BigEndian.PutUint32(octets[:], uint32(id>>16))
	return netip.AddrFrom4(octets), uint16(id)
}

// Encode returns the mapping's entry.
func (m Mapping) Encode() Entry {
	buffer := beginEntry(KindMapping, GetMappingID(m.Address, m.FirstPort))
	for _, value := range [...]uint64{m.AllocationID, uint64(m.LastPort), m.TenantID, m.VirtualIPID, uint64(m.MTU)} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	for _, target := range m.Targets {
		buffer = appendList(binary.AppendUvarint(buffer, target.PortID), target.Bindings[:target.BindingCount], appendWholeBinding)
	}
	// No port has id 0, so it ends the targets.
	return Entry(append(buffer, 0))
}

// A MappingView is the allocation-free view of a Mapping that the packet path uses.
type MappingView struct {
	PortBlock
	TenantID, VirtualIPID uint64
	MTU                   uint16

	targets string
}

func (d *decoder) readMappingView(id uint64) (view MappingView) {
	view.Address, view.FirstPort = SplitMappingID(id)
	view.AllocationID, view.LastPort, view.TenantID, view.VirtualIPID = d.readUvarint(), d.readUint16(), d.readUvarint(), d.readUvarint()
	view.MTU = d.readUint16()
	view.targets = d.input
	return view
}

// readTarget returns false after the last target.
func (d *decoder) readTarget(target *Target) bool {
	if *target = (Target{PortID: d.readUvarint()}); target.PortID == 0 {
		return false
	}
	target.BindingCount = int(d.readBounded(maxBindingCount))
	for index := range target.BindingCount {
		target.Bindings[index] = d.readWholeBinding()
	}
	return true
}

// skipMapping consumes and validates the fields of a mapping entry.
func (d *decoder) skipMapping(id uint64) {
	view := d.readMappingView(id)
	if id>>48 != 0 || view.AllocationID == 0 || view.LastPort < view.FirstPort || view.FirstPort == 0 && view.LastPort != 0 {
		d.fail("a mapping has an invalid address, allocation id or port block")
	}
	for target := (Target{}); d.readTarget(&target); {
		if target.BindingCount == 0 {
			d.fail("a target has no binding")
		}
	}
}

func (e Entry) decodeMappingView() MappingView {
	key, fields := e.open()
	return fields.readMappingView(key.ID)
}

func (e Entry) decodeMapping() Mapping {
	view := e.decodeMappingView()
	mapping := Mapping{PortBlock: view.PortBlock, TenantID: view.TenantID, VirtualIPID: view.VirtualIPID, MTU: view.MTU}
	for target := range view.Targets {
		mapping.Targets = append(mapping.Targets, target)
	}
	return mapping
}

// IsShared reports whether the mapping is that of one block.
func (m *MappingView) IsShared() bool { return m.FirstPort != 0 }

// Targets iterates over Mapping.Targets.
func (m *MappingView) Targets(yield func(Target) bool) {
	fields := decoder{input: m.targets}
	for target := (Target{}); fields.readTarget(&target) && yield(target); {
	}
}

// GetAllocation returns the mapping of a whole address. It does not allocate.
func (s *EntrySet) GetAllocation(address netip.Addr) (MappingView, bool) {
	entry, found := s.Get(Key{KindMapping, GetMappingID(address, 0)})
	if !found || !address.Is4() {
		return MappingView{}, false
	}
	return entry.decodeMappingView(), true
}

// findFloorMapping returns the last mapping of address that starts at or below port.
func (t *Table) findFloorMapping(address netip.Addr, port uint16) (MappingView, bool) {
	if set := t.GetSegment(GatewayTableID); set != nil {
		if entry, found := set.getFloor(Key{KindMapping, GetMappingID(address, port)}); found {
			view := entry.decodeMappingView()
			return view, view.Address == address
		}
	}
	return MappingView{}, false
}

// FindMapping returns the mapping for a packet to or from a public address and port: that of its block, or else that of the whole
// address, which may have no target. It returns false unless the address is allocated. It does not allocate.
func (t *Table) FindMapping(address netip.Addr, port uint16) (MappingView, bool) {
	view, found := t.findFloorMapping(address, port)
	if found && view.IsShared() && !view.ContainsPort(port) {
		return t.findFloorMapping(address, 0)
	}
	return view, found
}

// SelectMapping is FindMapping for a packet without a port. For a shared address, hash selects one of its blocks. It does not allocate.
func (t *Table) SelectMapping(address netip.Addr, hash uint32) (MappingView, bool) {
	last, found := t.findFloorMapping(address, math.MaxUint16)
	if !found || !last.IsShared() {
		return last, found
	}
	if view, _ := t.findFloorMapping(address, uint16(hash%(uint32(last.LastPort)+1))); view.IsShared() {
		return view, true
	}
	return last, true
}

func (t *Table) traceMapping(flow *Flow) DropReason {
	view, _ := t.FindMapping(flow.DestinationIP, flow.DestinationPort)
	reason := DropNoDestination
	for target := range view.Targets {
		if target.PortID == flow.DestinationPortID && NewOutsideID(view.AllocationID, view.IsShared()) == flow.SourcePortID {
			return DropNone
		}
		reason = DropStaleTunnel
	}
	return reason
}
