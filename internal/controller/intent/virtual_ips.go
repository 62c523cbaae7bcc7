package intent

import (
	"cmp"
	"net/netip"
	"slices"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/syntax"
	"norvale.example/fabric/internal/wire/flowtable"
)

var virtualIPKind = &recordKind[record.VirtualIP]{
	name:  "virtual_ip",
	codec: record.VirtualIPCodec,
	formatValue: func(names nameResolver, _ Actor, virtualIP *record.VirtualIP) (string, any) {
		return virtualIP.Name, formatVirtualIP(names, virtualIP)
	},
	listReferences: func(names *nameEncoder, virtualIP *record.VirtualIP) {
		names.addNetwork(virtualIP.NetworkID)
		for _, portID := range virtualIP.PortIDs {
			names.addPort(virtualIP.NetworkID, portID)
		}
	},
	identify: func(_ *State, virtualIP *record.VirtualIP) recordIdentity {
		return recordIdentity{id: virtualIP.ID, version: virtualIP.Version, networkID: virtualIP.NetworkID, name: virtualIP.Name}
	},
	getTenantTable:   func(tenant *tenantIndex) *record.Table[record.VirtualIP] { return &tenant.virtualIPs },
	getNetworkTable:  func(network *networkIndex) *record.NameIndex[record.VirtualIP] { return &network.virtualIPs },
	entryKind:        flowtable.KindVirtualIP,
	getTableSize:     (*record.VirtualIP).GetTableSize,
	getVersionFields: func(virtualIP *record.VirtualIP) [2]*uint64 { return [2]*uint64{&virtualIP.Version} },
	newView: newView(func(s *State, _ Actor, virtualIP *record.VirtualIP) apitypes.VirtualIP {
		return formatVirtualIP(s, virtualIP)
	}),
	getLimit:     func(quota *apitypes.Quota) *int { return &quota.MaxVirtualIPs },
	defaultLimit: 256,
	isConsistent: func(s *State, virtualIP *record.VirtualIP) bool {
		network := s.networksByID[virtualIP.NetworkID]
		return network != nil && network.isPortAddress(virtualIP.Address) &&
			len(virtualIP.PortIDs) <= flowtable.MaxCandidateCount && !slices.Contains(virtualIP.PortIDs, 0)
	},
	updateIndexes: (*State).replaceVirtualIP,
	copyIndexes:   indexCopier{copyNetwork: copyAddressIndexes},
}

var fieldVirtualIP = defineResourceField("virtual_ip", Level4, func(operation *apitypes.Operation) (input resourceInput, isPresent bool) {
	if virtualIP := operation.VirtualIP; virtualIP != nil {
		return resourceInput{virtualIP.Name, virtualIP.Network, len(virtualIP.Ports)}, true
	}
	return input, false
})

func init() {
	defineOperations(virtualIPKind, map[string]operationDescriptor{
		apitypes.OperationVirtualIPPut: {
			level: Level4, effect: effectCreate, execute: (*transaction).putVirtualIP, validate: validateCandidatesPresent, estimateCost: countOwnItems,
			role: apitypes.RoleTenant, required: fieldTenant | fieldVirtualIP,
		},
		apitypes.OperationVirtualIPDelete: {
			level: Level4, effect: effectRevoke, execute: (*transaction).deleteVirtualIP, estimateCost: countOwnItems,
			role: apitypes.RoleTenant, required: resourceFields,
		},
	})
}

// validateCandidatesPresent keeps an omission from taking the address from its owner.
func validateCandidatesPresent(operation *apitypes.Operation) *Error {
	if operation.VirtualIP.Ports == nil {
		return syntax.NewError(CodeInvalid, "virtual_ip.ports", "virtual_ip.ports is missing: an empty list removes all candidates")
	}
	return nil
}

func (s *State) replaceVirtualIP(previous, next *record.VirtualIP) {
	addresses := &s.networksByID[cmp.Or(previous, next).NetworkID].addresses
	s.addWork(workPerAddress, 2)
	if previous != nil {
		addresses.remove(convertToNumber(previous.Address))
	}
	if next != nil {
		addresses.add(convertToNumber(next.Address))
	}
}

func (t *transaction) putVirtualIP(operation *apitypes.Operation) *Error {
	input := operation.VirtualIP
	network, networkError := t.tenant.resolveNetwork("virtual_ip.network", input.Network)
	previous := t.tenant.virtualIPs.Find(input.Name)
	err := cmp.Or(syntax.ValidateName("virtual_ip.name", input.Name), networkError, virtualIPKind.checkPreconditions(t, operation, previous))
	if err != nil {
		return err
	}
	next := &record.VirtualIP{Version: t.version, NetworkID: network.ID, Name: input.Name}
	if previous == nil {
		next.ID = t.allocateID()
	} else if next.ID, next.Address, next.Public = previous.ID, previous.Address, previous.Public; previous.NetworkID != network.ID {
		return t.newNetworkChangeError("virtual_ip", input.Name, previous.NetworkID)
	}
	if next.PortIDs, err = t.resolveCandidates(network, input.Ports); err != nil {
		return err
	}
	if err := t.assignVirtualAddress(network, next, input.IP); err != nil {
		return err
	}
	t.writeVirtualIP(previous, next)
	return nil
}

