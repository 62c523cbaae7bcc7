package schedule

import (
	"maps"
	"slices"
	"strings"

	"norvale.example/fabric/client"
)

// A topology holds the bindings and peerings that are certain to exist at one version. It only ever denies an excuse.
// Network names have the form "tenant/network".
type topology struct {
	ports    map[string]client.Port
	peerings map[[2]string]bool
}

// applyEntry takes the hosts from placements, the request of entry. Without them, the ports that entry names count as unbound.
func (t topology) applyEntry(entry client.HistoryEntry, placements []client.Operation) {
	for _, summary := range entry.Operations {
		var request client.Operation
		for _, o := range placements {
			if o.Type == summary.Type && (o.Name == summary.Name || o.Port != nil && o.Port.Name == summary.Name) {
				request = o
			}
		}
		t.applyOperation(summary, request)
	}
}

func (t topology) applyOperation(summary client.OperationSummary, request client.Operation) {
	port := t.ports[summary.Name]
	switch summary.Type {
	case client.OperationPortCreate:
		if request.Port != nil {
			t.ports[summary.Name] = client.Port{Network: summary.Tenant + "/" + request.Port.Network, Host: request.Port.Host}
		}
	case client.OperationPortMove, client.OperationPortDelete:
		t.ports[summary.Name] = client.Port{Network: port.Network, Host: request.Host}
	case client.OperationMigrationBegin, client.OperationMigrationAbort:
		t.ports[summary.Name] = client.Port{Network: port.Network, Host: port.Host, MigrationHost: request.Host}
	case client.OperationMigrationComplete:
		t.ports[summary.Name] = client.Port{Network: port.Network, Host: port.MigrationHost}
	case client.OperationPeeringCreate, client.OperationPeeringDelete:
		a, b, _ := strings.Cut(summary.Name, " ")
		t.peerings[sortPair(a, b)] = summary.Type == client.OperationPeeringCreate
	case client.OperationNetworkDelete:
		t.deleteNetworks(func(network string) bool { return network == summary.Tenant+"/"+summary.Name })
	case client.OperationTenantDelete:
		t.deleteNetworks(func(network string) bool { return strings.HasPrefix(network, summary.Tenant+"/") })
	}
}

func sortPair(a, b string) [2]string { return [2]string{min(a, b), max(a, b)} }

func (t topology) deleteNetworks(isDeleted func(string) bool) {
	maps.DeleteFunc(t.ports, func(_ string, port client.Port) bool { return isDeleted(port.Network) })
	maps.DeleteFunc(t.peerings, func(networks [2]string, _ bool) bool { return slices.ContainsFunc(networks[:], isDeleted) })
}

// listBoundNetworks returns the networks that have a port on the host.
func (t topology) listBoundNetworks(hostName string) (networks []string) {
	for _, port := range t.ports {
		if port.Host == hostName || port.MigrationHost == hostName {
			networks = append(networks, port.Network)
		}
	}
	return networks
}

// isInSpan reports whether the host has a port in a network that v changes, or in a peer of one.
func (t topology) isInSpan(hostName string, v *revocation) bool {
	isChanged := func(network string) bool {
		return v.fencedHostName != "" && slices.Contains(t.listBoundNetworks(v.fencedHostName), network) ||
			slices.ContainsFunc(v.resources, func(x *resource) bool { return x.affectsNetwork(network) })
	}
	bound := t.listBoundNetworks(hostName)
	for pair, isActive := range t.peerings {
		if isActive && (slices.Contains(bound, pair[0]) && isChanged(pair[1]) || slices.Contains(bound, pair[1]) && isChanged(pair[0])) {
			return true
		}
	}
	return slices.ContainsFunc(bound, isChanged)
}

// affectsNetwork reports whether a change to x is a change to network, which has the form "tenant/network".
func (x *resource) affectsNetwork(network string) bool {
	switch x.deletion.Type {
	case client.OperationTenantDelete:
		return strings.HasPrefix(network, x.deletion.Tenant+"/")
	case client.OperationNetworkDelete:
		return network == x.deletion.Tenant+"/"+x.deletion.Name
	default:
		return slices.ContainsFunc(x.parents, func(parent *resource) bool { return parent.affectsNetwork(network) })
	}
}

// isAwaitedByHistory reports whether the history that survived a lost commit has the host in the old or the new span of v.
func (r *run) isAwaitedByHistory(hostName string, v *revocation) bool {
	placements := map[uint64][]client.Operation{}
	for _, w := range filterItems(r.ledger.listWrites(), func(w *write) bool { return !w.isLost }) {
		placements[w.version] = append(placements[w.version], w.placements...)
	}
	t := topology{ports: map[string]client.Port{}, peerings: map[[2]string]bool{}}
	for _, entry := range r.recovery.history {
		if entry.Version > v.write.version || entry.Version == v.write.version && t.isInSpan(hostName, v) {
			break
		}
		t.applyEntry(entry, placements[entry.Version])
	}
	return t.isInSpan(hostName, v)
}
