package apitypes

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"time"
)

// Every resource has an ID, which is never reused, and a Version, which is the version of the last
// transaction that wrote it. Both are set in replies and ignored in requests; a precondition goes in
// Operation.ExpectedID or Operation.ExpectedVersion.

// A Host is a machine that runs one switch.
type Host struct {
	Name          string `json:"name"`
	Rack          string `json:"rack,omitempty"`
	TunnelAddress string `json:"tunnel_address" doc:"IP address and UDP port of the Geneve endpoint."`
	Fenced        bool   `json:"fenced" doc:"All other switches drop the packets of a fenced host."`
	PortCount     int    `json:"port_count"`
	ID            uint64 `json:"id"`
	Version       uint64 `json:"version"`

	PrivilegedTunnelPort bool `json:"privileged_tunnel_port" doc:"Switches accept this host's packets only from a privileged UDP port."`
	TunnelMTU            int  `json:"tunnel_mtu,omitzero" doc:"The largest guest MTU that the host's tunnel carries. Absent if unknown."`
	Gateway              bool `json:"gateway,omitzero" doc:"The host forwards between the tunnel and the outside."`
	Draining             bool `json:"draining,omitzero" doc:"The host keeps its ports, and accepts no new ones."`
}

// A Tenant is a customer. It owns networks, ports, rules and tokens.
type Tenant struct {
	Name          string `json:"name"`
	Quota         Quota  `json:"quota" doc:"The effective quota, with defaults filled in."`
	NetworkCount  int    `json:"network_count"`
	PortCount     int    `json:"port_count"`
	RuleCount     int    `json:"rule_count"`
	PeeringCount  int    `json:"peering_count" doc:"Peerings and peering requests that this tenant initiated."`
	PublicIPCount int    `json:"public_ip_count,omitzero"`
	TableBytes    int    `json:"table_bytes,omitzero" doc:"What its ports and rules take at most in the table of a switch."`
	ID            uint64 `json:"id"`
	Version       uint64 `json:"version" doc:"The last version that wrote the tenant or one of its networks, ports, rules or active peerings."`

	Suspended bool `json:"suspended,omitzero" doc:"An administrator has stopped the traffic of all its ports."`
}

// A Network is an isolated address space. Its first usable address is the gateway.
type Network struct {
	Name       string   `json:"name"`
	CIDR       string   `json:"cidr,omitempty" doc:"Required on creation, and immutable."`
	MTU        int      `json:"mtu,omitzero" doc:"MTU announced by DHCP. If absent, the switch derives it from the underlay."`
	DNSServers []string `json:"dns_servers,omitempty" doc:"DNS servers announced by DHCP."`
	ID         uint64   `json:"id,omitzero" readOnly:"true"`
	Version    uint64   `json:"version,omitzero" readOnly:"true"`

	DNSDomain    string `json:"dns_domain,omitempty" doc:"The domain of the ports' DNS names. The default is fabric.internal."`
	DefaultRoute *bool  `json:"default_route,omitzero" doc:"Whether DHCP announces a default route. The default is true."`

	EffectiveMTU int `json:"effective_mtu,omitzero" readOnly:"true" doc:"The smaller of mtu and the smallest tunnel MTU of all hosts."`
}

// A Port is a network interface of a virtual machine.
type Port struct {
	Name          string   `json:"name"`
	Network       string   `json:"network"`
	Host          string   `json:"host,omitempty" doc:"Absent if the port is unbound. Tenant tokens can neither set nor read it."`
	MAC           string   `json:"mac,omitempty" doc:"Allocated if absent."`
	IP            string   `json:"ip,omitempty" doc:"Allocated if absent."`
	Groups        []string `json:"groups,omitzero"`
	AdditionalIPs []string `json:"additional_ips,omitempty"`
	Disabled      bool     `json:"disabled,omitzero" doc:"A disabled port neither sends nor receives."`
	MigrationHost string   `json:"migration_host,omitempty" readOnly:"true" doc:"Destination of the live migration in progress. Ignored in requests."`
	ID            uint64   `json:"id,omitzero" readOnly:"true"`
	Version       uint64   `json:"version,omitzero" readOnly:"true"`

	DNSName string `json:"dns_name,omitempty" doc:"One DNS label, which resolves to ip while the port is bound. Several ports may share it."`

	Limits  *PortLimits  `json:"limits,omitzero" doc:"Absent if the port has none. Tenant tokens can read but not change them."`
	Outside *PortOutside `json:"outside,omitzero" readOnly:"true" doc:"Absent unless the port or its network has a public IP."`

	GrantedHosts     []string `json:"granted_hosts,omitzero" readOnly:"true" doc:"The hosts that may bind the port. Tenant tokens cannot read it."`
	MigrationOffered bool     `json:"migration_offered,omitzero" readOnly:"true" doc:"The port's host consents to a migration to a grantee."`

	Labels          map[string]string `json:"labels,omitempty" doc:"Text for search and automation. It does not affect traffic."`
	Suspended       bool              `json:"suspended,omitzero" readOnly:"true" doc:"An administrator has stopped the port's traffic."`
	TenantSuspended bool              `json:"tenant_suspended,omitzero" readOnly:"true" doc:"An administrator has stopped the traffic of the port's tenant."`
}

