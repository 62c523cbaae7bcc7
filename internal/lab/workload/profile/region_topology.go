package profile

import (
	"fmt"
	"math"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/model"
	"norvale.example/fabric/internal/lab/workload"
)

// The region at scale 1.
const (
	zoneCount         = 3
	regionHostCount   = 30_000
	regionPortCount   = 1_200_000
	regionTenantCount = 100_000
	regionPeerings    = 10_000 // Attempts: a pair with overlapping CIDRs is omitted.
	regionSpokeCount  = 300
	// rackLocalShare is the share of the small networks whose ports are all in one rack. They give a few racks of real hosts
	// many networks with packets.
	rackLocalShare = 0.3
)

// A networkClass is a number of equal networks, each of its own tenant. The scale multiplies all but networkCount and ruleCount.
type networkClass struct {
	label                                         string
	networkCount, portCount, hostCount, ruleCount int
	changeRate                                    float64 // Of the whole class, in changes per second.
}

// regionClasses starts with the largest network.
var regionClasses = []networkClass{
	{"largest", 1, 64_000, 16_000, 200, 20},
	{"large", 4, 10_000, 4000, 100, 40},
	{"medium", 20, 2000, 1000, 50, 100},
	{"busy", 10, 240, 60, 50, 1000},
}

// A region builds the workloads of the region profiles.
type region struct {
	*generator
	classNetworks [][]*network // Parallel to regionClasses.
	hub           *network
	spokes        []*network
	changes       []plannedChange
}

// newRegion adds the topology, the traffic and the criteria that all region profiles share.
func newRegion(g *generator) *region {
	r := &region{generator: g}
	r.addZones()
	for _, class := range regionClasses {
		var networks []*network
		for index := range class.networkCount {
			networks = append(networks, r.addClassNetwork(fmt.Sprintf("%s-%02d", class.label, index), class))
		}
		r.classNetworks = append(r.classNetworks, networks)
	}
	r.addSelfRule(r.getLargest())
	r.hub, r.spokes = g.addHub(g.scaleCount(regionSpokeCount, 3))
	r.addSmallTenants()
	r.setTrafficAndCriteria()
	return r
}

func (r *region) getLargest() *network {
	return r.classNetworks[0][0]
}

// addZones adds the hosts. Consecutive racks are in different zones.
func (r *region) addZones() {
	hostCount := r.scaleCount(regionHostCount, 4*zoneCount)
	r.rackSize = min(hostsPerRack, hostCount/(2*zoneCount))
	for index := range hostCount {
		rackIndex := index / r.rackSize
		r.Topology.Hosts = append(r.Topology.Hosts, workload.Host{
			Name: fmt.Sprintf("host-%05d", index), Rack: fmt.Sprintf("rack-%03d", rackIndex), Zone: getZoneName(rackIndex % zoneCount),
		})
	}
	r.model = model.New(r.Topology.ListHostNames())
}

func getZoneName(index int) string {
	return fmt.Sprint("zone-", index)
}

func (r *region) addClassNetwork(tenantName string, class networkClass) *network {
	t := r.addTenant(tenantName, networkPlan{cidr: "10.0.0.0/14"})
	n, hosts := t.networks[0], r.drawHosts(r.scaleCount(class.hostCount, 2))
	n.maxHostCount = len(hosts)
	for index := range r.scaleCount(class.portCount, 2*len(hosts)) {
		host := drawElement(r.generator, hosts)
		if index < len(hosts) {
			host = hosts[index]
		}
		r.addInitialOperation(t, n.buildPortCreate(r.allocateName("port"), host, r.drawGroups()...))
	}
	r.addInitialRules(t, n, class.ruleCount)
	return n
}

// addSmallTenants adds the remaining tenants and ports. Over half of these tenants have 1 to 3 ports, and the largest about 700.
func (r *region) addSmallTenants() {
	portCount := r.scaleCount(regionPortCount, 0)
	for _, t := range r.Topology.Tenants {
		portCount -= len(t.Ports)
	}
	tenantCount := max(r.scaleCount(regionTenantCount, 0)-len(r.Topology.Tenants), 16)
	sizes := r.drawTenantSizes(tenantCount, portCount, sizeDistribution{minSize: 1, sigma: 2, maxDeviation: 3.1})
	r.addBackgroundTenants(sizes, func(index, portCount int) *tenant {
		plans := r.drawNetworkPlans(portCount, math.MaxInt)
		for index := range plans {
			plans[index].ruleCount, plans[index].isRackLocal = 5+plans[index].portCount, r.drawBool(rackLocalShare)
		}
		return r.addTenant(fmt.Sprintf("tenant-%05d", index), plans...)
	})
	r.addInitialPeerings(r.scaleCount(regionPeerings, 8))
}

// selfRuleName is the rule by which a network's default group admits itself. No change deletes it.
const selfRuleName = "self"

func (g *generator) addSelfRule(n *network) {
	g.addInitialOperation(n.tenant, n.buildRulePut(client.Rule{
		Name: selfRuleName, Direction: client.DirectionIngress, Priority: 6, Action: client.ActionAllow, TargetGroup: defaultGroup, RemoteGroup: defaultGroup,
	}))
}
