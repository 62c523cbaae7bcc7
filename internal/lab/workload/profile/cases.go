package profile

import (
	"fmt"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/model"
	"norvale.example/fabric/internal/lab/workload"
)

// fixturePlans are the two empty networks of a fixture tenant.
var fixturePlans = []networkPlan{{cidr: "10.0.0.0/20"}, {cidr: "10.1.0.0/20"}}

// addPorts adds ports to a network of t. namesAndHosts alternates port names and host names.
func (g *generator) addPorts(t *tenant, n *network, groups []string, namesAndHosts ...string) {
	for pair := range slices.Chunk(namesAndHosts, 2) {
		g.addInitialOperation(t, n.buildPortCreate(pair[0], pair[1], groups...))
	}
}

// addProbe adds a probe between two current ports of t for the whole run, and returns it for
// modification before the next call.
func (g *generator) addProbe(t *tenant, source, destination, initialVerdict, finalVerdict string) *workload.ProbeFlow {
	g.Traffic.ProbeFlows = append(g.Traffic.ProbeFlows, workload.ProbeFlow{
		Label:            fmt.Sprintf("%s/%s-to-%s", t.name, source, destination),
		End:              g.Traffic.Duration,
		Source:           t.name + "/" + source,
		DestinationIP:    g.model.FindPort(model.Latest, t.name, destination).IP,
		Protocol:         client.ProtocolTCP,
		SourcePort:       10_000,
		DestinationPort:  443,
		PacketsPerSecond: float64(g.scaleCount(2000, 200)),
		InitialVerdict:   initialVerdict,
		FinalVerdict:     finalVerdict,
	})
	return &g.Traffic.ProbeFlows[len(g.Traffic.ProbeFlows)-1]
}

// addRevocations adds a tenant that revokes and grants an established flow every 500 ms.
func (g *generator) addRevocations(name string) {
	t, hosts := g.addTenant(name, fixturePlans...), g.drawHosts(2)
	n := t.networks[0]
	grant := n.buildRulePut(buildGroupRule("allow", ""))
	g.addPorts(t, n, nil, "client", hosts[0], "server", hosts[1])
	g.addInitialOperation(t, grant)
	probe := g.addProbe(t, "client", "server", workload.VerdictDeliver, workload.VerdictDeliver)
	probe.PacketsPerSecond, probe.Bidirectional = 100, true
	for at := g.drawTime(100, 600); at+250 < g.Traffic.Duration; at += 500 {
		g.addChange(at, "revocation", n.buildRuleDelete("allow"))
		g.addChange(at+250, "grant", grant)
	}
}

func generateReconnectStorm(g *generator) {
	g.addBackground()
	g.addMassPartition(g.scaleCount(300, 3), 0.04, 0.84)
	// The switches redial at random times during the first second, so the resync is in progress.
	g.addFault(g.getTime(0.84)+100, workload.EventLeaderKill, workload.Event{Downtime: g.getTime(0.1)})
}

func generateMissStorm(g *generator) {
	g.addBackground()
	restart := workload.Event{Downtime: g.getTime(0.05)}
	restart.Rack = drawElement(g, g.Topology.Hosts).Rack
	g.addFault(g.getTime(0.35), workload.EventRackRestart, restart)
	g.Traffic.Phases = []workload.Phase{{
		Start: g.getTime(0.4), End: g.getTime(0.75), NewFlowsPerSecond: float64(g.scaleCount(50_000, 1000)),
		SourceRacks: []string{restart.Rack}, DestinationPorts: workload.PortsService,
	}}
	g.Criteria.MinFirstPacketDeliveryShare = 0.999
	g.Criteria.MaxPhaseMessageRatio = 1.2
	g.Criteria.MaxPhaseLatencyIncrease = 20
}

