package enforcement

import (
	"context"
	"slices"
	"time"
)

const (
	// lateReplyTimeout is how long a query waits for replies beyond a majority, if they could
	// confirm more hosts.
	lateReplyTimeout = 100 * time.Millisecond
	// replyQueueLength exceeds the number of replicas in any cluster.
	replyQueueLength = 16
)

// A View is the result of a linearizable read of the cluster.
type View struct {
	// Voters has the names of the voting replicas, with LocalReplica for this one.
	Voters []string
	// MembershipIndex identifies the set of voters.
	MembershipIndex uint64
	// Version was the latest version at an instant when that set was in force.
	Version uint64
}

func (v View) getMajority() int { return len(v.Voters)/2 + 1 }

// ObserveView sets the tracker's floor from its first view of each membership.
func (t *Tracker) ObserveView(view View) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if floor := t.floor.Load(); floor == nil || view.MembershipIndex > floor.MembershipIndex {
		t.floor.Store(&Floor{MembershipIndex: view.MembershipIndex, Version: view.Version})
	}
}

// HasView reports whether the replica has been current, so that the versions that it applies are no longer replayed ones.
func (t *Tracker) HasView() bool { return t.floor.Load() != nil }

// ConfirmVersions returns, by host id, applied versions that are at least as high as those that
// any earlier call returned on any replica. It omits a host for which it cannot ensure that.
// view must have been read after the caller's request began.
//
// This is a quorum read with write-back. It reads the versions from a majority, then stores the
// maximum on a majority, which every later read intersects. Trackers keep nothing on disk, so
// the replica in the intersection may have restarted or been replaced since. Therefore a reply
// counts for a host only if the maximum has reached the replier's Floor.
func (t *Tracker) ConfirmVersions(ctx context.Context, view View, hostIDs []uint64) map[uint64]uint64 {
	t.ObserveView(view)
	var confirmed map[uint64]uint64
	reports := t.queryVoters(ctx, view, hostIDs, func(reports []*Report) (isFinal bool) {
		confirmed, isFinal = selectConfirmed(view, hostIDs, reports)
		return isFinal
	})
	isStored := true
	for _, report := range reports {
		for i, hostID := range hostIDs {
			isStored = isStored && report.Versions[i] >= confirmed[hostID]
		}
	}
	if !isStored && len(t.queryVoters(ctx, view, hostIDs, func([]*Report) bool { return true })) < view.getMajority() {
		return nil
	}
	return confirmed
}

// selectConfirmed returns the highest version of each host that has reached the floors of a
// majority. isFinal is false if it omitted a host whose version is known.
func selectConfirmed(view View, hostIDs []uint64, reports []*Report) (confirmed map[uint64]uint64, isFinal bool) {
	var floors []uint64
	for _, report := range reports {
		if report.Floor != nil && report.Floor.MembershipIndex == view.MembershipIndex {
			floors = append(floors, report.Floor.Version)
		}
	}
	if len(floors) < view.getMajority() {
		return nil, false
	}
	slices.Sort(floors)
	floor := max(1, floors[view.getMajority()-1])
	confirmed, isFinal = make(map[uint64]uint64, len(hostIDs)), true
	for i, hostID := range hostIDs {
		var version uint64
		for _, report := range reports {
			version = max(version, report.Versions[i])
		}
		if version >= floor {
			// A higher version could exceed the floors of a membership that began during this call.
			confirmed[hostID] = min(version, view.Version)
		} else if version != 0 {
			isFinal = false
		}
	}
	return confirmed, isFinal
}

// queryVoters sends this tracker's versions to the voters and returns their replies. It
// calls isFinal for each reply from the majority on, and stops when that returns true.
func (t *Tracker) queryVoters(ctx context.Context, view View, hostIDs []uint64, isFinal func([]*Report) bool) (reports []*Report) {
	replies := make(chan peerReport, replyQueueLength)
	t.mutex.Lock()
	query := t.reportVersions(hostIDs)
	t.lastQueryID++
	query.QueryId = t.lastQueryID
	t.queries[query.QueryId] = replies
	t.mutex.Unlock()
	defer func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.queries, query.QueryId)
	}()

	replies <- peerReport{LocalReplica, query}
	t.broadcastToVoters(query.encode())
	awaited := slices.Clone(view.Voters)
	var timeout <-chan time.Time
	for len(awaited) > 0 {
		select {
		case <-ctx.Done():
			return reports
		case <-timeout:
			return reports
		case received := <-replies:
			index := slices.Index(awaited, received.replicaName)
			if index < 0 || !slices.Equal(received.report.HostIds, hostIDs) {
				continue
			}
			awaited, reports = slices.Delete(awaited, index, index+1), append(reports, received.report)
		}
		if len(reports) >= view.getMajority() {
			if isFinal(reports) {
				break
			}
			timeout = time.After(lateReplyTimeout)
		}
	}
	return reports
}
