package reconciler

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/placement"
	"norvale.example/fabric/internal/wire/protocol"
)

func (r *Reconciler) getReplicaList() *protocol.ReplicaList {
	addresses := r.config.Source.ListSwitchAddresses()
	list := &protocol.ReplicaList{
		Addresses: slices.Sorted(maps.Values(addresses)), StandbyDelayMilliseconds: uint32(r.acceptor.GetStandbyDelay().Milliseconds()),
	}
	maps.DeleteFunc(addresses, func(name, _ string) bool { return r.config.Tracker.IsRelay(name) })
	if len(addresses) < len(list.Addresses) {
		list.FallbackAddresses = slices.Sorted(maps.Values(addresses))
	}
	return list
}

// hasSameReplicas takes a previous list that may be nil.
func hasSameReplicas(current, previous *protocol.ReplicaList) bool {
	return previous != nil && slices.Equal(current.Addresses, previous.Addresses) && slices.Equal(current.FallbackAddresses, previous.FallbackAddresses)
}

// sendReplicaList sends the current list, unless it equals the last one that the session was sent.
func (s *session) sendReplicaList() {
	s.replicaListMutex.Lock()
	defer s.replicaListMutex.Unlock()
	current := s.reconciler.getReplicaList()
	if previous := s.sentReplicaList.Swap(current); !hasSameReplicas(current, previous) {
		s.send(&protocol.ReplicaMessage{ReplicaList: current})
	}
}

// announceReplicas sends the replica list to every switch if it differs from announced.
func (r *Reconciler) announceReplicas(announced *protocol.ReplicaList) *protocol.ReplicaList {
	current := r.getReplicaList()
	if !hasSameReplicas(current, announced) {
		var sessions []*session
		for d := range r.lockEachShard() {
			sessions = slices.AppendSeq(slices.AppendSeq(sessions, maps.Values(d.attached)), maps.Values(d.forgotten))
		}
		for _, s := range sessions {
			s.sendReplicaList()
		}
	}
	return current
}

// balanceState belongs to the maintenance goroutine.
type balanceState struct {
	placement.Planner[*session]
	deliveryDelay time.Duration // Of the last placement.Interval.
}

// getStreamCapacity returns the most streams that the replica's descriptors and speed allow.
func (r *Reconciler) getStreamCapacity() int {
	capacity := r.acceptor.GetStreamCapacity()
	return min(capacity, cmp.Or(r.balance.GetStreamLimit(), capacity))
}

// measureDeliveryDelay returns the mean delay of the deltas that were acknowledged since the last call, or 0 if there were none.
func (r *Reconciler) measureDeliveryDelay() time.Duration {
	var total delaySum
	for d := range r.lockEachShard() {
		delays := &d.scheduler.deliveryDelays
		total, *delays = delaySum{total.duration + delays.duration, total.count + delays.count}, delaySum{}
	}
	if total.count == 0 {
		return 0
	}
	return max(total.duration/time.Duration(total.count), time.Microsecond)
}

// rebalance sends the redirects that the planner selects. Each switch keeps its stream until the target can take over.
func (r *Reconciler) rebalance() {
	r.balance.deliveryDelay = r.measureDeliveryDelay()
	r.metrics.deliveryDelay.Set(r.balance.deliveryDelay.Seconds())
	r.metrics.streamLimit.Set(float64(r.balance.GetStreamLimit()))
	now, addresses := time.Now(), r.config.Source.ListSwitchAddresses()
	loads := r.config.Tracker.ListLoads(now.Add(-r.getFailoverDelay()))
	describeReplica := func(name string) placement.Replica {
		load, isRunning := loads[name]
		return placement.Replica{
			Address: addresses[name], IsRelay: r.config.Tracker.IsRelay(name), IsRunning: isRunning, IsLagging: load.IsLagging,
			StreamCount: load.StreamCount, StreamCapacity: load.StreamCapacity, IsStopping: load.IsStopping, DeliveryDelay: load.DeliveryDelay,
		}
	}
	view := placement.View{Local: describeReplica(enforcement.LocalReplica)}
	if _, staleness := r.getStaleness(); staleness > heartbeatInterval {
		view.Local.IsLagging = true
	}
	for name := range addresses {
		if name != enforcement.LocalReplica {
			view.Peers = append(view.Peers, describeReplica(name))
		}
	}
	listSessions := func() []*session { return r.selectSessions(math.MaxInt32, func(*session) bool { return true }) }
	previousLimit := r.balance.GetStreamLimit()
	redirects := r.balance.PlanRedirects(now, view, listSessions)
	if limit := r.balance.GetStreamLimit(); limit != previousLimit {
		r.config.Logger.Info("changed the limit of switches for this replica's speed", "limit", limit, "switches", view.Local.StreamCount,
			"delivery_delay", r.balance.deliveryDelay)
	}
	for address, sessions := range redirects {
		r.metrics.redirects.Add(float64(len(sessions)))
		for _, s := range sessions {
			s.isRedirected.Store(true)
		}
		broadcastMessage(sessions, &protocol.ReplicaMessage{PreferredAddress: address})
	}
}

// GetOrigin implements placement.Stream.
func (s *session) GetOrigin() (previousAddress string, helloTime time.Time) {
	return s.previousAddress, s.helloTime
}

// IsClosed implements placement.Stream.
func (s *session) IsClosed() bool { return s.ctx.Err() != nil }
