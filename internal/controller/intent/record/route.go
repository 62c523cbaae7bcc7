package record

import (
	"net/netip"

	"norvale.example/fabric/internal/controller/intent/storedpb"
	"norvale.example/fabric/internal/wire/flowtable"
)

// routeEntrySize is the table size of a route without its name.
const routeEntrySize = 48

// A Route sends a prefix to a port or a virtual IP of its network.
type Route struct {
	ID, Version, NetworkID uint64
	Name                   string
	Destination            netip.Prefix
	// At most one of these is set. It stays when that record is deleted, and the route then drops its packets.
	PortID, VirtualIPID uint64
}

// ToEntry returns the route as a switch evaluates it.
func (r *Route) ToEntry() flowtable.Route {
	return flowtable.Route{ID: r.ID, Name: r.Name, Destination: r.Destination, PortID: r.PortID, VirtualIPID: r.VirtualIPID}
}

// GetTableSize bounds the bytes of the route's entry.
func (r *Route) GetTableSize() int { return routeEntrySize + len(r.Name) }

// RouteCodec is the stored form of a Route.
var RouteCodec = newCodec(encodeRoute, decodeRoute)

func encodeRoute(r *Route, _ *MessageBuffers) *storedpb.Route {
	return &storedpb.Route{
		Id: r.ID, Version: r.Version, Name: r.Name, NetworkId: r.NetworkID,
		Destination: encodePrefix(r.Destination, new(storedpb.Prefix)), PortId: r.PortID, VirtualIpId: r.VirtualIPID,
	}
}

func decodeRoute(m *storedpb.Route) *Route {
	return &Route{
		ID: m.Id, Version: m.Version, Name: m.Name, NetworkID: m.NetworkId,
		Destination: decodePrefix(m.Destination), PortID: m.PortId, VirtualIPID: m.VirtualIpId,
	}
}
