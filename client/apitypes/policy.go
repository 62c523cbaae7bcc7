package apitypes

// A Policy is everything that a tenant owns, read at one version.
type Policy struct {
	Version   uint64    `json:"version"`
	ClusterID string    `json:"cluster_id,omitzero" doc:"As in GET /v1/identity."`
	Tenant    Tenant    `json:"tenant"`
	Networks  []Network `json:"networks"`
	Ports     []Port    `json:"ports"`
	Rules     []Rule    `json:"rules"`
	Peerings  []Peering `json:"peerings"`

	PublicIPs  []PublicIP  `json:"public_ips"`
	VirtualIPs []VirtualIP `json:"virtual_ips"`
	Routes     []Route     `json:"routes"`
}

// A Resource is a type of which a tenant's Policy has a list.
type Resource interface {
	// GetCollectionName returns the last component of the path of that list.
	GetCollectionName() string
}

// A Quota limits the requests of a tenant's tokens. A zero field selects the default.
type Quota struct {
	MaxNetworks      int `json:"max_networks,omitzero"`
	MaxPorts         int `json:"max_ports,omitzero"`
	MaxRules         int `json:"max_rules,omitzero"`
	MaxPeerings      int `json:"max_peerings,omitzero"`
	ChangesPerSecond int `json:"changes_per_second,omitzero"`
	MaxTableBytes    int `json:"max_table_bytes,omitzero" doc:"Limits the tenant's table_bytes. Absent for the default, 128 MiB."`
	MaxPublicIPs     int `json:"max_public_ips,omitzero"`
	MaxVirtualIPs    int `json:"max_virtual_ips,omitzero"`
	MaxRoutes        int `json:"max_routes,omitzero"`
}
