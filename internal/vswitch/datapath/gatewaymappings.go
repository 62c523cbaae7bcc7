package datapath

import (
	"math"
	"net/netip"

	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	mappingCacheSize = 1 << 14
	// blockGranuleShift gives each 1,024 ports of a shared address their own slot.
	blockGranuleShift = 10
)

// A gatewayMapping is a flowtable.Mapping with one of its targets.
type gatewayMapping struct {
	tableRevision, outsideID, tenantID uint64
	// portID is 0 without a target.
	portID  uint64
	address uint32
	// firstPort and lastPort cover all ports, unless the address is shared.
	firstPort, lastPort uint16
	hosts               [2]mappingHost
	hostCount           uint8
	// virtualIPID is set if the mapping has further targets, which may send too.
	virtualIPID uint64
}

type mappingHost struct {
	// RemoteMTU includes the network's MTU.
	flowcache.Output
	// senderDrops has the verdicts for its tunnel packets from a privileged and from any other source port.
	senderDrops [2]flowtable.DropReason
}

func (m *gatewayMapping) containsPort(port uint16) bool {
	return m.firstPort <= port && port <= m.lastPort
}

// set uses the target portID, or the first one if portID is 0.
func (m *gatewayMapping) set(view *flowtable.MappingView, portID uint64) {
	*m = gatewayMapping{
		outsideID: flowtable.NewOutsideID(view.AllocationID, view.IsShared()), address: uint32(packet.MapIPv4(view.Address.As4()).Low),
		firstPort: view.FirstPort, lastPort: view.LastPort, virtualIPID: view.VirtualIPID, tenantID: view.TenantID,
	}
	if !view.IsShared() {
		m.lastPort = math.MaxUint16
	}
	for target := range view.Targets {
		if portID != 0 && target.PortID != portID {
			continue
		}
		m.portID = target.PortID
		for _, binding := range target.Bindings[:target.BindingCount] {
			if binding.TunnelAddress.IsValid() {
				m.hosts[m.hostCount] = mappingHost{
					flowcache.Output{Remote: netio.NewAddress(binding.TunnelAddress), RemoteMTU: selectLowerMTU(view.MTU, binding.TunnelMTU)},
					[...]flowtable.DropReason{binding.CheckSender(false), binding.CheckSender(true)},
				}
				m.hostCount++
			}
		}
		return
	}
}

// selectLowerMTU takes 0 for unknown.
func selectLowerMTU(a, b uint16) uint16 {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}

// checkSender judges a tunnel packet of the mapping's target, and returns the tunnel address of its host. m may be nil.
func (m *gatewayMapping) checkSender(origin *flowcache.Origin) (netio.Address, flowtable.DropReason) {
	if m == nil || m.outsideID != origin.DestinationPortID || m.portID != origin.SourcePortID {
		return netio.Address{}, flowtable.DropStaleTunnel
	}
	for index := range m.hosts[:m.hostCount] {
		switch host := &m.hosts[index]; {
		case host.Remote.IP != origin.TunnelSource:
		case origin.IsTunnelPortUnprivileged:
			return host.Remote, host.senderDrops[1]
		default:
			return host.Remote, host.senderDrops[0]
		}
	}
	return netio.Address{}, flowtable.DropStaleTunnel
}

// A mappingCache is a direct-mapped cache of flowtable.Table.FindMapping. Any change of the table empties it.
type mappingCache struct {
	slots    *[mappingCacheSize]gatewayMapping
	uncached gatewayMapping
}

// find returns the mapping of a public address and port, valid until the next call, or nil if the address is not allocated.
func (c *mappingCache) find(table *flowtable.Table, address packet.Address, port uint16) *gatewayMapping {
	if c.slots == nil {
		c.slots = new([mappingCacheSize]gatewayMapping)
	}
	key := uint32(address.Low)
	addressSlot := &c.slots[key%mappingCacheSize]
	if addressSlot.tableRevision == table.Revision() && addressSlot.address == key && addressSlot.containsPort(port) {
		return addressSlot
	}
	slot := &c.slots[mixBits(uint64(key)<<16|uint64(port>>blockGranuleShift))%mappingCacheSize]
	if slot.tableRevision == table.Revision() && slot.address == key && slot.containsPort(port) {
		return slot
	}
	view, found := table.FindMapping(netip.AddrFrom4(address.As4()), port)
	if !found {
		return nil
	}
	// Without a target, this may be the mapping of a whole shared address, which must not hide its blocks.
	if c.uncached.set(&view, 0); c.uncached.portID == 0 {
		return &c.uncached
	}
	if !view.IsShared() {
		slot = addressSlot
	}
	*slot = c.uncached
	slot.tableRevision = table.Revision()
	return slot
}

// findForTarget is find with the target portID, if the mapping has several.
func (c *mappingCache) findForTarget(table *flowtable.Table, address packet.Address, port uint16, portID uint64) *gatewayMapping {
	mapping := c.find(table, address, port)
	if mapping == nil || mapping.virtualIPID == 0 || mapping.portID == portID {
		return mapping
	}
	view, _ := table.FindMapping(address.ToAddr(), port)
	if c.uncached.set(&view, portID); c.uncached.portID == 0 {
		return &c.uncached
	}
	c.uncached.tableRevision = table.Revision()
	*mapping = c.uncached // The next packet is probably for the same target.
	return mapping
}

// findForFragment is find for a fragment. Every gateway selects the same block of a shared address for all fragments of a datagram.
func (c *mappingCache) findForFragment(table *flowtable.Table, header *packet.Header) *gatewayMapping {
	hash := mixBits(header.SourceIP.Low<<24 | uint64(header.Protocol)<<16 | uint64(header.FragmentID))
	view, found := table.SelectMapping(header.DestinationIP.ToAddr(), uint32(hash))
	if !found {
		return nil
	}
	return c.find(table, header.DestinationIP, view.FirstPort)
}
