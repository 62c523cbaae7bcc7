package intent

import (
	"cmp"
	"slices"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/syntax"
	"norvale.example/fabric/internal/wire/flowtable"
)

func (t *transaction) writeHost(previous, next *Host) {
	hostKind.write(t, previous, next)
	t.writtenHostIDs = append(t.writtenHostIDs, cmp.Or(previous, next).ID)
}

// markHostPortsChanged schedules the recompilation of the port entries that carry the host's tunnel address
// and fence.
func (t *transaction) markHostPortsChanged(host *hostIndex) {
	for _, ports := range []*portSet{&host.ports, cmp.Or(t.formerPorts[host.ID], new(portSet))} {
		t.addWork(workPerStep, ports.Len())
		for portID, networkID := range ports.Scan {
			t.markPortChanged(networkID, portID)
		}
	}
	if t.public.allocations.Len() > 0 {
		for portID, networkID := range host.ports.Scan {
			t.markPortMappingsChanged(t.FindPort(networkID, portID))
		}
	}
}

// resolveOptionalHostID returns 0 for an empty name.
func (s *State) resolveOptionalHostID(field, name string) (uint64, *Error) {
	if name == "" {
		return 0, nil
	}
	host := s.FindHost(name)
	if host == nil {
		return 0, syntax.NewNotFoundError(field, "host", name)
	}
	return host.ID, nil
}

// getHostName returns "" for hostID 0 and for a decommissioned host.
func (s *State) getHostName(hostID uint64) string {
	if hostID == 0 || s.GetHostByID(hostID) == nil {
		return ""
	}
	return s.GetHostByID(hostID).Name
}

// resolveTargetHost returns the host that the operation names, if its preconditions hold.
func (t *transaction) resolveTargetHost(operation *apitypes.Operation) (*hostIndex, *Error) {
	host := t.FindHost(operation.Name)
	if host == nil {
		return nil, syntax.NewNotFoundError("name", "host", operation.Name)
	}
	return t.hostsByID[host.ID], t.checkPreconditions(operation, "host", host.Name, host.ID, host.Version)
}

func (t *transaction) createHost(operation *apitypes.Operation) *Error {
	if t.FindHost(operation.Name) != nil {
		return syntax.NewAlreadyExistsError("name", "host", operation.Name)
	}
	host := &Host{ID: t.allocateID(), Version: t.version, CreatedVersion: t.version, Name: operation.Name, Rack: operation.Rack}
	if err := cmp.Or(
		syntax.ValidateName("name", host.Name),
		syntax.ValidateOptionalName("rack", host.Rack),
		t.checkPreconditions(operation, "host", host.Name, 0, 0),
		t.assignTunnelAddress(host, operation.TunnelAddress),
	); err != nil {
		return err
	}
	t.resumeFormerID(host)
	host.Fenced = t.metadata.Machines.inheritsFence(host)
	t.writeHost(nil, host)
	return nil
}

// resumeFormerID gives a new host the id of the unregistered machine that it registers during a restore's hold. With
// another id its switch would discard its table, and get none until the release.
func (t *transaction) resumeFormerID(host *Host) {
	if !t.HasLevel(Level3) || !t.IsRestoreHeld() {
		return
	}
	restore, _ := t.GetLastRestore()
	for _, v := range t.ListMachineFaults() {
		isNamed := v.TunnelAddress == host.TunnelAddress && (v.HostName == host.Name || v.HostName == v.FormatPlaceholderName())
		isUnused := v.HostID < min(restore.Version, host.ID) && t.GetHostByID(v.HostID) == nil
		if v.Reason == ReasonUnregistered && isNamed && isUnused && !t.hasLostID(v.Machine) {
			host.ID, t.resumedHostIDs = v.HostID, append(t.resumedHostIDs, v.HostID)
			return
		}
	}
}

func (t *transaction) assignTunnelAddress(host *Host, text string) (err *Error) {
	if host.TunnelAddress, err = syntax.ParseTunnelAddress(text); err != nil {
		return err
	}
	if owner := t.hostsByAddress[host.TunnelAddress]; owner != nil && owner.ID != host.ID {
		return syntax.NewError(CodeStateConflict, "tunnel_address", "tunnel_address %s is in use by host %q", host.TunnelAddress, owner.Name)
	}
	if pool := t.public.findPool(host.TunnelAddress.Addr()); pool != nil {
		return syntax.NewError(CodeStateConflict, "tunnel_address", "tunnel_address %s is in address pool %q", host.TunnelAddress, pool.Name)
	}
	return nil
}

