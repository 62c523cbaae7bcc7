package intent

import (
	"cmp"
	"net/netip"
	"slices"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/span"
	"norvale.example/fabric/internal/wire/flowtable"
)

// The two segments of the provider have spans like those of networks. A gateway counts as a binding in both, and each binding
// of a port with a public address counts in that of flowtable.GatewayListID.

// ProviderSegmentIDs is in ascending order, and above the id of every network.
var ProviderSegmentIDs = [...]uint64{flowtable.GatewayListID, flowtable.GatewayTableID}

var fieldGateway = defineField("gateway", Level4, func(o *apitypes.Operation) bool { return o.Gateway != nil })

// logGatewayBindings ignores a nil host.
func (s *State) logGatewayBindings(host *Host, increment int32) {
	if host != nil && host.IsGateway {
		for _, segmentID := range ProviderSegmentIDs {
			s.spanLog.bindings = append(s.spanLog.bindings, span.CountChange{NetworkID: segmentID, TargetID: host.ID, Increment: increment})
		}
	}
}

// appendProviderSegments appends the provider's segments whose span contains a host.
func (s *State) appendProviderSegments(segmentIDs []uint64, hostID uint64) []uint64 {
	for _, segmentID := range ProviderSegmentIDs {
		if s.GetSpan(segmentID).FindMember(hostID) != nil {
			segmentIDs = append(segmentIDs, segmentID)
		}
	}
	return segmentIDs
}

// markGatewayChanged leaves out a write that changes no entry, which would await every host that uses a gateway.
func (t *transaction) markGatewayChanged(previous, next *Host) {
	getEntry := func(host *Host) (entry flowtable.Gateway) {
		if host != nil && host.IsGateway {
			entry.Binding = host.GetBinding()
		}
		return entry
	}
	if getEntry(previous) != getEntry(next) {
		t.markEntryChanged(flowtable.GatewayListID, flowtable.KindGateway, cmp.Or(previous, next).ID)
	}
	if previous != nil && previous.IsGateway && next != nil && !next.IsGateway { // A later fence awaits the hosts that still list it.
		t.departedHostIDs = append(t.departedHostIDs, next.ID)
	}
}

// awaitGatewayIsolation is the part of awaitHostIsolation for a host that holds or held segmentID, which is one of the provider's.
// The hosts of the list accept the packets of a gateway, and only the gateways accept those of the other hosts.
func (t *transaction) awaitGatewayIsolation(segmentID uint64) {
	if segmentID == flowtable.GatewayTableID {
		t.markNetworkAffected(flowtable.GatewayListID)
	} else {
		t.markNetworkAffected(flowtable.GatewayTableID)
	}
}

func (t *transaction) markMappingChanged(address netip.Addr, firstPort uint16) {
	t.markEntryChanged(flowtable.GatewayTableID, flowtable.KindMapping, flowtable.GetMappingID(address, firstPort))
	if t.tenant != nil {
		collection.SetMapValue(&t.mappedTenantIDs, t.tenant.ID, true)
	}
}

func (t *transaction) markAllocationChanged(previous, next *PublicIP) {
	if previous != nil && next != nil && previous.IsDisabled != next.IsDisabled {
		t.markAddressMappingsChanged(next)
	} else {
		t.markMappingChanged(cmp.Or(previous, next).Address, 0)
	}
}

func (t *transaction) markAddressMappingsChanged(publicIP *PublicIP) {
	t.markMappingChanged(publicIP.Address, 0)
	if publicIP.IsShared() {
		for _, firstPort := range t.networksByID[publicIP.NetworkID].blocks.listOwnedBlocks(publicIP.Address) {
			t.markMappingChanged(publicIP.Address, firstPort)
		}
	}
}

// markNetworkMappingsChanged is for a change of the network's MTU.
func (t *transaction) markNetworkMappingsChanged(network *networkIndex) {
	for publicIP := range network.publicIPs.Iterate(&network.tenant.publicIPs) {
		t.markAddressMappingsChanged(publicIP)
	}
}

