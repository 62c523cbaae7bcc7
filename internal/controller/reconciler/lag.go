package reconciler

import (
	"time"

	"norvale.example/fabric/internal/controller/enforcement"
)

// Under overload each replica lags for a while and then catches up. Switches that chased the replica that is current would add a
// resync each, and keep the cluster overloaded. So the replicas tell each other of their lag (journal/reconnection.md).

const (
	// Each stream above maxUndelayedStreamCount delays the report of a stall or an isolation by failoverDelayPerStream.
	maxUndelayedStreamCount = 1500
	failoverDelayPerStream  = 100 * time.Microsecond
	maxFailoverDelay        = 600 * time.Millisecond
	// maxStallDelay bounds it for a stall or an isolation. Moving 10,000 switches takes a second, and the change can be half a second old.
	maxStallDelay = 300 * time.Millisecond
	// A replica reports its lag for a further lagMemoryFactor times that delay.
	lagMemoryFactor = 8
	// firstReportTimeout is the time in which the peers of a starting replica report their streams.
	firstReportTimeout = time.Second
)

// getFailoverDelay weighs a stall against the cost of moving a replica's switches. All replicas have about equally many.
func (r *Reconciler) getFailoverDelay() time.Duration {
	return computeFailoverDelay(r.acceptor.CountStreams())
}

func (r *Reconciler) getStallDelay() time.Duration { return min(r.getFailoverDelay(), maxStallDelay) }

func computeFailoverDelay(streamCount int) time.Duration {
	return min(time.Duration(max(0, streamCount-maxUndelayedStreamCount))*failoverDelayPerStream, maxFailoverDelay)
}

func (r *Reconciler) hasLagged() bool {
	return r.acceptor.HasLagged(lagMemoryFactor * r.getFailoverDelay())
}

// IsClusterLagging reports whether this replica lags, and its switches would gain nothing by asking the others.
func (r *Reconciler) IsClusterLagging() bool { return r.isClusterLagging.Load() }

// updateLag decides whether this replica's switches should stay although it lags.
func (r *Reconciler) updateLag() {
	hasLagged, loads := r.hasLagged(), r.config.Tracker.ListLoads(time.Now().Add(-r.getFailoverDelay()))
	isRelay := loads[enforcement.LocalReplica].IsRelay
	delete(loads, enforcement.LocalReplica)
	r.config.Tracker.SetCondition(enforcement.Condition{
		IsLagging: hasLagged, IsStopping: r.isStopping.Load(), StreamCapacity: r.getStreamCapacity(),
		DeliveryDelay: r.balance.deliveryDelay, CongestedNetworkIDs: r.listCongestedNetworks(), AreRelaysLagging: !isRelay && areRelaysLagging(loads),
	})
	r.relayCongestion.Store(new(r.config.Tracker.FindCongestedNetworks()))
	if !hasLagged || r.config.Source.HasLeader() {
		r.leaderLossTime = time.Time{}
	} else if r.leaderLossTime.IsZero() {
		r.leaderLossTime = time.Now()
	}
	switch {
	case !hasLagged || r.isIsolated.Load() || r.startup.isStartingAlone(loads, r.config.Source.GetConfirmedTime()):
		r.isClusterLagging.Store(false)
	case isRelay:
		r.isClusterLagging.Store(isRelayLagShared(loads, r.leaderLossTime))
	default: // Without a leader, a voter's switches must ask the other replicas, which need their commit proofs.
		r.isClusterLagging.Store(isLagSharedByAll(loads) && r.leaderLossTime.IsZero())
	}
}

// A startupObserver tells the restart of one replica from that of all.
type startupObserver struct {
	firstContactTime time.Time
	hadServingPeer   bool
}

// isStartingAlone reports whether the replica has never been current, and a peer had streams when it was first heard. Such peers lag
// only for a moment, and would serve a switch seconds before this replica has loaded its state.
func (o *startupObserver) isStartingAlone(peers map[string]enforcement.Load, confirmedTime time.Time) bool {
	if o.firstContactTime.IsZero() && len(peers) > 0 {
		o.firstContactTime = time.Now()
	}
	if time.Since(o.firstContactTime) < firstReportTimeout {
		for _, load := range peers {
			o.hadServingPeer = o.hadServingPeer || load.StreamCount > 0
		}
	}
	return o.hadServingPeer && confirmedTime.IsZero()
}

func isLagSharedByAll(peers map[string]enforcement.Load) bool {
	for _, load := range peers {
		if !load.IsLagging {
			return false
		}
	}
	return len(peers) > 0
}

// isRelayLagShared reports whether all voters among a relay's peers lag, or most of them say that the relays do. What it knows
// of the other relays comes from the leader, and is outdated exactly when the leader's messages are late.
//
// If all voters lag, it needs no leader, because it passes its switches' commit proofs on. If only the relays have lost the leader,
// the switches wait for as long as their move would keep the voters busy.
func isRelayLagShared(peers map[string]enforcement.Load, leaderLossTime time.Time) bool {
	voters, confirmationCount, streamCount := map[string]enforcement.Load{}, 0, 0
	for name, load := range peers {
		streamCount += load.StreamCount
		if !load.IsRelay {
			voters[name] = load
		}
		if load.AreRelaysLagging {
			confirmationCount++
		}
	}
	if isLagSharedByAll(voters) {
		return true
	}
	return 2*confirmationCount > len(voters) &&
		(leaderLossTime.IsZero() || time.Since(leaderLossTime) < lagMemoryFactor*computeFailoverDelay(streamCount/len(voters)))
}

// areRelaysLagging reports whether the relays that lag have more switches than the others can take. Each can take as many as
// their mean, and at least maxUndelayedStreamCount. A load that several relays cannot carry would only overload the voters too.
// One relay that lags alone is more likely faulty, and its switches would stay stale for as long as the fault lasts.
func areRelaysLagging(peers map[string]enforcement.Load) bool {
	var relayCount, currentCount, streamCount, laggingStreamCount int
	for _, load := range peers {
		if !load.IsRelay {
			continue
		}
		relayCount, streamCount = relayCount+1, streamCount+load.StreamCount
		if load.IsLagging {
			laggingStreamCount += load.StreamCount
		} else {
			currentCount++
		}
	}
	return relayCount-currentCount > 1 && laggingStreamCount >= currentCount*max(streamCount/relayCount, maxUndelayedStreamCount)
}
