package status

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/replica"
)

const (
	// MaxPendingChangeCount bounds the result of ListPendingChanges.
	MaxPendingChangeCount = 100
	maxPendingHostNames   = 10

	// TakeoverDetail describes a host for which intent.State.IsTakeover is true.
	TakeoverDetail = "the previous switch process never closed its stream: if the machine did not crash or restart, a clone may be running"
)

var machineFaultDetails = map[string]string{
	intent.ReasonDiverged:     "the switch has applied a change that the cluster has lost: save a backup and restore it",
	intent.ReasonDuplicate:    "two switches ran with this host's credentials and address: erase the clone, then enroll again",
	intent.ReasonUnregistered: "the machine has a certificate of this cluster but no registration: enroll it again, or decommission it",
}

// GetHostStatuses adds the state of its switch to each host.
func (r *Reader) GetHostStatuses(ctx context.Context, hosts []client.Host) []client.HostStatus {
	hostIDs := make([]uint64, len(hosts))
	for i := range hosts {
		hostIDs[i] = hosts[i].ID
	}
	versions := r.replica.ConfirmVersions(ctx, hostIDs)
	statuses, processIDs := make([]client.HostStatus, len(hosts)), make([]uint64, len(hosts))
	oldestByHost := r.pending.getOldestByHost()
	for i, host := range hosts {
		stream, replicaName := r.tracker.GetStream(host.ID)
		processIDs[i] = stream.GetProcessId()
		statuses[i] = client.HostStatus{
			Host: host, Connected: stream.IsConnected(), AppliedVersion: versions.GetVersion(host.ID),
			Detail: stream.GetDetail(), SoftwareVersion: stream.GetSoftwareVersion(),
		}
		if stream.IsConnected() {
			statuses[i].Replica = cmp.Or(replicaName, r.replica.Transport().Name())
		}
		if oldest := oldestByHost[host.ID]; oldest != nil {
			statuses[i].PendingVersion, statuses[i].PendingMilliseconds = oldest.version, time.Since(oldest.commitTime).Milliseconds()
			statuses[i].Reason = stream.GetReason()
		}
	}
	r.replica.ReadLocal(func(state *intent.State) {
		for i := range statuses {
			if state.IsTakeover(hostIDs[i], processIDs[i]) {
				statuses[i].Detail = cmp.Or(statuses[i].Detail, TakeoverDetail)
			}
		}
	})
	list := r.replica.GetMachineFaults()
	for _, fault := range list.Faults {
		if index := slices.Index(hostIDs, fault.HostID); index >= 0 && fault.Reason != intent.ReasonUnregistered {
			describeMachineFault(list, &statuses[index], fault)
		}
	}
	return statuses
}

func describeMachineFault(list *replica.MachineFaultList, status *client.HostStatus, fault intent.MachineFault) {
	status.Reason, status.Detail = fault.Reason, machineFaultDetails[fault.Reason]
	if status.PendingVersion == 0 || status.PendingVersion > fault.Version {
		status.PendingVersion, status.PendingMilliseconds = fault.Version, time.Since(list.CommitTimes[fault]).Milliseconds()
	}
}

// ListUnregisteredMachines describes each unregistered machine as a host.
func (r *Reader) ListUnregisteredMachines() (statuses []client.HostStatus) {
	list := r.replica.GetMachineFaults()
	for _, fault := range list.Faults {
		if fault.Reason == intent.ReasonUnregistered {
			status := client.HostStatus{Host: client.Host{
				Name: fault.HostName, TunnelAddress: fault.TunnelAddress.String(),
				ID: fault.HostID, Version: fault.Version,
			}}
			r.replica.ReadLocal(func(state *intent.State) { status.Fenced = state.IsMachineFenced(fault) })
			describeMachineFault(list, &status, fault)
			statuses = append(statuses, status)
		}
	}
	return statuses
}

// ListPendingChanges returns the oldest versions that are pending on some machine. A machine fault also adds its own version.
func (r *Reader) ListPendingChanges() []client.PendingChange {
	list := r.replica.GetMachineFaults()
	versions := r.pending.listOldest(list)
	for _, fault := range list.Faults {
		versions = append(versions, &pendingVersion{version: fault.Version, commitTime: list.CommitTimes[fault]})
	}
	versions = mergeVersions(versions)
	changes := make([]client.PendingChange, min(len(versions), MaxPendingChangeCount))
	for i := range changes {
		r.replica.ReadLocal(func(state *intent.State) { changes[i] = describeChange(list, state, versions[i]) })
	}
	return changes
}

func describeChange(list *replica.MachineFaultList, state *intent.State, pending *pendingVersion) client.PendingChange {
	var requirements []intent.Requirement
	if len(list.Faults) > 0 {
		requirements, _ = state.ListRequirements(pending.version) // A version that a restore discarded has none.
	}
	faults := selectMachineFaults(list, EnforcementQuery{}, requirements)
	for _, fault := range list.Faults {
		if fault.Version == pending.version {
			faults = append(faults, fault)
		}
	}
	names, listedHostIDs := listFaultyMachines(faults)
	for _, requirement := range pending.unsatisfied {
		if host := state.GetHostByID(requirement.HostID); host != nil && !listedHostIDs[host.ID] {
			names = append(names, host.Name)
		}
	}
	return client.PendingChange{
		Version: pending.version, AgeMilliseconds: time.Since(pending.commitTime).Milliseconds(),
		PendingHostCount: len(names), PendingHosts: names[:min(len(names), maxPendingHostNames)],
	}
}

// listFaultyMachines returns one name for each machine of faults, and the ids of those that are registered hosts.
func listFaultyMachines(faults []intent.MachineFault) (names []string, hostIDs map[uint64]bool) {
	listed, hostIDs := map[intent.Machine]bool{}, map[uint64]bool{}
	for _, fault := range faults {
		if fault.Reason != intent.ReasonUnregistered {
			hostIDs[fault.HostID] = true
		}
		if !listed[fault.Machine] {
			listed[fault.Machine], names = true, append(names, fault.HostName)
		}
	}
	return names, hostIDs
}

func (r *Reader) registerPendingMetrics(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fabric_pending_hosts", Help: "Hosts on which a version is pending.",
	}, r.countPendingHosts)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fabric_oldest_pending_seconds", Help: "Age of the oldest version that is pending on some host.",
	}, r.getOldestPendingSeconds)
}

func (r *Reader) countPendingHosts() float64 {
	names, listedHostIDs := listFaultyMachines(r.replica.GetMachineFaults().Faults)
	hostCount := len(names)
	for hostID := range r.pending.getOldestByHost() {
		if !listedHostIDs[hostID] {
			hostCount++
		}
	}
	return float64(hostCount)
}

// getOldestPendingSeconds is 0 until a starting replica is current. It has no acknowledgments yet, and would raise an alert.
func (r *Reader) getOldestPendingSeconds() float64 {
	if r.replica.Consensus().GetConfirmedTime().IsZero() {
		return 0
	}
	var maxAge time.Duration
	for _, oldest := range r.pending.getOldestByHost() {
		maxAge = max(maxAge, time.Since(oldest.commitTime))
	}
	list := r.replica.GetMachineFaults()
	for _, fault := range list.Faults {
		maxAge = max(maxAge, time.Since(list.CommitTimes[fault]))
	}
	return maxAge.Seconds()
}

// ListLatencySamples returns the enforcement latency of each second of the last ten minutes.
func (r *Reader) ListLatencySamples() []client.LatencySample { return r.tracker.ListLatencySamples() }
