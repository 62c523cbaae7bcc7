package intent

import (
	"cmp"
	"net/netip"

	"github.com/tidwall/btree"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

const (
	maxNetworkPrefixLength = 30 // Leaves one address for a port.
	minMTU, maxMTU         = 576, 65000
	defaultMaxNetworkCount = 100
)

var networkKind = &recordKind[Network]{
	name:  "network",
	codec: record.NetworkCodec,
	formatValue: func(_ nameResolver, _ Actor, network *Network) (string, any) {
		return network.Name, formatNetworkRecord(network)
	},
	identify: func(_ *State, network *Network) recordIdentity {
		return recordIdentity{id: network.ID, version: network.Version, tenantID: network.TenantID, name: network.Name}
	},
	getSharedTable:   func(shared *sharedTables) *btree.Map[uint64, *Network] { return &shared.networks },
	getVersionFields: func(network *Network) [2]*uint64 { return [2]*uint64{&network.Version} },
	newView:          newNetworkView,
	getLimit:         func(quota *apitypes.Quota) *int { return &quota.MaxNetworks },
	defaultLimit:     defaultMaxNetworkCount,
	countOwned:       func(tenant *tenantIndex) int { return tenant.networks.Len() },
	isConsistent: func(s *State, network *Network) bool {
		return s.tenantsByID[network.TenantID] != nil && len(network.CIDRs) == 1 && network.CIDRs[0].IsValid() && network.CIDRs[0].Addr().Is4()
	},
	updateIndexes: (*State).replaceNetwork,
	markChanged:   func(t *transaction, previous, next *Network) { t.markNetworkAffected(cmp.Or(previous, next).ID) },
}

func init() {
	type t = *transaction
	defineOperations(networkKind, map[string]operationDescriptor{
		apitypes.OperationNetworkCreate: {
			level: Level1, effect: effectCreate, execute: t.createNetwork, validate: validateNetworkCreation, estimateCost: countOwnItems,
			role: apitypes.RoleTenant, required: fieldTenant | fieldNetwork,
		},
		apitypes.OperationNetworkUpdate: {
			level: Level1, effect: effectUpdate, execute: t.updateNetwork, validate: validateNetworkUpdate, estimateCost: countOwnItems,
			role: apitypes.RoleTenant, required: fieldTenant | fieldNetwork, optional: fieldUpdateFields,
		},
		apitypes.OperationNetworkDelete: {
			level: Level1, effect: effectDelete, execute: t.deleteNetwork, estimateCost: countDeletedNetworkRecords,
			role: apitypes.RoleTenant, required: resourceFields,
		},
	})
}

func newNetworkView(kind *recordKind[Network]) *ResourceView {
	getTable := func(tenant *tenantIndex) nameTable[*networkIndex] { return &tenant.networks }
	view := newTableView(kind.name, getTable, nil, (*State).formatNetwork)
	view.Get = func(s *State, actor Actor, tenant, name string) (any, error) {
		return s.GetNetwork(actor, tenant, name)
	}
	return view
}

func (t *tenantIndex) resolveNetwork(field, name string) (*networkIndex, *Error) {
	network, exists := t.networks.Get(name)
	if !exists {
		return nil, cmp.Or(syntax.ValidateName(field, name), syntax.NewNotFoundError(field, "network", name))
	}
	return network, nil
}

func (t *transaction) createNetwork(operation *apitypes.Operation) *Error {
	if err := cmp.Or(t.checkTenant(operation), t.checkDeletedNetworks()); err != nil {
		return err
	}
	return t.addNetwork("network", operation.Network)
}

func (t *transaction) addNetwork(field string, input *apitypes.Network) *Error {
	cidr, cidrError := syntax.ParseCIDR(field+".cidr", input.CIDR)
	network := &Network{ID: t.allocateID(), Version: t.version, TenantID: t.tenant.ID, Name: input.Name, CIDRs: []netip.Prefix{cidr}}
	if err := cmp.Or(syntax.ValidateName(field+".name", input.Name), cidrError, t.setNetworkOptions(field, network, input)); err != nil {
		return err
	}
	if cidr.Bits() > maxNetworkPrefixLength {
		return syntax.NewInvalidError(field+".cidr", cidr, "a prefix length of at most 30")
	}
	if err := t.filterInputError(validateNetworkCIDR(field+".cidr", cidr)); err != nil {
		return err
	}
	if _, exists := t.tenant.networks.Get(input.Name); exists {
		return syntax.NewAlreadyExistsError(field+".name", "network", input.Name)
	}
	networkKind.write(t, nil, network)
	return nil
}

func (t *transaction) setNetworkOptions(field string, network *Network, input *apitypes.Network) (err *Error) {
	if input.MTU != 0 {
		if err := syntax.ValidateRange(field+".mtu", input.MTU, minMTU, maxMTU); err != nil {
			return err
		}
	}
	network.MTU = uint16(input.MTU)
	if t.HasLevel(Level4) {
		network.DefaultRoute = clonePointer(input.DefaultRoute)
		if network.DNSDomain, err = syntax.ParseDNSDomain(field+".dns_domain", input.DNSDomain); err != nil {
			return err
		}
	}
	network.DNSServers, err = syntax.ParseAddresses(field+".dns_servers", input.DNSServers, syntax.MaxDNSServerCount)
	return cmp.Or(err, t.filterInputError(validateServerAddresses(field+".dns_servers", network.DNSServers...)))
}

func (t *transaction) updateNetwork(operation *apitypes.Operation) *Error {
	input := operation.Network
	network, err := t.tenant.resolveNetwork("network.name", input.Name)
	if err != nil {
		return err
	}
	if input, err = t.selectNetworkOptions(operation, network); err != nil {
		return err
	}
	next := *network.Network
	next.Version = t.version
	if err := cmp.Or(
		t.checkPreconditions(operation, "network", network.Name, network.ID, network.Version),
		t.setNetworkOptions("network", &next, input),
	); err != nil {
		return err
	}
	if cidr := network.CIDRs[0].String(); input.CIDR != "" && input.CIDR != cidr {
		return syntax.NewInvalidError("network.cidr", input.CIDR, cidr+", because the CIDR of a network is immutable")
	}
	if next.MTU != network.MTU {
		t.markNetworkMappingsChanged(network)
	}
	networkKind.write(t, network.Network, &next)
	return nil
}

func (t *transaction) deleteNetwork(operation *apitypes.Operation) *Error {
	network, err := t.tenant.resolveNetwork("name", operation.Name)
	if err != nil {
		return err
	}
	if err := t.checkPreconditions(operation, "network", network.Name, network.ID, network.Version); err != nil {
		return err
	}
	for _, kind := range recordKinds {
		if count := kind.countNetworkRecords(network); count > 0 {
			return syntax.NewError(CodeStateConflict, "name", "network %q still has %d %ss", network.Name, count, kind.getName())
		}
	}
	t.removeNetwork(network)
	return nil
}

// removeNetwork deletes a network whose tables are empty. Rules of other networks keep its id as their
// RemoteNetworkID and then match nothing; clearing the field would widen them.
func (t *transaction) removeNetwork(network *networkIndex) {
	for _, peering := range network.peerings.Values() {
		if peering.Active || peering.AID == network.ID {
			t.writePeering(apitypes.OperationPeeringDelete, peering, nil)
			continue
		}
		// The requester must not observe the deletion of the request's target.
		withoutTarget := *peering
		withoutTarget.BID = 0
		peeringKind.write(t, peering, &withoutTarget)
	}
	networkKind.write(t, network.Network, nil)
	t.orphanRules(network)
}