func generateStaleCache(g *generator) {
	g.addBackground()
	const clientCount = 5
	t, hosts := g.addTenant("stale-cache", fixturePlans...), g.drawHosts(1+clientCount)
	n := t.networks[0]
	g.addPorts(t, n, nil, "server", hosts[0])
	g.addInitialOperation(t, n.buildRulePut(buildGroupRule("allow", "")))
	for index, host := range hosts[1:] {
		name := fmt.Sprintf("client-%d", index)
		g.addPorts(t, n, nil, name, host)
		probe := g.addProbe(t, name, "server", workload.VerdictDeliver, workload.VerdictDrop)
		probe.FlowCount, probe.Bidirectional = min(g.scaleCount(100_000/clientCount, 100), 50_000), true
		// Each flow has three packets before the revocation and two after it.
		probe.PacketsPerSecond = float64(5*probe.FlowCount) / g.Duration.Seconds()
		g.Criteria.MinEstablishedFlowCount += probe.FlowCount
	}
	g.addChange(g.getTime(0.6), "revocation", n.buildRuleDelete("allow"))
}

func generateAtomicity(g *generator) {
	g.addBackground()
	// One policy denies at egress and the other at ingress. A mix allows both.
	g.addAlternation("both-deny", workload.VerdictDrop, func(t *tenant, policy int) []client.Operation {
		actions := []string{client.ActionAllow, client.ActionDeny}
		return []client.Operation{
			t.networks[0].buildRulePut(buildRule("egress", client.DirectionEgress, actions[policy])),
			t.networks[0].buildRulePut(buildRule("ingress", client.DirectionIngress, actions[1-policy])),
			t.networks[1].buildRulePut(buildRule("peer-ingress", client.DirectionIngress, actions[1-policy])),
		}
	})
	// Each policy allows the group that it puts the destinations in. A mix allows an empty group.
	g.addAlternation("both-allow", workload.VerdictDeliver, func(t *tenant, policy int) []client.Operation {
		var operations []client.Operation
		for _, n := range t.networks {
			rule := buildGroupRule("allow-"+n.Name, "")
			rule.TargetGroup = groupNames[policy]
			operations = append(operations, n.buildRulePut(rule))
			for _, name := range n.portNames {
				operations = append(operations, n.buildPortRegroup(name, groupNames[policy]))
			}
		}
		return operations
	})
	g.addRemoteNetworkChanges()
	g.Criteria.NoProbeLoss = true
}

// addRemoteNetworkChanges adds a tenant whose one rule admits each of three networks in turn, or one group of it.
func (g *generator) addRemoteNetworkChanges() {
	t, hosts := g.addTenant("remote-network", append([]networkPlan{{cidr: "10.2.0.0/20"}}, fixturePlans...)...), g.drawHosts(2)
	hub := t.networks[0]
	g.addPorts(t, hub, nil, "server", hosts[0])
	for _, n := range t.networks {
		g.addPorts(t, n, groupNames[:1], "member-"+n.Name, hosts[1])
		g.addPorts(t, n, nil, "other-"+n.Name, hosts[0])
		if n != hub {
			g.addInitialOperation(t, hub.buildPeering(client.OperationPeeringCreate, n.Network))
		}
		g.addProbe(t, "member-"+n.Name, "server", "", "").PacketsPerSecond = 100
		g.addProbe(t, "other-"+n.Name, "server", "", "").PacketsPerSecond = 100
	}
	for index, at := range g.drawArrivals(0, g.Traffic.Duration, 5) {
		operation := hub.buildRulePut(buildGroupRule("allow", []string{"", groupNames[0]}[index%2]))
		operation.RemoteNetworkName = t.networks[index%len(t.networks)].Name
		g.addChange(at, "remote-network", operation)
	}
}

