package apitypes

// The operations on virtual IPs.
const (
	OperationVirtualIPPut    = "virtual_ip_put"    // tenant, virtual_ip
	OperationVirtualIPDelete = "virtual_ip_delete" // tenant, name
)

// A VirtualIP is an address of a network whose packets go to the candidate port that last claimed it, by gratuitous ARP or VRRP.
type VirtualIP struct {
	Name    string   `json:"name"`
	Network string   `json:"network" doc:"Immutable."`
	IP      string   `json:"ip,omitempty" doc:"If absent, it is kept or allocated."`
	Ports   []string `json:"ports" doc:"Up to 8 candidates, which are ports of the network. A deleted port leaves the list."`
	ID      uint64   `json:"id,omitzero" readOnly:"true"`
	Version uint64   `json:"version,omitzero" readOnly:"true"`
}

// GetCollectionName implements Resource.
func (VirtualIP) GetCollectionName() string { return "virtual-ips" }
