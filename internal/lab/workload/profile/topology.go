package profile

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"net"
	"net/netip"
	"slices"
	"strconv"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/model"
	"norvale.example/fabric/internal/lab/workload"
)

const (
	// spareHost is in the topology only if a profile adds it.
	spareHost            = "host-spare"
	hostsPerRack         = 40
	maxNetworksPerTenant = 200
	// firstAddressOffset leaves the low addresses of a network to the controller's allocator.
	firstAddressOffset = 256
)

// A tenant is the generator's view of a tenant's current resources.
type tenant struct {
	name          string
	networks      []*network // Empty while the tenant is deleted.
	topologyIndex int
}

type network struct {
	*model.Network
	tenant        *tenant
	portNames     []string
	freeAddresses []netip.Addr // Of deleted ports.
	nextAddress   netip.Addr
	// peerCIDRs are those of all past and present peers. Keeping new peers disjoint from them makes a
	// peering valid in whichever order the changes of different tenants commit.
	peerCIDRs []netip.Prefix

	// maxHostCount, if positive, lets a new host join only after another has left.
	maxHostCount int
	// isRackLocal keeps the ports in the rack that starts at the host index firstRackHost.
	isRackLocal   bool
	firstRackHost int
}

// addFabric adds the hosts and tenants of the reference fabric, multiplied by sizeFactor.
func (g *generator) addFabric(sizeFactor int) {
	hostNames := make([]string, g.scaleCount(2000*sizeFactor, 8))
	g.rackSize = min(hostsPerRack, len(hostNames)/4)
	for index := range hostNames {
		hostNames[index] = fmt.Sprintf("host-%04d", index)
		g.Topology.Hosts = append(g.Topology.Hosts, workload.Host{Name: hostNames[index], Rack: fmt.Sprintf("rack-%03d", index/g.rackSize)})
	}
	g.model = model.New(append(hostNames, spareHost))
	sizes := g.drawTenantSizes(g.scaleCount(4000*sizeFactor, 16), g.scaleCount(60_000*sizeFactor, 240), sizeDistribution{minSize: 2, sigma: 1.4, maxDeviation: 3.8})
	g.addBackgroundTenants(sizes, func(index, portCount int) *tenant {
		return g.addTenant(fmt.Sprintf("tenant-%05d", index), g.drawNetworkPlans(portCount, index/sizeFactor)...)
	})
	g.addInitialPeerings(g.scaleCount(400*sizeFactor, 8))
}

// addBackgroundTenants calls add for each of sizes, and ranks the tenants by an activity that tends to grow with their size.
func (g *generator) addBackgroundTenants(sizes []int, add func(index, portCount int) *tenant) {
	activities := map[*tenant]float64{}
	for index, portCount := range sizes {
		t := add(index, portCount)
		g.background = append(g.background, t)
		activities[t] = float64(portCount) * math.Exp(g.random.NormFloat64())
	}
	slices.SortStableFunc(g.background, func(a, b *tenant) int { return cmp.Compare(activities[b], activities[a]) })
}

func (g *generator) addInitialPeerings(attemptCount int) {
	for range attemptCount {
		if operation, isPossible := g.drawPeeringCreate(drawElement(g, drawElement(g, g.background).networks)); isPossible {
			g.addInitialOperation(nil, operation)
		}
	}
}

// A sizeDistribution is log-normal above minSize, and is cut off at maxDeviation standard deviations.
type sizeDistribution struct {
	minSize             int
	sigma, maxDeviation float64
}

// drawTenantSizes returns port counts in descending order.
func (g *generator) drawTenantSizes(tenantCount, portCount int, d sizeDistribution) []int {
	weights := accumulateWeights(tenantCount, func(int) float64 { return math.Exp(d.sigma * min(g.random.NormFloat64(), d.maxDeviation)) })
	sizes := slices.Repeat([]int{d.minSize}, tenantCount)
	for range portCount - d.minSize*tenantCount {
		sizes[g.drawIndex(weights)]++
	}
	slices.SortFunc(sizes, func(a, b int) int { return b - a })
	return sizes
}

// A networkPlan is a network and the number of random ports and rules that it starts with.
type networkPlan struct {
	cidr                 string
	portCount, ruleCount int
	isRackLocal          bool
}

// drawNetworkPlans divides a tenant's ports among networks. Most tenants use the same CIDRs. The
// tenants with the lowest sizeRank each get one of the fabric's few large networks.
func (g *generator) drawNetworkPlans(portCount, sizeRank int) []networkPlan {
	largeSizes := []int{300, 150, 100, 80, 60}
	firstOctet := 0
	if g.drawBool(0.3) {
		firstOctet = g.random.IntN(256 - maxNetworksPerTenant)
	}
	var plans []networkPlan
	for portCount > 0 {
		size := 2 + int(8*math.Exp(0.6*g.random.NormFloat64()))
		if len(plans) == 0 && sizeRank < len(largeSizes) {
			size = g.scaleCount(largeSizes[sizeRank], size)
		}
		if portCount-size < 2 || len(plans) == maxNetworksPerTenant-1 {
			size = portCount
		}
		plans = append(plans, networkPlan{cidr: fmt.Sprintf("10.%d.0.0/20", firstOctet+len(plans)), portCount: size, ruleCount: 3 + size*4/5})
		portCount -= size
	}
	return plans
}

