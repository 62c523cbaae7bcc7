package policyfile

import (
	"cmp"
	"maps"
	"net"
	"slices"

	"norvale.example/fabric/client"
)

var portKind = &kind[client.Port]{
	name:              "port",
	normalize:         normalizePort,
	listNetworks:      func(port *client.Port) []networkReference { return []networkReference{{"network", port.Network}} },
	compareWriteOrder: func(a, b change[client.Port]) int { return getAllocationRank(&a) - getAllocationRank(&b) },
	planWrite:         planPort,
	planDeletion: func(_ *tenantPlanner, port *client.Port) (*client.Operation, error) {
		return &client.Operation{Type: client.OperationPortDelete, Name: port.Name, ExpectedVersion: &port.Version}, nil
	},
}

func normalizePort(_ string, port *client.Port) string {
	if mac, err := net.ParseMAC(port.MAC); err == nil {
		port.MAC = mac.String()
	}
	port.Groups = slices.Compact(slices.Sorted(slices.Values(port.Groups)))
	port.DNSName = client.NormalizeDNSName(port.DNSName)
	return port.Name
}

// getAllocationRank puts the ports whose address is allocated last, so that no allocation takes an address that
// the policy assigns to another port.
func getAllocationRank(c *change[client.Port]) int {
	switch {
	case c.exists:
		return 0
	case c.resource.IP != "" && c.resource.MAC != "":
		return 1
	case c.resource.IP != "":
		return 2
	case c.resource.MAC != "" || len(c.resource.AdditionalIPs) > 0:
		return 3
	default:
		return 4
	}
}

func planPort(p *tenantPlanner, c change[client.Port]) error {
	desired, current := &c.resource, c.current
	desired.Limits = p.selectLimits(&c)
	if !c.exists {
		c.recordDifference(p)
		p.addOperation(c.source, client.Operation{Type: client.OperationPortCreate, Port: desired})
		return nil
	}
	if desired.Network != current.Network {
		return c.source.newError("network", "port %q is in network %q, which cannot change: delete the port first", c.name, current.Network)
	}
	desired.Host, desired.MAC, desired.IP = p.selectHost(&c), cmp.Or(desired.MAC, current.MAC), cmp.Or(desired.IP, current.IP)
	if c.recordDifference(p) {
		p.addPortUpdates(&c)
	}
	return nil
}

// selectHost keeps a bound port where it is, because its virtual machine may have migrated since the file was written.
func (p *tenantPlanner) selectHost(c *change[client.Port]) string {
	listed, current := c.resource.Host, c.current.Host
	if current == "" || p.options.MovePorts {
		return cmp.Or(listed, current)
	}
	if listed != "" && listed != current {
		p.addWarning(c.source.newError("host", "port %q stays on host %q: use --move-ports to move it to %q", c.name, current, listed))
	}
	return current
}

// selectLimits returns nil for a port without limits. Only an administrator's file that states them changes them.
func (p *tenantPlanner) selectLimits(c *change[client.Port]) *client.PortLimits {
	switch listed := getLimits(&c.resource); {
	case c.resource.Limits == nil || listed == getLimits(c.current):
		return c.current.Limits
	case !p.options.IsAdministrator && !p.options.setsLimits:
		p.addWarning(c.source.newError("limits", "the field is ignored, because only an administrator or an orchestrator can change it"))
		return c.current.Limits
	case listed == client.PortLimits{}:
		return nil
	default:
		return &listed
	}
}

func getLimits(port *client.Port) client.PortLimits {
	return *cmp.Or(port.Limits, &client.PortLimits{})
}

func (p *tenantPlanner) addPortUpdates(c *change[client.Port]) {
	desired, current := &c.resource, c.current
	expectedVersion := &current.Version
	addOperation := func(operation client.Operation) {
		// Only the first operation has a precondition, because it changes the port's version.
		operation.Name, operation.ExpectedVersion, expectedVersion = c.name, expectedVersion, nil
		p.addOperation(c.source, operation)
	}
	update := client.Operation{
		Type: client.OperationPortUpdate,
		MAC:  desired.MAC, IP: desired.IP, AdditionalIPs: append([]string{}, desired.AdditionalIPs...), Disabled: &desired.Disabled,
	}
	if getLimits(desired) != getLimits(current) {
		update.Limits = new(getLimits(desired))
	}
	if desired.DNSName != current.DNSName {
		update.DNSName = &desired.DNSName
	}
	if !maps.Equal(desired.Labels, current.Labels) {
		update.Labels = map[string]string{}
		maps.Copy(update.Labels, desired.Labels)
	}
	isRegrouped, isMoved := !slices.Equal(current.Groups, desired.Groups), current.Host != desired.Host
	isUpdated := update.Limits != nil || update.DNSName != nil || update.Labels != nil || desired.MAC != current.MAC || desired.IP != current.IP ||
		desired.Disabled != current.Disabled || !slices.Equal(desired.AdditionalIPs, current.AdditionalIPs)
	if isUpdated || !isRegrouped && !isMoved {
		addOperation(update)
	}
	if isRegrouped {
		addOperation(client.Operation{Type: client.OperationPortRegroup, Groups: append([]string{}, desired.Groups...)})
	}
	if isMoved {
		addOperation(client.Operation{Type: client.OperationPortMove, Host: desired.Host})
	}
}
