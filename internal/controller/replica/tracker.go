package replica

import (
	"context"
	"errors"
	"maps"
	"time"

	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/protocol"
)

const (
	// quorumTimeout bounds the background proposals, and the confirmation of applied versions.
	quorumTimeout          = time.Second
	membershipPollInterval = 100 * time.Millisecond
	pruneInterval          = 5 * time.Second
)

var errMembershipChanged = errors.New("the membership changed during the read")

// reportTransport implements enforcement.Transport. A dropped message reconnects the peer, and
// that triggers a complete report.
type reportTransport struct{ replica *Replica }

func (t reportTransport) Send(replicaName string, payload []byte) {
	t.replica.transport.Send(replicaName, transport.KindEnforcement, payload)
}

func (t reportTransport) Broadcast(payload []byte, excludedNames []string) {
	t.replica.transport.BroadcastExcept(transport.KindEnforcement, payload, excludedNames)
}

func (t reportTransport) ListRelays() []string { return t.replica.listRelayNames() }

func newTracker(r *Replica) *enforcement.Tracker {
	peers, config := r.transport, r.config
	if r.IsRelay() { // It learns of the other relays' acknowledgments late, so its latencies would be too high.
		config.Registerer = nil
	}
	tracker := enforcement.NewTracker(reportTransport{r}, config.Registerer)
	tracker.SetReplicaName(peers.Name())
	peers.OnConnect(tracker.ResendState)
	peers.OnDisconnect(tracker.SuspendReplica)
	peers.HandleMessage(transport.KindEnforcement, func(replicaName string, payload []byte) {
		if err := tracker.HandleReport(replicaName, payload); err != nil {
			config.Logger.Warn("enforcement report ignored", "replica", replicaName, "error", err)
		}
	})
	return tracker
}

func (r *Replica) runMaintenance(ctx context.Context) {
	membershipTicks, pruneTicks := time.Tick(membershipPollInterval), time.Tick(pruneInterval)
	var observed *enforcement.View
	pruner := spanPruner{replica: r}
	for {
		select {
		case <-ctx.Done():
			return
		case <-pruneTicks:
			pruner.pruneSpans(ctx)
			r.deleteUnregisteredHosts()
		case <-membershipTicks:
			r.tracker.SetForwarding(r.isLeader())
			if observed != nil && r.node.GetMembership().Index == observed.MembershipIndex {
				continue
			}
			if view, err := r.readView(ctx); err == nil {
				r.tracker.ObserveView(view)
				observed = &view
			}
		}
	}
}

func (r *Replica) deleteUnregisteredHosts() {
	hosts := r.CaptureHosts()
	r.tracker.DeleteUnregisteredHosts(func(hostID uint64) bool { return hosts.GetByID(hostID) != nil })
}

func (r *Replica) isLeader() bool { return r.node.GetStatus().Leader == r.transport.Name() }

func (r *Replica) readView(ctx context.Context) (view enforcement.View, err error) {
	membership := r.node.GetMembership()
	if err := r.node.WaitCurrent(ctx); err != nil {
		return view, err
	}
	view.Version = r.Version()
	if view.MembershipIndex = r.node.GetMembership().Index; view.MembershipIndex != membership.Index {
		return view, errMembershipChanged
	}
	for _, member := range membership.Members {
		if member.Voter {
			view.Voters = append(view.Voters, r.getTrackerName(member.Name))
		}
	}
	return view, nil
}

// AppliedVersions holds, by host id, the applied versions that an API reply may contain.
type AppliedVersions map[uint64]uint64

// GetVersion returns nil if the version is unknown.
func (v AppliedVersions) GetVersion(hostID uint64) *uint64 {
	if version, isKnown := v[hostID]; isKnown {
		return &version
	}
	return nil
}

// ConfirmVersions is enforcement.Tracker.ConfirmVersions for the current membership. It returns no version if the replica has no quorum.
func (r *Replica) ConfirmVersions(ctx context.Context, hostIDs []uint64) AppliedVersions {
	if time.Since(r.node.GetConfirmedTime()) > protocol.StalenessLimit {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	view, err := r.readView(ctx)
	if err != nil {
		return nil
	}
	return r.tracker.ConfirmVersions(ctx, view, hostIDs)
}

// A spanPruner makes the leader commit which hosts have acknowledged the removal of their segments.
type spanPruner struct {
	replica *Replica
	// laggingHosts is that of the last committed intent.Prune.
	laggingHosts map[uint64]uint64
}

func (p *spanPruner) pruneSpans(ctx context.Context) {
	r := p.replica
	if !r.isLeader() {
		return
	}
	prune := intent.Prune{LaggingHosts: map[uint64]uint64{}}
	var departures map[uint64]uint64
	var hosts *intent.HostSet
	r.ReadLocal(func(state *intent.State) {
		prune.FloorVersion, departures, hosts = state.Version(), state.CopyDepartures(), state.CaptureHosts()
	})
	maps.DeleteFunc(departures, func(hostID, _ uint64) bool { return hosts.GetByID(hostID) == nil })
	for hostID, departureVersion := range departures {
		if version := r.tracker.GetAppliedVersion(hostID); version < departureVersion {
			prune.LaggingHosts[hostID] = version
		}
	}
	// A host that leaves spans often may lag at every check, although it has acknowledged its earlier departures.
	if len(departures) == 0 || len(prune.LaggingHosts) == len(departures) && maps.Equal(prune.LaggingHosts, p.laggingHosts) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	if _, err := r.Commit(ctx, intent.Command{Prune: &prune}); err != nil {
		r.config.Logger.Debug("span pruning failed", "error", err)
		return
	}
	p.laggingHosts = prune.LaggingHosts
}