// PortLimits bounds the traffic of one port. A zero field means no limit.
type PortLimits struct {
	BitsPerSecond           uint64 `json:"bits_per_second,omitzero"`
	PacketsPerSecond        uint64 `json:"packets_per_second,omitzero"`
	NewConnectionsPerSecond uint64 `json:"new_connections_per_second,omitzero"`
	ConcurrentConnections   uint64 `json:"concurrent_connections,omitzero"`
}

// A HostPort is a port that is bound to a host.
type HostPort struct {
	Tenant string `json:"tenant"`
	Port
}

// A Group is a set of ports of one network. It exists while a port or a rule names it.
type Group struct {
	Name      string `json:"name"`
	Network   string `json:"network"`
	PortCount int    `json:"port_count"`
}

// Values of Rule.Direction, Rule.Action and Rule.AddressFamily.
const (
	DirectionIngress = "ingress"
	DirectionEgress  = "egress"

	ActionAllow = "allow"
	ActionDeny  = "deny"

	AddressFamilyIPv4 = "ipv4"
)

// A Rule allows or denies connections of a network's ports. An absent match field matches everything.
type Rule struct {
	Name          string `json:"name"`
	Network       string `json:"network"`
	Direction     string `json:"direction" doc:"ingress or egress."`
	Priority      int    `json:"priority" doc:"1 to 32767. The highest priority wins."`
	Action        string `json:"action" doc:"allow or deny."`
	TargetGroup   string `json:"target_group,omitempty"`
	RemoteCIDR    string `json:"remote_cidr,omitempty"`
	RemoteGroup   string `json:"remote_group,omitempty" doc:"A group of remote_network, or else of the rule's network. Excludes remote_cidr."`
	RemoteNetwork uint64 `json:"remote_network,omitzero" doc:"Restricts the remote port to the network with this id."`
	Protocol      string `json:"protocol,omitempty" doc:"tcp, udp, icmp, sctp, gre, esp, vrrp, or a decimal number from 1 to 255."`
	PortMin       *int   `json:"port_min,omitzero" doc:"Lowest destination port, for tcp, udp or sctp. Requires port_max."`
	PortMax       *int   `json:"port_max,omitzero" doc:"Highest destination port, for tcp, udp or sctp. Requires port_min."`
	ICMPType      *int   `json:"icmp_type,omitzero" doc:"0 to 255, for icmp."`
	ICMPCode      *int   `json:"icmp_code,omitzero" doc:"0 to 255. Requires icmp_type."`
	AddressFamily string `json:"address_family,omitempty" doc:"Absent means ipv4, the only supported family."`
	Log           bool   `json:"log,omitzero" doc:"Switches write the flows that this rule decides to their flow logs."`
	ID            uint64 `json:"id,omitzero" readOnly:"true"`
	Version       uint64 `json:"version,omitzero" readOnly:"true"`
}

// Values of Peering.State.
const (
	PeeringActive    = "active"
	PeeringRequested = "requested"
)

// A Peering connects two networks, each written as "tenant/network".
type Peering struct {
	A       string `json:"a" doc:"The network whose owner created or requested the peering."`
	B       string `json:"b"`
	State   string `json:"state,omitempty" doc:"active, or requested until the owner of b accepts."`
	AID     uint64 `json:"a_id,omitzero" readOnly:"true" doc:"Id of network a, for remote_network."`
	BID     uint64 `json:"b_id,omitzero" readOnly:"true" doc:"Id of network b, once the peering is active."`
	ACIDR   string `json:"a_cidr,omitempty" readOnly:"true"`
	BCIDR   string `json:"b_cidr,omitempty" readOnly:"true" doc:"Present once the peering is active."`
	ID      uint64 `json:"id,omitzero" readOnly:"true"`
	Version uint64 `json:"version,omitzero" readOnly:"true"`
}

