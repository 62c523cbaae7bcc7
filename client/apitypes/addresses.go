package apitypes

// The operations on public addresses. They need feature level 4.
const (
	OperationAddressPoolCreate = "address_pool_create" // name, cidr
	OperationAddressPoolDelete = "address_pool_delete" // name; needs every address free

	OperationPublicIPCreate = "public_ip_create" // tenant, public_ip
	OperationPublicIPAttach = "public_ip_attach" // tenant, name, target; replaces an earlier target
	OperationPublicIPDetach = "public_ip_detach" // tenant, name
	OperationPublicIPDelete = "public_ip_delete" // tenant, name; quarantines the address
	OperationPublicIPEnable = "public_ip_enable" // tenant, name; for one that a restore has disabled
)

// An AddressPool is a prefix of public addresses that the gateways announce.
type AddressPool struct {
	Name    string `json:"name"`
	CIDR    string `json:"cidr"`
	ID      uint64 `json:"id"`
	Version uint64 `json:"version"`

	Usage *PoolUsage `json:"usage,omitzero" doc:"Absent for tenant tokens."`
}

// PoolUsage divides the addresses of a pool.
type PoolUsage struct {
	AllocatedCount   int `json:"allocated_count"`
	QuarantinedCount int `json:"quarantined_count" doc:"Released addresses that a gateway may still map to their former owner."`
	FreeCount        int `json:"free_count"`
}

// A PublicIP is an address of a pool that is allocated to a tenant.
type PublicIP struct {
	Name    string          `json:"name"`
	Pool    string          `json:"pool,omitempty" doc:"May be absent on creation if address is present, or if there is only one pool."`
	Address string          `json:"address,omitempty" doc:"Allocated if absent."`
	Target  *PublicIPTarget `json:"target,omitzero" doc:"Absent unless the address is attached."`

	Disabled    bool         `json:"disabled,omitzero" readOnly:"true" doc:"No gateway confirmed the allocation after a restore. It carries no traffic until an administrator enables it."`
	SharedUsage *SharedUsage `json:"shared_usage,omitzero" readOnly:"true" doc:"Present if the target is a network."`
	ID          uint64       `json:"id,omitzero" readOnly:"true" doc:"The allocation id."`
	Version     uint64       `json:"version,omitzero" readOnly:"true"`
}

// GetCollectionName implements Resource.
func (PublicIP) GetCollectionName() string { return "public-ips" }

// A PublicIPTarget has exactly one field.
type PublicIPTarget struct {
	Port      string `json:"port,omitempty" doc:"One-to-one NAT for the primary address of this port."`
	VirtualIP string `json:"virtual_ip,omitempty" doc:"One-to-one NAT for this virtual IP, on whichever candidate owns it."`
	Network   string `json:"network,omitempty" doc:"Shared outbound NAT for the ports of this network that have no public IP."`
}

// SharedUsage describes the port blocks of an address that a network shares.
type SharedUsage struct {
	UsedBlockCount   int `json:"used_block_count"`
	FreeBlockCount   int `json:"free_block_count"`
	WaitingPortCount int `json:"waiting_port_count" doc:"Ports of the network that have no block, because all its addresses are full."`
}

// Values of PortOutside.Status.
const (
	OutsideActive          = "active"
	OutsideBlocksExhausted = "blocks_exhausted" // The network needs another shared address.
	OutsideAddressDisabled = "address_disabled" // See PublicIP.Disabled.
)

// PortOutside describes how a port reaches the outside.
type PortOutside struct {
	Status    string `json:"status" doc:"active, address_disabled, or blocks_exhausted if the network needs another shared address."`
	PublicIP  string `json:"public_ip,omitempty" doc:"The name of the public IP."`
	Address   string `json:"address,omitempty"`
	FirstPort int    `json:"first_port,omitzero" doc:"The start of the port's block. Absent under one-to-one NAT."`
	LastPort  int    `json:"last_port,omitzero"`
}
