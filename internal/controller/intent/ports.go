package intent

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"norvale.example/fabric/client"
)

func (t *transaction) writePort(previous, next *Port) {
	writeRecord(t, (*State).replacePort, previous, next)
	t.markPortChanged(cmp.Or(previous, next))
}

func (t *transaction) markPortChanged(port *Port) {
	change := t.markNetworkAffected(port.NetworkID)
	change.PortIDs = append(change.PortIDs, port.ID)
}

// markFormerPortsChanged schedules the recompilation of the ports whose PreviousHostID is hostID.
func (t *transaction) markFormerPortsChanged(hostID uint64) {
	for _, portID := range slices.Sorted(maps.Keys(t.formerPortIDs[hostID])) {
		t.markPortChanged(t.GetPortByID(portID))
	}
}

func (t *transaction) createPort(operation *client.Operation) *Error {
	input := operation.Port
	if input.Host != "" && t.actor.isTenant() {
		return newError(CodeForbidden, "port.host", "role %q may not set port.host", t.actor.Role)
	}
	network, networkError := t.tenant.resolveNetwork("port.network", input.Network)
	groups, groupsError := parseGroups("port.groups", input.Groups)
	hostID, hostError := t.resolveOptionalHostID("port.host", input.Host)
	if err := cmp.Or(t.checkTenant(operation), validateName("port.name", input.Name), networkError, groupsError, hostError); err != nil {
		return err
	}
	if _, exists := t.tenant.ports.Get(input.Name); exists {
		return newAlreadyExistsError("port.name", "port", input.Name)
	}
	port := &Port{
		ID: t.allocateID(), Version: t.version, NetworkID: network.ID, HostID: hostID,
		Name: input.Name, Groups: groups, Disabled: input.Disabled,
	}
	if err := t.assignLimits("port.limits", port, input.Limits); err != nil {
		return err
	}
	if input.MAC == "" {
		port.MAC = t.allocateMAC(network.ID, port.ID)
	} else if err := t.assignMAC("port.mac", port, input.MAC); err != nil {
		return err
	}
	if err := network.assignAddresses(port, "port.ip", input.IP, "port.additional_ips", input.AdditionalIPs); err != nil {
		return err
	}
	t.writePort(nil, port)
	return nil
}

// resolveTargetPort returns the port that the operation names, if its preconditions hold.
func (t *transaction) resolveTargetPort(operation *client.Operation) (*Port, *Error) {
	port, exists := t.tenant.ports.Get(operation.Name)
	if !exists {
		return nil, newNotFoundError("name", "port", operation.Name)
	}
	return port, checkPreconditions(operation, "port", port.Name, port.ID, port.Version)
}

func (t *transaction) deletePort(operation *client.Operation) *Error {
	port, err := t.resolveTargetPort(operation)
	if err != nil {
		return err
	}
	t.writePort(port, nil)
	return nil
}

// editPort returns an operation that lets edit modify a shallow copy of the named port, and stores the copy.
func editPort(edit func(*transaction, *client.Operation, *Port) *Error) func(*transaction, *client.Operation) *Error {
	return func(t *transaction, operation *client.Operation) *Error {
		previous, err := t.resolveTargetPort(operation)
		if err != nil {
			return err
		}
		next := *previous
		next.Version = t.version
		if err := edit(t, operation, &next); err != nil {
			return err
		}
		if t.HasLevel(Level2) {
			next.PreviousHostID = findPreviousHostID(previous, &next)
		}
		t.writePort(previous, &next)
		return nil
	}
}

// findPreviousHostID returns the last host that a port has left and is not bound to again, or 0.
func findPreviousHostID(previous, next *Port) uint64 {
	for _, hostID := range [...]uint64{previous.HostID, previous.MigrationHostID, previous.PreviousHostID} {
		if hostID != 0 && hostID != next.HostID && hostID != next.MigrationHostID {
			return hostID
		}
	}
	return 0
}

func (t *transaction) regroupPort(operation *client.Operation, port *Port) (err *Error) {
	port.Groups, err = parseGroups("groups", operation.Groups)
	return err
}

