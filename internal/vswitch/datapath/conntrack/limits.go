package conntrack

import (
	"math"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

// maxReclaimCount bounds the expired entries that one packet removes from each list.
const maxReclaimCount = 4

// Limits bound the connections that a local port initiates. A zero field means no limit.
type Limits struct {
	NewConnectionsPerSecond, ConcurrentConnections uint64
}

type portLimiter struct {
	Limits
	// newConnections is nil without a rate limit. It saves up one second's connections.
	newConnections *rate.Limiter
	// cleanAt is the last time at which the port had no expired entry.
	cleanAt atomic.Uint32
}

// portUsage counts the entries that one port initiated, in all shards.
type portUsage struct {
	// closedCount includes the entries that are isUncounted or of classUnconfirmedTCP.
	entryCount, closedCount atomic.Int64
	limiter                 atomic.Pointer[portLimiter]
	// referenceCount counts the port's accounts and its limiter. It is guarded by portUsages.mutex.
	referenceCount int
	// exemptCounts has the number of entries that are isUncounted, and exemptPeers their destinations. exemptMutex guards both.
	exemptCounts map[exemptPath]int64
	exemptPeers  map[packet.Address]exemptPeer
	exemptMutex  sync.Mutex
}

type exemptPath struct {
	sourceIP          packet.Address
	destinationPortID uint64
}

// An exemptPeer has the newest port that had an address, which the flow table may no longer name.
type exemptPeer struct {
	portID     uint64
	entryCount int64
}

func (u *portUsage) countExemption(key Key, amount int64) {
	u.exemptMutex.Lock()
	defer u.exemptMutex.Unlock()
	if u.exemptCounts == nil {
		u.exemptCounts, u.exemptPeers = make(map[exemptPath]int64), make(map[packet.Address]exemptPeer)
	}
	u.closedCount.Add(amount)
	path := exemptPath{key.SourceIP, key.DestinationPortID}
	u.exemptCounts[path] += amount
	if u.exemptCounts[path] == 0 {
		delete(u.exemptCounts, path)
	}
	if peer := u.exemptPeers[key.DestinationIP]; peer.entryCount+amount == 0 {
		delete(u.exemptPeers, key.DestinationIP)
	} else {
		u.exemptPeers[key.DestinationIP] = exemptPeer{max(peer.portID, key.DestinationPortID), peer.entryCount + amount}
	}
}

// findExemptPortID returns the destination of the exempt entries from sourcePortID to destinationIP, or 0.
func (t *Table) findExemptPortID(sourcePortID uint64, destinationIP packet.Address) uint64 {
	usage := t.usages.get(sourcePortID)
	if usage == nil {
		return 0
	}
	usage.exemptMutex.Lock()
	defer usage.exemptMutex.Unlock()
	return usage.exemptPeers[destinationIP].portID
}

// countOpenEntries includes the exempt entries of reachablePath, which has returned since Table.ExemptEntries.
func (u *portUsage) countOpenEntries(reachablePath exemptPath) uint64 {
	u.exemptMutex.Lock()
	defer u.exemptMutex.Unlock()
	return uint64(max(0, u.entryCount.Load()-u.closedCount.Load()+u.exemptCounts[reachablePath]))
}

func (u *portUsage) countClass(entryClass class, amount int) {
	if !entryClass.isCounted() {
		u.closedCount.Add(int64(amount))
	}
}

type portUsages struct {
	// mutex may be locked while a shard is locked.
	mutex sync.Mutex
	ports map[uint64]*portUsage
}

func (u *portUsages) get(portID uint64) *portUsage {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.ports[portID]
}

func (u *portUsages) acquire(portID uint64) *portUsage {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	usage := u.ports[portID]
	if usage == nil {
		usage = new(portUsage)
		u.ports[portID] = usage
	}
	usage.referenceCount++
	return usage
}

func (u *portUsages) release(portID uint64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	usage := u.ports[portID]
	usage.referenceCount--
	if usage.referenceCount == 0 {
		delete(u.ports, portID)
	}
}

// SetLimits replaces the limits of portID. Its existing connections count, and stay. Calls must not be concurrent.
func (t *Table) SetLimits(portID uint64, limits Limits) {
	t.mappingMutex.RLock() // abandonFile resets the reference counts.
	defer t.mappingMutex.RUnlock()
	usage := t.usages.acquire(portID)
	previous := usage.limiter.Load()
	if previous != nil {
		t.usages.release(portID)
	}
	if limits == (Limits{}) {
		usage.limiter.Store(nil)
		t.usages.release(portID)
		return
	}
	limiter := &portLimiter{Limits: limits}
	if perSecond := limits.NewConnectionsPerSecond; previous != nil && previous.NewConnectionsPerSecond == perSecond {
		limiter.newConnections = previous.newConnections
	} else if perSecond > 0 {
		limiter.newConnections = rate.NewLimiter(rate.Limit(perSecond), int(min(perSecond, math.MaxInt32)))
	}
	usage.limiter.Store(limiter)
}

// ExemptEntries stops counting the entries that portID initiated and that isUnreachable selects against its concurrent connections,
// until their next packet or a call that does not select them. Reversed and cut entries are always exempt.
// isUnreachable must not call the table.
func (t *Table) ExemptEntries(portID uint64, isUnreachable func(*Key) bool) {
	t.visitAccounts(portID, func(s *shard, owner *account) {
		for _, list := range owner.Value.lists[classClosed+1:] {
			for index := list.oldest; index != noRecord; index = s.records[index].newer {
				current := &s.records[index]
				isExempt := current.class.isCounted() && (current.isAlwaysExempt() || isUnreachable(&current.key))
				if isExempt && !current.flags.has(isUncounted) {
					s.grantExemption(current)
				} else if !isExempt && current.flags.has(isUncounted) {
					s.revokeExemption(current)
				}
			}
		}
	})
}

// markReversed exempts current for its lifetime: the peer began the exchange, and its rules can reverse it.
func (s *shard) markReversed(current *record) {
	current.flags |= wasReversed
	if !current.flags.has(isUncounted) {
		s.grantExemption(current)
	}
}

func (s *shard) grantExemption(current *record) {
	current.flags |= isUncounted
	s.ledger.GetAccount(current.key.SourcePortID).Value.usage.countExemption(current.key, 1)
}

func (s *shard) revokeExemption(current *record) {
	current.flags &^= isUncounted
	s.ledger.GetAccount(current.key.SourcePortID).Value.usage.countExemption(current.key, -1)
}

// admitConnection charges a new connection to the limits of p's source. Only the source's own switch does so.
func (s *shard) admitConnection(p *Packet) Verdict {
	if !p.IsSourceLocal {
		return Allowed
	}
	var usage *portUsage
	if owner := s.ledger.GetAccount(p.SourcePortID); owner != nil {
		usage = owner.Value.usage
	} else {
		usage = s.table.usages.get(p.SourcePortID)
	}
	if usage == nil {
		return Allowed
	}
	limiter := usage.limiter.Load()
	switch {
	case limiter == nil:
		return Allowed
	case limiter.ConcurrentConnections > 0 && usage.countOpenEntries(exemptPath{p.SourceIP, p.DestinationPortID}) >= limiter.ConcurrentConnections:
		return OverConnectionLimit
	case limiter.newConnections != nil && !limiter.newConnections.Allow():
		return OverRateLimit
	default:
		return Allowed
	}
}

// reclaimExpired removes some expired entries of a port that has limits, and reports whether it found any.
func (t *Table) reclaimExpired(portID uint64, now Seconds) (hasRemoved bool) {
	usage := t.usages.get(portID)
	if usage == nil {
		return false
	}
	limiter := usage.limiter.Load()
	if limiter == nil || limiter.cleanAt.Load() == uint32(now) {
		return false
	}
	for index := range t.shards {
		s := &t.shards[index]
		s.accessRecords(func() { hasRemoved = s.reclaimExpired(s.ledger.GetAccount(portID), now) || hasRemoved })
	}
	if !hasRemoved {
		limiter.cleanAt.Store(uint32(now))
	}
	return hasRemoved
}

func (s *shard) reclaimExpired(owner *account, now Seconds) (hasRemoved bool) {
	if owner == nil {
		return false
	}
	for entryClass := range classCount {
		list := &owner.Value.lists[entryClass]
		s.restoreExpiryOrder(list, now)
		for count := 0; count < maxReclaimCount && list.length > 0 && s.records[list.oldest].getExpiry() <= now; count++ {
			s.remove(list.oldest)
			hasRemoved = true
		}
	}
	return hasRemoved
}

// orphanTimeout is the default tcp_fin_timeout, after which Linux discards a closed socket in FIN_WAIT2 without a reset.
const orphanTimeout Seconds = 60

// mayBeOrphaned reports whether the initiator has sent a FIN, or may have queued one behind unacknowledged data or a zero window.
func (r *record) mayBeOrphaned() bool {
	if r.flags.has(hasInitiatorFIN) {
		return true
	}
	sender, receiver := &r.sides[initiator], &r.sides[responder]
	isWindowClosed := !packet.IsSequenceAfter(sender.maxEnd, sender.end+1) // maxEnd includes one byte for a probe.
	return !r.isLearning() && receiver.hasAcknowledged && (isWindowClosed || packet.IsSequenceAfter(sender.end, receiver.maxAcknowledgment))
}

// MarkOrphanedEntries makes the TCP entries unconfirmed that portID initiated, may have closed, and left idle for orphanTimeout.
func (t *Table) MarkOrphanedEntries(portID uint64, now Seconds) {
	t.visitAccounts(portID, func(s *shard, owner *account) {
		var next recordIndex
		for index := owner.Value.lists[classEstablishedTCP].oldest; index != noRecord; index = next {
			current := &s.records[index]
			next = current.newer
			if current.mayBeOrphaned() && current.getExpiry()+orphanTimeout <= now+establishedTCPTimeout {
				current.flags |= isUnverified
				s.updateClass(index)
			}
		}
	})
}

// visitAccounts calls visit, under the shard's lock, for each shard that has entries which portID initiated.
func (t *Table) visitAccounts(portID uint64, visit func(*shard, *account)) {
	for index := range t.shards {
		s := &t.shards[index]
		s.accessRecords(func() {
			if owner := s.ledger.GetAccount(portID); owner != nil {
				visit(s, owner)
			}
		})
	}
}
