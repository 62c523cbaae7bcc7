package policyfile

import (
	"cmp"
	"slices"

	"norvale.example/fabric/client"
)

var virtualIPKind = &kind[client.VirtualIP]{
	name: "virtual_ip",
	normalize: func(_ string, virtualIP *client.VirtualIP) string {
		virtualIP.Ports = append([]string{}, slices.Compact(slices.Sorted(slices.Values(virtualIP.Ports)))...)
		return virtualIP.Name
	},
	listNetworks: func(virtualIP *client.VirtualIP) []networkReference {
		return []networkReference{{"network", virtualIP.Network}}
	},
	planWrite: planVirtualIP,
	planDeletion: func(_ *tenantPlanner, virtualIP *client.VirtualIP) (*client.Operation, error) {
		return &client.Operation{Type: client.OperationVirtualIPDelete, Name: virtualIP.Name, ExpectedVersion: &virtualIP.Version}, nil
	},
}

var routeKind = &kind[client.Route]{
	name:         "route",
	normalize:    func(_ string, route *client.Route) string { return route.Name },
	listNetworks: func(route *client.Route) []networkReference { return []networkReference{{"network", route.Network}} },
	planWrite:    planRoute,
	planDeletion: func(_ *tenantPlanner, route *client.Route) (*client.Operation, error) {
		return &client.Operation{Type: client.OperationRouteDelete, Name: route.Name, ExpectedVersion: &route.Version}, nil
	},
}

func planVirtualIP(p *tenantPlanner, c change[client.VirtualIP]) error {
	for _, port := range c.resource.Ports {
		if err := checkReferenceKept[client.Port](p, c.source, "ports", port); err != nil {
			return err
		}
	}
	c.resource.IP = cmp.Or(c.resource.IP, c.current.IP)
	if c.recordDifference(p) {
		p.addOperation(c.source, client.Operation{Type: client.OperationVirtualIPPut, VirtualIP: &c.resource, ExpectedVersion: &c.current.Version})
	}
	return nil
}

func planRoute(p *tenantPlanner, c change[client.Route]) error {
	err := cmp.Or(
		checkReferenceKept[client.Port](p, c.source, "next_hop", c.resource.NextHop.Port),
		checkReferenceKept[client.VirtualIP](p, c.source, "next_hop", c.resource.NextHop.VirtualIP),
	)
	if err == nil && c.recordDifference(p) {
		p.addOperation(c.source, client.Operation{Type: client.OperationRoutePut, Route: &c.resource, ExpectedVersion: &c.current.Version})
	}
	return err
}

// checkReferenceKept rejects a field that names a Resource which pruning would delete. It ignores an empty name.
func checkReferenceKept[Resource any](p *tenantPlanner, listed source, fieldName, name string) error {
	if name != "" && p.options.Prune && getSection[Resource](p.desired).isOmitted(name) {
		return listed.newError(fieldName, "%q is not listed in %s, so pruning would delete it", name, findListField[Resource]().name)
	}
	return nil
}
