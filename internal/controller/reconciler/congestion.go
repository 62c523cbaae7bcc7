package reconciler

import (
	"maps"
	"math"
	"slices"
	"time"
)

// A host applies versions in order, so the delta of a small tenant's revocation carries all that the host has yet to be sent.
// No schedule can shorten it. The backlog is therefore bounded where it arises, by delaying the commits of its networks.

const (
	// The backlog may be minBacklogLimit bytes, plus what the replicas send in backlogDuration.
	minBacklogLimit = 128 << 20
	backlogDuration = 750 * time.Millisecond
)

// A backlog holds the wide changes that some switch still waits for in a scheduler's queue. Their sizes are those for
// all hosts, because the other replicas have similar shares of each span. A switch with a delta in flight waits in no queue,
// so a slow or silent one causes no congestion.
type backlog struct {
	changes  [classCount][]backlogChange
	sizes    map[uint64]int // By network id.
	size     int
	sentSize float64 // It decays by a factor of e in backlogDuration.
	sentTime time.Time
}

type backlogChange struct {
	networkID   uint64
	size        int
	publishTime time.Time
}

func (b *backlog) addChange(class deltaClass, cost changeCost, now time.Time) {
	if class >= classWide && cost.byteCount > 0 {
		b.changes[class] = append(b.changes[class], backlogChange{cost.networkID, cost.byteCount, now})
		b.sizes[cost.networkID] += cost.byteCount
		b.size += cost.byteCount
	}
}

// removeSentChanges takes the oldest time of publication that each class has yet to send.
func (b *backlog) removeSentChanges(unsentTimes [classCount]time.Time, now time.Time) {
	b.sentSize *= math.Exp(-now.Sub(b.sentTime).Seconds() / backlogDuration.Seconds())
	b.sentTime = now
	for class, changes := range b.changes {
		for ; len(changes) > 0 && changes[0].publishTime.Before(unsentTimes[class]); changes = changes[1:] {
			change := changes[0]
			// A backlog ends at once, with its last switch. All of it would overstate the rate, and raise the limit with each round.
			share := backlogDuration.Seconds() / max(backlogDuration, now.Sub(change.publishTime)).Seconds()
			b.size, b.sentSize = b.size-change.size, b.sentSize+share*float64(change.size)
			if b.sizes[change.networkID] -= change.size; b.sizes[change.networkID] == 0 {
				delete(b.sizes, change.networkID)
			}
		}
		b.changes[class] = changes
	}
}

// findCongestedNetworks returns the networks with at least the mean share of a backlog that exceeds its limit.
func (b *backlog) findCongestedNetworks() map[uint64]bool {
	if float64(b.size) <= minBacklogLimit+b.sentSize {
		return nil
	}
	isCongested := map[uint64]bool{}
	for networkID, size := range b.sizes {
		if size >= b.size/len(b.sizes) {
			isCongested[networkID] = true
		}
	}
	return isCongested
}

// IsCongested reports whether a network's changes are published faster than its switches take them. Its further commits, except
// revocations, should wait until the result is false. It takes no lock.
func (r *Reconciler) IsCongested(networkID uint64) bool {
	local, relayed := r.congestedNetworks.Load(), r.relayCongestion.Load()
	return local != nil && (*local)[networkID] || relayed != nil && (*relayed)[networkID]
}

// HasCongestion reports whether IsCongested may hold for any network. It takes no lock.
func (r *Reconciler) HasCongestion() bool {
	local, relayed := r.congestedNetworks.Load(), r.relayCongestion.Load()
	return local != nil && len(*local) > 0 || relayed != nil && len(*relayed) > 0
}

// listCongestedNetworks omits those that only relays report.
func (r *Reconciler) listCongestedNetworks() []uint64 {
	if isCongested := r.congestedNetworks.Load(); isCongested != nil {
		return slices.Collect(maps.Keys(*isCongested))
	}
	return nil
}

// updateCongestion requires r.store.mutex.
func (r *Reconciler) updateCongestion() {
	if r.store.backlog.size == 0 {
		return
	}
	now := time.Now()
	var unsentTimes [classCount]time.Time
	for class := range unsentTimes {
		unsentTimes[class] = now.Add(time.Nanosecond)
	}
	for d := range r.lockEachShard() {
		for class := classWide; class < classCount; class++ {
			if first := d.scheduler.queues[class].findFirst(); first != nil && first.requestTime.Before(unsentTimes[class]) {
				unsentTimes[class] = first.requestTime
			}
			if d.cursors.HasChanges() && d.changeTime.Before(unsentTimes[class]) {
				unsentTimes[class] = d.changeTime
			}
		}
	}
	r.store.backlog.removeSentChanges(unsentTimes, now)
	r.congestedNetworks.Store(new(r.store.backlog.findCongestedNetworks()))
}
