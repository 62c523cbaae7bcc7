package policyfile

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"norvale.example/fabric/client"
)

type resourceKey struct{ kind, name string }

// A reverter derives from an earlier policy the nearest one that a revert may reach. Its select methods run in the order of kinds.
type reverter struct {
	tenant string
	role   string
	past   client.Policy
	// current has all current resources, and desired starts with the past ones.
	current, desired Document
	// deletions precede the plan. They remove the resources that have a past name, but cannot be updated to the past value.
	deletions Plan
	// remaining is the current policy after deletions.
	remaining  client.Policy
	exclusions []Exclusion
	rejections map[resourceKey]string
	// foreignNetworks holds the networks that have a past name but another CIDR, and that their ports keep from being replaced.
	foreignNetworks map[string]bool
}

func newReverter(past, current client.Policy, role string, rejections map[resourceKey]string) *reverter {
	convert := func(policy client.Policy) Document {
		return convertPolicy(policy, NewNetworkNames(policy.Tenant.Name, policy.Networks, policy.Peerings))
	}
	r := &reverter{
		tenant: current.Tenant.Name, role: role, past: past, current: convert(current), desired: convert(past), remaining: current,
		deletions: Plan{Changes: []Change{}}, exclusions: []Exclusion{}, rejections: rejections, foreignNetworks: map[string]bool{},
	}
	if past.Tenant.Quota != current.Tenant.Quota {
		r.reportUnreverted("tenant", "", "its quota is no part of its policy")
	}
	r.reportSuspension("tenant", "", past.Tenant.Suspended, current.Tenant.Suspended)
	return r
}

func (r *reverter) reportUnreverted(kindName, name, format string, arguments ...any) {
	r.exclusions = append(r.exclusions, Exclusion{kindName, name, fmt.Sprintf(format, arguments...)})
}

func (r *reverter) reportSuspension(kindName, name string, wasSuspended, isSuspended bool) {
	if isSuspended && !wasSuspended {
		r.reportUnreverted(kindName, name, "it stays suspended")
	} else if wasSuspended && !isSuspended {
		r.reportUnreverted(kindName, name, "it is not suspended again")
	}
}

// deleteFirst deletes the remaining resources in list that isSelected accepts, before the plan.
func deleteFirst[Resource any](r *reverter, k *kind[Resource], list *[]Resource, isSelected func(*Resource) bool) {
	*list = slices.DeleteFunc(slices.Clone(*list), func(resource Resource) bool {
		if !isSelected(&resource) {
			return false
		}
		operation, _ := k.planDeletion(&tenantPlanner{planner: &planner{set: new(Set), claimedPeerings: map[string]bool{}}, desired: &Policy{}}, &resource)
		r.deletions.Operations = append(r.deletions.Operations, *operation)
		r.deletions.Changes = append(r.deletions.Changes, Change{ActionDelete, k.name, r.tenant, k.normalize(r.tenant, &resource), nil})
		return true
	})
}

// indexByName returns the resources of one kind in document, by name.
func (k *kind[Resource]) indexByName(document *Document) map[string]*Resource {
	return k.indexResources(document.Tenant, *getList[Resource](document))
}

// keepForeignResources replaces the past resources of foreignNetworks with the current ones.
func keepForeignResources[Resource any](r *reverter, k *kind[Resource]) {
	isForeign := func(resource Resource) bool {
		return slices.ContainsFunc(k.listNetworks(&resource), func(reference networkReference) bool {
			tenant, network := splitNetworkName(r.tenant, reference.network)
			return reference.fieldName != "remote_network" && tenant == r.tenant && r.foreignNetworks[network]
		})
	}
	list := getList[Resource](&r.desired)
	*list = slices.DeleteFunc(*list, isForeign)
	desired := k.indexByName(&r.desired)
	for _, resource := range *getList[Resource](&r.current) {
		if isForeign(resource) && desired[k.normalize(r.tenant, &resource)] == nil {
			*list = append(*list, resource)
		}
	}
}

func (r *reverter) selectNetworks() {
	hasPorts, desired := map[string]bool{}, networkKind.indexByName(&r.desired)
	for _, port := range r.current.Ports {
		hasPorts[port.Network] = true
	}
	var kept []client.Network
	for _, network := range r.current.Networks {
		switch past := desired[network.Name]; {
		case past == nil && hasPorts[network.Name]:
			r.reportUnreverted(networkKind.name, network.Name, "it was created later, and has ports")
			kept = append(kept, network)
		case past == nil || past.CIDR == network.CIDR:
		case hasPorts[network.Name]:
			r.reportUnreverted(networkKind.name, network.Name, "its CIDR is %s instead of %s, and it has ports: nothing in it is reverted", network.CIDR, past.CIDR)
			*past, r.foreignNetworks[network.Name] = network, true
		default:
			r.deleteNetworkFirst(network.Name)
		}
	}
	r.desired.Networks = append(r.desired.Networks, kept...)
}