func (t *transaction) updateHost(operation *apitypes.Operation) *Error {
	host, err := t.resolveTargetHost(operation)
	if err := cmp.Or(err, syntax.ValidateOptionalName("rack", operation.Rack)); err != nil {
		return err
	}
	next := *host.Host
	next.Version, next.Rack = t.version, cmp.Or(operation.Rack, host.Rack)
	if operation.TunnelAddress != "" {
		if err := t.assignTunnelAddress(&next, operation.TunnelAddress); err != nil {
			return err
		}
		t.markHostPortsChanged(host)
	}
	if t.HasLevel(Level2) {
		if err := t.updateMachine(host, &next, operation); err != nil {
			return err
		}
	}
	if operation.Gateway != nil && t.HasLevel(Level4) {
		next.IsGateway = *operation.Gateway
		t.markNetworkAffected(flowtable.GatewayListID) // A repetition is enforced when the first is.
	}
	if next.IsGateway && !host.IsGateway {
		if err := t.checkSwitchesUpgraded("gateway", "a gateway", slices.Values([]uint64{host.ID})); err != nil {
			return err
		}
	}
	t.writeHost(host.Host, &next)
	return nil
}

// updateMachine applies the parts of an update that concern the host's machine. A machine at a former tunnel address
// would keep its table while another acknowledges for the host, so the operator must declare it stopped.
func (t *transaction) updateMachine(host *hostIndex, next *Host, operation *apitypes.Operation) *Error {
	if operation.FormerMachineStopped && operation.TunnelAddress == "" {
		return syntax.NewError(CodeInvalid, "former_machine_stopped", "former_machine_stopped requires the field \"tunnel_address\"")
	}
	isReplaced := next.TunnelAddress != host.TunnelAddress
	if isReplaced && !operation.FormerMachineStopped {
		return syntax.NewError(CodeStateConflict, "tunnel_address",
			"host %q is registered at %s, where a machine may still forward by its table: choose another name, or stop that switch "+
				"and declare it by host_update with former_machine_stopped "+
				"(fabricctl host update %s --tunnel-address %s --former-machine-stopped)",
			host.Name, host.TunnelAddress, host.Name, next.TunnelAddress)
	}
	if isReplaced {
		t.metadata.Machines.addTombstone(host.GetMachine(), t.version)
	}
	if isReplaced && t.HasLevel(Level3) {
		t.metadata.Machines.deleteMachineFaults(func(v MachineFault) bool { return v.Machine == host.GetMachine() && v.Reason == ReasonUnregistered })
		t.awaitFormerMachine(next.GetMachine())
	}
	if isReplaced || operation.Type == apitypes.OperationHostEnroll {
		next.EnrolledVersion = t.version
		t.metadata.Machines.deleteMachineFaults(func(v MachineFault) bool { return v.HostID == host.ID && v.Reason == ReasonDuplicate })
	}
	if privileged := operation.PrivilegedTunnelPort; privileged != nil && *privileged != host.HasPrivilegedTunnelPort {
		next.HasPrivilegedTunnelPort = *privileged
		t.markHostPortsChanged(host)
	}
	next.TunnelMTU = cmp.Or(uint16(operation.TunnelMTU), host.TunnelMTU)
	if next.TunnelMTU != host.TunnelMTU && t.HasLevel(Level3) {
		t.markHostPortsChanged(host)
	}
	return nil
}

// awaitFormerMachine makes every version await a host that returns to machine. That may hold any segment, because another
// machine has acknowledged the host's departures.
func (t *transaction) awaitFormerMachine(machine Machine) {
	isFormer := slices.ContainsFunc(t.metadata.Machines.tombstones, func(other tombstone) bool { return other.Machine == machine }) ||
		slices.ContainsFunc(t.ListMachineFaults(), func(v MachineFault) bool { return v.Machine == machine })
	if isFormer && !slices.Contains(t.resumedHostIDs, machine.HostID) {
		t.resumedHostIDs = append(t.resumedHostIDs, machine.HostID)
	}
}

// enrollHost authorizes a certificate for the named host. A join token without a host name enrolls only
// new hosts, so that its holder cannot obtain the identity, and with it the ports, of an existing host.
func (t *transaction) enrollHost(operation *apitypes.Operation) *Error {
	if err := t.checkJoinToken(t.actor, operation.Name); err != nil {
		return err
	}
	if t.FindHost(operation.Name) != nil {
		if err := t.checkHeldEnrollment(operation.Name); err != nil {
			return err
		}
		return t.updateHost(operation)
	}
	return t.createHost(operation)
}

// MayEnroll reports whether the token of actor exists, and is not restricted to other hosts than hostName.
func (s *State) MayEnroll(actor Actor, hostName string) bool {
	resolved, err := s.resolveActor(actor)
	return err == nil && s.checkJoinToken(resolved, hostName) == nil
}

func (s *State) checkJoinToken(actor Actor, hostName string) *Error {
	if actor.Role != apitypes.RoleJoin {
		return nil
	}
	switch allowedName := collection.GetValue(&s.getSharedTables().tokens, actor.TokenID).HostName; {
	case allowedName == "" && s.FindHost(hostName) != nil:
		return syntax.NewError(CodeAlreadyExists, "name", "host %q already exists: enrolling it needs a join token for that host", hostName)
	case allowedName != "" && allowedName != hostName:
		return syntax.NewError(CodeForbidden, "name", "the join token is for host %q, not %.256q", allowedName, hostName)
	default:
		return nil
	}
}

