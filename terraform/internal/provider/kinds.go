package provider

import (
	"cmp"
	"context"
	"maps"
	"net"

	"norvale.example/fabric/client"
	"norvale.example/fabric/terraform/internal/attribute"
)

// This file has the kinds whose model is a resource of the API.

type ruleTable = map[string]attribute.Rule

var (
	parentNetwork      = attribute.Rule{ReferencedKind: "network", IsImmutable: true}
	networkReference   = attribute.Rule{ReferencedKind: "network"}
	portReference      = attribute.Rule{ReferencedKind: "port"}
	virtualIPReference = attribute.Rule{ReferencedKind: "virtual_ip"}
	allocated          = attribute.Rule{Mode: attribute.Allocated}
	allocatedOnce      = attribute.Rule{Mode: attribute.Allocated, IsImmutable: true}
	omitted            = attribute.Rule{Mode: attribute.Omitted}
	dnsName            = attribute.Rule{Normalize: client.NormalizeDNSName}
)

var networkKind = &kind[client.Network]{
	name: "network", description: "An isolated address space.",
	rules: ruleTable{
		"cidr": {Mode: attribute.Required, IsImmutable: true}, "dns_servers": {IsOrdered: true}, "dns_domain": dnsName, "default_route": {Default: true},
	},
	read: readByName[client.Network], delete: newDeleter[client.Network](client.OperationNetworkDelete),
	create: func(_ context.Context, _ *tenant, network *client.Network) ([]client.Operation, error) {
		return []client.Operation{{Type: client.OperationNetworkCreate, Network: network}}, nil
	},
	update: func(c change[client.Network]) ([]client.Operation, error) {
		return []client.Operation{{Type: client.OperationNetworkUpdate, Network: c.planned, UpdateFields: c.changedFields, ExpectedID: &c.current.ID}}, nil
	},
}

var portKind = &kind[client.Port]{
	name: "port", description: "A network interface of a virtual machine.",
	rules: ruleTable{
		"network": parentNetwork, "ip": allocated, "mac": {Mode: attribute.Allocated, Normalize: normalizeMAC}, "dns_name": dnsName,
		"host": allocated, "limits": allocated, "granted_hosts": allocated, "migration_host": omitted, "migration_offered": omitted,
	},
	read: readByName[client.Port], delete: newDeleter[client.Port](client.OperationPortDelete),
	create: func(_ context.Context, _ *tenant, port *client.Port) ([]client.Operation, error) {
		operations := []client.Operation{{Type: client.OperationPortCreate, Port: port}}
		if port.GrantedHosts != nil {
			operations = append(operations, client.Operation{Type: client.OperationPortGrant, Name: port.Name, Hosts: port.GrantedHosts})
		}
		return operations, nil
	},
	update: updatePort,
}

func normalizeMAC(text string) string {
	if mac, err := net.ParseMAC(text); err == nil {
		return mac.String()
	}
	return text
}

// updatePort writes only what the plan changes, so it cannot undo a migration or an operator's limits.
func updatePort(c change[client.Port]) (operations []client.Operation, _ error) {
	port := c.planned
	labels := map[string]string{}
	maps.Copy(labels, port.Labels)
	for _, field := range c.changedFields {
		operation := newOperation(client.OperationPortUpdate, c.current)
		switch field {
		case "mac":
			operation.MAC = port.MAC
		case "ip", "additional_ips": // They may exchange an address.
			operation.IP, operation.AdditionalIPs = port.IP, append([]string{}, port.AdditionalIPs...)
		case "disabled":
			operation.Disabled = &port.Disabled
		case "dns_name":
			operation.DNSName = &port.DNSName
		case "labels":
			operation.Labels = labels
		case "limits":
			operation.Limits = cmp.Or(port.Limits, new(client.PortLimits))
		case "groups":
			operation.Type, operation.Groups = client.OperationPortRegroup, append([]string{}, port.Groups...)
		case "host":
			operation.Type, operation.Host = client.OperationPortMove, port.Host
		case "granted_hosts":
			operation.Type, operation.Hosts = client.OperationPortGrant, append([]string{}, port.GrantedHosts...)
		}
		operations = append(operations, operation)
	}
	return operations, nil
}

// newPutKind completes a kind that one operation creates and replaces.
func newPutKind[Item client.Resource](k kind[Item], deletionType string, newPut func(*Item) client.Operation) *kind[Item] {
	put := func(item *Item, expectedID uint64) ([]client.Operation, error) {
		operation := newPut(item)
		operation.ExpectedID = &expectedID
		return []client.Operation{operation}, nil
	}
	k.read, k.delete = readByName[Item], newDeleter[Item](deletionType)
	k.create = func(_ context.Context, _ *tenant, item *Item) ([]client.Operation, error) { return put(item, 0) }
	k.update = func(c change[Item]) ([]client.Operation, error) { return put(c.planned, getIdentity(c.current).id) }
	return &k
}

var virtualIPKind = newPutKind(kind[client.VirtualIP]{
	name: "virtual_ip", description: "An address that follows the candidate port that last claimed it.",
	rules: ruleTable{"network": parentNetwork, "ip": allocated, "ports": portReference},
}, client.OperationVirtualIPDelete, func(virtualIP *client.VirtualIP) client.Operation {
	virtualIP.Ports = append([]string{}, virtualIP.Ports...)
	return client.Operation{Type: client.OperationVirtualIPPut, VirtualIP: virtualIP}
})

var routeKind = newPutKind(kind[client.Route]{
	name: "route", description: "Sends a network's packets for a prefix to one of its VMs.",
	rules: ruleTable{"network": parentNetwork, "next_hop.port": portReference, "next_hop.virtual_ip": virtualIPReference},
}, client.OperationRouteDelete, func(route *client.Route) client.Operation {
	return client.Operation{Type: client.OperationRoutePut, Route: route}
})

var publicIPKind = &kind[client.PublicIP]{
	name: "public_ip", description: "An address of a pool, and what it is attached to.",
	rules: ruleTable{
		"pool": allocatedOnce, "address": allocatedOnce,
		"target.port": portReference, "target.virtual_ip": virtualIPReference, "target.network": networkReference,
	},
	read: readByName[client.PublicIP], delete: newDeleter[client.PublicIP](client.OperationPublicIPDelete),
	create: func(_ context.Context, _ *tenant, publicIP *client.PublicIP) ([]client.Operation, error) {
		return []client.Operation{{Type: client.OperationPublicIPCreate, PublicIP: publicIP}}, nil
	},
	update: func(c change[client.PublicIP]) ([]client.Operation, error) {
		operation := newOperation(client.OperationPublicIPDetach, c.current)
		if c.planned.Target != nil {
			operation.Type, operation.Target = client.OperationPublicIPAttach, c.planned.Target
		}
		return []client.Operation{operation}, nil
	},
}
