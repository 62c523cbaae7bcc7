package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
)

const (
	maxPendingChangeCount = 100
	maxPendingHostNames   = 10
)

// ErrUnknownHost means that no registered host has the given name.
var ErrUnknownHost = errors.New("unknown host")

// An EnforcementQuery asks where a version is pending.
type EnforcementQuery struct {
	Version uint64
	// Host, if not empty, restricts the answer to one host.
	Host string
	// Wait is the longest time to wait for the version to be enforced.
	Wait time.Duration
}

// WaitForEnforcement returns the affected hosts that are not known to have applied a version. For
// a version that this replica has applied it needs no quorum. A future version is an intent.Error
// with CodeNotFound, and one that a restore discarded has CodeGone.
func (r *Replica) WaitForEnforcement(ctx context.Context, query EnforcementQuery) (client.Enforcement, error) {
	requirements, err := r.listRequirements(query)
	if err != nil { // The local state may be too old to have the version or the host.
		if err = r.node.WaitCurrent(ctx); err == nil {
			requirements, err = r.listRequirements(query)
		}
		if err != nil {
			return client.Enforcement{}, err
		}
	}
	waitCtx, cancel := context.WithTimeout(ctx, query.Wait)
	defer cancel()
	pending := []client.PendingHost{}
	if !r.tracker.WaitUntilSatisfied(waitCtx, requirements) {
		pending = r.listPendingHosts(ctx, r.tracker.ListUnsatisfied(requirements))
	}
	return client.Enforcement{Enforced: len(pending) == 0, Pending: pending}, nil
}

func (r *Replica) listRequirements(query EnforcementQuery) ([]intent.Requirement, error) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	requirements, err := r.state.ListRequirements(query.Version)
	if err != nil || query.Host == "" {
		return requirements, err
	}
	host, err := findHost(r.state, query.Host)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(requirements, func(requirement intent.Requirement) bool { return requirement.HostID != host.ID }), nil
}

func findHost(state *intent.State, name string) (*intent.Host, error) {
	if host := state.FindHost(name); host != nil {
		return host, nil
	}
	return nil, fmt.Errorf("%w: name=%q", ErrUnknownHost, name)
}

func (r *Replica) listPendingHosts(ctx context.Context, requirements []intent.Requirement) []client.PendingHost {
	hostIDs := make([]uint64, len(requirements))
	for i, requirement := range requirements {
		hostIDs[i] = requirement.HostID
	}
	versions := r.confirmVersions(ctx, hostIDs)
	requirements = r.tracker.ListUnsatisfied(requirements) // The other replicas may have known more.
	pending := make([]client.PendingHost, 0, len(requirements))
	r.ReadLocal(func(state *intent.State) {
		for _, requirement := range requirements {
			if host := state.GetHostByID(requirement.HostID); host != nil {
				stream, _ := r.tracker.GetStream(host.ID)
				pending = append(pending, client.PendingHost{Host: host.Name, AppliedVersion: versions.getVersion(host.ID), Reason: stream.GetReason()})
			}
		}
	})
	slices.SortFunc(pending, func(a, b client.PendingHost) int { return strings.Compare(a.Host, b.Host) })
	return pending
}

// GetHostStatuses adds the state of its switch to each host.
func (r *Replica) GetHostStatuses(ctx context.Context, hosts []client.Host) []client.HostStatus {
	hostIDs := make([]uint64, len(hosts))
	for i := range hosts {
		hostIDs[i] = hosts[i].ID
	}
	versions := r.confirmVersions(ctx, hostIDs)
	statuses := make([]client.HostStatus, len(hosts))
	for i, host := range hosts {
		stream, replicaName := r.tracker.GetStream(host.ID)
		pendingVersion, age := r.tracker.GetOldestPending(host.ID)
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
	return statuses
}

// ListPendingChanges returns the oldest versions that are pending on some host.
func (r *Replica) ListPendingChanges() []client.PendingChange {
	tracked := r.tracker.ListPendingChanges(maxPendingChangeCount)
	changes := make([]client.PendingChange, len(tracked))
	r.ReadLocal(func(state *intent.State) {
		for i, change := range tracked {
			changes[i] = client.PendingChange{Version: change.Version, AgeMilliseconds: change.Age.Milliseconds(), PendingHostCount: len(change.HostIDs)}
			for _, hostID := range change.HostIDs[:min(len(change.HostIDs), maxPendingHostNames)] {
				if host := state.GetHostByID(hostID); host != nil {
					changes[i].PendingHosts = append(changes[i].PendingHosts, host.Name)
				}
			}
		}
	})
	return changes
}

// ListLatencySamples returns the enforcement latency of each second of the last ten minutes.
func (r *Replica) ListLatencySamples() []client.LatencySample { return r.tracker.ListLatencySamples() }
