package intent

import (
	"github.com/tidwall/btree"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// A Page selects part of a list, which is ordered by name. The List methods return the items and the After
// of the next page, which is empty on the last page.
type Page struct {
	After   string
	Limit   int    // 0 selects all items.
	Network string // Optional filter for ports, rules and groups.
}

// A nameTable is a record.Table, or a B-tree by name.
type nameTable[V any] interface {
	Len() int
	Get(name string) (V, bool)
	Ascend(first string, yield func(name string, value V) bool)
}

// listPage formats one page of the values of tree. A nil isSelected selects all values.
func listPage[V, R any](
	tree nameTable[V], page Page, isSelected func(V) bool, format func(V) R,
) (items []R, next string, err error) {
	capacity := tree.Len()
	if page.Limit > 0 {
		capacity = min(capacity, page.Limit)
	}
	items = make([]R, 0, capacity)
	lastKey := ""
	tree.Ascend(page.After, func(key string, value V) bool {
		if key == page.After || (isSelected != nil && !isSelected(value)) {
			return true
		}
		if len(items) == capacity {
			next = lastKey
			return false
		}
		items, lastKey = append(items, format(value)), key
		return true
	})
	return items, next, nil
}

// listPageInParallel is listPage for a long list that is read while the applier waits. Each call of format misses the CPU cache.
func listPageInParallel[V, R any](tree nameTable[V], page Page, format func(V) R) ([]R, string, error) {
	const itemsPerTask = 512
	values, next, _ := listPage(tree, page, nil, func(value V) V { return value })
	items := make([]R, len(values))
	return items, next, collection.RunParallel((len(values)+itemsPerTask-1)/itemsPerTask, func(task int) error {
		for index := task * itemsPerTask; index < min((task+1)*itemsPerTask, len(values)); index++ {
			items[index] = format(values[index])
		}
		return nil
	})
}

// GetPolicy returns a tenant and all its resources.
func (s *State) GetPolicy(actor Actor, tenantName string) (apitypes.Policy, error) {
	tenant, err := s.resolveTenant(actor, tenantName)
	if err != nil {
		return apitypes.Policy{}, err
	}
	policy := apitypes.Policy{Version: s.GetVisibleVersion(actor), Tenant: s.formatTenant(tenant)}
	for _, view := range ResourceViews {
		view.addToPolicy(s, actor, tenant, &policy)
	}
	return policy, nil
}

// GetHost returns one host.
func (s *State) GetHost(actor Actor, name string) (apitypes.Host, error) {
	if err := checkProviderRead(actor); err != nil {
		return apitypes.Host{}, err
	}
	host := s.FindHost(name)
	if host == nil {
		return apitypes.Host{}, syntax.NewNotFoundError("", "host", name)
	}
	formatted := formatHost(host)
	formatted.PortCount = s.CountHostPorts(host.ID)
	return formatted, nil
}

// ListHostPorts returns a page of the ports that are bound or migrating to a host.
func (s *State) ListHostPorts(actor Actor, hostName string, page Page) ([]apitypes.HostPort, string, error) {
	host, err := s.GetHost(actor, hostName)
	if err != nil {
		return nil, "", err
	}
	var ports btree.Map[string, *Port]
	for portID, networkID := range s.hostsByID[host.ID].ports.Scan {
		port := s.FindPort(networkID, portID)
		ports.Set(s.networksByID[port.NetworkID].tenant.Name+"/"+port.Name, port)
	}
	return listPage(&ports, page, nil, func(port *Port) apitypes.HostPort {
		return apitypes.HostPort{Tenant: s.networksByID[port.NetworkID].tenant.Name, Port: s.formatPort(actor, port)}
	})
}

// ListTokens returns a page of tokens, without their hashes.
func (s *State) ListTokens(actor Actor, page Page) ([]apitypes.Token, string, error) {
	if actor.Role != apitypes.RoleAdministrator {
		return nil, "", syntax.NewError(CodeForbidden, "", "role %q may not list tokens", actor.Role)
	}
	return listPageInParallel(&s.getSharedTables().tokensByName, page, s.formatToken)
}

// GetTenant returns one tenant.
func (s *State) GetTenant(actor Actor, tenantName string) (apitypes.Tenant, error) {
	tenant, err := s.resolveTenant(actor, tenantName)
	if err != nil {
		return apitypes.Tenant{}, err
	}
	return s.formatTenant(tenant), nil
}

// ListTenants returns a page of the tenants that actor may read.
func (s *State) ListTenants(actor Actor, page Page) ([]apitypes.Tenant, string, error) {
	if actor.IsTenant() {
		var visible btree.Map[string, *tenantIndex]
		if tenant := s.tenantsByID[actor.TenantID]; tenant != nil {
			visible.Set(tenant.Name, tenant)
		}
		return listPage(&visible, page, nil, s.formatTenant)
	}
	if err := checkProviderRead(actor); err != nil {
		return nil, "", err
	}
	return listPageInParallel(&s.tenantsByName.Ordered, page, s.formatTenant)
}

// GetNetwork returns one network.
func (s *State) GetNetwork(actor Actor, tenantName, name string) (apitypes.Network, error) {
	tenant, err := s.resolveTenant(actor, tenantName)
	if err != nil {
		return apitypes.Network{}, err
	}
	network, err := tenant.resolveNetwork("name", name)
	if err != nil {
		return apitypes.Network{}, err
	}
	return s.formatNetwork(actor, network), nil
}

// ResolvePort returns the record of a port that actor may read. The caller must hide its hosts from tenants.
func (s *State) ResolvePort(actor Actor, tenantName, name string) (*Port, error) {
	tenant, err := s.resolveTenant(actor, tenantName)
	if err != nil {
		return nil, err
	}
	port, exists := tenant.ports.Get(name)
	if !exists {
		return nil, syntax.NewNotFoundError("", "port", name)
	}
	return port, nil
}

// GetPort returns one port.
func (s *State) GetPort(actor Actor, tenantName, name string) (apitypes.Port, error) {
	port, err := s.ResolvePort(actor, tenantName, name)
	if err != nil {
		return apitypes.Port{}, err
	}
	return s.formatPort(actor, port), nil
}

// resolveNetworkFilter returns a tenant and a predicate on network ids that implements page.Network.
func (s *State) resolveNetworkFilter(actor Actor, tenantName string, page Page) (*tenantIndex, func(uint64) bool, *Error) {
	tenant, err := s.resolveTenant(actor, tenantName)
	if err != nil || page.Network == "" {
		return tenant, func(uint64) bool { return true }, err
	}
	network, err := tenant.resolveNetwork("network", page.Network)
	return tenant, func(networkID uint64) bool { return networkID == network.ID }, err
}
