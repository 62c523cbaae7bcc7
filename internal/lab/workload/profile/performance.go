package profile

import (
	"fmt"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/model"
	"norvale.example/fabric/internal/lab/workload"
)

// labelOther marks the background changes of a profile that also has changes of its own.
const labelOther = "other"

// addBackground adds the reference fabric and its changes, without host faults.
func (g *generator) addBackground() {
	g.addFabric(1)
	g.addBackgroundChanges(labelOther)
}

func generateReference(g *generator) {
	g.addFabric(1)
	g.addBackgroundChanges("")
	g.addHostChurn()
}

func generateSlowDisks(g *generator) {
	generateReference(g)
	for _, host := range g.drawHosts(g.scaleCount(40, 1)) {
		event := workload.Event{Delay: 200}
		event.Host = host
		g.addFault(0, workload.EventHostDiskSlow, event)
	}
}

func generateCeiling(g *generator) {
	g.addFabric(5)
	g.addBackgroundChanges("")
	g.addHostChurn()
}

func (g *generator) addHostChurn() {
	g.addHostFaults(g.Topology.Hosts, 1000)
}

// addHostFaults reboots or partitions one of hosts in every interval, with at most a quarter of them faulty.
func (g *generator) addHostFaults(hosts []workload.Host, interval milliseconds) {
	recoveryTimes, eventCount := map[string]milliseconds{}, len(g.Events)
	for at := milliseconds(500); at < g.Traffic.Duration; at += interval {
		for host, recoveryTime := range recoveryTimes {
			if recoveryTime < at {
				delete(recoveryTimes, host)
			}
		}
		if len(recoveryTimes) >= len(hosts)/4 {
			continue
		}
		host := drawElement(g, hosts).Name
		for recoveryTimes[host] != 0 {
			host = drawElement(g, hosts).Name
		}
		recoveryTimes[host] = min(at+g.drawTime(1000, 8000), g.Traffic.Duration)
		g.addHostOutage(host, at, recoveryTimes[host], drawElement(g, []outage{
			buildHostReboot(workload.DiskKept), buildHostReboot(workload.DiskKept), buildHostReboot(workload.DiskErased),
			buildHostPartition(workload.ScopeController, ""), buildHostPartition(workload.ScopeController, ""),
			buildHostPartition(workload.ScopeAll, ""),
		}))
	}
	if g.OmitsHostChurn {
		g.Events = g.Events[:eventCount] // The faults were drawn so that later draws stay the same.
	}
}

// drawOwnArrivals returns the times of a profile's own changes, which are a tenth of all changes.
func (g *generator) drawOwnArrivals() []milliseconds {
	return g.drawArrivals(0, g.Traffic.Duration, g.ChangeRate/9)
}

func generateWideNetwork(g *generator) {
	g.addBackground()
	g.addHostChurn()
	wide := g.addTenant("wide", networkPlan{cidr: "10.0.0.0/16", portCount: min(g.scaleCount(10_000, 40), 50_000), ruleCount: 20}).networks[0]
	g.addSelfRule(wide)
	kinds := append(slices.Clone(portChanges), changeKind{5, (*generator).drawRuleCreate})
	for _, at := range g.drawOwnArrivals() {
		g.addRandomChange(at, "wide", wide, kinds)
	}
}

// addHub adds a network that is peered with spokeCount others, each of its own tenant.
func (g *generator) addHub(spokeCount int) (hub *network, spokes []*network) {
	hub = g.addTenant("hub", networkPlan{cidr: "10.255.0.0/20", portCount: 20, ruleCount: 20}).networks[0]
	spokes = make([]*network, spokeCount)
	for index := range spokes {
		plan := networkPlan{cidr: fmt.Sprintf("10.%d.%d.0/20", index/16, index%16*16), portCount: 5, ruleCount: 5}
		spokes[index] = g.addTenant(fmt.Sprintf("spoke-%04d", index), plan).networks[0]
		g.addInitialOperation(nil, hub.buildPeering(client.OperationPeeringCreate, spokes[index].Network))
	}
	return hub, spokes
}

func generatePeeringHub(g *generator) {
	g.addBackground()
	g.addHostChurn()
	hub, spokes := g.addHub(g.scaleCount(300, 6))
	for _, at := range g.drawOwnArrivals() {
		switch spoke := drawElement(g, spokes); {
		case g.drawBool(0.7):
			g.addRandomChange(at, "spoke", spoke, localChanges)
		case g.drawBool(0.7):
			g.addRandomChange(at, "hub", hub, localChanges)
		case slices.Contains(hub.ListPeers(model.Latest), spoke.Network):
			g.addChange(at, "hub_peering", hub.buildPeering(client.OperationPeeringDelete, spoke.Network))
		default:
			g.addChange(at, "hub_peering", hub.buildPeering(client.OperationPeeringCreate, spoke.Network))
		}
	}
}

