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

var portKind = &recordKind[Port]{
	name:  "port",
	codec: record.PortCodec,
	formatValue: func(names nameResolver, viewer Actor, port *Port) (string, any) {
		return port.Name, formatPortRecord(names, viewer, port)
	},
	listReferences: func(names *nameEncoder, port *Port) {
		names.addNetwork(port.NetworkID)
		names.addHost(port.HostID)
		names.addHost(port.MigrationHostID)
		for _, hostID := range port.GrantedHostIDs {
			names.addHost(hostID)
		}
	},
	identify: func(_ *State, port *Port) recordIdentity {
		return recordIdentity{id: port.ID, version: port.Version, networkID: port.NetworkID, name: port.Name}
	},
	getTenantTable:   func(tenant *tenantIndex) *record.Table[Port] { return &tenant.ports },
	getNetworkTable:  func(network *networkIndex) *record.NameIndex[Port] { return &network.ports },
	entryKind:        flowtable.KindPort,
	getTableSize:     (*Port).GetTableSize,
	getVersionFields: func(port *Port) [2]*uint64 { return [2]*uint64{&port.Version} },
	newView:          newView((*State).formatPort),
	getLimit:         func(quota *apitypes.Quota) *int { return &quota.MaxPorts },
	defaultLimit:     20_000,
	isConsistent: func(s *State, port *Port) bool {
		network := s.networksByID[port.NetworkID]
		return network != nil && len(port.Addresses) > 0 && (port.HostID != 0 || port.MigrationHostID == 0) &&
			hasConsistentOutsideAccess(network, port) &&
			!slices.ContainsFunc(port.Addresses, func(address netip.Addr) bool { return !network.isPortAddress(address) }) &&
			!slices.ContainsFunc(port.ListHostIDs(), func(id uint64) bool { return !s.hasHost(id) })
	},
	updateIndexes:       (*State).replacePort,
	copyIndexes:         indexCopier{copyNetwork: copyAddressIndexes},
	updateSharedIndexes: (*State).indexLocations,
	markChanged: func(t *transaction, previous, next *Port) {
		t.markDepartures(previous, next)
		t.markTargetChanged(previous, next)
	},
}

func init() {
	type t = *transaction
	const tenant = apitypes.RoleTenant
	describeEdit := func(edit func(t, *apitypes.Operation, *Port) *Error, required fieldSet) operationDescriptor {
		return operationDescriptor{
			level: Level1, effect: effectUpdate, execute: editPort(edit), estimateCost: countOwnItems, role: apitypes.RoleOrchestrator, required: required,
		}
	}
	defineOperations(portKind, map[string]operationDescriptor{
		apitypes.OperationPortCreate: {
			level: Level1, effect: effectCreate, execute: t.createPort, validate: validatePortCreation, estimateCost: countOwnItems,
			role: tenant, required: fieldTenant | fieldPort,
		},
		apitypes.OperationPortDelete: {
			level: Level1, effect: effectRevoke, execute: t.deletePort, estimateCost: countOwnItems, role: tenant, required: resourceFields,
		},
		apitypes.OperationPortRegroup: {
			level: Level1, effect: effectUpdate, execute: editPort(t.regroupPort), validate: validateGroupsPresent, estimateCost: countOwnItems,
			role: tenant, required: resourceFields, optional: fieldGroups,
		},
		apitypes.OperationPortUpdate: {
			level: Level1, effect: effectUpdate, execute: editPort(t.updatePort), validate: validatePortUpdate, estimateCost: countOwnItems,
			role: tenant, required: resourceFields, optional: fieldMAC | fieldIP | fieldAdditionalIPs | fieldDisabled | fieldDNSName | fieldLimits | fieldUpdateFields |
				fieldLabels,
		},
		apitypes.OperationPortMove:          describeEdit(t.movePort, resourceFields|fieldHost),
		apitypes.OperationPortUnbind:        describeEdit(t.unbindPort, resourceFields),
		apitypes.OperationMigrationBegin:    describeEdit(t.beginMigration, resourceFields|fieldHost),
		apitypes.OperationMigrationComplete: describeEdit(t.endMigration, resourceFields),
		apitypes.OperationMigrationAbort:    describeEdit(t.endMigration, resourceFields),
	})
}

// markDepartures records the hosts that lose a role in the port's table entry.
func (t *transaction) markDepartures(previous, next *Port) {
	nextLocations := next.ListLocations()
	for index, hostID := range previous.ListLocations() {
		if hostID != 0 && hostID != nextLocations[index] {
			t.departedHostIDs = append(t.departedHostIDs, hostID)
		}
	}
}