// deleteVirtualIP detaches its public IP.
func (t *transaction) deleteVirtualIP(operation *apitypes.Operation) *Error {
	virtualIP, err := virtualIPKind.resolveTarget(t, operation)
	if err == nil {
		t.writeVirtualIP(virtualIP, nil)
		t.detachFromDeletedTarget(virtualIP.NetworkID, virtualIP.Public)
	}
	return err
}

// writeVirtualIP also lists the public address in the records of the candidates, whose writes then reach the gateways.
func (t *transaction) writeVirtualIP(previous, next *record.VirtualIP) {
	virtualIPKind.write(t, previous, next)
	t.editCandidates(previous, func(addresses []netip.Addr) []netip.Addr {
		return slices.DeleteFunc(addresses, func(address netip.Addr) bool { return address == previous.Public.Address })
	})
	t.editCandidates(next, func(addresses []netip.Addr) []netip.Addr { return append(addresses, next.Public.Address) })
}

// editCandidates passes a copy of each Port.VirtualPublicAddresses to edit. It ignores a virtual IP that is nil or has no public address.
func (t *transaction) editCandidates(virtualIP *record.VirtualIP, edit func([]netip.Addr) []netip.Addr) {
	if virtualIP == nil || virtualIP.Public.AllocationID == 0 {
		return
	}
	t.markMappingChanged(virtualIP.Public.Address, 0)
	for _, portID := range virtualIP.PortIDs {
		if port := t.FindPort(virtualIP.NetworkID, portID); port != nil {
			next := *port
			next.VirtualPublicAddresses = edit(slices.Clone(port.VirtualPublicAddresses))
			portKind.write(t, port, &next)
		}
	}
}

func (t *transaction) newNetworkChangeError(kindName, name string, networkID uint64) *Error {
	return syntax.NewError(CodeStateConflict, kindName+".network", "%s %q is in network %q, which cannot change: delete it first",
		kindName, name, t.networksByID[networkID].Name)
}

func (t *transaction) resolveCandidates(network *networkIndex, names []string) (portIDs []uint64, err *Error) {
	const field = "virtual_ip.ports"
	if len(names) > flowtable.MaxCandidateCount {
		return nil, syntax.NewError(CodeInvalid, field, "%s has %d elements, expected at most %d", field, len(names), flowtable.MaxCandidateCount)
	}
	for _, name := range names {
		portID, err := resolveInNetwork(t, portKind, field, name, network)
		if err != nil {
			return nil, err
		}
		portIDs = append(portIDs, portID)
	}
	slices.Sort(portIDs)
	return slices.Compact(portIDs), nil
}

// resolveInNetwork returns the id of the current tenant's record with a name, which must be in network.
func resolveInNetwork[R any](t *transaction, kind *recordKind[R], field, name string, network *networkIndex) (uint64, *Error) {
	t.addWork(workPerAddress, 1)
	found := kind.findByName(t.State, t.tenant, name)
	if found == nil {
		return 0, cmp.Or(syntax.ValidateName(field, name), syntax.NewNotFoundError(field, kind.name, name))
	}
	identity := kind.identify(t.State, found)
	if identity.networkID != network.ID {
		return 0, syntax.NewError(CodeInvalid, field, "%s %q is in network %q, expected network %q",
			kind.name, name, t.networksByID[identity.networkID].Name, network.Name)
	}
	return identity.id, nil
}

// assignVirtualAddress keeps the address, or allocates one, if text is empty.
func (t *transaction) assignVirtualAddress(network *networkIndex, virtualIP *record.VirtualIP, text string) (err *Error) {
	const field = "virtual_ip.ip"
	var address netip.Addr
	switch {
	case text != "":
		address, err = syntax.ParseAddress(field, text)
	case virtualIP.Address.IsValid():
		return nil
	default:
		address, err = t.allocateAddress(network, field, nil)
	}
	if err != nil || address == virtualIP.Address {
		return err
	}
	virtualIP.Address = address
	return t.checkAddressUnused(field, address, network, func() bool {
		final := virtualIPKind.findInNetwork(network, virtualIP.ID)
		return final != nil && final.Address == address
	})
}

// FindVirtualIP returns nil if the network does not exist or has no such virtual IP.
func (s *State) FindVirtualIP(networkID, id uint64) *record.VirtualIP {
	if network := s.networksByID[networkID]; network != nil {
		return network.virtualIPs.Find(&network.tenant.virtualIPs, id)
	}
	return nil
}

func formatVirtualIP(names nameResolver, virtualIP *record.VirtualIP) apitypes.VirtualIP {
	result := apitypes.VirtualIP{
		ID: virtualIP.ID, Version: virtualIP.Version, Name: virtualIP.Name, Network: names.getNetworkName(virtualIP.NetworkID),
		IP: virtualIP.Address.String(), Ports: []string{},
	}
	for _, portID := range virtualIP.PortIDs {
		if name := names.getPortName(virtualIP.NetworkID, portID); name != "" {
			result.Ports = append(result.Ports, name)
		}
	}
	slices.Sort(result.Ports)
	return result
}
