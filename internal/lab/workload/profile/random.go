package profile

import (
	"slices"

	"norvale.example/fabric/internal/lab/workload"
)

var (
	scopes     = []string{workload.ScopeController, workload.ScopeAll}
	directions = []string{workload.DirectionBoth, workload.DirectionInbound, workload.DirectionOutbound}
	// clockOffsets stay within the validity of certificates, and exceed the retention of idempotency keys.
	clockOffsets = []milliseconds{-30 * 60_000, 30 * 60_000, 24 * 60 * 60_000}
)

// generateRandomFaults draws independent fault sequences for the controller and for several hosts.
// The faults end before the last 15% of the run.
func generateRandomFaults(g *generator) {
	g.addBackground()
	g.addRevocations("revoking")
	end := g.getTime(0.85)
	for start := g.drawTime(200, 1000); start+100 < end; start += g.drawTime(200, 2000) {
		start = g.addRandomReplicaFault(start, min(start+g.drawTime(100, 3000), end))
	}
	for _, host := range g.drawHosts(min(len(g.Topology.Hosts)/2, 50)) {
		for start := g.drawTime(200, 3000); start+100 < end; start += g.drawTime(100, 3000) {
			start = g.addRandomHostFault(host, start, min(start+g.drawTime(100, 3000), end))
		}
	}
	g.addHostLifecycle(end)
}

// addRandomReplicaFault adds one fault between start and end, and returns end.
func (g *generator) addRandomReplicaFault(start, end milliseconds) milliseconds {
	selector := drawElement(g, []string{workload.ReplicaLeader, workload.ReplicaFollower})
	switch g.random.IntN(8) {
	case 0:
		g.addFault(start, workload.EventRestartAll, workload.Event{Downtime: (end - start) / 2, Disk: drawElement(g, intactDisks)})
	case 1, 2:
		// The cluster tolerates one damaged disk at a time.
		g.addFault(start, workload.EventAwaitRecovery, workload.Event{})
		alias := g.addReplicaFault(start, workload.EventReplicaDiskCopy, selector, workload.Event{})
		g.addReplicaOutage(alias, (start+end)/2, end, buildReplicaReboot(drawElement(g, damagedDisks)))
	default:
		partition := buildReplicaPartition(drawElement(g, scopes), drawElement(g, directions))
		g.addReplicaOutage(selector, start, end, drawElement(g, []outage{
			partition, partition, buildReplicaReboot(drawElement(g, intactDisks)), replicaPause, replicaDiskFull,
			g.drawClockJump(workload.EventReplicaClockJump),
		}))
	}
	return end
}

// addRandomHostFault adds one fault between start and end, and returns end.
func (g *generator) addRandomHostFault(host string, start, end milliseconds) milliseconds {
	partition := buildHostPartition(drawElement(g, scopes), drawElement(g, directions))
	reboot := buildHostReboot(drawElement(g, slices.Concat(intactDisks, damagedDisks)))
	switch g.random.IntN(12) {
	case 0:
		g.addHostFault(start, workload.EventHostReaddress, host, workload.Event{})
	case 1:
		const flapCount = 5
		flap, period := drawElement(g, []outage{partition, buildHostReboot(workload.DiskKept)}), (end-start)/flapCount
		for index := range flapCount {
			at := start + period*milliseconds(index)
			g.addHostOutage(host, at, at+period/2, flap)
		}
	default:
		g.addHostOutage(host, start, end, drawElement(g, []outage{
			partition, partition, reboot, reboot, reboot, hostPause, hostDiskFull, g.drawClockJump(workload.EventHostClockJump),
			{startType: workload.EventHostStopReading, endType: workload.EventHostResumeReading},
			{startType: workload.EventHostFence, endType: workload.EventHostUnfence},
		}))
	}
	return end
}

func (g *generator) drawClockJump(eventType string) outage {
	return outage{startType: eventType, endType: eventType, startFields: workload.Event{Offset: drawElement(g, clockOffsets)}}
}

// addHostLifecycle adds a host that joins, gets a port, is cut off, loses the port, and is fenced and
// decommissioned, all before end. No hosts may be drawn afterwards.
func (g *generator) addHostLifecycle(end milliseconds) {
	t := g.addTenant("lifecycle", fixturePlans...)
	n := t.networks[0]
	g.addPorts(t, n, nil, "resident", g.drawHost())
	g.addInitialOperation(t, n.buildRulePut(buildGroupRule("allow", "")))
	g.Topology.Hosts = append(g.Topology.Hosts, workload.Host{Name: spareHost, Rack: g.Topology.Hosts[0].Rack})
	times := make([]milliseconds, 6)
	for index := range times {
		times[index] = g.drawTime(0, end)
	}
	slices.Sort(times)
	g.addHostFault(times[0], workload.EventHostJoin, spareHost, workload.Event{})
	g.addChange(times[1], "lifecycle", n.buildPortCreate("transient", spareHost))
	g.addHostFault(times[2], workload.EventHostPartition, spareHost, workload.Event{Scope: workload.ScopeController})
	g.addChange(times[3], "lifecycle", g.buildPortDelete(n, "transient"))
	g.addChange(times[3], "lifecycle", n.buildRuleDelete("allow"))
	g.addHostFault(times[4], workload.EventHostFence, spareHost, workload.Event{})
	g.addHostFault(times[5], workload.EventHostDecommission, spareHost, workload.Event{})
}
