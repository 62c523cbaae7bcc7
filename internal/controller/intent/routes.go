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

var routeKind = &recordKind[record.Route]{
	name:  "route",
	codec: record.RouteCodec,
	formatValue: func(names nameResolver, _ Actor, route *record.Route) (string, any) {
		return route.Name, formatRoute(names, route)
	},
	listReferences: func(names *nameEncoder, route *record.Route) {
		names.addNetwork(route.NetworkID)
		names.addPort(route.NetworkID, route.PortID)
		names.addVirtualIP(route.NetworkID, route.VirtualIPID)
	},
	identify: func(_ *State, route *record.Route) recordIdentity {
		return recordIdentity{id: route.ID, version: route.Version, networkID: route.NetworkID, name: route.Name}
	},
	getTenantTable:   func(tenant *tenantIndex) *record.Table[record.Route] { return &tenant.routes },
	getNetworkTable:  func(network *networkIndex) *record.NameIndex[record.Route] { return &network.routes },
	entryKind:        flowtable.KindRoute,
	getTableSize:     (*record.Route).GetTableSize,
	getVersionFields: func(route *record.Route) [2]*uint64 { return [2]*uint64{&route.Version} },
	newView:          newView(func(s *State, _ Actor, route *record.Route) apitypes.Route { return formatRoute(s, route) }),
	getLimit:         func(quota *apitypes.Quota) *int { return &quota.MaxRoutes },
	defaultLimit:     5000,
	isConsistent: func(_ *State, route *record.Route) bool {
		return route.Destination.Addr().Is4() && route.Destination == route.Destination.Masked() && (route.PortID == 0 || route.VirtualIPID == 0)
	},
	updateIndexes: (*State).replaceRoute,
	copyIndexes: indexCopier{copyNetwork: func(destination, source *networkIndex) {
		destination.routeDestinations.ranges = source.routeDestinations.ranges.Copy()
	}},
}

var fieldRoute = defineResourceField("route", Level4, func(operation *apitypes.Operation) (input resourceInput, isPresent bool) {
	if route := operation.Route; route != nil {
		return resourceInput{name: route.Name, network: route.Network}, true
	}
	return input, false
})

func init() {
	defineOperations(routeKind, map[string]operationDescriptor{
		apitypes.OperationRoutePut: {
			level: Level4, effect: effectCreate, execute: (*transaction).putRoute, estimateCost: countOwnItems,
			role: apitypes.RoleTenant, required: fieldTenant | fieldRoute,
		},
		apitypes.OperationRouteDelete: {
			level: Level4, effect: effectRevoke, execute: routeKind.deleteTarget, estimateCost: countOwnItems,
			role: apitypes.RoleTenant, required: resourceFields,
		},
	})
}

// convertPrefixToNumber returns an element of networkIndex.routeDestinations. Adjacent prefixes of one length form one range.
func convertPrefixToNumber(prefix netip.Prefix) uint64 {
	return uint64(prefix.Bits()+1)<<32 | convertToNumber(prefix.Addr())>>(32-prefix.Bits())
}

func (s *State) replaceRoute(previous, next *record.Route) {
	destinations := &s.networksByID[cmp.Or(previous, next).NetworkID].routeDestinations
	s.addWork(workPerAddress, 2)
	if previous != nil {
		destinations.remove(convertPrefixToNumber(previous.Destination))
	}
	if next != nil {
		destinations.add(convertPrefixToNumber(next.Destination))
	}
}

