package intent

import (
	"slices"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// This file holds all that an actor with apitypes.RoleHost may do. No operation of it removes another host's binding, or adds a
// binding to a bound port without its host's offer.

var fieldHosts = defineField("hosts", Level4, func(o *apitypes.Operation) bool { return o.Hosts != nil })

func init() {
	type t = *transaction
	describe := func(execute func(t, *apitypes.Operation) *Error, required fieldSet) operationDescriptor {
		return operationDescriptor{
			level: Level4, effect: effectUpdate, execute: execute, estimateCost: countOwnItems, role: apitypes.RoleOrchestrator, required: required,
		}
	}
	defineOperations(portKind, map[string]operationDescriptor{
		apitypes.OperationPortGrant:         describe(editPort(t.grantPort), resourceFields|fieldHosts),
		apitypes.OperationMigrationOffer:    describe(editPort(t.setMigrationOffer), resourceFields),
		apitypes.OperationMigrationWithdraw: describe(editPort(t.setMigrationOffer), resourceFields),
	})
	defineOperations(hostKind, map[string]operationDescriptor{
		apitypes.OperationHostDrain:   describe(t.setHostDrain, fieldName),
		apitypes.OperationHostUndrain: describe(t.setHostDrain, fieldName),
	})
	defineNestedField("port.granted_hosts", Level4, func(o *apitypes.Operation) bool { return o.Port != nil && o.Port.GrantedHosts != nil })
	defineNestedField("port.migration_offered", Level4, func(o *apitypes.Operation) bool { return o.Port != nil && o.Port.MigrationOffered })
}

func (t *transaction) grantPort(operation *apitypes.Operation, port *Port) *Error {
	if count := len(operation.Hosts); count > apitypes.MaxGrantedHostCount {
		return syntax.NewError(CodeInvalid, "hosts", "hosts has %d elements, expected at most %d", count, apitypes.MaxGrantedHostCount)
	}
	var hostIDs []uint64
	for _, name := range operation.Hosts {
		host := t.FindHost(name)
		if host == nil {
			return syntax.NewNotFoundError("hosts", "host", name)
		}
		hostIDs = append(hostIDs, host.ID)
	}
	port.GrantedHostIDs = collection.SortUnique(hostIDs)
	return nil
}

func (t *transaction) setMigrationOffer(operation *apitypes.Operation, port *Port) *Error {
	port.IsMigrationOffered = operation.Type == apitypes.OperationMigrationOffer
	if port.IsMigrationOffered {
		return t.checkMigratable(port)
	}
	return nil
}

func (t *transaction) setHostDrain(operation *apitypes.Operation) *Error {
	host, err := t.resolveTargetHost(operation)
	if err == nil {
		next := *host.Host
		next.Version, next.IsDraining = t.version, operation.Type == apitypes.OperationHostDrain
		t.writeHost(host.Host, &next)
	}
	return err
}

// formatGrantedHosts returns the sorted names of the port's grantees. The State omits those that are decommissioned.
func formatGrantedHosts(names nameResolver, port *Port) []string {
	hostNames := slices.DeleteFunc(collection.MapSlice(port.GrantedHostIDs, names.getHostName), func(name string) bool { return name == "" })
	if len(hostNames) == 0 {
		return nil
	}
	slices.Sort(hostNames)
	return hostNames
}

// A hostRelation is what a port's record says about the host that sends an operation.
type hostRelation struct {
	isGrantee, isOwner, isDestination bool
	isNamed                           bool // By the operation's field host.
	isBound, isOffered                bool
}

// A hostPermission states when a host may execute one type of operation.
type hostPermission struct {
	requirement string
	// isPermitted depends only on the host. awaits, if set, returns the state that the port lacks, or "".
	isPermitted func(hostRelation) bool
	awaits      func(hostRelation) string
}

var hostPermissions = map[string]hostPermission{
	apitypes.OperationPortMove: {
		"a grant, and its own name in host", func(r hostRelation) bool { return r.isGrantee && r.isNamed },
		func(r hostRelation) string { return selectText(r.isBound, "is already bound") },
	},
	apitypes.OperationMigrationBegin: {
		"a grant, and its own name in host", func(r hostRelation) bool { return r.isGrantee && r.isNamed },
		func(r hostRelation) string { return selectText(!r.isOffered, "has no migration_offer of its host") },
	},
	apitypes.OperationPortUnbind: {
		requirement: "a grant and a binding", isPermitted: func(r hostRelation) bool { return r.isGrantee && (r.isOwner || r.isDestination) },
	},
	apitypes.OperationMigrationOffer:    ownerPermission,
	apitypes.OperationMigrationWithdraw: ownerPermission,
	apitypes.OperationMigrationComplete: ownerPermission,
	apitypes.OperationMigrationAbort:    {requirement: "to be the destination", isPermitted: func(r hostRelation) bool { return r.isDestination }},
}

var ownerPermission = hostPermission{requirement: "to be the port's host", isPermitted: func(r hostRelation) bool { return r.isOwner }}

func selectText(condition bool, text string) string {
	if condition {
		return text
	}
	return ""
}

// resolveHostPort returns a port that is granted or bound to the host of actor. The error is the same for an absent port or tenant.
func (s *State) resolveHostPort(actor Actor, tenantName, portName string) (*tenantIndex, *Port, *Error) {
	if tenant, exists := s.tenantsByName.Get(tenantName); exists {
		port, hostID := tenant.ports.Find(portName), actor.TokenID
		if port != nil && (slices.Contains(port.GrantedHostIDs, hostID) || slices.Contains(port.ListHostIDs(), hostID)) {
			return tenant, port, nil
		}
	}
	return nil, nil, syntax.NewError(CodeForbidden, "name", "tenant %.256q has no port %.256q that is granted or bound to host %q",
		tenantName, portName, s.getHostName(actor.TokenID))
}

// GetHostPort returns a port to the host of actor.
func (s *State) GetHostPort(actor Actor, tenantName, portName string) (apitypes.Port, error) {
	_, port, err := s.resolveHostPort(actor, tenantName, portName)
	if err != nil {
		return apitypes.Port{}, err
	}
	return s.formatPort(actor, port), nil
}

// authorizeHost returns the tenant of an operation that the host of t.actor may execute in the current state.
func (t *transaction) authorizeHost(operation *apitypes.Operation) (*tenantIndex, *Error) {
	host, permission := t.GetHostByID(t.actor.TokenID), hostPermissions[operation.Type]
	if host.Fenced {
		return nil, syntax.NewError(CodeForbidden, "", "host %q is fenced", host.Name)
	}
	tenant, port, err := t.resolveHostPort(t.actor, operation.Tenant, operation.Name)
	if err != nil {
		return nil, err
	}
	relation := hostRelation{
		isGrantee: slices.Contains(port.GrantedHostIDs, host.ID), isOwner: port.HostID == host.ID, isDestination: port.MigrationHostID == host.ID,
		isNamed: operation.Host == host.Name, isBound: port.HostID != 0, isOffered: port.IsMigrationOffered,
	}
	if !permission.isPermitted(relation) {
		return nil, syntax.NewError(CodeForbidden, "type", "host %q may not execute %s on port %q: it needs %s",
			host.Name, operation.Type, port.Name, permission.requirement)
	}
	if permission.awaits != nil && permission.awaits(relation) != "" {
		return nil, syntax.NewError(CodeStateConflict, "name", "port %q %s", port.Name, permission.awaits(relation))
	}
	return tenant, nil
}

// unbindPort removes all bindings, or only that of the host that sends it.
func (t *transaction) unbindPort(operation *apitypes.Operation, port *Port) *Error {
	if !t.actor.IsHost() {
		return t.movePort(operation, port)
	}
	if port.HostID == t.actor.TokenID {
		port.HostID = port.MigrationHostID
	}
	port.MigrationHostID = 0
	return nil
}
