package policyfile

import (
	"cmp"
	"slices"

	"norvale.example/fabric/client"
)

// isLocked reports whether the sender may not change the addresses of a port, which is nil if the revert would create it.
func (r *reverter) isLocked(port *client.Port) bool {
	return r.role != client.RoleAdministrator && (r.remaining.Tenant.Suspended || port != nil && port.Suspended)
}

// selectPorts keeps every current port, with its host. It also selects the virtual IPs, which compete for the same addresses.
func (r *reverter) selectPorts() {
	past, current := portKind.indexByName(&r.desired), portKind.indexByName(&r.current)
	var ports []client.Port
	for _, existing := range r.current.Ports {
		switch earlier := past[existing.Name]; {
		case earlier == nil:
			r.reportUnreverted(portKind.name, existing.Name, "it was created later")
		case earlier.Network != existing.Network || r.foreignNetworks[existing.Network]:
			r.reportUnreverted(portKind.name, existing.Name, "it was created again in another network")
		default:
			existing = r.revertPort(*earlier, &existing)
		}
		ports = append(ports, existing)
	}
	for _, deleted := range r.desired.Ports {
		switch {
		case current[deleted.Name] != nil || r.foreignNetworks[deleted.Network]:
		case deleted.Suspended:
			r.reportUnreverted(portKind.name, deleted.Name, "it is not created again, because it was suspended")
		default:
			ports = append(ports, r.revertPort(deleted, nil))
		}
	}
	r.desired.Ports = ports
	keepForeignResources(r, virtualIPKind)
	for r.resolveAddressConflicts(current) {
	}
}

// revertPort returns past without what a revert must not change. existing is nil if the port was deleted.
func (r *reverter) revertPort(past client.Port, existing *client.Port) client.Port {
	current := cmp.Or(existing, &client.Port{})
	switch {
	case past.Host == current.Host:
	case current.Host == "":
		r.reportUnreverted(portKind.name, past.Name, "it is not bound to its former host %q", past.Host)
	default:
		r.reportUnreverted(portKind.name, past.Name, "it stays on host %q", current.Host)
	}
	r.reportSuspension(portKind.name, past.Name, past.Suspended, current.Suspended)
	past.Host, past.Limits = current.Host, new(getLimits(&past))
	if client.IsTenantRole(r.role) && getLimits(&past) != getLimits(current) {
		r.reportUnreverted(portKind.name, past.Name, "a tenant cannot change its limits")
		past.Limits = current.Limits
	}
	if existing == nil {
		return past
	}
	if past.ID != current.ID && past.MAC != current.MAC {
		r.reportUnreverted(portKind.name, past.Name, "it was created again, and keeps the MAC that its guest uses")
		past.MAC = current.MAC
	}
	if r.isLocked(current) && !slices.Equal(listAddresses(&past), listAddresses(current)) {
		r.reportUnreverted(portKind.name, past.Name, "it keeps its addresses while it is suspended")
		copyAddresses(&past, current)
	}
	return past
}

func listAddresses(port *client.Port) []string {
	return append([]string{port.MAC, port.IP}, port.AdditionalIPs...)
}

func copyAddresses(destination, source *client.Port) {
	destination.MAC, destination.IP, destination.AdditionalIPs = source.MAC, source.IP, source.AdditionalIPs
}

// resolveAddressConflicts makes the resources yield whose past address is that of a port which keeps it. A port that yields keeps
// its own addresses, so a true result requires another call.
func (r *reverter) resolveAddressConflicts(current map[string]*client.Port) (hasYielded bool) {
	type networkAddress struct{ network, address string }
	owners := map[networkAddress]string{}
	for index := range r.desired.Ports {
		if port := &r.desired.Ports[index]; current[port.Name] != nil {
			for _, address := range listAddresses(port) {
				if slices.Contains(listAddresses(current[port.Name]), address) {
					owners[networkAddress{port.Network, address}] = port.Name
				}
			}
		}
	}
	findConflict := func(network, portName string, addresses ...string) (address, owner string) {
		for _, address := range addresses {
			if owner := owners[networkAddress{network, address}]; owner != "" && owner != portName {
				return address, owner
			}
		}
		return "", ""
	}
	var ports []client.Port
	for _, port := range r.desired.Ports {
		switch address, owner := findConflict(port.Network, port.Name, listAddresses(&port)...); {
		case owner == "":
		case current[port.Name] == nil:
			r.exclusions = slices.DeleteFunc(r.exclusions, func(e Exclusion) bool { return e.Kind == portKind.name && e.Name == port.Name })
			r.reportUnreverted(portKind.name, port.Name, "it is not created again, because port %q has its address %s", owner, address)
			continue
		default:
			r.reportUnreverted(portKind.name, port.Name, "it keeps its addresses, because port %q has its former address %s", owner, address)
			copyAddresses(&port, current[port.Name])
			hasYielded = true
		}
		ports = append(ports, port)
	}
	r.desired.Ports = ports
	r.desired.VirtualIPs = slices.DeleteFunc(r.desired.VirtualIPs, func(virtualIP client.VirtualIP) bool {
		address, owner := findConflict(virtualIP.Network, "", virtualIP.IP)
		if owner != "" {
			r.reportUnreverted(virtualIPKind.name, virtualIP.Name, "it is not restored, because port %q has its address %s", owner, address)
		}
		return owner != ""
	})
	return hasYielded
}
