package model

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
)

// An Effect is what one version changed.
type Effect struct {
	Version uint64
	// Networks are those that the operations name or whose segments they change.
	Networks []*Network
	// Keys are the ports and rules that the operations write or delete. They may repeat.
	Keys []Key
	// Addresses are the public addresses that the operations allocate or release.
	Addresses []netip.Addr
}

// A Key is the name of a port or rule.
type Key struct {
	Kind, Tenant, Name string // Kind is history.KindPort or history.KindRule.
}

// A transaction is the state of one Apply call.
type transaction struct {
	*Model
	Effect
	identities map[Key]history.PortIdentity
}

// Apply adds a version, which must be above 0 and not below an earlier one. An equal one extends that version.
// identities are those of the
// ports that it creates; without one, a port has no id and only the addresses in its operation.
// Apply stops at the first operation that refers to a missing resource or creates an existing one.
// It does not reject conflicting rules; see Network.ListConflicts.
func (m *Model) Apply(version uint64, operations []client.Operation, identities []history.PortIdentity) (Effect, error) {
	tx := transaction{Model: m, Effect: Effect{Version: version}}
	m.transactionCount++
	if len(identities) > 0 {
		tx.identities = make(map[Key]history.PortIdentity, len(identities))
	}
	for _, identity := range identities {
		tx.identities[Key{history.KindPort, identity.Tenant, identity.Name}] = identity
	}
	for index := range operations {
		if err := tx.applyOperation(&operations[index]); err != nil {
			return tx.Effect, fmt.Errorf("operation %d (%s, tenant %q): %w", index, operations[index].Type, operations[index].Tenant, err)
		}
	}
	return tx.Effect, nil
}

func (tx *transaction) applyOperation(operation *client.Operation) error {
	if operation.Type == client.OperationTokenCreate {
		return nil // Tokens do not affect forwarding.
	}
	if operation.Type == client.OperationAddressPoolCreate {
		return tx.createPool(operation)
	}
	if operation.Tenant == "" {
		return tx.updateHost(operation)
	}
	t := tx.tenants.getValue(Latest, operation.Tenant)
	if operation.Type == client.OperationTenantCreate {
		return tx.createTenant(t, operation)
	}
	if t == nil {
		return errors.New("the tenant does not exist")
	}
	switch operation.Type {
	case client.OperationTenantDelete:
		tx.deleteTenant(t, operation.Tenant)
		return nil
	case client.OperationPortCreate:
		return tx.createPort(t, operation)
	case client.OperationTenantSuspend, client.OperationTenantResume:
		tx.setTenantSuspension(t, operation)
		return nil
	case client.OperationPortMove, client.OperationPortRegroup, client.OperationPortDelete, client.OperationPortSuspend, client.OperationPortResume:
		return tx.updatePort(t, operation)
	case client.OperationRulePut:
		return tx.putRule(t, operation)
	case client.OperationRuleDelete:
		if !tx.deleteRule(t, operation.Tenant, operation.Name) {
			return fmt.Errorf("rule %q does not exist", operation.Name)
		}
		return nil
	case client.OperationPeeringCreate, client.OperationPeeringDelete:
		return tx.updatePeering(operation)
	case client.OperationRoutePut, client.OperationRouteDelete, client.OperationVirtualIPPut, client.OperationVirtualIPDelete:
		return tx.updateRouting(t, operation)
	case client.OperationPublicIPCreate:
		return tx.createPublicIP(t, operation)
	case client.OperationPublicIPAttach, client.OperationPublicIPDetach, client.OperationPublicIPDelete:
		return tx.updatePublicIP(t, operation)
	}
	return errors.New("the model does not support this type")
}

func (tx *transaction) markNetworkAffected(network *Network) {
	if network.lastTransaction != tx.transactionCount {
		network.lastTransaction = tx.transactionCount
		tx.Networks = append(tx.Networks, network)
	}
}

func (tx *transaction) updateHost(operation *client.Operation) error {
	host, exists := tx.hostIndexes[operation.Name]
	if !exists {
		return fmt.Errorf("host %q does not exist", operation.Name)
	}
	if operation.Gateway != nil {
		tx.setGateway(host, *operation.Gateway)
		return nil
	}
	state := tx.GetHostState(Latest, host)
	switch operation.Type {
	case client.OperationHostFence, client.OperationHostUnfence:
		state.Fenced = operation.Type == client.OperationHostFence
	case client.OperationHostUpdate:
		state.AddressVersion = tx.Version
	case client.OperationHostDecommission:
		state.Decommissioned = true
		tx.setGateway(host, false)
	default:
		return errors.New("the model does not support this type")
	}
	tx.hosts[host].setValue(tx.Version, state)
	for _, network := range tx.ListNetworks(Latest) {
		if network.hasPortOn(Latest, host) {
			tx.markNetworkAffected(network)
		}
	}
	tx.markGatewaysAffected(host)
	return nil
}