func (t *transaction) updatePort(operation *client.Operation, port *Port) *Error {
	if err := t.assignLimits("limits", port, operation.Limits); err != nil {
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
	return t.networksByID[port.NetworkID].assignAddresses(port, "ip", operation.IP, "additional_ips", operation.AdditionalIPs)
}

// movePort binds the port to exactly the operation's host, or to none. That also ends a migration.
func (t *transaction) movePort(operation *client.Operation, port *Port) (err *Error) {
	port.MigrationHostID = 0
	port.HostID, err = t.resolveOptionalHostID("host", operation.Host)
	return err
}

func (t *transaction) beginMigration(operation *client.Operation, port *Port) *Error {
	hostID, err := t.resolveOptionalHostID("host", operation.Host)
	switch {
	case err != nil:
		return err
	case port.HostID == 0:
		return newError(CodeStateConflict, "name", "port %q is not bound to a host", port.Name)
	case port.MigrationHostID != 0:
		return newError(CodeStateConflict, "name", "port %q is already migrating to host %q", port.Name, t.getHostName(port.MigrationHostID))
	case port.HostID == hostID:
		return newError(CodeStateConflict, "host", "port %q is already on host %q", port.Name, operation.Host)
	}
	port.MigrationHostID = hostID
	return nil
}

func (t *transaction) endMigration(operation *client.Operation, port *Port) *Error {
	if port.MigrationHostID == 0 {
		return newError(CodeStateConflict, "name", "port %q is not migrating", port.Name)
	}
	if operation.Type == client.OperationMigrationComplete {
		port.HostID = port.MigrationHostID
	}
	port.MigrationHostID = 0
	return nil
}

func (t *transaction) assignMAC(field string, port *Port, text string) (err *Error) {
	if port.MAC, err = parseMAC(field, text); err != nil {
		return err
	}
	if owner := t.portsByMAC[macKey{port.NetworkID, port.MAC}]; owner != nil && owner.ID != port.ID {
		return newError(CodeStateConflict, field, "%s %s is in use by port %q", field, text, owner.Name)
	}
	return nil
}

// assignAddresses replaces port.Addresses. An empty primaryText keeps the primary address, or allocates one
// for a new port. Nil additionalTexts keep the additional addresses.
func (n *networkIndex) assignAddresses(port *Port, primaryField, primaryText, additionalField string, additionalTexts []string) *Error {
	additional, err := parseAddresses(additionalField, additionalTexts, maxAdditionalIPCount)
	if err != nil {
		return err
	}
	isNew := len(port.Addresses) == 0
	if additionalTexts == nil && !isNew {
		additional = port.Addresses[1:]
	}
	var primary netip.Addr
	switch {
	case primaryText != "":
		primary, err = parseAddress(primaryField, primaryText)
	case isNew:
		primary, err = n.allocateAddress(primaryField, additional)
	default:
		primary = port.Addresses[0]
	}
	if err != nil {
		return err
	}
	if slices.Contains(additional, primary) {
		return newError(CodeInvalid, additionalField, "%s contains the primary address %s", additionalField, primary)
	}
	if err := n.checkAddressAvailable(primaryField, primary, port); err != nil {
		return err
	}
	for _, address := range additional {
		if err := n.checkAddressAvailable(additionalField, address, port); err != nil {
			return err
		}
	}
	port.Addresses = append([]netip.Addr{primary}, additional...)
	return nil
}

// allocateAddress returns the lowest free address that is not in excluded.
func (n *networkIndex) allocateAddress(field string, excluded []netip.Addr) (netip.Addr, *Error) {
	first, last := n.getPortAddressRange()
	for number := n.addresses.findFree(first); number <= last; number = n.addresses.findFree(number + 1) {
		if address := convertToAddress(number); !slices.Contains(excluded, address) {
			return address, nil
		}
	}
	return netip.Addr{}, newError(CodeStateConflict, field, "network %q has no free address in %s", n.Name, n.CIDRs[0])
}

func (n *networkIndex) checkAddressAvailable(field string, address netip.Addr, port *Port) *Error {
	number := convertToNumber(address)
	if first, last := n.getPortAddressRange(); number < first || number > last {
		return newInvalidError(field, address, fmt.Sprintf("%s to %s (network %q is %s with gateway %s)",
			convertToAddress(first), convertToAddress(last), n.Name, n.CIDRs[0], convertToAddress(first-1)))
	}
	if n.addresses.findFree(number) != number && !slices.Contains(port.Addresses, address) {
		return newError(CodeStateConflict, field, "%s %s is in use by another port of network %q", field, address, n.Name)
	}
	return nil
}
