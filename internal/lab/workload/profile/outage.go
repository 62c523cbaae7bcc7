package profile

import "norvale.example/fabric/internal/lab/workload"

// An outage is the pair of events that start and end one fault of one node.
type outage struct {
	startType, endType     string
	startFields, endFields workload.Event
}

var (
	hostPause          = outage{startType: workload.EventHostPause, endType: workload.EventHostResume}
	hostDiskFull       = outage{startType: workload.EventHostDiskFull, endType: workload.EventHostDiskFree}
	replicaPause       = outage{startType: workload.EventReplicaPause, endType: workload.EventReplicaResume}
	replicaPlannedStop = outage{startType: workload.EventReplicaTerminate, endType: workload.EventReplicaRestart}
	replicaDiskFull    = outage{startType: workload.EventReplicaDiskFull, endType: workload.EventReplicaDiskFree}

	// A node with one of intactDisks still has everything that it synced.
	intactDisks  = []string{workload.DiskKept, workload.DiskUnsyncedLost, workload.DiskTorn}
	damagedDisks = []string{workload.DiskErased, workload.DiskBitFlipped, workload.DiskRestored}
)

func buildHostReboot(disk string) outage {
	return outage{workload.EventHostKill, workload.EventHostRestart, workload.Event{Disk: disk}, workload.Event{Disk: disk}}
}

func buildHostPartition(scope, direction string) outage {
	return outage{workload.EventHostPartition, workload.EventHostHeal, workload.Event{Scope: scope, Direction: direction}, workload.Event{Scope: scope}}
}

func buildReplicaReboot(disk string) outage {
	return outage{workload.EventReplicaKill, workload.EventReplicaRestart, workload.Event{Disk: disk}, workload.Event{Disk: disk}}
}

func buildReplicaPartition(scope, direction string) outage {
	return outage{startType: workload.EventReplicaPartition, endType: workload.EventReplicaHeal, startFields: workload.Event{Scope: scope, Direction: direction}}
}

// addHostOutage adds o. A restored disk is a copy from the start of the run.
func (g *generator) addHostOutage(host string, start, end milliseconds, o outage) {
	if o.endFields.Disk == workload.DiskRestored {
		g.addHostFault(0, workload.EventHostDiskCopy, host, workload.Event{})
	}
	g.addHostFault(start, o.startType, host, o.startFields)
	g.addHostFault(end, o.endType, host, o.endFields)
}

// addReplicaOutage adds o, and returns the alias of the replica that the selector resolves to.
func (g *generator) addReplicaOutage(selector string, start, end milliseconds, o outage) string {
	alias := g.addReplicaFault(start, o.startType, selector, o.startFields)
	o.endFields.Replica = alias
	g.addFault(end, o.endType, o.endFields)
	return alias
}

// addReplicaFault returns the alias of the replica that the selector resolves to.
func (g *generator) addReplicaFault(at milliseconds, eventType, selector string, fields workload.Event) string {
	fields.Replica, fields.Alias = selector, g.allocateName("replica")
	g.addFault(at, eventType, fields)
	return fields.Alias
}
