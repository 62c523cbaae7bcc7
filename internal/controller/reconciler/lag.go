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
	// A replica reports its lag for a further lagMemoryFactor times that delay.
	lagMemoryFactor = 8
)

// getFailoverDelay weighs a stall against the cost of moving a replica's switches. All replicas have about equally many.
func (r *Reconciler) getFailoverDelay() time.Duration {
	return min(time.Duration(max(0, r.acceptor.CountStreams()-maxUndelayedStreamCount))*failoverDelayPerStream, maxFailoverDelay)
}

func (r *Reconciler) hasLagged() bool {
	return r.acceptor.HasLagged(lagMemoryFactor * r.getFailoverDelay())
}

// IsClusterLagging reports whether this replica has a leader, and lags together with all replicas that it hears.
func (r *Reconciler) IsClusterLagging() bool { return r.isClusterLagging.Load() }

// updateLag decides whether this replica's switches should stay although it lags. Without a leader they must ask the other
// replicas, which need their commit proofs.
func (r *Reconciler) updateLag() {
	hasLagged, peerCount := r.hasLagged(), 0
	r.config.Tracker.SetCondition(enforcement.Condition{
		IsLagging: hasLagged, IsStopping: r.isStopping.Load(), StreamCapacity: r.getStreamCapacity(),
		DeliveryDelay: r.balance.deliveryDelay, CongestedNetworkIDs: r.listCongestedNetworks(),
	})
	r.relayCongestion.Store(new(r.config.Tracker.FindCongestedNetworks()))
	isShared := hasLagged && !r.isIsolated.Load()
	if isShared {
		loads := r.config.Tracker.ListLoads(time.Now().Add(-r.getFailoverDelay()))
		// The load that several relays cannot carry would only overload the voters too.
		ignoresVoters := loads[enforcement.LocalReplica].IsRelay && countRelays(loads) > 1
		for name, load := range loads {
			if name != enforcement.LocalReplica && (load.IsRelay || !ignoresVoters) {
				isShared, peerCount = isShared && load.IsLagging, peerCount+1
			}
		}
	}
	r.isClusterLagging.Store(isShared && peerCount > 0 && r.config.Source.HasLeader())
}