func (t *transaction) putRoute(operation *apitypes.Operation) *Error {
	input := operation.Route
	network, networkError := t.tenant.resolveNetwork("route.network", input.Network)
	destination, cidrError := syntax.ParseCIDR("route.destination_cidr", input.DestinationCIDR)
	previous := t.tenant.routes.Find(input.Name)
	err := cmp.Or(syntax.ValidateName("route.name", input.Name), networkError, cidrError, routeKind.checkPreconditions(t, operation, previous))
	if err != nil {
		return err
	}
	next := &record.Route{Version: t.version, NetworkID: network.ID, Name: input.Name, Destination: destination}
	if previous == nil {
		next.ID = t.allocateID()
	} else if next.ID = previous.ID; previous.NetworkID != network.ID {
		return t.newNetworkChangeError("route", input.Name, previous.NetworkID)
	}
	if err := t.assignNextHop(network, next, input.NextHop); err != nil {
		return err
	}
	routeKind.write(t, previous, next)
	return t.checkDestinationUnique(network, next)
}

func (t *transaction) assignNextHop(network *networkIndex, route *record.Route, input apitypes.NextHop) (err *Error) {
	var addresses []netip.Addr
	switch input {
	case apitypes.NextHop{Blackhole: true}:
	case apitypes.NextHop{}:
		return syntax.NewError(CodeInvalid, "route.next_hop", "route.next_hop is empty, expected one of port, virtual_ip and blackhole")
	case apitypes.NextHop{Port: input.Port}:
		if route.PortID, err = resolveInNetwork(t, portKind, "route.next_hop.port", input.Port, network); err == nil {
			addresses = t.FindPort(network.ID, route.PortID).Addresses
		}
	case apitypes.NextHop{VirtualIP: input.VirtualIP}:
		if route.VirtualIPID, err = resolveInNetwork(t, virtualIPKind, "route.next_hop.virtual_ip", input.VirtualIP, network); err == nil {
			addresses = append(addresses, virtualIPKind.findInNetwork(network, route.VirtualIPID).Address)
		}
	default:
		return syntax.NewError(CodeInvalid, "route.next_hop", "route.next_hop has several fields, expected one of port, virtual_ip and blackhole")
	}
	// A shorter prefix also has outside addresses, for which the route applies.
	if index := slices.IndexFunc(addresses, route.Destination.Contains); index >= 0 && route.Destination.Bits() >= network.CIDRs[0].Bits() {
		return syntax.NewError(CodeInvalid, "route.destination_cidr",
			"route %q is a loop: its destination %s lies within network %q, and contains the address %s of its own next hop %q",
			route.Name, route.Destination, network.Name, addresses[index], cmp.Or(input.Port, input.VirtualIP))
	}
	return err
}

// checkDestinationUnique follows the write of route. One transaction can swap the destinations of two routes.
func (t *transaction) checkDestinationUnique(network *networkIndex, route *record.Route) *Error {
	number := convertPrefixToNumber(route.Destination)
	if network.routeDestinations.duplicateCounts[number] == 0 {
		return nil
	}
	return t.rejectUnlessResolved(func() bool {
		final := routeKind.findInNetwork(network, route.ID)
		return final == nil || final.Destination != route.Destination || network.routeDestinations.duplicateCounts[number] == 0
	}, func() *Error {
		err := syntax.NewError(CodeStateConflict, "route.destination_cidr", "route %q has the destination %s in network %q", route.Name, route.Destination, network.Name)
		for other := range network.routes.Iterate(&network.tenant.routes) {
			t.addWork(workPerAddress, 1)
			if other.Destination == route.Destination && other.ID != route.ID {
				err.Message += ", as route " + syntax.QuoteText(other.Name) + " has"
				break
			}
		}
		return err
	})
}

func formatRoute(names nameResolver, route *record.Route) apitypes.Route {
	nextHop := apitypes.NextHop{Port: names.getPortName(route.NetworkID, route.PortID), VirtualIP: names.getVirtualIPName(route.NetworkID, route.VirtualIPID)}
	nextHop.Blackhole = nextHop == apitypes.NextHop{}
	return apitypes.Route{
		ID: route.ID, Version: route.Version, Name: route.Name, Network: names.getNetworkName(route.NetworkID),
		DestinationCIDR: route.Destination.String(), NextHop: nextHop,
	}
}
