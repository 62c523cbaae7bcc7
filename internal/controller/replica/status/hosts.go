package status

import (
	"cmp"
	"context"
	"slices"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/enforcement/pending"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/replica"
)

const (
	// maxPortCountsPerLock hosts are read in about 0.1 ms.
	maxPortCountsPerLock = 2048

	// TakeoverDetail describes a host for which intent.HostSet.IsTakeover is true.
	TakeoverDetail = "the previous switch process never closed its stream: if the machine did not crash or restart, a clone may be running"
)

var machineFaultDetails = map[string]string{
	intent.ReasonDiverged:     "the switch has applied a change that the cluster has lost: save a backup and restore it",
	intent.ReasonDuplicate:    "two switches ran with this host's credentials and address: erase the clone, then enroll again",
	intent.ReasonUnregistered: "the machine has a certificate of this cluster but no registration: enroll it again, or decommission it",
}

// ListHosts returns a page of hosts with the states of their switches. It has no unregistered machines.
func (r *Reader) ListHosts(ctx context.Context, actor intent.Actor, page intent.Page) (result client.Page[client.HostStatus], err error) {
	hostSet := r.replica.CaptureHosts()
	hosts, next, err := hostSet.ListPage(actor, page)
	if err != nil {
		return result, err
	}
	// Both parts wait for the applier several times.
	portCounts := make(chan []int, 1)
	go func() { portCounts <- r.countHostPorts(hosts) }()
	result.Next, result.Version = next, hostSet.Version
	if result.Items, err = r.GetHostStatuses(ctx, hosts); err != nil {
		return result, err
	}
	for index, count := range <-portCounts {
		result.Items[index].PortCount = count
	}
	return result, nil
}

func (r *Reader) countHostPorts(hosts []client.Host) []int {
	counts := make([]int, 0, len(hosts))
	for chunk := range slices.Chunk(hosts, maxPortCountsPerLock) {
		r.replica.ReadLocal(func(state *intent.State) {
			for index := range chunk {
				counts = append(counts, state.CountHostPorts(chunk[index].ID))
			}
		})
	}
	return counts
}

// GetHostStatuses adds the state of its switch to each host. It fails only if ctx ends.
func (r *Reader) GetHostStatuses(ctx context.Context, hosts []client.Host) ([]client.HostStatus, error) {
	hostIDs := collection.MapSlice(hosts, func(host client.Host) uint64 { return host.ID })
	versions := r.replica.ConfirmVersions(ctx, hostIDs)
	oldest, err := r.listOldestVersions(ctx, hostIDs)
	if err != nil {
		return nil, err
	}
	hostSet, list, faultsByHost := r.replica.CaptureHosts(), r.replica.GetMachineFaults(), map[uint64][]intent.MachineFault{}
	for _, fault := range list.Faults {
		if fault.Reason != intent.ReasonUnregistered {
			faultsByHost[fault.HostID] = append(faultsByHost[fault.HostID], fault)
		}
	}
	statuses, getStream := make([]client.HostStatus, len(hosts)), r.tracker.NewStreamLookup(len(hosts))
	for index, host := range hosts {
		stream, replicaName := getStream(host.ID)
		status := &statuses[index]
		*status = client.HostStatus{
			Host: host, Connected: stream.IsConnected(), AppliedVersion: versions.GetVersion(host.ID),
			Detail: stream.GetDetail(), SoftwareVersion: stream.GetSoftwareVersion(), UnreachablePeers: stream.GetUnreachableAddresses(),
		}
		if stream.IsConnected() {
			status.Replica = cmp.Or(replicaName, r.replica.Transport().Name())
		}
		if version := oldest[index]; version.Version != 0 {
			status.PendingVersion, status.PendingMilliseconds = version.Version, time.Since(version.CommitTime).Milliseconds()
			status.Reason = stream.GetReason()
		}
		if hostSet.IsTakeover(host.ID, stream.GetProcessId()) {
			status.Detail = cmp.Or(status.Detail, TakeoverDetail)
		}
		for _, fault := range faultsByHost[host.ID] {
			describeMachineFault(list, status, fault)
		}
	}
	return statuses, nil
}

// listOldestVersions is pending.Index.ListOldestVersions with the time of every pending version.
func (r *Reader) listOldestVersions(ctx context.Context, hostIDs []uint64) ([]pending.Version, error) {
	versions, err := r.index.ListOldestVersions(ctx, hostIDs)
	if err != nil {
		return nil, err
	}
	estimator := r.newTimeEstimator()
	for index := range versions {
		if versions[index].Version != 0 {
			versions[index].CommitTime = estimator.getCommitTime(versions[index])
		}
	}
	return versions, nil
}

// A HostSummary describes all hosts and unregistered machines.
type HostSummary struct {
	// ConnectedCounts has the hosts whose switch answers each replica, by its name.
	ConnectedCounts map[string]int
	PendingCount    int
	// WithoutPrivilegedTunnelPort has, in order, the names of the hosts whose tunnel packets other switches accept from any UDP source port.
	WithoutPrivilegedTunnelPort []string
	BlockedTunnels              []client.BlockedTunnel

	oldestPendingAge time.Duration
	disconnectedIDs  []uint64 // Of the unfenced hosts that have ports.
}

// SummarizeHosts needs no quorum, and fails only if ctx ends.
func (r *Reader) SummarizeHosts(ctx context.Context) (summary HostSummary, err error) {
	hosts, list := r.replica.CaptureHosts().ListByName(), r.replica.GetMachineFaults()
	oldest, err := r.listOldestVersions(ctx, listHostIDs(hosts))
	if err != nil {
		return summary, err
	}
	names, faultyHostIDs := listFaultyMachines(list.Faults)
	summary.ConnectedCounts, summary.PendingCount = map[string]int{}, len(names)
	for _, fault := range list.Faults {
		summary.oldestPendingAge = max(summary.oldestPendingAge, time.Since(list.CommitTimes[fault]))
	}
	getStream := r.tracker.NewStreamLookup(len(hosts))
	var tunnels tunnelCollector
	for index, host := range hosts {
		if oldest[index].Version != 0 {
			summary.oldestPendingAge = max(summary.oldestPendingAge, time.Since(oldest[index].CommitTime))
			if !faultyHostIDs[host.ID] {
				summary.PendingCount++
			}
		}
		if stream, replicaName := getStream(host.ID); stream.IsConnected() {
			summary.ConnectedCounts[cmp.Or(replicaName, r.replica.Transport().Name())]++
			tunnels.addReports(host, stream)
		} else if !host.Fenced {
			summary.disconnectedIDs = append(summary.disconnectedIDs, host.ID)
		}
		if !host.HasPrivilegedTunnelPort {
			summary.WithoutPrivilegedTunnelPort = append(summary.WithoutPrivilegedTunnelPort, host.Name)
		}
	}
	summary.BlockedTunnels = tunnels.listBlocked(hosts, getStream)
	summary.disconnectedIDs = r.index.SelectSpanMembers(summary.disconnectedIDs)
	return summary, nil
}

func listHostIDs(hosts []*intent.Host) []uint64 {
	return collection.MapSlice(hosts, func(host *intent.Host) uint64 { return host.ID })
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

// ListLatencySamples returns the enforcement latency of each second of the last ten minutes.
func (r *Reader) ListLatencySamples() []client.LatencySample { return r.tracker.ListLatencySamples() }