func (tx *transaction) createTenant(existing *tenant, operation *client.Operation) error {
	if existing != nil {
		return errors.New("the tenant exists")
	}
	t := &tenant{}
	for _, specification := range operation.Networks {
		cidr, err := netip.ParsePrefix(specification.CIDR)
		if err != nil {
			return fmt.Errorf("network %q: %w", specification.Name, err)
		}
		network := &Network{Tenant: operation.Tenant, Name: specification.Name, CIDR: cidr.Masked()}
		t.networks = append(t.networks, network)
		tx.markNetworkAffected(network)
	}
	tx.tenants.setValue(tx.Version, operation.Tenant, t)
	return nil
}

func (tx *transaction) deleteTenant(t *tenant, name string) {
	for _, allocation := range t.publicIPs.listValues(Latest) {
		tx.deletePublicIP(t, allocation)
	}
	for _, port := range t.ports.listValues(Latest) {
		tx.setPortState(t, port, nil)
	}
	for _, rule := range t.rules.listValues(Latest) {
		tx.deleteRule(t, name, rule.Name)
	}
	for _, network := range t.networks {
		tx.markNetworkAffected(network)
		for _, peer := range network.ListPeers(Latest) {
			tx.setPeering(network, peer, false)
		}
	}
	tx.tenants.setValue(tx.Version, name, nil)
}

func (tx *transaction) createPort(t *tenant, operation *client.Operation) error {
	specification := cmp.Or(operation.Port, &client.Port{})
	identity := tx.identities[Key{history.KindPort, operation.Tenant, specification.Name}]
	port := &Port{Name: specification.Name, Network: tx.FindNetwork(Latest, operation.Tenant, specification.Network), ID: identity.ID}
	// An allocated address that the lab never read stays zero, which no packet has.
	port.IP, _ = netip.ParseAddr(cmp.Or(specification.IP, identity.IP))
	mac, _ := net.ParseMAC(cmp.Or(specification.MAC, identity.MAC))
	copy(port.MAC[:], mac)
	host, hostExists := tx.hostIndexes[specification.Host]
	switch previous := tx.portsByID[port.ID]; {
	case port.Network == nil || !hostExists:
		return fmt.Errorf("network %q or host %q does not exist", specification.Network, specification.Host)
	case t.ports.getValue(Latest, port.Name) != nil:
		return fmt.Errorf("port %q exists", port.Name)
	case port.IP.IsValid() && (!port.Network.CIDR.Contains(port.IP) || port.Network.addresses.getValue(Latest, port.IP) != nil):
		return fmt.Errorf("ip=%s is in use or outside %s", port.IP, port.Network.CIDR)
	case previous != nil && previous.states[0].version != tx.Version:
		return fmt.Errorf("id=%d was already used by port %s", port.ID, previous)
	}
	if port.ID != 0 {
		tx.portsByID[port.ID] = port
	}
	tx.setPortState(t, port, &PortState{Host: host, Groups: specification.Groups})
	return nil
}

func (tx *transaction) updatePort(t *tenant, operation *client.Operation) error {
	port := t.ports.getValue(Latest, operation.Name)
	if port == nil {
		return fmt.Errorf("port %q does not exist", operation.Name)
	}
	state := new(*port.GetState(Latest))
	switch operation.Type {
	case client.OperationPortMove:
		host, exists := tx.hostIndexes[operation.Host]
		if !exists {
			return fmt.Errorf("host %q does not exist", operation.Host)
		}
		state.Host = host
	case client.OperationPortRegroup:
		state.Groups = operation.Groups
	case client.OperationPortSuspend, client.OperationPortResume:
		state.IsSuspended = operation.Type == client.OperationPortSuspend
	default:
		state = nil
	}
	tx.setPortState(t, port, state)
	return nil
}