// deleteNetworkFirst takes a network without ports.
func (r *reverter) deleteNetworkFirst(name string) {
	remaining, qualifiedName := &r.remaining, qualifyNetworkName(r.tenant, name)
	deleteFirst(r, routeKind, &remaining.Routes, func(route *client.Route) bool { return route.Network == name })
	r.deleteVirtualIPsFirst(func(virtualIP *client.VirtualIP) bool { return virtualIP.Network == name })
	r.detachFirst(func(target client.PublicIPTarget) bool { return target.Network == name })
	deleteFirst(r, networkKind, &remaining.Networks, func(network *client.Network) bool { return network.Name == name })
	// These go with the network.
	remaining.Rules = slices.DeleteFunc(slices.Clone(remaining.Rules), func(rule client.Rule) bool { return rule.Network == name })
	remaining.Peerings = slices.DeleteFunc(slices.Clone(remaining.Peerings), func(peering client.Peering) bool {
		return peering.A == qualifiedName || peering.B == qualifiedName
	})
}

func (r *reverter) deleteVirtualIPsFirst(isSelected func(*client.VirtualIP) bool) {
	for _, virtualIP := range r.remaining.VirtualIPs {
		if isSelected(&virtualIP) {
			r.detachFirst(func(target client.PublicIPTarget) bool { return target.VirtualIP == virtualIP.Name })
			deleteFirst(r, routeKind, &r.remaining.Routes, func(route *client.Route) bool { return route.NextHop.VirtualIP == virtualIP.Name })
		}
	}
	deleteFirst(r, virtualIPKind, &r.remaining.VirtualIPs, isSelected)
}

func (r *reverter) detachFirst(isSelected func(client.PublicIPTarget) bool) {
	r.remaining.PublicIPs = slices.Clone(r.remaining.PublicIPs)
	for index := range r.remaining.PublicIPs {
		if publicIP := &r.remaining.PublicIPs[index]; isSelected(getTarget(publicIP)) {
			detached := *publicIP
			detached.Target = nil
			r.deletions.Operations = append(r.deletions.Operations, client.Operation{Type: client.OperationPublicIPDetach, Name: publicIP.Name})
			r.deletions.Changes = append(r.deletions.Changes, Change{ActionUpdate, publicIPKind.name, r.tenant, publicIP.Name, compareFields(publicIP, &detached)})
			*publicIP = detached
		}
	}
}

// selectPeerings keeps a peering with another tenant only if it is active, or that tenant requests it now, from the same network.
func (r *reverter) selectPeerings() {
	keepForeignResources(r, peeringKind)
	requests := map[string]client.Peering{}
	for _, peering := range r.remaining.Peerings {
		if isIncomingRequest(r.tenant, peering) {
			requests[formatPeeringName(peering.B, peering.A)] = peering
		}
	}
	desired := peeringKind.indexByName(&r.desired)
	deleteFirst(r, peeringKind, &r.remaining.Peerings, func(peering *client.Peering) bool {
		isRequest := isIncomingRequest(r.tenant, *peering)
		past := desired[normalizePeering(r.tenant, peering)]
		return !isRequest && past != nil && past.State == client.PeeringRequested && (peering.State == "" || peering.A != past.A)
	})
	remaining := peeringKind.indexResources(r.tenant, slices.DeleteFunc(slices.Clone(r.remaining.Peerings), func(peering client.Peering) bool {
		return isIncomingRequest(r.tenant, peering)
	}))
	r.desired.Peerings = slices.DeleteFunc(r.desired.Peerings, func(past client.Peering) bool {
		name := normalizePeering(r.tenant, &past)
		request, isRequested := requests[name]
		switch current := remaining[name]; {
		case current != nil && current.State == past.State:
			return false
		case r.rejections[resourceKey{peeringKind.name, name}] != "":
			r.reportUnreverted(peeringKind.name, name, "%s", r.rejections[resourceKey{peeringKind.name, name}])
		case past.State == "" && !isOwnedBy(r.tenant, past.B) && (!isRequested || request.AID != past.AID && request.AID != past.BID):
			r.reportUnreverted(peeringKind.name, name, "it needs the consent of %s: revert again once that network has requested or accepted it", past.B)
		case past.State != "" && isRequested:
			r.reportUnreverted(peeringKind.name, name, "it was only a request, which would now accept that of %s", past.B)
		default:
			return false
		}
		return true
	})
}

