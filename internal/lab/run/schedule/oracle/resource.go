// Package oracle holds the rules by which the random schedules evaluate a packet that passed after its revocation: what a
// revocation covers, and which limits of docs/guarantees.md exempt a machine.
//
// It does no I/O and reads no clock, and shares no code with the controller or the switch. Package schedule supplies the observations.
package oracle

import (
	"net/netip"
	"slices"
	"strings"

	"norvale.example/fabric/client/apitypes"
)

// A Resource is a tenant, network, port, rule, peering, route, virtual IP or public IP. Its name is used once, and each rule opens
// a UDP port of its own, so nothing but a restore allows a revoked flow again.
type Resource struct {
	// Deletion is the operation that deletes the resource. Its type tells the kind.
	Deletion apitypes.Operation
	// Parents holds the resources whose deletion includes this one.
	Parents []*Resource
	// CreatedStep is 0 unless the creation is known to be saved. DeletedStep is set if a deletion may be.
	CreatedStep, DeletedStep int

	Port apitypes.Port
	Rule apitypes.Rule
	// Address is that of a public IP.
	Address netip.Addr
	// HasUnknownPlacement means that a move of the port may still commit at any time.
	HasUnknownPlacement bool
}

// IsActive reports whether the resource is known to exist.
func (x *Resource) IsActive() bool {
	return x.CreatedStep != 0 && x.DeletedStep == 0 && !slices.ContainsFunc(x.Parents, func(p *Resource) bool { return !p.IsActive() })
}

// BelongsTo reports whether the resource is ancestor or one of its descendants.
func (x *Resource) BelongsTo(ancestor *Resource) bool {
	return x == ancestor || slices.ContainsFunc(x.Parents, func(parent *Resource) bool { return parent.BelongsTo(ancestor) })
}

// affectsNetwork reports whether a change to x is a change to network, which has the form "tenant/network".
func (x *Resource) affectsNetwork(network string) bool {
	switch x.Deletion.Type {
	case apitypes.OperationTenantDelete:
		return strings.HasPrefix(network, x.Deletion.Tenant+"/")
	case apitypes.OperationNetworkDelete:
		return network == x.Deletion.Tenant+"/"+x.Deletion.Name
	default:
		return slices.ContainsFunc(x.Parents, func(parent *Resource) bool { return parent.affectsNetwork(network) })
	}
}

// A Flow is a UDP packet that exactly one rule allows. Peering is nil within a network.
type Flow struct {
	Source, Destination, Rule, Peering *Resource
	// Permissions are the route, the virtual IP and the public IP by which a port has an address of the packet.
	Permissions []*Resource
	// IsInbound means that the packet arrives at a gateway from the outside. Source then equals Destination.
	IsInbound bool
}

// DependsOn reports whether the deletion of x revokes f.
func (f *Flow) DependsOn(x *Resource) bool {
	return f.Source.BelongsTo(x) || f.Destination.BelongsTo(x) || f.Rule == x || f.Peering == x || slices.Contains(f.Permissions, x)
}

// IsActive reports whether all resources of f are known to exist.
func (f *Flow) IsActive() bool {
	return f.Source.IsActive() && f.Destination.IsActive() && f.Rule.IsActive() && (f.Peering == nil || f.Peering.IsActive()) &&
		!slices.ContainsFunc(f.Permissions, func(x *Resource) bool { return !x.IsActive() })
}

// A Scope is what a revocation changes: resources, or the fence of a host.
type Scope struct {
	Resources      []*Resource
	FencedHostName string
}