// checkHeldEnrollment refuses to give an unregistered machine the id of the host that had its address in the backup. See resumeFormerID.
func (t *transaction) checkHeldEnrollment(name string) *Error {
	host := t.FindHost(name)
	isSuccessor := func(v MachineFault) bool {
		return v.Reason == ReasonUnregistered && v.TunnelAddress == host.TunnelAddress && v.HostID > host.ID
	}
	if !t.HasLevel(Level3) || !t.IsRestoreHeld() || !slices.ContainsFunc(t.ListMachineFaults(), isSuccessor) {
		return nil
	}
	return syntax.NewError(CodeStateConflict, "name", "the machine at %s replaced host %q after the backup, and would forward nothing until the "+
		"release: fence and decommission the host first, or enroll after the release", host.TunnelAddress, name)
}

func (t *transaction) setHostFence(operation *apitypes.Operation) *Error {
	isFenced := operation.Type == apitypes.OperationHostFence
	if faults := t.selectUnregisteredMachines(operation); len(faults) > 0 && (isFenced || t.HasLevel(Level3)) {
		if t.HasLevel(Level3) {
			if err := t.checkMachinePreconditions(operation, faults); err != nil {
				return err
			}
			t.metadata.Machines.setFences(faults, isFenced)
		}
		return nil // No table of this history accepts the packets of an unregistered machine.
	}
	host, err := t.resolveTargetHost(operation)
	if err != nil {
		return err
	}
	next := *host.Host
	next.Version, next.Fenced = t.version, isFenced
	t.writeHost(host.Host, &next)
	t.markHostPortsChanged(host)
	if next.Fenced {
		t.awaitHostIsolation(host.Host)
	}
	return nil
}

func (t *transaction) decommissionHost(operation *apitypes.Operation) *Error {
	if faults := t.selectUnregisteredMachines(operation); len(faults) > 0 {
		return t.decommissionUnregisteredMachines(operation, faults)
	}
	host, err := t.resolveTargetHost(operation)
	if err == nil && operation.TunnelAddress != "" {
		err = checkTunnelAddress(host.Host, operation.TunnelAddress)
	}
	switch {
	case err != nil:
		return err
	case !host.Fenced:
		return syntax.NewError(CodeStateConflict, "name", "host %q must be fenced before it is decommissioned", host.Name)
	case host.ports.Len() > 0:
		return syntax.NewError(CodeStateConflict, "name", "host %q still has %d ports", host.Name, host.ports.Len())
	}
	t.deleteJoinTokens(host.Name)
	if t.HasLevel(Level2) {
		t.markHostPortsChanged(host)
		t.awaitHostIsolation(host.Host)
		t.metadata.Machines.addTombstone(host.GetMachine(), t.version)
		t.metadata.Machines.deleteMachineFaults(func(v MachineFault) bool {
			return v.Machine == host.GetMachine() || v.HostID == host.ID && v.Reason != ReasonUnregistered
		})
	}
	t.writeHost(host.Host, nil)
	return nil
}

func (t *transaction) deleteJoinTokens(hostName string) {
	t.addWork(workPerStep, t.getSharedTables().tokens.Len())
	for _, token := range t.getSharedTables().tokens.Values() {
		if token.HostName == hostName {
			tokenKind.write(t, token, nil)
		}
	}
}

func checkTunnelAddress(host *Host, text string) *Error {
	address, err := syntax.ParseTunnelAddress(text)
	if err == nil && address != host.TunnelAddress {
		return syntax.NewError(CodeNotFound, "tunnel_address", "no machine named %q has tunnel_address %s", host.Name, address)
	}
	return err
}

// selectUnregisteredMachines returns the machine faults of the unregistered machines that the operation names. A name
// without a tunnel address refers to the registered host, if there is one.
func (t *transaction) selectUnregisteredMachines(operation *apitypes.Operation) (selected []MachineFault) {
	if operation.TunnelAddress == "" && t.FindHost(operation.Name) != nil {
		return nil
	}
	address, _ := syntax.ParseTunnelAddress(operation.TunnelAddress) // An invalid address selects nothing.
	for _, fault := range t.ListMachineFaults() {
		isNamed := fault.HostName == operation.Name && (operation.TunnelAddress == "" || fault.TunnelAddress == address)
		if isNamed && fault.Reason == ReasonUnregistered && !t.IsRegistered(fault.Machine) {
			selected = append(selected, fault)
		}
	}
	return selected
}

func (t *transaction) checkMachinePreconditions(operation *apitypes.Operation, faults []MachineFault) *Error {
	for _, fault := range faults {
		if err := t.checkPreconditions(operation, "host", fault.HostName, fault.HostID, fault.Version); err != nil {
			return err
		}
	}
	return nil
}

func (t *transaction) decommissionUnregisteredMachines(operation *apitypes.Operation, faults []MachineFault) *Error {
	if err := t.checkMachinePreconditions(operation, faults); err != nil {
		return err
	}
	for _, fault := range faults {
		t.metadata.Machines.addTombstone(fault.Machine, t.version)
	}
	t.metadata.Machines.deleteMachineFaults(func(v MachineFault) bool { return slices.Contains(faults, v) })
	if t.HasLevel(Level3) && t.FindHost(operation.Name) == nil {
		t.deleteJoinTokens(operation.Name)
	}
	return nil
}