// selectRules keeps a rule whose remote network is no peer only if it still has that network, because nothing can set one.
func (r *reverter) selectRules() {
	keepForeignResources(r, ruleKind)
	peerings, networks := peeringKind.indexByName(&r.desired), networkKind.indexByName(&r.desired)
	remaining := map[string]client.Rule{}
	for _, rule := range r.remaining.Rules {
		remaining[rule.Name] = rule
	}
	var rules []Rule
	for _, rule := range r.desired.Rules {
		tenant, network := splitNetworkName(r.tenant, rule.RemoteNetwork)
		peering := peerings[formatPeeringName(qualifyNetworkName(r.tenant, rule.Network), rule.RemoteNetwork)]
		if rule.RemoteNetwork != "" && (tenant != r.tenant || networks[network] == nil) && (peering == nil || peering.State != "") {
			if current := remaining[rule.Name]; current.RemoteNetwork != rule.Rule.RemoteNetwork || current.Network != rule.Network ||
				rule.RemoteGroup != "" && current.RemoteGroup == "" {
				r.reportUnreverted(ruleKind.name, rule.Name, "it is not restored, because its remote network %s is deleted or not a peer",
					strings.TrimPrefix(rule.RemoteNetwork, unreachablePrefix))
				continue
			}
			rule.RemoteNetwork = unreachablePrefix + strconv.FormatUint(rule.Rule.RemoteNetwork, 10)
		}
		rule.Rule.RemoteNetwork = 0
		rules = append(rules, rule)
	}
	r.desired.Rules = rules
}

// selectRouting drops the references to the ports that are not restored.
func (r *reverter) selectRouting() {
	keepForeignResources(r, routeKind)
	ports, virtualIPs, routes := portKind.indexByName(&r.desired), virtualIPKind.indexByName(&r.desired), routeKind.indexByName(&r.desired)
	lacksPort := func(name, network string) bool {
		return name != "" && (ports[name] == nil || ports[name].Network != network)
	}
	for index := range r.desired.VirtualIPs {
		virtualIP := &r.desired.VirtualIPs[index]
		virtualIP.Ports = slices.DeleteFunc(slices.Clone(virtualIP.Ports), func(name string) bool {
			if lacksPort(name, virtualIP.Network) {
				r.reportUnreverted(virtualIPKind.name, virtualIP.Name, "it lacks the candidate %q, which is not restored", name)
			}
			return lacksPort(name, virtualIP.Network)
		})
	}
	for index := range r.desired.Routes {
		route := &r.desired.Routes[index]
		if hop := route.NextHop; lacksPort(hop.Port, route.Network) ||
			hop.VirtualIP != "" && (virtualIPs[hop.VirtualIP] == nil || virtualIPs[hop.VirtualIP].Network != route.Network) {
			r.reportUnreverted(routeKind.name, route.Name, "it is a blackhole, because its next hop %q is not restored", cmp.Or(hop.Port, hop.VirtualIP))
			route.NextHop = client.NextHop{Blackhole: true}
		}
	}
	deleteFirst(r, routeKind, &r.remaining.Routes, func(route *client.Route) bool {
		return routes[route.Name] != nil && routes[route.Name].Network != route.Network
	})
	r.deleteVirtualIPsFirst(func(virtualIP *client.VirtualIP) bool {
		return virtualIPs[virtualIP.Name] != nil && virtualIPs[virtualIP.Name].Network != virtualIP.Network
	})
}

func (r *reverter) selectPublicIPs() {
	keepForeignResources(r, publicIPKind)
	ports, virtualIPs, current := portKind.indexByName(&r.desired), virtualIPKind.indexByName(&r.desired), publicIPKind.indexByName(&r.current)
	currentPorts := portKind.indexByName(&r.current)
	isLocked := func(publicIP *client.PublicIP) bool {
		name := getTarget(publicIP).Port
		return name != "" && r.isLocked(currentPorts[name])
	}
	var publicIPs []client.PublicIP
	for _, past := range r.desired.PublicIPs {
		existing, target := current[past.Name], getTarget(&past)
		switch rejection := r.rejections[resourceKey{publicIPKind.name, past.Name}]; {
		case existing != nil && isLocked(existing):
			continue
		case rejection != "":
			r.reportUnreverted(publicIPKind.name, past.Name, "%s", rejection)
			continue
		case existing != nil && existing.Address != past.Address:
			r.reportUnreverted(publicIPKind.name, past.Name, "its address stays %s instead of %s", existing.Address, past.Address)
		}
		if existing != nil {
			past.Pool, past.Address = existing.Pool, existing.Address
		}
		if isLocked(&past) || target.Port != "" && ports[target.Port] == nil || target.VirtualIP != "" && virtualIPs[target.VirtualIP] == nil {
			r.reportUnreverted(publicIPKind.name, past.Name, "it is detached, because its target %q is suspended or not restored", cmp.Or(target.Port, target.VirtualIP))
			past.Target = nil
		}
		publicIPs = append(publicIPs, past)
	}
	desired := publicIPKind.indexByName(&r.desired)
	for _, existing := range r.current.PublicIPs {
		if past := desired[existing.Name]; isLocked(&existing) {
			if publicIPs = append(publicIPs, existing); past == nil || len(compareFields(&existing, past)) > 0 {
				r.reportUnreverted(publicIPKind.name, existing.Name, "it stays with the suspended port %q", existing.Target.Port)
			}
		}
	}
	r.desired.PublicIPs = publicIPs
}