func generateManyRules(g *generator) {
	g.addBackground()
	g.addHostChurn()
	portCount := g.scaleCount(100, 8)
	networks := []*network{
		g.addTenant("many-rules", networkPlan{cidr: "10.0.0.0/20", portCount: portCount, ruleCount: g.scaleCount(5000, 200)}).networks[0],
		g.addTenant("few-rules", networkPlan{cidr: "10.0.0.0/20", portCount: portCount, ruleCount: 50}).networks[0],
	}
	for _, at := range g.drawOwnArrivals() {
		n := drawElement(g, networks)
		g.addRandomChange(at, n.Tenant, n, ruleChanges)
	}
}

func generateBurst(g *generator) {
	g.addFabric(1)
	bursting := make([]*tenant, g.scaleCount(300, 4))
	for index := range bursting {
		bursting[index] = removeElement(g, &g.background)
	}
	g.addBackgroundChanges(labelOther)
	start := g.getTime(0.4)
	end := min(start+2000, g.Traffic.Duration)
	for index := range g.Events {
		if event := &g.Events[index]; event.Label == labelOther && start <= event.At && event.At < end {
			event.Label = "other_during_burst"
		}
	}
	for _, at := range g.drawArrivals(start, end, float64(g.scaleCount(10_000, 100))) {
		g.addRandomChange(at, "burst", drawElement(g, drawElement(g, bursting).networks), localChanges)
	}
}

// generateOrderedStream keeps the network's ports on their hosts and its rule count near the initial one, so that the cost of
// a change does not depend on the duration.
func generateOrderedStream(g *generator) {
	generateReference(g)
	const portCount, ruleCount = 15, 15
	n := g.addTenant("stream", networkPlan{cidr: "10.0.0.0/20", portCount: portCount, ruleCount: ruleCount}).networks[0]
	for _, at := range g.drawArrivals(0, g.Traffic.Duration, float64(g.scaleCount(5000, 500))) {
		kinds := []changeKind{{2, (*generator).drawRuleCreate}, {1, (*generator).drawRuleReplace}, {1, (*generator).drawPortRegroup}}
		if len(n.ListRules(model.Latest)) > ruleCount {
			kinds[0].draw = (*generator).drawRuleDelete
		}
		g.addRandomChange(at, "stream", n, kinds)
	}
}

func generateLeaderFailover(g *generator) {
	g.addBackground()
	g.addHostChurn()
	for _, share := range []float64{0.2, 0.45, 0.7} {
		g.addFault(g.getTime(share), workload.EventLeaderKill, workload.Event{Downtime: g.getTime(0.1)})
	}
	g.Criteria.MaxWriteOutage = 1000
}

func generateSilentFailure(g *generator) {
	g.addBackground()
	start := 0.08
	for _, o := range []outage{replicaPause, buildReplicaPartition(workload.ScopeAll, workload.DirectionBoth)} {
		for _, selector := range []string{workload.ReplicaLeader, workload.ReplicaFollower} {
			g.addReplicaOutage(selector, g.getTime(start), g.getTime(start+0.12), o)
			start += 0.23
		}
	}
}

func generateSilentFailures(g *generator) {
	const firstTime, duration, interval = 2000, 2500, 4900
	g.addBackground()
	outages := []outage{replicaPause, buildReplicaPartition(workload.ScopeAll, workload.DirectionBoth)}
	selectors := []string{workload.ReplicaLeader, workload.ReplicaFollower}
	for index, start := 0, milliseconds(firstTime); start+duration < g.Traffic.Duration; index, start = index+1, start+interval {
		g.addReplicaOutage(selectors[index%2], start, start+duration, outages[index/2%2])
	}
	g.Criteria.MaxLatency = 450
}

// generateRollingRestart stops the leader first, so that its successor is stopped too.
func generateRollingRestart(g *generator) {
	g.addBackground()
	var aliases []string
	for _, selector := range []string{workload.ReplicaLeader, workload.ReplicaFollower, workload.ReplicaFollower} {
		aliases = append(aliases, g.addReplicaFault(0, workload.EventReplicaSelect, selector, workload.Event{}))
	}
	for index, alias := range aliases {
		start := 0.15 + 0.27*float64(index)
		g.addFault(g.getTime(start), workload.EventAwaitRecovery, workload.Event{})
		g.addReplicaOutage(alias, g.getTime(start), g.getTime(start+0.05), replicaPlannedStop)
	}
}

// addMassPartition cuts hostCount hosts off from the controller between two shares of the run.
func (g *generator) addMassPartition(hostCount int, startShare, endShare float64) {
	for _, host := range g.drawHosts(hostCount) {
		g.addHostOutage(host, g.getTime(startShare), g.getTime(endShare), buildHostPartition(workload.ScopeController, ""))
	}
}

func generateRejoinSome(g *generator) {
	g.addBackground()
	g.addMassPartition(g.scaleCount(300, 3), 0.2, 0.6)
}

func generateRejoinAll(g *generator) {
	g.addBackground()
	g.addMassPartition(len(g.Topology.Hosts), 0.2, 0.6)
}

func generateControllerRestart(g *generator) {
	g.addBackground()
	g.addFault(g.getTime(0.4), workload.EventRestartAll, workload.Event{Downtime: g.getTime(0.04)})
	g.Criteria.MaxQuorumRecovery = 3000
}
