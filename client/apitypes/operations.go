package apitypes

// Values of Operation.Type. Each comment lists the fields of the type; "?" marks an optional field.
const (
	OperationTenantCreate = "tenant_create" // tenant, networks?, quota?
	OperationTenantUpdate = "tenant_update" // tenant, quota
	OperationTenantCheck  = "tenant_check"  // tenant; only evaluates its preconditions
	OperationTenantDelete = "tenant_delete" // tenant

	OperationNetworkCreate = "network_create" // tenant, network
	OperationNetworkUpdate = "network_update" // tenant, network; replaces mtu, dns_servers, dns_domain and default_route
	OperationNetworkDelete = "network_delete" // tenant, name; needs no ports, deletes rules and peerings

	OperationPortCreate  = "port_create"  // tenant, port
	OperationPortMove    = "port_move"    // tenant, name, host; also binds an unbound port
	OperationPortUnbind  = "port_unbind"  // tenant, name
	OperationPortRegroup = "port_regroup" // tenant, name, groups
	OperationPortUpdate  = "port_update"  // tenant, name, mac?, ip?, additional_ips?, disabled?, dns_name?, limits?, labels?
	OperationPortDelete  = "port_delete"  // tenant, name

	OperationPortSuspend   = "port_suspend"   // tenant, name
	OperationPortResume    = "port_resume"    // tenant, name
	OperationTenantSuspend = "tenant_suspend" // tenant
	OperationTenantResume  = "tenant_resume"  // tenant

	OperationMigrationBegin    = "migration_begin"    // tenant, name, host
	OperationMigrationComplete = "migration_complete" // tenant, name
	OperationMigrationAbort    = "migration_abort"    // tenant, name

	OperationRulePut    = "rule_put"    // tenant, rule, remote_network_name?
	OperationRuleDelete = "rule_delete" // tenant, name

	OperationPeeringCreate  = "peering_create"  // tenant, a, b; across tenants it needs an administrator or an orchestrator
	OperationPeeringRequest = "peering_request" // tenant, a, b
	OperationPeeringAccept  = "peering_accept"  // tenant, a, b; b is the requesting network
	OperationPeeringDelete  = "peering_delete"  // tenant, a, b; also withdraws or declines a request

	OperationHostCreate       = "host_create"       // name, tunnel_address, rack?
	OperationHostEnroll       = "host_enroll"       // name, tunnel_address?, rack?; creates or updates
	OperationHostUpdate       = "host_update"       // name, tunnel_address?, rack?, former_machine_stopped?, gateway?
	OperationHostFence        = "host_fence"        // name
	OperationHostUnfence      = "host_unfence"      // name
	OperationHostDecommission = "host_decommission" // name, tunnel_address?; needs the host fenced and without ports

	OperationTokenCreate = "token_create" // token
	OperationTokenDelete = "token_delete" // name

	OperationFeatureLevelSet = "feature_level_set" // feature_level
	OperationRestoreRelease  = "restore_release"   // lets the replicas reconcile switches after a restore
	OperationRestoreConfirm  = "restore_confirm"   // the name of restore_release at feature level 1
)

// An Operation is one step of a transaction. Setting a field that its Type does not use is an error.
// In port_update, host_update and host_enroll, an absent field keeps its value.
type Operation struct {
	Type   string `json:"type"`
	Tenant string `json:"tenant,omitempty"`
	Name   string `json:"name,omitempty"`

	// The preconditions apply to the resource that the operation writes; 0 means that it does not exist.
	// For network_create, port_create, public_ip_create, peering_create and peering_request they apply to the tenant.
	ExpectedID      *uint64 `json:"expected_id,omitzero" doc:"Precondition on the id of the resource, or of the tenant if the operation creates a network, port, public IP or peering. 0 means absent."`
	ExpectedVersion *uint64 `json:"expected_version,omitzero" doc:"Precondition on the version of the same resource as expected_id. 0 means absent."`

	Networks []Network `json:"networks,omitempty"`
	Network  *Network  `json:"network,omitzero"`
	Port     *Port     `json:"port,omitzero"`
	Rule     *Rule     `json:"rule,omitzero"`
	Quota    *Quota    `json:"quota,omitzero"`
	Token    *Token    `json:"token,omitzero"`

	PublicIP  *PublicIP       `json:"public_ip,omitzero"`
	Target    *PublicIPTarget `json:"target,omitzero"`
	CIDR      string          `json:"cidr,omitempty" doc:"The prefix of an address pool."`
	Gateway   *bool           `json:"gateway,omitzero" doc:"Whether the host forwards between the tunnel and the outside."`
	VirtualIP *VirtualIP      `json:"virtual_ip,omitzero"`
	Route     *Route          `json:"route,omitzero"`

	Host          string   `json:"host,omitempty"`
	Groups        []string `json:"groups,omitzero"`
	Hosts         []string `json:"hosts,omitzero" doc:"The hosts that may bind the port. An empty list removes all grants."`
	MAC           string   `json:"mac,omitempty"`
	IP            string   `json:"ip,omitempty"`
	AdditionalIPs []string `json:"additional_ips,omitzero" doc:"An empty list removes all additional addresses."`
	Disabled      *bool    `json:"disabled,omitzero"`
	DNSName       *string  `json:"dns_name,omitzero" doc:"An empty string removes the name."`

	Limits *PortLimits `json:"limits,omitzero" doc:"Replaces all limits of the port. An empty object removes them. Administrators and orchestrators only."`

	Labels map[string]string `json:"labels,omitzero" doc:"Replaces all labels of the port. An empty object removes them."`

	UpdateFields []string `json:"update_fields,omitzero" doc:"In tenant_update, network_update and port_update: change only these fields of quota, network or limits."`

	RemoteNetworkName string `json:"remote_network_name,omitempty" doc:"Sets rule.remote_network by name: network or tenant/network."`

	A string `json:"a,omitempty" doc:"tenant/network, owned by the operation's tenant."`
	B string `json:"b,omitempty" doc:"tenant/network."`

	Rack          string `json:"rack,omitempty"`
	TunnelAddress string `json:"tunnel_address,omitempty" doc:"IP or IP:port. The default port is 6081."`

	FormerMachineStopped bool  `json:"former_machine_stopped,omitzero" doc:"Declares that the machine at the host's former tunnel address has stopped. Required to change tunnel_address."`
	PrivilegedTunnelPort *bool `json:"privileged_tunnel_port,omitzero" doc:"Set by the controller from what the host's switch reports."`
	TunnelMTU            int   `json:"tunnel_mtu,omitzero" doc:"Set by the controller from what the host's switch reports."`

	FeatureLevel    int  `json:"feature_level,omitzero"`
	DisconnectPorts bool `json:"disconnect_ports,omitzero" doc:"Releases the restore although that disconnects ports."`
}

// IsRestoreRelease reports whether the operation releases a restore, under either of its names.
func (o Operation) IsRestoreRelease() bool {
	return o.Type == OperationRestoreRelease || o.Type == OperationRestoreConfirm
}