// markPortMappingsChanged ignores a nil port.
func (t *transaction) markPortMappingsChanged(port *Port) {
	if !port.NeedsGateways() {
		return
	}
	if public := port.GetPublicAddress(); public.AllocationID != 0 {
		t.markMappingChanged(public.Address, port.Outside.Shared.FirstPort)
	}
	for _, address := range port.VirtualPublicAddresses {
		t.markMappingChanged(address, 0)
	}
}

// markTargetChanged leaves out a write that the gateways do not see, such as a change of groups.
func (t *transaction) markTargetChanged(previous, next *Port) {
	if previous == nil || next == nil || previous.Outside != next.Outside || previous.Disabled != next.Disabled ||
		previous.IsSuspended != next.IsSuspended || previous.HostID != next.HostID || previous.MigrationHostID != next.MigrationHostID {
		t.markPortMappingsChanged(previous)
		t.markPortMappingsChanged(next)
	}
	if previous.NeedsGateways() && !next.NeedsGateways() { // A later fence of its hosts awaits the gateways that still map it.
		t.departedHostIDs = append(t.departedHostIDs, previous.ListHostIDs()...)
	}
}

// Gateways iterates over the gateways in id order.
func (s *State) Gateways(yield func(*Host) bool) {
	collection.MapSequence(s.SpanHosts(flowtable.GatewayTableID), s.GetHostByID)(yield)
}

// FindAllocation returns the owner of a public address.
func (s *State) FindAllocation(address netip.Addr) (Allocation, bool) {
	if !address.Is4() {
		return Allocation{}, false
	}
	return s.public.allocations.Get(convertToNumber(address))
}

// Allocations iterates over the allocated addresses in ascending order.
func (s *State) Allocations(yield func(netip.Addr, Allocation) bool) {
	s.public.allocations.Scan(func(number uint64, allocation Allocation) bool { return yield(convertToAddress(number), allocation) })
}

// ListMappedPorts returns each firstPort for which BuildMapping may return a mapping of the allocation of address.
func (s *State) ListMappedPorts(address netip.Addr, allocation Allocation) []uint16 {
	if !allocation.IsShared() {
		return []uint16{0}
	}
	return slices.Insert(s.networksByID[allocation.NetworkID].blocks.listOwnedBlocks(address), 0, 0)
}

// BuildMapping returns the gateways' mapping of a whole address, or of its block that starts at firstPort, if they have one.
func (s *State) BuildMapping(address netip.Addr, firstPort uint16) (mapping flowtable.Mapping, exists bool) {
	allocation, exists := s.FindAllocation(address)
	if !exists || allocation.IsDisabled || firstPort != 0 && !allocation.IsShared() {
		return mapping, false
	}
	mapping.PublicAddress, mapping.TenantID = flowtable.PublicAddress{Address: address, AllocationID: allocation.ID}, allocation.TenantID
	network, portID := s.networksByID[allocation.NetworkID], allocation.PortID
	if firstPort != 0 {
		mapping.PortBlock, portID = record.NewPortBlock(mapping.PublicAddress, firstPort), network.blocks.findOwnerID(address, firstPort)
	}
	if portID != 0 {
		mapping.MTU, mapping.Targets = network.MTU, s.appendTarget(nil, s.FindPort(network.ID, portID))
	}
	if virtualIP := s.FindVirtualIP(allocation.NetworkID, allocation.VirtualIPID); virtualIP != nil {
		mapping.MTU, mapping.VirtualIPID = network.MTU, virtualIP.ID
		for _, portID := range virtualIP.PortIDs {
			mapping.Targets = s.appendTarget(mapping.Targets, s.FindPort(network.ID, portID))
		}
	}
	return mapping, firstPort == 0 || len(mapping.Targets) > 0
}

// appendTarget leaves out a port that is nil, unbound, disabled or suspended.
func (s *State) appendTarget(targets []flowtable.Target, port *Port) []flowtable.Target {
	if port == nil || port.HostID == 0 || s.IsPortBlocked(port) {
		return targets
	}
	target := flowtable.Target{PortID: port.ID}
	for index, hostID := range port.ListHostIDs() {
		target.Bindings[index], target.BindingCount = s.GetHostByID(hostID).GetBinding(), index+1
	}
	return append(targets, target)
}
