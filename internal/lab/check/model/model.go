// Package model is the lab's reference implementation of the policy model. It remembers every
// version, so that a packet can be evaluated against the version that forwarded it.
//
// It is deliberately simple, and shares no code with the controller or the switch: rules are
// scanned linearly, and spans and segments are computed from scratch.
//
// Any number of goroutines may read a Model while neither Apply nor SetPortID is running.
package model

import (
	"math"
	"net/netip"
	"slices"
)

// Latest selects the newest version in any query.
const Latest uint64 = math.MaxUint64

// A Model is the desired state at every version. A host is identified by its index.
type Model struct {
	// GatewayList and GatewayTable are the provider's two segments. They have a span, and no ports, rules or peers. The gateways
	// hold both, and the hosts of ports with a public address hold the first.
	GatewayList, GatewayTable *Network

	hostIndexes map[string]int
	hosts       []timeline[HostState]
	tenants     timelineMap[string, *tenant]
	portsByID   map[uint64]*Port
	pools       timeline[[]netip.Prefix]
	allocations timelineMap[netip.Addr, *Allocation] // A released one stays until the next.

	routedNetworks   []*Network
	transactionCount int
}

// A HostState is the registration of a host at one version.
type HostState struct {
	Fenced         bool
	Decommissioned bool
	AddressVersion uint64 // The version that last changed the tunnel address.
}

type tenant struct {
	networks  []*Network
	ports     timelineMap[string, *Port]
	rules     timelineMap[string, *Rule]
	publicIPs timelineMap[string, *Allocation]

	isSuspended bool // At the latest version.
}

// A Network is one network from its creation to its deletion. A reused name is another Network.
type Network struct {
	Tenant, Name string
	CIDR         netip.Prefix

	ports      timelineMap[string, *Port]
	addresses  timelineMap[netip.Addr, *Port]
	rules      timeline[[]*Rule] // By descending priority.
	peers      timeline[[]*Network]
	routes     timelineMap[string, *Route]
	virtualIPs timelineMap[string, *VirtualIP]
	hosts      []hostPorts // Every host that has had a port, by index.
	// lossVersions lists, in order, the versions at which the network lost a host or a peer.
	lossVersions []uint64

	sharedIP        *Allocation // At the latest version.
	hostCount       int         // Of those with a port at the latest version.
	lastTransaction int         // The Model.transactionCount at which an Effect last listed this network.
}

// A Port is one port from its creation to its deletion. A reused name is another Port.
type Port struct {
	Name    string
	Network *Network
	ID      uint64 // 0 if unknown.
	MAC     [6]byte
	IP      netip.Addr

	states timeline[*PortState]
}

// A PortState is the mutable part of a port at one version.
type PortState struct {
	Host   int
	Groups []string
	// At most one is set: the port's own public IP, or else the one that its network shares.
	PublicIP, SharedIP *Allocation
	// IsBlocked is set if IsSuspended is, or if the tenant is suspended.
	IsSuspended, IsBlocked bool
}

// New returns a model with the given hosts and no tenants.
func New(hostNames []string) *Model {
	m := &Model{hostIndexes: map[string]int{}, hosts: make([]timeline[HostState], len(hostNames)), portsByID: map[uint64]*Port{}}
	m.GatewayList, m.GatewayTable = &Network{Name: "gateway-list"}, &Network{Name: "gateway-table"}
	for index, name := range hostNames {
		m.hostIndexes[name] = index
	}
	return m
}

// GetHostState returns the registration of host at version.
func (m *Model) GetHostState(version uint64, host int) HostState {
	return m.hosts[host].getValue(version)
}

// GetPort returns the port that has or had the given id, or nil.
func (m *Model) GetPort(id uint64) *Port {
	return m.portsByID[id]
}

// SetPortID gives a port without an id one that no other port has.
func (m *Model) SetPortID(port *Port, id uint64) {
	port.ID = id
	m.portsByID[id] = port
}

// FindPort returns the port that has the given names at version, or nil.
func (m *Model) FindPort(version uint64, tenantName, name string) *Port {
	if t := m.tenants.getValue(version, tenantName); t != nil {
		return t.ports.getValue(version, name)
	}
	return nil
}

// FindRule returns the rule that has the given names at version, or nil.
func (m *Model) FindRule(version uint64, tenantName, name string) *Rule {
	if t := m.tenants.getValue(version, tenantName); t != nil {
		return t.rules.getValue(version, name)
	}
	return nil
}

// FindNetwork returns the network that has the given names at version, or nil.
func (m *Model) FindNetwork(version uint64, tenantName, name string) *Network {
	if t := m.tenants.getValue(version, tenantName); t != nil {
		if index := slices.IndexFunc(t.networks, func(n *Network) bool { return n.Name == name }); index >= 0 {
			return t.networks[index]
		}
	}
	return nil
}

// ListNetworks returns the networks that exist at version, in a deterministic order.
func (m *Model) ListNetworks(version uint64) []*Network {
	var networks []*Network
	for _, t := range m.tenants.listValues(version) {
		networks = append(networks, t.networks...)
	}
	return networks
}

// ListPorts returns the ports that exist at version, in a deterministic order.
func (m *Model) ListPorts(version uint64) []*Port {
	var ports []*Port
	for _, t := range m.tenants.listValues(version) {
		ports = append(ports, t.ports.listValues(version)...)
	}
	return ports
}

// String returns "tenant/network".
func (n *Network) String() string {
	return n.Tenant + "/" + n.Name
}

// ListPorts returns the ports of n at version, in a deterministic order.
func (n *Network) ListPorts(version uint64) []*Port {
	return n.ports.listValues(version)
}

// ListRules returns the rules of n at version by descending priority. The caller must not modify them.
func (n *Network) ListRules(version uint64) []*Rule {
	return n.rules.getValue(version)
}

// ListPeers returns the networks peered with n at version. The caller must not modify the slice.
func (n *Network) ListPeers(version uint64) []*Network {
	return n.peers.getValue(version)
}

// FindDestination returns the port of n or of a directly peered network that has ip at version, or nil.
func (n *Network) FindDestination(version uint64, ip netip.Addr) *Port {
	for _, peer := range n.ListPeers(version) {
		if peer.CIDR.Contains(ip) {
			return peer.addresses.getValue(version, ip)
		}
	}
	return n.addresses.getValue(version, ip)
}

// String returns "tenant/port".
func (p *Port) String() string {
	return p.Network.Tenant + "/" + p.Name
}

// GetState returns the state of p at version, or nil if p does not exist then or is nil.
func (p *Port) GetState(version uint64) *PortState {
	if p == nil {
		return nil
	}
	return p.states.getValue(version)
}