// Values of Token.Role.
const (
	RoleAdministrator = "administrator" // Reads and writes everything.
	RoleReadOnly      = "read-only"     // Reads everything except tokens.
	RoleTenant        = "tenant"        // Reads and writes the resources of Token.Tenant.
	RoleOrchestrator  = "orchestrator"  // Reads like RoleReadOnly, and writes all tenants, their resources and their bindings.
	RoleJoin          = "join"          // Enrolls hosts.

	RoleTenantReadOnly = "tenant-read-only" // Reads what RoleTenant reads.
)

// IsTenantRole reports whether the tokens of role belong to a tenant.
func IsTenantRole(role string) bool { return role == RoleTenant || role == RoleTenantReadOnly }

// A Token is a revocable API credential. The controller stores only the hash of its secret.
type Token struct {
	Name       string    `json:"name"`
	Role       string    `json:"role" doc:"administrator, orchestrator, read-only, tenant, tenant-read-only or join."`
	Tenant     string    `json:"tenant,omitempty" doc:"Required for the roles tenant and tenant-read-only."`
	Host       string    `json:"host,omitempty" doc:"For the join role: the only host that may enroll. Without it, the token enrolls only unregistered hosts."`
	ExpiresAt  time.Time `json:"expires_at,omitzero" doc:"Required for the join role."`
	SecretHash string    `json:"secret_hash,omitempty" doc:"Hexadecimal SHA-256 of the secret. Required on creation and never returned."`
	ID         uint64    `json:"id,omitzero" readOnly:"true"`
	Version    uint64    `json:"version,omitzero" readOnly:"true"`
}

// NewTokenSecret returns a random secret with at least 128 bits of entropy.
func NewTokenSecret() string {
	return "fabric_" + rand.Text()
}

// HashTokenSecret returns the Token.SecretHash of secret.
func HashTokenSecret(secret string) string {
	hash := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(hash[:])
}

// A HistoryEntry records who changed what in one version.
type HistoryEntry struct {
	Version        uint64             `json:"version"`
	Time           time.Time          `json:"time"`
	Actor          string             `json:"actor" doc:"Name of the token. A tenant sees only the role of a token that is not its own."`
	OperationCount int                `json:"operation_count"`
	Operations     []OperationSummary `json:"operations" doc:"The first 1000 operations of the transaction."`
	Tenants        []string           `json:"tenants,omitempty" doc:"Without a tenant filter: every tenant whose history has this entry."`
}

// A Version is a history entry with the net effect of its transaction.
type Version struct {
	HistoryEntry
	Changes []ResourceChange `json:"changes" doc:"One for each resource that the version created, updated or deleted, and that the token may read."`
	Next    string           `json:"next,omitzero" doc:"Value of the after parameter for the remaining changes of a very large version."`
}

// A ResourceChange holds a resource before and after a version, as its GET route returns it but without derived fields.
type ResourceChange struct {
	Kind   string          `json:"kind" doc:"Such as port or rule."`
	Tenant string          `json:"tenant,omitempty" doc:"Absent for a resource of the provider. For a peering, the tenant of a."`
	Name   string          `json:"name"`
	Before json.RawMessage `json:"before" doc:"null if the version created the resource."`
	After  json.RawMessage `json:"after" doc:"null if the version deleted the resource."`
}

// An OperationSummary identifies an operation and the resource that it wrote.
type OperationSummary struct {
	Type   string `json:"type"`
	Tenant string `json:"tenant,omitempty"`
	Name   string `json:"name,omitempty" doc:"Name of the resource; for a peering, a and b separated by a space."`
}

// GetCollectionName implements Resource.
func (Network) GetCollectionName() string { return "networks" }

// GetCollectionName implements Resource.
func (Port) GetCollectionName() string { return "ports" }

// GetCollectionName implements Resource.
func (Rule) GetCollectionName() string { return "rules" }

// GetCollectionName implements Resource.
func (Peering) GetCollectionName() string { return "peerings" }
