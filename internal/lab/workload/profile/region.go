package profile

import (
	"cmp"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/model"
	"norvale.example/fabric/internal/lab/workload"
)

// Rates of the region at scale 1, per second.
const (
	regionChangeRate    = 5000
	regionBurstRate     = 20_000
	regionScaleOutRate  = 1000
	regionMoveRate      = 2500
	regionHubRate       = 2
	regionSpokeRate     = 38
	regionHostFaultRate = 2
	regionPacketRate    = 20_000
	// regionOverloadRate is twice the rate of commits that the controller is designed for.
	regionOverloadRate = 60_000
)

// A plannedChange is drawn after all earlier ones, because it must be valid in the state that they leave.
type plannedChange struct {
	at  milliseconds
	add func(at milliseconds)
}

func (r *region) planChanges(interval workload.Period, ratePerSecond float64, add func(at milliseconds)) {
	for _, at := range r.drawArrivals(interval.Start, interval.End, ratePerSecond) {
		r.changes = append(r.changes, plannedChange{at, add})
	}
}

// planAction runs action between the changes before and after the given time.
func (r *region) planAction(at milliseconds, action func()) {
	r.changes = append(r.changes, plannedChange{at, func(milliseconds) { action() }})
}

// addChanges adds the steady changes, and those planned before the call. ChangeRate multiplies all steady rates alike.
func (r *region) addChanges() {
	wholeRun, remainingRate := workload.Period{End: r.Traffic.Duration}, r.ChangeRate
	planClass := func(label string, networks []*network, ratePerSecond float64) {
		ratePerSecond *= r.ChangeRate / regionChangeRate
		remainingRate -= ratePerSecond
		r.planChanges(wholeRun, ratePerSecond, func(at milliseconds) {
			r.addRandomChange(at, label, drawElement(r.generator, networks), localChanges)
		})
	}
	for index, class := range regionClasses {
		planClass(class.label, r.classNetworks[index], class.changeRate)
	}
	planClass("hub", []*network{r.hub}, regionHubRate)
	planClass("spoke", r.spokes, regionSpokeRate)
	r.planChanges(wholeRun, remainingRate, r.newBackgroundSource(labelOther, remainingRate))

	slices.SortStableFunc(r.changes, func(a, b plannedChange) int { return cmp.Compare(a.at, b.at) })
	// The capacity includes the faults, which follow.
	r.Events = slices.Grow(r.Events, len(r.changes)+2*len(r.Topology.Hosts)+int(r.Traffic.Duration/100))
	for _, change := range r.changes {
		change.add(change.at)
	}
}

// setTrafficAndCriteria sets the recovery bounds. The packet rate is not scaled up, because only the real hosts carry packets.
func (r *region) setTrafficAndCriteria() {
	packetRate := min(r.scaleCount(4*regionPacketRate, 500), regionPacketRate)
	r.Traffic.PacketsPerSecond = cmp.Or(r.PacketRate, float64(packetRate))
	r.Traffic.ActiveFlowCount, r.Traffic.NewFlowsPerSecond = 2*packetRate, float64(packetRate)/20
	r.Traffic.StatusReadInterval = min(5000, r.getTime(0.25))
	r.Criteria.MaxLatencyWithQuorum, r.Criteria.MaxStatusRead = 2000, 1000
	r.Criteria.MaxWriteOutage, r.Criteria.MaxSilentWriteOutage, r.Criteria.MaxQuorumRecovery = 1000, 1000, 10_000
}

// addChurn adds the steady host faults, on the hosts that isEligible accepts.
func (r *region) addChurn(isEligible func(workload.Host) bool) {
	hosts := slices.DeleteFunc(slices.Clone(r.Topology.Hosts), func(host workload.Host) bool { return !isEligible(host) })
	r.addHostFaults(hosts, milliseconds(min(1000/(regionHostFaultRate*r.Scale), 2000)))
}

func isAnyHost(workload.Host) bool { return true }

// setPeak marks and returns the period between two shares of the run.
func (r *region) setPeak(startShare, endShare float64) workload.Period {
	r.Traffic.Peak = workload.Period{Start: r.getTime(startShare), End: r.getTime(endShare)}
	return r.Traffic.Peak
}

func generateRegion(g *generator) {
	r := newRegion(g)
	r.addChanges()
	r.addChurn(isAnyHost)
	r.Criteria.NoElections = true
}

// generateRegionScaleOut puts the new ports on any host, so that about a third of them add a host to the span.
func generateRegionScaleOut(g *generator) {
	r := newRegion(g)
	n, peak := r.getLargest(), r.setPeak(0.25, 0.75)
	r.planAction(peak.Start, func() { n.maxHostCount = 0 })
	r.planChanges(peak, regionScaleOutRate*g.Scale, func(at milliseconds) {
		g.addChange(at, "scale_out", n.buildPortCreate(g.allocateName("port"), g.drawPlacement(n), g.drawGroups()...))
	})
	r.planAction(peak.End, func() { n.maxHostCount = n.CountHosts() })
	r.addChanges()
	r.addChurn(isAnyHost)
	r.Criteria.NoElections, r.Criteria.NoRefusedAttempts = true, true
}

// generateRegionBurst raises the total rate with changes that are uniform over the small tenants.
func generateRegionBurst(g *generator) {
	r := newRegion(g)
	r.planChanges(r.setPeak(1.0/3, 2.0/3), g.ChangeRate*(regionBurstRate/regionChangeRate-1), func(at milliseconds) {
		t := drawElement(g, g.background)
		for len(t.networks) == 0 {
			t = drawElement(g, g.background)
		}
		g.addRandomChange(at, "burst", drawElement(g, t.networks), localChanges)
	})
	r.addChanges()
	r.addChurn(isAnyHost)
	r.Criteria.NoElections = true
}

