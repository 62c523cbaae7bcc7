package apitypes

// The operations on routes.
const (
	OperationRoutePut    = "route_put"    // tenant, route
	OperationRouteDelete = "route_delete" // tenant, name
)

// A Route sends a network's packets for a prefix to one of its VMs, which may also send from that prefix.
// The CIDRs of the network and its peers take precedence.
type Route struct {
	Name            string  `json:"name"`
	Network         string  `json:"network" doc:"Immutable."`
	DestinationCIDR string  `json:"destination_cidr" doc:"Unique in the network. The longest prefix wins."`
	NextHop         NextHop `json:"next_hop"`
	ID              uint64  `json:"id,omitzero" readOnly:"true"`
	Version         uint64  `json:"version,omitzero" readOnly:"true"`
}

// A NextHop has exactly one field.
type NextHop struct {
	Port      string `json:"port,omitempty" doc:"A port of the route's network."`
	VirtualIP string `json:"virtual_ip,omitempty" doc:"A virtual IP of the route's network."`
	Blackhole bool   `json:"blackhole,omitzero" doc:"Drops the packets. A route whose next hop was deleted has this."`
}

// GetCollectionName implements Resource.
func (Route) GetCollectionName() string { return "routes" }