// addTenant adds a tenant to the topology.
func (g *generator) addTenant(name string, plans ...networkPlan) *tenant {
	t := &tenant{name: name, topologyIndex: len(g.Topology.Tenants)}
	creation := buildTenantCreate(name, plans)
	g.Topology.Tenants = append(g.Topology.Tenants, workload.Tenant{Name: name, Networks: creation.Networks, Ports: []client.Port{}, Rules: []client.Rule{}})
	g.applyOperations(creation)
	g.attachNetworks(t, creation)
	for index, plan := range plans {
		n := t.networks[index]
		if n.isRackLocal = plan.isRackLocal; n.isRackLocal {
			n.firstRackHost = g.random.IntN(len(g.Topology.Hosts)) / g.rackSize * g.rackSize
		}
		for range plan.portCount {
			g.addInitialOperation(t, n.buildPortCreate(g.allocateName("port"), g.drawPlacement(n), g.drawGroups()...))
		}
		g.addInitialRules(t, n, plan.ruleCount)
	}
	return t
}

func (g *generator) addInitialRules(t *tenant, n *network, count int) {
	for index := range count {
		if index == 0 {
			g.addInitialOperation(t, n.buildRulePut(g.drawBaseRule(n)))
		} else {
			g.addInitialOperation(t, n.buildRulePut(g.drawRule(n, g.allocateName("rule"))))
		}
	}
}

func buildTenantCreate(name string, plans []networkPlan) client.Operation {
	operation := client.Operation{Type: client.OperationTenantCreate, Tenant: name}
	for index, plan := range plans {
		operation.Networks = append(operation.Networks, client.Network{Name: fmt.Sprintf("network-%d", index), CIDR: plan.cidr})
	}
	return operation
}

// attachNetworks sets t.networks after creation has been applied to the model.
func (g *generator) attachNetworks(t *tenant, creation client.Operation) {
	t.networks = nil
	for _, specification := range creation.Networks {
		n := &network{tenant: t, Network: g.model.FindNetwork(model.Latest, t.name, specification.Name)}
		n.nextAddress = n.getAddress(firstAddressOffset)
		t.networks = append(t.networks, n)
	}
}

// addInitialOperation adds a port, rule or public IP of t, or a peering, to the topology.
func (g *generator) addInitialOperation(t *tenant, operation client.Operation) {
	g.applyOperations(operation)
	if operation.Type == client.OperationPeeringCreate {
		g.Topology.Peerings = append(g.Topology.Peerings, workload.Peering{A: operation.A, B: operation.B})
	} else if entry := &g.Topology.Tenants[t.topologyIndex]; operation.Port != nil {
		entry.Ports = append(entry.Ports, *operation.Port)
	} else if operation.PublicIP != nil {
		entry.PublicIPs = append(entry.PublicIPs, *operation.PublicIP)
	} else {
		entry.Rules = append(entry.Rules, *operation.Rule)
	}
}

func (g *generator) allocateName(prefix string) string {
	g.nameCount++
	return prefix + "-" + strconv.Itoa(g.nameCount)
}

func (g *generator) drawGroups() []string {
	if g.drawBool(0.85) {
		return []string{defaultGroup, drawElement(g, groupNames)}
	}
	return []string{drawElement(g, groupNames)}
}

// getAddress returns the address at offset, from the start of n's CIDR.
func (n *network) getAddress(offset int) netip.Addr {
	address := n.CIDR.Addr().As4()
	binary.BigEndian.PutUint32(address[:], binary.BigEndian.Uint32(address[:])+uint32(offset))
	return netip.AddrFrom4(address)
}

// buildPortCreate gives the port the most recently freed address of n, and a MAC derived from it.
func (n *network) buildPortCreate(name, host string, groups ...string) client.Operation {
	address := n.nextAddress
	if last := len(n.freeAddresses) - 1; last >= 0 {
		address, n.freeAddresses = n.freeAddresses[last], n.freeAddresses[:last]
	} else {
		n.nextAddress = address.Next()
	}
	n.portNames = append(n.portNames, name)
	octets := address.As4()
	return client.Operation{Type: client.OperationPortCreate, Tenant: n.Tenant, Port: &client.Port{
		Name: name, Network: n.Name, Host: host, Groups: append([]string{}, groups...), IP: address.String(),
		MAC: net.HardwareAddr{2, 0, octets[0], octets[1], octets[2], octets[3]}.String(),
	}}
}

func (g *generator) buildPortDelete(n *network, name string) client.Operation {
	n.portNames = slices.DeleteFunc(n.portNames, func(other string) bool { return other == name })
	return g.releasePort(n, name)
}

// releasePort frees the address of a port that n.portNames no longer has, and returns its deletion.
func (g *generator) releasePort(n *network, name string) client.Operation {
	if address := g.model.FindPort(model.Latest, n.Tenant, name).IP; address.IsValid() {
		n.freeAddresses = append(n.freeAddresses, address)
	}
	return client.Operation{Type: client.OperationPortDelete, Tenant: n.Tenant, Name: name}
}

func (n *network) buildPortRegroup(name string, groups ...string) client.Operation {
	return client.Operation{Type: client.OperationPortRegroup, Tenant: n.Tenant, Name: name, Groups: append([]string{}, groups...)}
}

func (n *network) buildRulePut(rule client.Rule) client.Operation {
	rule.Network = n.Name
	return client.Operation{Type: client.OperationRulePut, Tenant: n.Tenant, Rule: &rule}
}

func (n *network) buildRuleDelete(name string) client.Operation {
	return client.Operation{Type: client.OperationRuleDelete, Tenant: n.Tenant, Name: name}
}

func (n *network) buildPeering(operationType string, peer *model.Network) client.Operation {
	return client.Operation{Type: operationType, Tenant: n.Tenant, A: n.String(), B: peer.String()}
}
