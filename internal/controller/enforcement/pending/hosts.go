package pending

import (
	"iter"
	"maps"
	"sync"
	"sync/atomic"

	"norvale.example/fabric/internal/controller/intent/collection"
)

const hostShardCount = 64

type host struct {
	id uint64
	// slot is unique in the table, and low enough to index a slice.
	slot           int
	appliedVersion atomic.Uint64
	isLocal        atomic.Bool
	// isWatched is set while a change of the two fields above may end the wait of a scan.
	isWatched atomic.Bool
	isRemoved atomic.Bool // Decommissioned: it satisfies every requirement.

	// Index.mutex guards the rest.
	isRegistered bool
	// networkIDs has those with an interval of the host. As pointers, they would be an eighth of what the garbage collector marks.
	networkIDs       []uint64
	firstBlockedScan *scan
}

// A hostTable is sharded, so that the streams of a replica acknowledge in parallel.
type hostTable [hostShardCount]hostShard

type hostShard struct {
	mutex sync.Mutex
	byID  map[uint64]*host
	// addedCount includes the deleted hosts.
	addedCount int
	_          [40]byte // Fills a cache line.
}

// lockShard returns the locked shard of a host.
func (t *hostTable) lockShard(hostID uint64) *hostShard {
	shard := &t[hostID%hostShardCount]
	shard.mutex.Lock()
	return shard
}

// findHost returns nil for an unknown id.
func (t *hostTable) findHost(hostID uint64) *host {
	shard := t.lockShard(hostID)
	defer shard.mutex.Unlock()
	return shard.byID[hostID]
}

func (t *hostTable) getOrAddHost(hostID uint64) *host {
	shard := t.lockShard(hostID)
	defer shard.mutex.Unlock()
	return shard.getOrAddHost(hostID)
}

func (s *hostShard) getOrAddHost(hostID uint64) *host {
	h := s.byID[hostID]
	if h == nil {
		h = &host{id: hostID, slot: s.addedCount*hostShardCount + int(hostID%hostShardCount)}
		s.addedCount++
		collection.SetMapValue(&s.byID, hostID, h)
	}
	return h
}

// iterateHosts holds the lock of one shard while it yields.
func (t *hostTable) iterateHosts(yield func(*host) bool) {
	for index := range t {
		if !t[index].visitHosts(yield) {
			return
		}
	}
}

func (s *hostShard) visitHosts(visit func(*host) bool) (isComplete bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, h := range s.byID {
		if !visit(h) {
			return false
		}
	}
	return true
}

// RaiseAppliedVersion records that a host has durably applied version. It reports whether that was unknown.
func (x *Index) RaiseAppliedVersion(hostID, version uint64) (isRaised bool) {
	shard := x.hosts.lockShard(hostID)
	h := shard.getOrAddHost(hostID)
	if isRaised = h.appliedVersion.Load() < version; isRaised {
		h.appliedVersion.Store(version)
	}
	shard.mutex.Unlock()
	if isRaised {
		x.wakeWatchers(h)
	}
	return isRaised
}

// SetLocal selects whether Config.OnLocalHostsDone awaits a host.
func (x *Index) SetLocal(hostID uint64, isLocal bool) {
	h := x.hosts.getOrAddHost(hostID)
	h.isLocal.Store(isLocal)
	x.wakeWatchers(h)
}

func (x *Index) wakeWatchers(h *host) {
	if h.isWatched.Load() && h.isWatched.Swap(false) {
		x.queueMutex.Lock()
		x.wokenHosts = append(x.wokenHosts, h)
		x.queueMutex.Unlock()
		x.wakeRunner()
	}
}

// GetAppliedVersion returns the highest version that a host is known to have applied, or 0.
func (x *Index) GetAppliedVersion(hostID uint64) uint64 {
	if h := x.hosts.findHost(hostID); h != nil {
		return h.appliedVersion.Load()
	}
	return 0
}

// IterateAppliedVersions yields the known version of each host that is not decommissioned. The caller must not call x meanwhile.
func (x *Index) IterateAppliedVersions() iter.Seq2[uint64, uint64] {
	return func(yield func(hostID, version uint64) bool) {
		for h := range x.hosts.iterateHosts {
			if version := h.appliedVersion.Load(); version != 0 && !h.isRemoved.Load() && !yield(h.id, version) {
				return
			}
		}
	}
}

// ResetAppliedVersions precedes LoadBaseline for a state that may have another history.
func (x *Index) ResetAppliedVersions() {
	for h := range x.hosts.iterateHosts {
		h.appliedVersion.Store(0)
	}
}

// DeleteUnregisteredHosts frees the hosts that the state lacks.
func (x *Index) DeleteUnregisteredHosts() {
	defer x.lockCurrent()()
	for index := range x.hosts {
		shard := &x.hosts[index]
		shard.mutex.Lock()
		maps.DeleteFunc(shard.byID, func(_ uint64, h *host) bool {
			// A higher version may be that of a host whose registration is queued.
			return !h.isRegistered && h.appliedVersion.Load() <= x.version
		})
		shard.mutex.Unlock()
	}
}
