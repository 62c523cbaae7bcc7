package replica

import (
	"cmp"
	"context"
	"slices"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/intent"
)

const (
	maxPendingChangeCount = 100
	maxPendingHostNames   = 10

	takeoverDetail = "the previous switch process never closed its stream: if the machine did not crash or restart, a clone may be running"
)

var verdictDetails = map[string]string{
	intent.ReasonDiverged:     "the switch has applied a change that the cluster has lost: save a backup and restore it",
	intent.ReasonDuplicate:    "two switches ran with this host's credentials and address: erase the clone, then enroll again",
	intent.ReasonUnregistered: "the machine has a certificate of this cluster but no registration: enroll it again, or decommission it",
}

// GetHostStatuses adds the state of its switch to each host.
func (r *Replica) GetHostStatuses(ctx context.Context, hosts []client.Host) []client.HostStatus {
	hostIDs := make([]uint64, len(hosts))
	for i := range hosts {
		hostIDs[i] = hosts[i].ID
	}
	versions := r.confirmVersions(ctx, hostIDs)
	statuses, processIDs := make([]client.HostStatus, len(hosts)), make([]uint64, len(hosts))
	for i, host := range hosts {
		stream, replicaName := r.tracker.GetStream(host.ID)
		pendingVersion, age := r.tracker.GetOldestPending(host.ID)
		processIDs[i] = stream.GetProcessId()
		statuses[i] = client.HostStatus{
			Host: host, Connected: stream.IsConnected(), AppliedVersion: versions.getVersion(host.ID),
			PendingVersion: pendingVersion, PendingMilliseconds: age.Milliseconds(),
			Detail: stream.GetDetail(), SoftwareVersion: stream.GetSoftwareVersion(),
		}
		if stream.IsConnected() {
			statuses[i].Replica = cmp.Or(replicaName, r.transport.Name())
		}
		if pendingVersion != 0 {
			statuses[i].Reason = stream.GetReason()
		}
	}
	r.ReadLocal(func(state *intent.State) {
		for i := range statuses {
			if state.IsTakeover(hostIDs[i], processIDs[i]) {
				statuses[i].Detail = cmp.Or(statuses[i].Detail, takeoverDetail)
			}
		}
	})
	list := r.machines.published.Load()
	for _, verdict := range list.verdicts {
		if index := slices.Index(hostIDs, verdict.HostID); index >= 0 && verdict.Reason != intent.ReasonUnregistered {
			list.describeVerdict(&statuses[index], verdict)
		}
	}
	return statuses
}

func (l *verdictList) describeVerdict(status *client.HostStatus, verdict intent.Verdict) {
	status.Reason, status.Detail = verdict.Reason, verdictDetails[verdict.Reason]
	if status.PendingVersion == 0 || status.PendingVersion > verdict.Version {
		status.PendingVersion, status.PendingMilliseconds = verdict.Version, time.Since(l.applyTimes[verdict]).Milliseconds()
	}
}

// ListUnregisteredMachines describes each unregistered machine as a fenced host, because no switch accepts its packets.
func (r *Replica) ListUnregisteredMachines() (statuses []client.HostStatus) {
	list := r.machines.published.Load()
	for _, verdict := range list.verdicts {
		if verdict.Reason == intent.ReasonUnregistered {
			status := client.HostStatus{Host: client.Host{
				Name: verdict.HostName, TunnelAddress: verdict.TunnelAddress.String(), Fenced: true,
				ID: verdict.HostID, Version: verdict.Version,
			}}
			list.describeVerdict(&status, verdict)
			statuses = append(statuses, status)
		}
	}
	return statuses
}

// ListPendingChanges returns the oldest versions that are pending on some machine. A verdict, which can keep every
// version pending, adds the version at which it was committed.
func (r *Replica) ListPendingChanges() []client.PendingChange {
	tracked, list := r.tracker.ListPendingChanges(maxPendingChangeCount), r.machines.published.Load()
	for _, verdict := range list.verdicts {
		if !slices.ContainsFunc(tracked, func(change enforcement.PendingChange) bool { return change.Version == verdict.Version }) {
			tracked = append(tracked, enforcement.PendingChange{Version: verdict.Version, Age: time.Since(list.applyTimes[verdict])})
		}
	}
	slices.SortFunc(tracked, func(a, b enforcement.PendingChange) int { return cmp.Compare(a.Version, b.Version) })
	changes := make([]client.PendingChange, min(len(tracked), maxPendingChangeCount))
	r.ReadLocal(func(state *intent.State) {
		for i := range changes {
			changes[i] = list.describeChange(state, tracked[i])
		}
	})
	return changes
}

func (l *verdictList) describeChange(state *intent.State, tracked enforcement.PendingChange) client.PendingChange {
	var names []string
	for _, verdict := range l.verdicts {
		_, isTracked := slices.BinarySearch(tracked.HostIDs, verdict.HostID)
		isAffected := verdict.Reason != intent.ReasonDuplicate || verdict.Version == tracked.Version
		if verdict.Reason == intent.ReasonUnregistered || isAffected && !isTracked {
			names = append(names, verdict.HostName)
		}
	}
	hostCount := len(names) + len(tracked.HostIDs)
	for _, hostID := range tracked.HostIDs[:min(len(tracked.HostIDs), maxPendingHostNames)] {
		if host := state.GetHostByID(hostID); host != nil {
			names = append(names, host.Name)
		}
	}
	return client.PendingChange{
		Version: tracked.Version, AgeMilliseconds: tracked.Age.Milliseconds(),
		PendingHostCount: hostCount, PendingHosts: names[:min(len(names), maxPendingHostNames)],
	}
}

// ListLatencySamples returns the enforcement latency of each second of the last ten minutes.
func (r *Replica) ListLatencySamples() []client.LatencySample { return r.tracker.ListLatencySamples() }
