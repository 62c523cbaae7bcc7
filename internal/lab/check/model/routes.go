package model

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"norvale.example/fabric/client"
)

// A VirtualIP is one virtual IP from its creation to its deletion. A reused name is another VirtualIP.
type VirtualIP struct {
	states timeline[*VirtualIPState]
}

// A VirtualIPState is a virtual IP at one version.
type VirtualIPState struct {
	IP         netip.Addr
	candidates []*Port
}

// A Route is immutable.
type Route struct {
	Name        string
	Destination netip.Prefix
	port        *Port
	virtualIP   *VirtualIP
}

// getState returns nil if v does not exist at version, or is nil.
func (v *VirtualIP) getState(version uint64) *VirtualIPState {
	if v == nil {
		return nil
	}
	return v.states.getValue(version)
}

// ListCandidates returns the candidates that exist at version. s may be nil.
func (s *VirtualIPState) ListCandidates(version uint64) []*Port {
	if s == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.candidates), func(port *Port) bool { return port.GetState(version) == nil })
}

// ListNextHops returns the port of r, or the candidates of its virtual IP, if they exist at version.
func (r *Route) ListNextHops(version uint64) []*Port {
	if r.port.GetState(version) != nil {
		return []*Port{r.port}
	}
	return r.virtualIP.getState(version).ListCandidates(version)
}

// ListRoutedNetworks returns the networks that have ever had a route or a virtual IP.
func (m *Model) ListRoutedNetworks() []*Network { return m.routedNetworks }

// ListRoutes returns the routes of n at version, in a deterministic order.
func (n *Network) ListRoutes(version uint64) []*Route { return n.routes.listValues(version) }

// ListVirtualIPs returns the virtual IPs of n at version, in a deterministic order.
func (n *Network) ListVirtualIPs(version uint64) (states []*VirtualIPState) {
	for _, virtualIP := range n.virtualIPs.listValues(version) {
		states = append(states, virtualIP.getState(version))
	}
	return states
}

func (n *Network) findVirtualIP(version uint64, ip netip.Addr) *VirtualIPState {
	for _, state := range n.ListVirtualIPs(version) {
		if state.IP == ip {
			return state
		}
	}
	return nil
}

// findOwningNetwork returns n or its peer whose CIDR contains ip, or nil for an outside address.
func (n *Network) findOwningNetwork(version uint64, ip netip.Addr) *Network {
	if n.CIDR.Contains(ip) {
		return n
	}
	for _, peer := range n.ListPeers(version) {
		if peer.CIDR.Contains(ip) {
			return peer
		}
	}
	return nil
}

// findSender returns the end that source is when it sends from ip, or false if version does not permit that.
func findSender(version uint64, source *Port, ip netip.Addr) (End, bool) {
	network := source.Network
	if ip == source.IP || slices.Contains(network.findVirtualIP(version, ip).ListCandidates(version), source) {
		return End{Port: source, IP: ip}, true
	}
	isRouted := network.findOwningNetwork(version, ip) == nil && ip.IsGlobalUnicast() && slices.ContainsFunc(network.ListRoutes(version), func(route *Route) bool {
		return route.Destination.Contains(ip) && slices.Contains(route.ListNextHops(version), source)
	})
	return End{source, ip, true}, isRouted
}

// findReceiver returns the end that gets the packets of source for ip. Its Port may be nil.
func findReceiver(version uint64, source *Port, ip netip.Addr, owner *Port) End {
	selectOwner := func(state *VirtualIPState) *Port {
		if slices.Contains(state.ListCandidates(version), owner) {
			return owner
		}
		return nil
	}
	if network := source.Network.findOwningNetwork(version, ip); network != nil {
		return End{Port: cmp.Or(network.addresses.getValue(version, ip), selectOwner(network.findVirtualIP(version, ip))), IP: ip}
	}
	var longest *Route
	for _, route := range source.Network.ListRoutes(version) {
		if route.Destination.Contains(ip) && (longest == nil || route.Destination.Bits() > longest.Destination.Bits()) {
			longest = route
		}
	}
	switch {
	case longest == nil || !ip.IsGlobalUnicast() || slices.Contains(longest.ListNextHops(version), source):
		return End{}
	case longest.port.GetState(version) != nil:
		return End{longest.port, ip, true}
	default:
		return End{selectOwner(longest.virtualIP.getState(version)), ip, true}
	}
}

// FindEnds returns the ends of a packet of source, ignoring rules, or false if version has no path for it. The owner
// of a virtual IP is no part of the model, so the caller names the candidate. owner may be nil.
func FindEnds(version uint64, source *Port, sourceIP, destinationIP netip.Addr, owner *Port) (from, to End, exists bool) {
	if !source.IsActive(version) {
		return from, to, false
	}
	from, isPermitted := findSender(version, source, sourceIP)
	to = findReceiver(version, source, destinationIP, owner)
	return from, to, isPermitted && to.Port.IsActive(version) && (!from.IsOutside || to.Port.Network == source.Network)
}

