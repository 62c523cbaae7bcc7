package oracle

import (
	"maps"
	"slices"
	"strings"

	"norvale.example/fabric/client/apitypes"
)

// A topology holds the bindings and peerings that are certain to exist at one version. It only ever denies an exemption.
// Network names have the form "tenant/network".
type topology struct {
	ports    map[string]apitypes.Port
	peerings map[[2]string]bool
}

// applyEntry takes the hosts from placements, the request of entry. Without them, the ports that entry names count as unbound.
func (t topology) applyEntry(entry apitypes.HistoryEntry, placements []apitypes.Operation) {
	for _, summary := range entry.Operations {
		var request apitypes.Operation
		for _, o := range placements {
			if o.Type == summary.Type && (o.Name == summary.Name || o.Port != nil && o.Port.Name == summary.Name) {
				request = o
			}
		}
		t.applyOperation(summary, request)
	}
}

func (t topology) applyOperation(summary apitypes.OperationSummary, request apitypes.Operation) {
	port := t.ports[summary.Name]
	switch summary.Type {
	case apitypes.OperationPortCreate:
		if request.Port != nil {
			t.ports[summary.Name] = apitypes.Port{Network: summary.Tenant + "/" + request.Port.Network, Host: request.Port.Host}
		}
	case apitypes.OperationPortMove, apitypes.OperationPortDelete:
		t.ports[summary.Name] = apitypes.Port{Network: port.Network, Host: request.Host}
	case apitypes.OperationMigrationBegin, apitypes.OperationMigrationAbort:
		t.ports[summary.Name] = apitypes.Port{Network: port.Network, Host: port.Host, MigrationHost: request.Host}
	case apitypes.OperationMigrationComplete:
		t.ports[summary.Name] = apitypes.Port{Network: port.Network, Host: port.MigrationHost}
	case apitypes.OperationPeeringCreate, apitypes.OperationPeeringDelete:
		a, b, _ := strings.Cut(summary.Name, " ")
		t.peerings[sortPair(a, b)] = summary.Type == apitypes.OperationPeeringCreate
	case apitypes.OperationNetworkDelete:
		t.deleteNetworks(func(network string) bool { return network == summary.Tenant+"/"+summary.Name })
	case apitypes.OperationTenantDelete:
		t.deleteNetworks(func(network string) bool { return strings.HasPrefix(network, summary.Tenant+"/") })
	}
}

func sortPair(a, b string) [2]string { return [2]string{min(a, b), max(a, b)} }

func (t topology) deleteNetworks(isDeleted func(string) bool) {
	maps.DeleteFunc(t.ports, func(_ string, port apitypes.Port) bool { return isDeleted(port.Network) })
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

// isInSpan reports whether the host has a port in a network that scope changes, or in a peer of one.
func (t topology) isInSpan(hostName string, scope Scope) bool {
	isChanged := func(network string) bool {
		return scope.FencedHostName != "" && slices.Contains(t.listBoundNetworks(scope.FencedHostName), network) ||
			slices.ContainsFunc(scope.Resources, func(x *Resource) bool { return x.affectsNetwork(network) })
	}
	bound := t.listBoundNetworks(hostName)
	for pair, isActive := range t.peerings {
		if isActive && (slices.Contains(bound, pair[0]) && isChanged(pair[1]) || slices.Contains(bound, pair[1]) && isChanged(pair[0])) {
			return true
		}
	}
	return slices.ContainsFunc(bound, isChanged)
}

// A History is what survived a lost commit.
type History struct {
	Entries []apitypes.HistoryEntry
	// Placements holds, by version, the operations that change which machines hold a network. An entry does not name their hosts.
	Placements map[uint64][]apitypes.Operation
}

// AwaitsHost reports whether the host is in the old or the new span of the revocation of scope at version.
func (h History) AwaitsHost(hostName string, scope Scope, version uint64) bool {
	t := topology{ports: map[string]apitypes.Port{}, peerings: map[[2]string]bool{}}
	for _, entry := range h.Entries {
		if entry.Version > version || entry.Version == version && t.isInSpan(hostName, scope) {
			break
		}
		t.applyEntry(entry, h.Placements[entry.Version])
	}
	return t.isInSpan(hostName, scope)
}
