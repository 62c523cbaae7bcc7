package replica

import (
	"iter"
	"sync"
	"time"

	"norvale.example/fabric/internal/controller/enforcement/pending"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/intent/span"
)

// A changeRecorder passes the versions of one call of stateMachine.Apply to the index of pending versions. That must happen under
// Replica.mutex, because a reader that has seen a version expects its span intervals in the index.
type changeRecorder struct {
	replica *Replica
	changes []pending.Change
}

// addChange requires that change produced the state's current version.
func (c *changeRecorder) addChange(change *intent.Change, proposalTime time.Time) {
	state := c.replica.state
	added := pending.Change{Scope: span.Scope{Version: change.Version}, CommitTime: time.Now(), IsMeasured: c.replica.tracker.HasView()}
	if !added.IsMeasured {
		added.CommitTime = convertProposalTime(proposalTime)
	}
	for index := range change.Networks {
		network := &change.Networks[index]
		if network.Affected {
			added.NetworkIDs = append(added.NetworkIDs, network.NetworkID)
		}
		if len(network.JoinedHostIDs)+len(network.LeftHostIDs) > 0 {
			added.Spans = append(added.Spans, span.Change{
				NetworkID: network.NetworkID, JoinedHostIDs: network.JoinedHostIDs, LeftHostIDs: network.LeftHostIDs,
			})
		}
	}
	if change.HasEarlierScope {
		stored := state.ReadLastScope()
		added.Scope, added.IsPartial = stored.Scope, stored.IsPartial
	}
	for _, hostID := range change.HostIDs {
		registration := pending.Host{ID: hostID, IsRemoved: true}
		if host := state.GetHostByID(hostID); host != nil {
			registration = pending.Host{ID: hostID, CreatedVersion: host.CreatedVersion, UnknownTableVersion: state.FindUnknownTableVersion(hostID)}
			if host.EnrolledVersion == change.Version {
				c.replica.tracker.RecordEnrollment(hostID, change.Version)
			}
		}
		added.Hosts = append(added.Hosts, registration)
	}
	c.changes = append(c.changes, added)
}

func (c *changeRecorder) addPrune(prune *intent.Prune) {
	c.flushChanges()
	c.replica.tracker.Index().Prune(prune.GetAppliedVersion)
}

func (c *changeRecorder) flushChanges() {
	if len(c.changes) > 0 {
		c.replica.tracker.Index().AddChanges(c.changes...)
		c.changes = nil
	}
}

// maxPreallocatedChangeCount exceeds the usual number of retained scopes. After a restore the versions have a gap.
const maxPreallocatedChangeCount = 1 << 20

// readBaseline is for a state that is not installed yet. It leaves the spans to its caller, and decodes the history in the background.
func readBaseline(state *intent.State) pending.Baseline {
	expiredVersion, expiredScopes := state.ListExpiredScopes()
	baseline := pending.Baseline{Version: state.Version(), CompleteAfter: expiredVersion}
	for host := range state.Hosts() {
		baseline.Hosts = append(baseline.Hosts, pending.Host{ID: host.ID, CreatedVersion: host.CreatedVersion})
	}
	retainedScopes := state.CaptureScopes(0)
	baseline.ListChanges = sync.OnceValue(func() []pending.Change {
		changeCount := len(expiredScopes) + int(min(baseline.Version-expiredVersion, maxPreallocatedChangeCount))
		return mergeScopes(make([]pending.Change, 0, changeCount), retainedScopes, expiredScopes)
	})
	go baseline.ListChanges()
	return baseline
}

// mergeScopes appends two ascending sequences to changes. Of equal versions, the retained one comes first.
func mergeScopes(changes []pending.Change, retained iter.Seq[intent.StoredScope], expired []intent.StoredScope) []pending.Change {
	addScope := func(stored intent.StoredScope) {
		changes = append(changes, pending.Change{Scope: stored.Scope, IsPartial: stored.IsPartial, CommitTime: convertProposalTime(stored.Time)})
	}
	for stored := range retained {
		for ; len(expired) > 0 && expired[0].Version < stored.Version; expired = expired[1:] {
			addScope(expired[0])
		}
		addScope(stored)
	}
	for _, stored := range expired {
		addScope(stored)
	}
	return changes
}