func (tx *transaction) updateRouting(t *tenant, operation *client.Operation) error {
	for _, network := range t.networks {
		switch {
		case operation.Route != nil && operation.Route.Network == network.Name:
			return tx.putRoute(network, operation.Route)
		case operation.VirtualIP != nil && operation.VirtualIP.Network == network.Name:
			return tx.putVirtualIP(network, operation.VirtualIP)
		case operation.Type == client.OperationRouteDelete && network.routes.getValue(Latest, operation.Name) != nil:
			network.routes.setValue(tx.Version, operation.Name, nil)
		case operation.Type == client.OperationVirtualIPDelete && network.virtualIPs.getValue(Latest, operation.Name) != nil:
			network.virtualIPs.getValue(Latest, operation.Name).states.setValue(tx.Version, nil)
			network.virtualIPs.setValue(tx.Version, operation.Name, nil)
		default:
			continue
		}
		tx.markNetworkAffected(network)
		return nil
	}
	return fmt.Errorf("the network, or the resource %q, does not exist", operation.Name)
}

func (tx *transaction) markNetworkRouted(network *Network) {
	tx.markNetworkAffected(network)
	if len(network.routes.entries)+len(network.virtualIPs.entries) == 0 {
		tx.routedNetworks = append(tx.routedNetworks, network)
	}
}

func (tx *transaction) putRoute(network *Network, input *client.Route) error {
	destination, err := netip.ParsePrefix(input.DestinationCIDR)
	route := &Route{input.Name, destination, network.ports.getValue(Latest, input.NextHop.Port), network.virtualIPs.getValue(Latest, input.NextHop.VirtualIP)}
	if err != nil || route.port == nil && route.virtualIP == nil && !input.NextHop.Blackhole {
		return fmt.Errorf("route %q: destination_cidr=%q is invalid, or next_hop=%+v does not exist", input.Name, input.DestinationCIDR, input.NextHop)
	}
	tx.markNetworkRouted(network)
	network.routes.setValue(tx.Version, input.Name, route)
	return nil
}

func (tx *transaction) putVirtualIP(network *Network, input *client.VirtualIP) error {
	ip, err := netip.ParseAddr(input.IP)
	if err != nil || !network.CIDR.Contains(ip) || network.addresses.getValue(Latest, ip) != nil {
		return fmt.Errorf("virtual IP %q: ip=%q is absent, in use or outside %s", input.Name, input.IP, network.CIDR)
	}
	state := &VirtualIPState{IP: ip}
	for _, name := range NormalizeGroups(input.Ports) {
		port := network.ports.getValue(Latest, name)
		if port == nil {
			return fmt.Errorf("virtual IP %q: port %q does not exist", input.Name, name)
		}
		state.candidates = append(state.candidates, port)
	}
	virtualIP := cmp.Or(network.virtualIPs.getValue(Latest, input.Name), new(VirtualIP))
	virtualIP.states.setValue(tx.Version, state)
	tx.markNetworkRouted(network)
	network.virtualIPs.setValue(tx.Version, input.Name, virtualIP)
	return nil
}

// A SegmentRoute and a SegmentVirtualIP may name ports and virtual IPs that their Segment lacks. Those count as absent.
type SegmentRoute struct {
	Name                string
	Destination         netip.Prefix
	PortID, VirtualIPID uint64
}

// A SegmentVirtualIP has an ID that means something only within its Segment.
type SegmentVirtualIP struct {
	ID      uint64
	IP      netip.Addr
	PortIDs []uint64
}

func (s *Segment) addRouting(version uint64, network *Network) {
	virtualIPs := network.virtualIPs.listValues(version)
	for index, virtualIP := range virtualIPs {
		entry := SegmentVirtualIP{ID: uint64(index + 1), IP: virtualIP.getState(version).IP}
		for _, port := range virtualIP.getState(version).candidates {
			entry.PortIDs = append(entry.PortIDs, port.ID)
		}
		s.VirtualIPs = append(s.VirtualIPs, entry)
	}
	for _, route := range network.ListRoutes(version) {
		entry := SegmentRoute{Name: route.Name, Destination: route.Destination, VirtualIPID: uint64(slices.Index(virtualIPs, route.virtualIP) + 1)}
		if route.port != nil {
			entry.PortID = route.port.ID
		}
		s.Routes = append(s.Routes, entry)
	}
}

func (s *Segment) hashRouting(addEntry func(key entryKey, numbers []uint64, texts ...string)) {
	selectPresent := func(portIDs ...uint64) []uint64 {
		return slices.DeleteFunc(slices.Sorted(slices.Values(portIDs)), func(id uint64) bool {
			return !slices.ContainsFunc(s.Ports, func(port SegmentPort) bool { return port.ID == id })
		})
	}
	addresses := map[uint64]netip.Addr{}
	for _, virtualIP := range s.VirtualIPs {
		addresses[virtualIP.ID] = virtualIP.IP
		addEntry(entryKey{kind: 'v', name: virtualIP.IP.String()}, selectPresent(virtualIP.PortIDs...))
	}
	for _, route := range s.Routes {
		addEntry(entryKey{kind: 'o', name: route.Name}, selectPresent(route.PortID), route.Destination.String(), addresses[route.VirtualIPID].String())
	}
}