// setPortState creates or updates port, or deletes it if state is nil. It sets state.SharedIP and state.IsBlocked.
func (tx *transaction) setPortState(t *tenant, port *Port, state *PortState) {
	network, owner := port.Network, port
	if state == nil {
		owner = nil
	} else {
		network.addPortCount(tx.Version, state.Host, 1)
		state.IsBlocked = state.IsSuspended || t.isSuspended
		if state.SharedIP = nil; state.PublicIP == nil {
			state.SharedIP = network.sharedIP
		}
	}
	previous := port.GetState(Latest)
	if previous != nil {
		network.addPortCount(tx.Version, previous.Host, -1)
	}
	port.states.setValue(tx.Version, state)
	t.ports.setValue(tx.Version, port.Name, owner)
	network.ports.setValue(tx.Version, port.Name, owner)
	network.addresses.setValue(tx.Version, port.IP, owner)
	tx.markNetworkAffected(network)
	tx.updateGatewayUse(previous, state)
	tx.Keys = append(tx.Keys, Key{history.KindPort, network.Tenant, port.Name})
}

func (tx *transaction) putRule(t *tenant, operation *client.Operation) error {
	rule, err := ParseRule(*cmp.Or(operation.Rule, &client.Rule{}))
	if err != nil {
		return err
	}
	network := tx.FindNetwork(Latest, operation.Tenant, rule.Network)
	if network == nil {
		return fmt.Errorf("network %q does not exist", rule.Network)
	}
	if rule.RemoteNetwork != 0 {
		return fmt.Errorf("rule %q: remote_network=%d: a workload names a network with remote_network_name", rule.Name, rule.RemoteNetwork)
	}
	if name := operation.RemoteNetworkName; name != "" {
		if rule.remoteNetwork, err = tx.resolveNetwork(operation.Tenant, name); err != nil {
			return err
		}
	}
	tx.deleteRule(t, operation.Tenant, rule.Name)
	rules := network.ListRules(Latest)
	index, _ := slices.BinarySearchFunc(rules, rule, func(a, b *Rule) int { return b.Priority - a.Priority })
	network.rules.setValue(tx.Version, slices.Concat(rules[:index], []*Rule{rule}, rules[index:]))
	t.rules.setValue(tx.Version, rule.Name, rule)
	tx.markNetworkAffected(network)
	return nil
}

// deleteRule reports whether the rule existed.
func (tx *transaction) deleteRule(t *tenant, tenantName, name string) bool {
	tx.Keys = append(tx.Keys, Key{history.KindRule, tenantName, name})
	rule := t.rules.getValue(Latest, name)
	if rule == nil {
		return false
	}
	network := tx.FindNetwork(Latest, tenantName, rule.Network)
	network.rules.setValue(tx.Version, cloneWithout(network.ListRules(Latest), rule))
	t.rules.setValue(tx.Version, name, nil)
	tx.markNetworkAffected(network)
	return true
}

// resolveNetwork takes "tenant/network", or the name of a network of defaultTenant.
func (tx *transaction) resolveNetwork(defaultTenant, reference string) (*Network, error) {
	tenantName, name, hasTenant := strings.Cut(reference, "/")
	if !hasTenant {
		tenantName, name = defaultTenant, reference
	}
	if network := tx.FindNetwork(Latest, tenantName, name); network != nil {
		return network, nil
	}
	return nil, fmt.Errorf("network %q does not exist", reference)
}

func (tx *transaction) updatePeering(operation *client.Operation) (err error) {
	var networks [2]*Network
	for index, reference := range []string{operation.A, operation.B} {
		if networks[index], err = tx.resolveNetwork("", reference); err != nil {
			return err
		}
	}
	isPeered := slices.Contains(networks[0].ListPeers(Latest), networks[1])
	if isPeered == (operation.Type == client.OperationPeeringCreate) {
		return fmt.Errorf("networks %q and %q already have peered=%t", operation.A, operation.B, isPeered)
	}
	tx.setPeering(networks[0], networks[1], !isPeered)
	return nil
}

func (tx *transaction) setPeering(a, b *Network, isPeered bool) {
	for _, pair := range [][2]*Network{{a, b}, {b, a}} {
		peers := cloneWithout(pair[0].ListPeers(Latest), pair[1])
		if isPeered {
			peers = append(peers, pair[1])
		} else {
			pair[0].lossVersions = append(pair[0].lossVersions, tx.Version)
		}
		pair[0].peers.setValue(tx.Version, peers)
		tx.markNetworkAffected(pair[0])
	}
}

func cloneWithout[T comparable](values []T, excluded T) []T {
	return slices.DeleteFunc(slices.Clone(values), func(value T) bool { return value == excluded })
}
