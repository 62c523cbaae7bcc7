package client

import (
	"context"

	"norvale.example/fabric/client/internal/transport"
)

func getResource[Resource any](ctx context.Context, c *Client, pathComponents ...string) (Resource, error) {
	return transport.Call[Resource](ctx, c.sender, transport.Request{Path: transport.BuildPath(pathComponents...)})
}

// listResources concatenates all pages of a list. Different pages may be read at different versions.
func listResources[Item any](ctx context.Context, c *Client, pathComponents ...string) ([]Item, error) {
	return listPages[Item](ctx, c, transport.Request{Path: transport.BuildPath(pathComponents...)})
}

func listPages[Item any](ctx context.Context, c *Client, r transport.Request) ([]Item, error) {
	items := []Item{}
	for {
		page, err := transport.Call[Page[Item]](ctx, c.sender, r)
		if err != nil {
			return nil, err
		}
		items = append(items, page.Items...)
		if page.Next == "" {
			return items, nil
		}
		r.SetParameter("after", page.Next)
	}
}

// ListResources returns all of a tenant's resources of one type.
func ListResources[Item Resource](c *Client, ctx context.Context, tenant string) ([]Item, error) {
	return listResources[Item](ctx, c, "tenants", tenant, (*new(Item)).GetCollectionName())
}

// GetResource returns one of a tenant's resources by name.
func GetResource[Item Resource](c *Client, ctx context.Context, tenant, name string) (Item, error) {
	return getResource[Item](ctx, c, "tenants", tenant, (*new(Item)).GetCollectionName(), name)
}

// ListHosts returns all hosts.
func (c *Client) ListHosts(ctx context.Context) ([]HostStatus, error) {
	return listResources[HostStatus](ctx, c, "hosts")
}

// GetHost returns one host.
func (c *Client) GetHost(ctx context.Context, name string) (HostStatus, error) {
	return getResource[HostStatus](ctx, c, "hosts", name)
}

// ListTenants returns the tenants that the token can read.
func (c *Client) ListTenants(ctx context.Context) ([]Tenant, error) {
	return listResources[Tenant](ctx, c, "tenants")
}

// GetTenant returns one tenant.
func (c *Client) GetTenant(ctx context.Context, tenant string) (Tenant, error) {
	return getResource[Tenant](ctx, c, "tenants", tenant)
}

// GetPolicy returns all resources of a tenant at one version.
func (c *Client) GetPolicy(ctx context.Context, tenant string) (Policy, error) {
	return getResource[Policy](ctx, c, "tenants", tenant, "policy")
}

// ListNetworks returns all networks of a tenant.
func (c *Client) ListNetworks(ctx context.Context, tenant string) ([]Network, error) {
	return listResources[Network](ctx, c, "tenants", tenant, "networks")
}

// GetNetwork returns one network.
func (c *Client) GetNetwork(ctx context.Context, tenant, name string) (Network, error) {
	return getResource[Network](ctx, c, "tenants", tenant, "networks", name)
}

// ListPorts returns all ports of a tenant.
func (c *Client) ListPorts(ctx context.Context, tenant string) ([]Port, error) {
	return listResources[Port](ctx, c, "tenants", tenant, "ports")
}

// GetPort returns one port.
func (c *Client) GetPort(ctx context.Context, tenant, name string) (Port, error) {
	return getResource[Port](ctx, c, "tenants", tenant, "ports", name)
}

// ListRules returns all rules of a tenant.
func (c *Client) ListRules(ctx context.Context, tenant string) ([]Rule, error) {
	return listResources[Rule](ctx, c, "tenants", tenant, "rules")
}

// ListNetworkRules returns the rules of one network.
func (c *Client) ListNetworkRules(ctx context.Context, tenant, network string) ([]Rule, error) {
	r := transport.Request{Path: transport.BuildPath("tenants", tenant, "rules")}
	r.SetParameter("network", network)
	return listPages[Rule](ctx, c, r)
}

// GetRule returns one rule.
func (c *Client) GetRule(ctx context.Context, tenant, name string) (Rule, error) {
	return getResource[Rule](ctx, c, "tenants", tenant, "rules", name)
}

// ListPeerings returns all peerings and peering requests of a tenant's networks.
func (c *Client) ListPeerings(ctx context.Context, tenant string) ([]Peering, error) {
	return listResources[Peering](ctx, c, "tenants", tenant, "peerings")
}

// ListGroups returns all groups of a tenant's networks.
func (c *Client) ListGroups(ctx context.Context, tenant string) ([]Group, error) {
	return listResources[Group](ctx, c, "tenants", tenant, "groups")
}

// ListHostPorts returns all ports that are bound to a host.
func (c *Client) ListHostPorts(ctx context.Context, host string) ([]HostPort, error) {
	return listResources[HostPort](ctx, c, "hosts", host, "ports")
}