func (t *transaction) markPortChanged(networkID, portID uint64) {
	t.markEntryChanged(networkID, flowtable.KindPort, portID)
}

// HasTableEntry reports whether the port is in its network's segment. From Level2, a port that no administrator has
// bound is not, so a tenant cannot fill other hosts' tables with it. A port that has left a host keeps its entry,
// which tells the switches who may still hold its connections.
func (s *State) HasTableEntry(port *Port) bool {
	return port.WasEverBound() || !s.HasLevel(Level2)
}

// markPortsWithoutEntryChanged schedules the deletion of the entries that only level 1 has.
func (t *transaction) markPortsWithoutEntryChanged() {
	t.addWork(workPerStep, portKind.count(t.State))
	for port := range t.Ports() {
		if !t.HasTableEntry(port) {
			t.markPortChanged(port.NetworkID, port.ID)
		}
	}
}

// markPortsWithTunnelMTUChanged schedules the recompilation of the entries whose bindings get a tunnel MTU at Level3.
func (t *transaction) markPortsWithTunnelMTUChanged() {
	t.addWork(workPerStep, portKind.count(t.State))
	for port := range t.Ports() {
		if slices.ContainsFunc(port.ListHostIDs(), func(hostID uint64) bool { return t.GetHostByID(hostID).TunnelMTU != 0 }) {
			t.markPortChanged(port.NetworkID, port.ID)
		}
	}
}

func (t *transaction) createPort(operation *apitypes.Operation) *Error {
	input := operation.Port
	if input.Host != "" && t.actor.IsTenant() {
		return syntax.NewError(CodeForbidden, "port.host", "role %q may not set port.host", t.actor.Role)
	}
	network, networkError := t.tenant.resolveNetwork("port.network", input.Network)
	groups, groupsError := syntax.ParseGroups("port.groups", input.Groups)
	hostID, hostError := t.resolveOptionalHostID("port.host", input.Host)
	if err := cmp.Or(t.checkTenant(operation), syntax.ValidateName("port.name", input.Name), networkError, groupsError, hostError); err != nil {
		return err
	}
	if t.tenant.ports.Contains(input.Name) {
		return syntax.NewAlreadyExistsError("port.name", "port", input.Name)
	}
	port := &Port{
		ID: t.allocateID(), Version: t.version, NetworkID: network.ID, HostID: hostID,
		Name: input.Name, Groups: groups, Disabled: input.Disabled,
	}
	if err := cmp.Or(t.assignLimits("port.limits", port, input.Limits), assignLabels("port.labels", port, input.Labels)); err != nil {
		return err
	}
	if err := t.assignDNSName("port.dns_name", port, &input.DNSName); err != nil {
		return err
	}
	if input.MAC == "" {
		port.MAC = t.allocateMAC(network, port.ID)
	} else if err := t.assignMAC("port.mac", port, input.MAC); err != nil {
		return err
	}
	if err := t.assignAddresses(port, "port.ip", input.IP, "port.additional_ips", input.AdditionalIPs); err != nil {
		return err
	}
	port.Outside.Shared = network.blocks.findFreeBlock()
	portKind.write(t, nil, port)
	return t.checkBinding("port.host", port, 0, hostID)
}

func (t *transaction) deletePort(operation *apitypes.Operation) *Error {
	port, err := portKind.resolveTarget(t, operation)
	if err == nil {
		portKind.write(t, port, nil)
		t.detachFromDeletedTarget(port.NetworkID, port.Outside.OneToOne)
		t.assignFreeBlocks(port.NetworkID)
	}
	return err
}

// editPort returns an operation that lets edit modify a shallow copy of the named port, and stores the copy.
func editPort(edit func(*transaction, *apitypes.Operation, *Port) *Error) func(*transaction, *apitypes.Operation) *Error {
	return func(t *transaction, operation *apitypes.Operation) *Error {
		previous, err := portKind.resolveTarget(t, operation)
		if err != nil {
			return err
		}
		next := *previous
		next.Version = t.version
		if err := edit(t, operation, &next); err != nil {
			return err
		}
		if next.HostID != previous.HostID || next.MigrationHostID != 0 {
			next.IsMigrationOffered = false
		}
		next.PreviousHostID = t.zeroAtLevel1(findPreviousHostID(previous, &next))
		if t.HasLevel(Level3) && next.HostID != previous.HostID {
			if t.HasLevel(Level4) {
				next.RecordStay(previous, t.command.Time)
			}
			next.RecordMove(previous)
		}
		portKind.write(t, previous, &next)
		if next.HostID != 0 && next.HostID == previous.MigrationHostID && !t.GetHostByID(next.HostID).Fenced {
			return nil // A migration ends on a host that has begun to drain since.
		}
		return cmp.Or(
			t.checkBinding("host", &next, previous.HostID, next.HostID),
			t.checkBinding("host", &next, previous.MigrationHostID, next.MigrationHostID),
		)
	}
}