// generateRegionZoneLoss has an outage of 180 s and an evacuation of 40 s in its default duration of 220 s.
func generateRegionZoneLoss(g *generator) {
	r := newRegion(g)
	zone, start, end := getZoneName(g.random.IntN(zoneCount)), g.getTime(10.0/220), g.getTime(190.0/220)
	r.planAction(start, func() { g.lostZone = zone })
	r.planChanges(r.setPeak(20.0/220, 60.0/220), regionMoveRate*g.Scale, r.newEvacuationSource(zone))
	r.planAction(end, func() { g.lostZone = "" })
	r.addChanges()
	r.addChurn(func(host workload.Host) bool { return host.Zone != zone })
	g.addReplicaOutage(workload.ReplicaLeader, start, end, buildReplicaReboot(workload.DiskKept))
	g.addReplicaOutage(workload.ReplicaZoneRelays, start, end, buildReplicaReboot(workload.DiskKept))
	for _, host := range g.Topology.Hosts {
		if host.Zone == zone {
			g.addHostOutage(host.Name, start, end, buildHostReboot(workload.DiskKept))
		}
	}
	r.Criteria.MaxResyncRatio = 2
}

// newEvacuationSource returns a function that moves one random port of the topology out of zone, while there is one.
func (r *region) newEvacuationSource(zone string) func(at milliseconds) {
	type candidate struct {
		network *network
		port    *model.Port
	}
	isInZone := func(port *model.Port) bool {
		state := port.GetState(model.Latest)
		return state != nil && r.Topology.Hosts[state.Host].Zone == zone
	}
	networks := slices.Concat(slices.Concat(r.classNetworks...), r.spokes, []*network{r.hub})
	for _, t := range r.background {
		networks = append(networks, t.networks...)
	}
	var candidates []candidate
	for _, n := range networks {
		for _, port := range n.ListPorts(model.Latest) {
			if isInZone(port) {
				candidates = append(candidates, candidate{n, port})
			}
		}
	}
	r.random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	return func(at milliseconds) {
		index := slices.IndexFunc(candidates, func(c candidate) bool { return isInZone(c.port) })
		if index < 0 {
			return
		}
		c := candidates[index]
		candidates = candidates[index+1:]
		r.addChange(at, "evacuation", client.Operation{
			Type: client.OperationPortMove, Tenant: c.network.Tenant, Name: c.port.Name, Host: r.drawPlacement(c.network),
		})
	}
}

// generateRegionColdStart has no other host fault, because the restart includes every host.
func generateRegionColdStart(g *generator) {
	r := newRegion(g)
	r.addChanges()
	start, end := g.getTime(0.2), g.getTime(0.25)
	g.addFault(start, workload.EventRestartAll, workload.Event{Downtime: end - start})
	for index, host := range g.drawHosts(len(g.Topology.Hosts)) {
		disk := workload.DiskKept
		if index%10 == 0 {
			disk = workload.DiskErased
		}
		g.addHostOutage(host, start, end, buildHostReboot(disk))
	}
	r.Criteria.MaxHandshakeCount = 3
}

// generateRegionReplicaFaults has nine faults of 5 s, one every 20 s, in its default duration of 185 s.
func generateRegionReplicaFaults(g *generator) {
	r := newRegion(g)
	r.addChanges()
	r.addChurn(isAnyHost)
	start := 5.0 / 185
	for _, o := range []outage{replicaPause, buildReplicaReboot(workload.DiskKept), buildReplicaPartition(workload.ScopeAll, workload.DirectionBoth)} {
		for _, selector := range []string{workload.ReplicaFollower, workload.ReplicaLeader, workload.ReplicaRelay} {
			g.addFault(g.getTime(start), workload.EventAwaitRecovery, workload.Event{})
			g.addReplicaOutage(selector, g.getTime(start), g.getTime(start+5.0/185), o)
			start += 20.0 / 185
		}
	}
	r.Criteria.MaxFaultResyncCount = 2
}

// generateRegionOverload offers ChangeRate as unrecorded changes beside the region's own, during the first half of the run.
// The time bounds apply from 10 s after that. It has no host faults, whose catch-up bound an overload may break.
func generateRegionOverload(g *generator) {
	offeredRate := g.ChangeRate
	g.ChangeRate = float64(g.scaleCount(regionChangeRate, minChangeRate))
	r := newRegion(g)
	r.addChanges()
	g.addUnrecordedChanges(offeredRate, 60, 0.5)
	r.Criteria.BoundsStart = min(r.setPeak(0, 0.5).End+10_000, g.getTime(0.9))
	r.Criteria.NoElections = true
}

// generateRegionFewDescriptors lowers the limit while the hosts are down, so that no replica has more descriptors open.
// The time bounds apply from 10 s after the limit is lifted.
func generateRegionFewDescriptors(g *generator) {
	const ownDescriptorCount, hostsPerDescriptor = 200, 6 // Of each of three replicas.
	r := newRegion(g)
	r.addChanges()
	peak := r.setPeak(0.1, 0.5)
	for _, host := range g.Topology.Hosts {
		g.addHostOutage(host.Name, g.getTime(0.05), peak.Start, buildHostReboot(workload.DiskKept))
	}
	descriptorCount := ownDescriptorCount + len(g.Topology.Hosts)/hostsPerDescriptor
	g.addFault(g.getTime(0.09), workload.EventLimitDescriptors, workload.Event{DescriptorCount: descriptorCount})
	g.addFault(peak.End, workload.EventLimitDescriptors, workload.Event{})
	r.Criteria.BoundsStart = min(peak.End+10_000, g.getTime(0.9))
	r.Criteria.NoElections = true
}
