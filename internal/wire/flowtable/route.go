package flowtable

import (
	"encoding/binary"
	"net/netip"
)

// A Route entry sends a network's packets for outside addresses to one of its ports. With a next hop that the
// segment lacks, or none, it drops them, so that they never fall back to a shorter prefix or to a gateway.
type Route struct {
	ID          uint64       `json:"id"`
	Name        string       `json:"name"`
	Destination netip.Prefix `json:"destination"`
	// At most one of these is set.
	PortID      uint64 `json:"port_id,omitzero"`
	VirtualIPID uint64 `json:"virtual_ip_id,omitzero"`
}

// Encode returns the route's entry.
func (r Route) Encode() Entry {
	buffer := appendString(appendPrefix(beginEntry(KindRoute, r.ID), r.Destination), r.Name)
	return Entry(binary.AppendUvarint(binary.AppendUvarint(buffer, r.PortID), r.VirtualIPID))
}

func (d *decoder) readRoute(id uint64) Route {
	route := Route{ID: id, Destination: d.readPrefix(), Name: d.readString(), PortID: d.readUvarint(), VirtualIPID: d.readUvarint()}
	if !route.Destination.Addr().Is4() || route.Destination != route.Destination.Masked() || route.PortID != 0 && route.VirtualIPID != 0 {
		d.fail("a route has no IPv4 prefix, or two next hops")
	}
	return route
}

func (e Entry) decodeRoute() Route {
	key, fields := e.open()
	return fields.readRoute(key.ID)
}

// getRouteKey returns a key of segment.prefixes, which is above those of peers. Keys ascend with the prefix length.
func getRouteKey(prefix netip.Prefix) uint64 {
	return uint64(prefix.Bits()+1)<<32 | getAddressKey(prefix.Masked().Addr())
}

// findRoute returns the route with the longest prefix of at most maxBits that contains an IPv4 address.
// It takes up to two lookups for each prefix length in use.
func (s *segment) findRoute(address netip.Addr, maxBits int) (Route, bool) {
	for maxBits >= 0 {
		entry, found := s.prefixes.GetFloor(getRouteKey(netip.PrefixFrom(address, maxBits)))
		if !found || entry.Key().Kind != KindRoute {
			break
		}
		route := entry.decodeRoute()
		if route.Destination.Contains(address) {
			return route, true
		}
		maxBits = min(maxBits-1, route.Destination.Bits())
	}
	return Route{}, false
}

// isNextHop reports whether portID is the next hop of route, or a candidate of it.
func (s *segment) isNextHop(route *Route, portID uint64) bool {
	virtualIP, isVirtual := s.getVirtualIP(route.VirtualIPID)
	return portID != 0 && route.PortID == portID || isVirtual && virtualIP.hasCandidate(portID)
}

// isRoutedSource reports whether an outside address is in the prefix of a route whose next hop is source.
func (t *Table) isRoutedSource(installed *segment, source *Endpoint, address netip.Addr) bool {
	if !t.IsOutsideAddress(source.NetworkID, address) {
		return false
	}
	route, found := installed.findRoute(address, address.BitLen())
	for found && !installed.isNextHop(&route, source.ID) {
		route, found = installed.findRoute(address, route.Destination.Bits()-1)
	}
	return found
}

// resolveRoute is the next hop of an outside address. It requires decision.Source, whose segment is installed.
//
// No route can loop: an address has one longest prefix, and the packets of that route's own next hop take no route at all.
func (t *Table) resolveRoute(installed *segment, flow *Flow, decision *Decision) DropReason {
	route, found := installed.findRoute(flow.DestinationIP, flow.DestinationIP.BitLen())
	if !found {
		return t.resolveOutbound(flow, decision)
	}
	// A public IP of its own is a port's default route. Otherwise its replies to the outside would leave through the next hop.
	if outsideID := t.GetOutsideID(&decision.Source, flow.SourceIP); route.Destination.Bits() == 0 && outsideID != 0 && !IsSharedID(outsideID) {
		return t.resolveOutbound(flow, decision)
	}
	isOwnRoute := installed.isNextHop(&route, decision.Source.ID)
	if isOwnRoute && t.resolveOutbound(flow, decision) == DropNone {
		return DropNone
	}
	decision.RouteName = route.Name
	if isOwnRoute {
		return DropRouteLoop
	}
	decision.IsDestinationRouted = true
	if virtualIP, isVirtual := installed.getVirtualIP(route.VirtualIPID); isVirtual {
		return installed.resolveVirtualIP(&virtualIP, flow, decision)
	}
	return installed.resolvePort(route.PortID, decision)
}

// isFromRoutedPrefix reports whether a route would take the reply to a flow from a gateway. The rules for that route's prefix must not admit it.
// A shared address needs no check, because no rule opens it. Any router may send an ICMP error, whose quoted packet is checked instead.
func (s *segment) isFromRoutedPrefix(flow *Flow) bool {
	isRouterError := flow.Protocol == protocolICMP && (flow.ICMPType == icmpDestinationUnreachable || flow.ICMPType == icmpTimeExceeded)
	if IsSharedID(flow.SourcePortID) || isRouterError {
		return false
	}
	route, found := s.findRoute(flow.SourceIP, flow.SourceIP.BitLen())
	return found && route.Destination.Bits() > 0 && !s.isNextHop(&route, flow.DestinationPortID)
}

// acceptsRoutedPacket reports whether the local decision.Destination is the next hop for a tunnel packet of flow.
func (t *Table) acceptsRoutedPacket(installed *segment, flow *Flow, decision *Decision) bool {
	if !t.IsOutsideAddress(decision.Destination.NetworkID, flow.DestinationIP) {
		return false
	}
	route, found := installed.findRoute(flow.DestinationIP, flow.DestinationIP.BitLen())
	if !found || !installed.isNextHop(&route, decision.Destination.ID) || installed.isNextHop(&route, flow.SourcePortID) {
		return false
	}
	decision.RouteName, decision.IsDestinationRouted = route.Name, true
	return true
}
