package intent

import (
	"cmp"
	"net/netip"

	"norvale.example/fabric/client"
)

const (
	maxNetworkPrefixLength = 30 // Leaves one address for a port.
	minMTU, maxMTU         = 576, 65000
)

func (t *transaction) writeNetwork(previous, next *Network) {
	writeRecord(t, (*State).replaceNetwork, previous, next)
	t.markNetworkAffected(cmp.Or(previous, next).ID)
}

func (t *tenantIndex) resolveNetwork(field, name string) (*networkIndex, *Error) {
	network, exists := t.networks.Get(name)
	if !exists {
		return nil, cmp.Or(validateName(field, name), newNotFoundError(field, "network", name))
	}
	return network, nil
}

func (t *transaction) createNetwork(operation *client.Operation) *Error {
	if err := t.checkTenant(operation); err != nil {
		return err
	}
	return t.addNetwork("network", operation.Network)
}

func (t *transaction) addNetwork(field string, input *client.Network) *Error {
	cidr, cidrError := parseCIDR(field+".cidr", input.CIDR)
	network := &Network{ID: t.allocateID(), Version: t.version, TenantID: t.tenant.ID, Name: input.Name, CIDRs: []netip.Prefix{cidr}}
	if err := cmp.Or(validateName(field+".name", input.Name), cidrError, setNetworkOptions(field, network, input)); err != nil {
		return err
	}
	if cidr.Bits() > maxNetworkPrefixLength {
		return newInvalidError(field+".cidr", cidr, "a prefix length of at most 30")
	}
	if _, exists := t.tenant.networks.Get(input.Name); exists {
		return newAlreadyExistsError(field+".name", "network", input.Name)
	}
	t.writeNetwork(nil, network)
	return nil
}

func setNetworkOptions(field string, network *Network, input *client.Network) (err *Error) {
	if input.MTU != 0 {
		if err := validateRange(field+".mtu", input.MTU, minMTU, maxMTU); err != nil {
			return err
		}
	}
	network.MTU = uint16(input.MTU)
	network.DNSServers, err = parseAddresses(field+".dns_servers", input.DNSServers, maxDNSServerCount)
	return err
}

func (t *transaction) updateNetwork(operation *client.Operation) *Error {
	input := operation.Network
	network, err := t.tenant.resolveNetwork("network.name", input.Name)
	if err != nil {
		return err
	}
	next := *network.Network
	next.Version = t.version
	if err := cmp.Or(
		checkPreconditions(operation, "network", network.Name, network.ID, network.Version),
		setNetworkOptions("network", &next, input),
	); err != nil {
		return err
	}
	if cidr := network.CIDRs[0].String(); input.CIDR != "" && input.CIDR != cidr {
		return newInvalidError("network.cidr", input.CIDR, cidr+", because the CIDR of a network is immutable")
	}
	t.writeNetwork(network.Network, &next)
	return nil
}

func (t *transaction) deleteNetwork(operation *client.Operation) *Error {
	network, err := t.tenant.resolveNetwork("name", operation.Name)
	if err != nil {
		return err
	}
	if err := checkPreconditions(operation, "network", network.Name, network.ID, network.Version); err != nil {
		return err
	}
	if network.portCount > 0 {
		return newError(CodeStateConflict, "name", "network %q still has %d ports", network.Name, network.portCount)
	}
	t.removeNetwork(network)
	return nil
}

// removeNetwork deletes a network without ports. Rules of other networks keep its id as their
// RemoteNetworkID and then match nothing; clearing the field would widen them.
func (t *transaction) removeNetwork(network *networkIndex) {
	for _, rule := range network.rules.Items() {
		t.writeRule(rule, nil)
	}
	for _, peering := range network.peerings.Values() {
		if peering.Active || peering.AID == network.ID {
			t.writePeering(client.OperationPeeringDelete, peering, nil)
			continue
		}
		// The requester must not observe the deletion of the request's target.
		withoutTarget := *peering
		withoutTarget.BID = 0
		writeRecord(t, (*State).replacePeering, peering, &withoutTarget)
	}
	t.writeNetwork(network.Network, nil)
}