// addAlternation adds a tenant whose transactions alternate between policies 0 and 1, with probes
// within a switch, between switches and between peered networks. Its ports start in groupNames[0].
func (g *generator) addAlternation(name, verdict string, buildPolicy func(t *tenant, policy int) []client.Operation) {
	t, hosts := g.addTenant(name, fixturePlans...), g.drawHosts(2)
	g.addPorts(t, t.networks[0], groupNames[:1], "source", hosts[0], "local", hosts[0], "remote", hosts[1])
	g.addPorts(t, t.networks[1], groupNames[:1], "local-peer", hosts[0], "remote-peer", hosts[1])
	g.addInitialOperation(t, t.networks[0].buildPeering(client.OperationPeeringCreate, t.networks[1].Network))
	for _, operation := range buildPolicy(t, 0) {
		if operation.Rule != nil {
			g.addInitialOperation(t, operation)
		}
	}
	for _, destination := range []string{"local", "remote", "local-peer", "remote-peer"} {
		g.addProbe(t, "source", destination, verdict, verdict)
	}
	for index, at := range g.drawArrivals(0, g.Traffic.Duration, 40) {
		g.addChange(at, name, buildPolicy(t, (index+1)%2)...)
	}
}

func generateReuse(g *generator) {
	g.addBackground()
	hosts, at := g.drawHosts(3), g.getTime(0.35)
	senderHost, receiverHost, otherHost := hosts[0], hosts[1], hosts[2]
	g.addHostOutage(senderHost, g.getTime(0.15), g.getTime(0.7), buildHostPartition(workload.ScopeController, ""))
	allow := buildGroupRule("allow", defaultGroup)
	addFixture := func(name, finalVerdict string) (*tenant, *network) {
		t := g.addTenant(name, fixturePlans...)
		g.addPorts(t, t.networks[0], []string{defaultGroup}, "sender", senderHost, "receiver", receiverHost)
		g.addInitialOperation(t, t.networks[0].buildRulePut(allow))
		g.addProbe(t, "sender", "receiver", workload.VerdictDeliver, finalVerdict)
		return t, t.networks[0]
	}

	// In all three cases the new owner has the old owner's addresses and rules, so only the port ids
	// in the tunnel header keep the stale sender's packets from it.
	_, n := addFixture("address-reuse", workload.VerdictDeliver)
	g.addChange(at, "reuse", g.buildPortDelete(n, "receiver"))
	g.addChange(at, "reuse", n.buildPortCreate("new-owner", receiverHost, defaultGroup))

	_, n = addFixture("member-reuse", workload.VerdictDrop)
	g.addChange(at, "reuse", g.buildPortDelete(n, "sender"))
	g.addChange(at, "reuse", n.buildPortCreate("new-owner", senderHost, defaultGroup))

	t, _ := addFixture("name-reuse", workload.VerdictDrop)
	creation := buildTenantCreate(t.name, fixturePlans)
	g.addChange(at, "reuse", client.Operation{Type: client.OperationTenantDelete, Tenant: t.name})
	g.addChange(at, "reuse", creation)
	g.attachNetworks(t, creation)
	n = t.networks[0]
	g.addChange(at, "reuse", n.buildRulePut(allow), n.buildPortCreate("sender", otherHost, defaultGroup), n.buildPortCreate("receiver", receiverHost, defaultGroup))
}

// addDirectedWrites adds changes, each of its own tenant, whose first attempts go to one replica
// between two shares of the run.
func (g *generator) addDirectedWrites(alias string, startShare, endShare float64) {
	const writeCount = 5
	for index := range writeCount {
		at := g.getTime(startShare + (endShare-startShare)*float64(index+1)/(writeCount+1))
		g.addChange(at, "minority", buildTenantCreate(g.allocateName("minority"), fixturePlans))
		g.Events[len(g.Events)-1].Replica = alias
	}
	g.Criteria.MinMinorityAttemptCount += writeCount
}

