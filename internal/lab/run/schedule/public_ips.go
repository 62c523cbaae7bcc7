package schedule

import (
	"context"
	"net/netip"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/run/schedule/oracle"
)

var (
	addressPool = netip.MustParsePrefix("203.0.113.0/24")
	// outsideIP is the source of the flows that arrive at a gateway.
	outsideIP = netip.MustParseAddr("192.0.2.1")
)

// installGateway creates the address pool, and makes one host a gateway.
func (r *run) installGateway() {
	if r.config.hasLevel4() {
		r.waitUntil(checkWritesResume, func(context.Context) error {
			_, err := r.commitOperations(client.Operation{Type: client.OperationAddressPoolCreate, Name: "public", CIDR: addressPool.String()})
			return err
		})
		_ = r.setGateway(r.pickHostName(""), true)
	}
}

func (r *run) setGateway(hostName string, isGateway bool) error {
	_, err := r.commitOperations(client.Operation{Type: client.OperationHostUpdate, Name: hostName, Gateway: &isGateway})
	return err
}

func (r *run) changeGateway() { _ = r.setGateway(r.pickHostName(""), r.drawChance(0.6)) }

// getLevel4Weight returns weight, or 0 if the programs lack feature level 4.
func (r *run) getLevel4Weight(weight int) int {
	if r.config.hasLevel4() {
		return weight
	}
	return 0
}

// createPublicIP attaches a new or a released address to a port, and adds a flow from the outside.
func (r *run) createPublicIP() {
	if !r.config.hasLevel4() {
		return
	}
	port := pickItem(r.random, filterItems(r.policy.listActive(client.OperationPortDelete, nil), func(port *oracle.Resource) bool {
		return len(r.policy.listActive(client.OperationPublicIPDelete, port)) == 0
	}))
	if port == nil {
		return
	}
	r.policy.publicIPCount++
	octets := addressPool.Addr().As4()
	octets[3] = byte(r.policy.publicIPCount)
	address, release := netip.AddrFrom4(octets), r.pickRelease(port.Parents[0])
	if release != nil {
		address = release.Resources[0].Address
	}
	c := &creation{policy: &r.policy}
	publicIP := client.PublicIP{Name: r.policy.allocateName("public-ip"), Address: address.String(), Target: &client.PublicIPTarget{Port: port.Deletion.Name}}
	allocation := c.addResource(client.Operation{Type: client.OperationPublicIPCreate, PublicIP: &publicIP},
		client.Operation{Type: client.OperationPublicIPDelete, Name: publicIP.Name}, port)
	allocation.Address = address
	rule := c.addOutsideRule(port.Parents[0])
	c.flows = append(c.flows, &flow{
		Flow:     oracle.Flow{Source: port, Destination: port, Rule: rule, Permissions: []*oracle.Resource{allocation}, IsInbound: true},
		sourceIP: outsideIP, destinationIP: address,
	})
	r.policy.allocations = append(r.policy.allocations, allocation)
	if r.addToPolicy(c) && release != nil && !release.write.isLost {
		// The end of a quarantine promises that every gateway has the release, even if its hosts have not.
		r.report.Counts["reused_addresses"]++
		quarantine := &revocation{description: release.description, forbids: release.forbids, write: release.write, awaitsOnlyGateways: true}
		r.observations.revocations = append(r.observations.revocations, quarantine)
		r.recordEnforced("the reuse of "+address.String(), quarantine)
	}
}

// pickRelease returns nil, or the deletion of a public IP whose address no port of network can have had. The rule of an earlier
// flow to that address would allow the flow again.
func (r *run) pickRelease(network *oracle.Resource) *revocation {
	return pickItem(r.random, filterItems(r.observations.revocations, func(v *revocation) bool {
		if len(v.Resources) != 1 || !v.Resources[0].Address.IsValid() {
			return false
		}
		return !slices.ContainsFunc(r.policy.allocations, func(x *oracle.Resource) bool {
			return x.Address == v.Resources[0].Address && (x.BelongsTo(network) || x.IsActive())
		})
	}))
}

// planAddressHandover releases a public IP around a fault, and tries to allocate its address in another network.
func (r *run) planAddressHandover() procedure {
	releaseAddress := func() {
		r.deleteResources(pickItem(r.random, r.policy.listActive(client.OperationPublicIPDelete, nil)))
	}
	return procedure{r.changeGateway, r.createPublicIP, r.injectFault, releaseAddress, r.createPublicIP, r.idleRandomly, r.createPublicIP}
}

// repairPublicIPs leaves at least one gateway, and enables the public IPs that a restore has disabled.
func (r *run) repairPublicIPs() {
	if !r.config.hasLevel4() {
		return
	}
	r.waitUntil(checkConvergence, func(ctx context.Context) error {
		member := r.listMembers()[0]
		hosts, err := member.Client.ListHosts(ctx)
		if err == nil && len(hosts) > 0 && !slices.ContainsFunc(hosts, func(host client.HostStatus) bool { return host.Gateway }) {
			err = r.setGateway(pickItem(r.random, hosts).Name, true)
		}
		if err != nil {
			return err
		}
		for _, x := range r.policy.listActive(client.OperationPublicIPDelete, nil) {
			publicIP, err := member.Client.GetPublicIP(ctx, x.Deletion.Tenant, x.Deletion.Name)
			if err == nil && publicIP.Disabled {
				if r.recovery.backup.step == 0 {
					r.reportViolation(checkConvergence, "%s is disabled, but no backup was restored", describeTarget(x.Deletion))
				}
				_, err = r.commitOperations(client.Operation{Type: client.OperationPublicIPEnable, Tenant: x.Deletion.Tenant, Name: x.Deletion.Name})
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
