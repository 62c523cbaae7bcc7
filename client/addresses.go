package client

import "context"

// ListAddressPools returns every pool of public addresses. A tenant's token gets them without their usage.
func (c *Client) ListAddressPools(ctx context.Context) ([]AddressPool, error) {
	return listResources[AddressPool](ctx, c, "address-pools")
}

// ListPublicIPs returns the public IPs of a tenant.
func (c *Client) ListPublicIPs(ctx context.Context, tenant string) ([]PublicIP, error) {
	return ListResources[PublicIP](c, ctx, tenant)
}

// GetPublicIP returns one public IP.
func (c *Client) GetPublicIP(ctx context.Context, tenant, name string) (PublicIP, error) {
	return GetResource[PublicIP](c, ctx, tenant, name)
}