func generatePartitions(g *generator) {
	g.addBackground()
	for index := range g.scaleCount(20, 2) {
		g.addRevocations(fmt.Sprintf("revoking-%d", index))
	}
	steps := []struct {
		selector string
		outage
	}{
		{workload.ReplicaLeader, buildReplicaPartition(workload.ScopeController, workload.DirectionBoth)},
		{workload.ReplicaLeader, buildReplicaReboot(workload.DiskKept)},
		{workload.ReplicaFollower, replicaPause},
		{workload.ReplicaFollower, buildReplicaPartition(workload.ScopeController, workload.DirectionBoth)},
		{workload.ReplicaLeader, replicaPause},
		{workload.ReplicaLeader, buildReplicaPartition(workload.ScopeController, workload.DirectionInbound)},
		{workload.ReplicaFollower, buildReplicaPartition(workload.ScopeAll, workload.DirectionOutbound)},
	}
	for index, step := range steps {
		start := 0.04 + 0.135*float64(index)
		alias := g.addReplicaOutage(step.selector, g.getTime(start), g.getTime(start+0.07), step.outage)
		if step.startType == workload.EventReplicaPartition {
			g.addDirectedWrites(alias, start, start+0.07)
		}
	}
	g.Criteria.MaxWriteOutage = 1000
}

func generateDisks(g *generator) {
	g.addBackground()
	g.addRevocations("revoking")
	g.addLossOfOneCopy(0.02, workload.DiskErased)
	g.addLossOfOneCopy(0.36, workload.DiskRestored)

	// Two replicas with intact disks restart without the third.
	g.addFault(g.getTime(0.7), workload.EventAwaitRecovery, workload.Event{})
	leader := g.addReplicaFault(g.getTime(0.7), workload.EventReplicaSelect, workload.ReplicaLeader, workload.Event{})
	follower := g.addReplicaFault(g.getTime(0.7), workload.EventReplicaSelect, workload.ReplicaFollower, workload.Event{})
	g.addReplicaOutage(workload.ReplicaFollower, g.getTime(0.7), g.getTime(0.9), buildReplicaReboot(workload.DiskKept))
	g.addReplicaOutage(leader, g.getTime(0.72), g.getTime(0.74), buildReplicaReboot(workload.DiskUnsyncedLost))
	g.addReplicaOutage(follower, g.getTime(0.72), g.getTime(0.74), buildReplicaReboot(workload.DiskTorn))
	g.Criteria.MaxQuorumRecovery = 3000

	// Switches restart while there is no quorum, when a stored table is all that they can forward by,
	// and again while there is one.
	outages := []outage{hostDiskFull}
	for _, disk := range slices.Concat(intactDisks, damagedDisks) {
		outages = append(outages, buildHostReboot(disk))
	}
	for index, host := range g.drawHosts(g.scaleCount(10*len(outages), len(outages))) {
		g.addHostOutage(host, g.getTime(0.1), g.getTime(0.13), outages[index%len(outages)])
		g.addHostOutage(host, g.getTime(0.84), g.getTime(0.87), outages[index%len(outages)])
	}
}

// addLossOfOneCopy commits changes on only two replicas and kills both. One returns with the given
// disk and meets the replica that lacks the changes. The other holder returns later.
func (g *generator) addLossOfOneCopy(startShare float64, disk string) {
	getTime := func(offsetShare float64) milliseconds { return g.getTime(startShare + offsetShare) }
	g.addFault(getTime(0), workload.EventAwaitRecovery, workload.Event{})
	holder := g.addReplicaFault(getTime(0), workload.EventReplicaSelect, workload.ReplicaLeader, workload.Event{})
	damaged := g.addReplicaFault(getTime(0), workload.EventReplicaDiskCopy, workload.ReplicaFollower, workload.Event{})
	lagging := g.addReplicaFault(getTime(0), workload.EventReplicaSelect, workload.ReplicaFollower, workload.Event{})
	g.addReplicaOutage(lagging, getTime(0.04), getTime(0.1), buildReplicaReboot(workload.DiskKept))
	g.addReplicaOutage(holder, getTime(0.08), getTime(0.18), buildReplicaReboot(workload.DiskKept))
	g.addReplicaOutage(damaged, getTime(0.08), getTime(0.1), buildReplicaReboot(disk))
	g.addDirectedWrites(lagging, startShare+0.1, startShare+0.18)
}