// checkBinding rejects the replacement of previousHostID with a fenced or draining hostID, unless a later operation undoes either.
func (t *transaction) checkBinding(field string, port *Port, previousHostID, hostID uint64) *Error {
	refusesPorts := func() bool { return t.GetHostByID(hostID).Fenced || t.GetHostByID(hostID).IsDraining }
	if hostID == 0 || hostID == previousHostID || !t.HasLevel(Level3) || !refusesPorts() {
		return nil
	}
	return t.rejectUnlessResolved(func() bool {
		final := t.FindPort(port.NetworkID, port.ID)
		return final == nil || !slices.Contains(final.ListHostIDs(), hostID) || !refusesPorts()
	}, func() *Error {
		if !t.GetHostByID(hostID).Fenced {
			return syntax.NewError(CodeStateConflict, field, "host %q is draining, so it accepts no new port: undrain it first", t.getHostName(hostID))
		}
		return syntax.NewError(CodeStateConflict, field, "host %q is fenced, so other switches would drop the port's packets: unfence it first",
			t.getHostName(hostID))
	})
}

// findPreviousHostID returns the last host that a port has left, unless the port is on it again.
func findPreviousHostID(previous, next *Port) uint64 {
	for _, hostID := range [...]uint64{previous.HostID, previous.PreviousHostID} {
		if hostID != 0 && hostID != next.HostID {
			return hostID
		}
	}
	return 0
}

func (t *transaction) regroupPort(operation *apitypes.Operation, port *Port) (err *Error) {
	port.Groups, err = syntax.ParseGroups("groups", operation.Groups)
	return err
}

func (t *transaction) updatePort(operation *apitypes.Operation, port *Port) *Error {
	limits, err := selectUpdatedFields(t, operation, port.Limits, operation.Limits)
	if err != nil {
		return err
	}
	if err := cmp.Or(t.assignLimits("limits", port, limits), assignLabels("labels", port, operation.Labels)); err != nil {
		return err
	}
	if err := t.assignDNSName("dns_name", port, operation.DNSName); err != nil {
		return err
	}
	if operation.Disabled != nil {
		port.Disabled = *operation.Disabled
	}
	if operation.MAC != "" {
		if err := t.assignMAC("mac", port, operation.MAC); err != nil {
			return err
		}
	}
	return t.assignAddresses(port, "ip", operation.IP, "additional_ips", operation.AdditionalIPs)
}

// movePort binds the port to exactly the operation's host, or to none. That also ends a migration.
func (t *transaction) movePort(operation *apitypes.Operation, port *Port) (err *Error) {
	port.MigrationHostID = 0
	port.HostID, err = t.resolveOptionalHostID("host", operation.Host)
	return err
}

func (t *transaction) beginMigration(operation *apitypes.Operation, port *Port) *Error {
	hostID, err := t.resolveOptionalHostID("host", operation.Host)
	if err := cmp.Or(err, t.checkMigratable(port)); err != nil {
		return err
	}
	if port.HostID == hostID {
		return syntax.NewError(CodeStateConflict, "host", "port %q is already on host %q", port.Name, operation.Host)
	}
	port.MigrationHostID = hostID
	return nil
}

func (t *transaction) checkMigratable(port *Port) *Error {
	switch {
	case port.HostID == 0:
		return syntax.NewError(CodeStateConflict, "name", "port %q is not bound to a host", port.Name)
	case port.MigrationHostID != 0:
		return syntax.NewError(CodeStateConflict, "name", "port %q is already migrating to host %q",
			port.Name, t.getHostName(port.MigrationHostID))
	default:
		return nil
	}
}

func (t *transaction) endMigration(operation *apitypes.Operation, port *Port) *Error {
	if port.MigrationHostID == 0 {
		return syntax.NewError(CodeStateConflict, "name", "port %q is not migrating", port.Name)
	}
	if operation.Type == apitypes.OperationMigrationComplete {
		port.HostID = port.MigrationHostID
	}
	port.MigrationHostID = 0
	return nil
}
