package reconciler

import (
	"math/bits"
	"slices"
	"time"

	"norvale.example/fabric/internal/controller/enforcement"
)

const (
	// The smallest numbers of nearby switches with a delta in flight: of the wide classes, and of the narrow ones before classWide.
	wideWindowSize   = 16 / shardCount
	narrowWindowSize = 48 / shardCount
	// Each window also has a slot for so many sessions, because their number sets the rate of deltas (journal/stream-loops.md).
	sessionsPerNarrowSlot, sessionsPerWideSlot = 12, 128
	// A delta of classPaced is sent only within the first pacedWindowSize slots of the wide window. Once due, it counts as wide.
	pacedWindowSize = 4 / shardCount
	// Narrow deltas that have waited for overloadDelay show an overload. An older wide delta then takes their slot, except at
	// every narrowTurnPeriod-th turn. The lost turns would sustain a shorter wait for as long as any wide delta is late.
	overloadDelay    = 100 * time.Millisecond
	narrowTurnPeriod = 4
	// retryInterval is the time after which a backlog is examined again if no acknowledgment arrives.
	retryInterval = 2 * time.Millisecond
	// A switch that reports a slow disk, or whose last delta took slowRoundTrip, moves to a window of slowWindowSize. Enough of
	// them would otherwise raise the slot timeout and hold every slot. They need a window, because they may share a saturated resource.
	slowRoundTrip  = 500 * time.Millisecond
	slowWindowSize = narrowWindowSize
	// Slow switches share a window only if their last round trips are within a factor of two, or all above 16 times slowTierUnit.
	slowTierCount = 6
	slowTierUnit  = 250 * time.Millisecond
	// maxDelaySample keeps a switch that was paused from dominating the mean delivery delay.
	maxDelaySample = 2 * time.Second
)

// Narrow deltas tolerate more queueing, so under contention the wide window shrinks first. See window.waitDivisor.
const (
	narrowWaitDivisor = 16
	wideWaitDivisor   = 128
)

// A scheduler decides which session gets a delta next. Each class is a FIFO queue. Narrow deltas are bounded by
// a large window, and precede wide ones, which share a small window. A backlog then forms here, where a
// narrow change can overtake a wide one, and not in the sockets, run queues or disks that switches share. The longer
// the backlog, the more updates coalesce in each delta. Resyncs bypass the scheduler.
type scheduler struct {
	queues                   [classCount]sessionQueue
	expedited                sessionQueue
	narrowWindow, wideWindow window
	slowTiers                [slowTierCount]slowTier
	narrowTurnCount          uint
	signal                   chan struct{}
	retryTimer               *time.Timer
	retryTime                time.Time
	// deliveryDelays has the time from each request to its acknowledgment, less the switch's shortest round trip.
	deliveryDelays delaySum
	// isInStorm holds the deltas of all classes but classQuiet for stormDeferral.
	isInStorm bool
}

type delaySum struct {
	duration time.Duration
	count    int
}

// A slowTier paces the slow switches of similar round trips.
type slowTier struct {
	queue  sessionQueue
	window window
}

// schedulerState is the scheduler's part of a session.
type schedulerState struct {
	// isRequested has the classes of the queued changes. The session is in their queues unless a delta is in flight.
	isRequested [classCount]bool
	isExpedited bool
	requestTime time.Time // Of its oldest valid entry in any queue, or zero.
	// generation increases to invalidate the session's entries in all queues.
	generation uint64
	isInFlight bool      // Also true from attachment until the resync is acknowledged, and while a probe is unanswered.
	slowTier   *slowTier // Nil unless the switch is slow.
	slot       slot
}

func (s *schedulerState) isIdle() bool { return !s.isInFlight && s.isRequested == [classCount]bool{} }

// mayExpedite reports whether a delta waits for a slot of the narrow or the wide window, and not only for a paced change.
func (s *schedulerState) mayExpedite() bool {
	return !s.isInFlight && !s.isExpedited && s.slowTier == nil && slices.Contains(s.isRequested[:classPaced], true)
}

func (s *schedulerState) clearRequests() {
	s.isRequested, s.isExpedited, s.requestTime = [classCount]bool{}, false, time.Time{}
	s.generation++
}

type queueEntry struct {
	session              *session
	generation           uint64
	requestTime, dueTime time.Time
}

// A sessionQueue is a FIFO queue that reuses its array.
type sessionQueue struct {
	entries    []queueEntry
	firstIndex int
}

func (q *sessionQueue) addEntry(entry queueEntry) {
	if q.firstIndex > len(q.entries)/2 {
		q.entries, q.firstIndex = slices.Delete(q.entries, 0, q.firstIndex), 0
	}
	q.entries = append(q.entries, entry)
}

// findFirst drops the invalid entries at the front, and returns the first valid one or nil. The result is valid until addEntry.
func (q *sessionQueue) findFirst() *queueEntry {
	for ; q.firstIndex < len(q.entries); q.firstIndex++ {
		first := &q.entries[q.firstIndex]
		if first.generation == first.session.generation {
			return first
		}
		first.session = nil
	}
	return nil
}

// selectEarlier accepts nil entries.
func selectEarlier(a, b *queueEntry) *queueEntry {
	if a == nil || b != nil && b.dueTime.Before(a.dueTime) {
		return b
	}
	return a
}

func newScheduler() *scheduler {
	c := &scheduler{
		narrowWindow: newWindow(narrowWindowSize, narrowWaitDivisor),
		wideWindow:   newWindow(wideWindowSize, wideWaitDivisor),
		signal:       make(chan struct{}, 1),
	}
	for index := range c.slowTiers {
		c.slowTiers[index].window = newWindow(slowWindowSize, 0)
	}
	c.retryTimer = time.AfterFunc(retryInterval, c.signalSender)
	return c
}

// setSessionCount follows each change of the shard's attached sessions.
func (c *scheduler) setSessionCount(count int) {
	c.narrowWindow.setMinSlotCount(max(narrowWindowSize, count/sessionsPerNarrowSlot))
	c.wideWindow.setMinSlotCount(max(wideWindowSize, count/sessionsPerWideSlot))
}

func (c *scheduler) requestDelta(s *session, class deltaClass, now time.Time) {
	if !s.isRequested[class] && !s.isInFlight {
		c.enqueueSession(s, class, now)
	}
	s.isRequested[class] = true
}

func (c *scheduler) enqueueSession(s *session, class deltaClass, now time.Time) {
	queue := &c.queues[class]
	if s.slowTier != nil {
		queue = &s.slowTier.queue
	}
	if s.requestTime.IsZero() {
		s.requestTime = now
	}
	queue.addEntry(queueEntry{s, s.generation, now, now.Add(deltaClasses[class].deferral)})
}

// expediteDelta makes the delta of s the next one, without a free slot. It requires s.mayExpedite.
func (c *scheduler) expediteDelta(s *session) {
	s.isExpedited = true
	c.expedited.addEntry(queueEntry{s, s.generation, s.requestTime, s.requestTime})
}

// findNext returns the entry of the session that may get a delta now and the window for it, or nil.
func (c *scheduler) findNext(now time.Time) (*queueEntry, *window) {
	if entry := c.expedited.findFirst(); entry != nil {
		return entry, &c.wideWindow
	}
	hasSlowBacklog := false
	for index := range c.slowTiers {
		tier := &c.slowTiers[index]
		if slow := tier.queue.findFirst(); slow != nil {
			if tier.window.expireSlots(now); tier.window.hasFreeSlot() {
				return slow, &tier.window
			}
			hasSlowBacklog = true
		}
	}
	c.narrowWindow.expireSlots(now)
	c.wideWindow.expireSlots(now)
	narrow, wide, paced := c.findEarliest(classQuiet, classWide, now), c.findEarliest(classWide, classPaced, now), c.findEarliest(classPaced, classCount, now)
	if paced != nil && !now.Before(paced.dueTime) {
		wide = selectEarlier(wide, paced)
	}
	isWideEarlier := wide != nil && selectEarlier(narrow, wide) == wide
	if narrow != nil && c.narrowWindow.hasFreeSlot() {
		if isWideEarlier && now.Sub(narrow.dueTime) > overloadDelay && c.narrowTurnCount%narrowTurnPeriod != 0 {
			return wide, &c.narrowWindow
		}
		return narrow, &c.narrowWindow
	}
	// While narrow deltas wait, wide ones wait at least as long, and so coalesce as much.
	if isWideEarlier && c.wideWindow.hasFreeSlot() {
		return wide, &c.wideWindow
	}
	if paced != nil && narrow == nil && c.wideWindow.usedWeight < pacedWindowSize*slotWeight {
		return paced, &c.wideWindow
	}
	if (narrow != nil || wide != nil || paced != nil || hasSlowBacklog) && !now.Before(c.retryTime) {
		c.retryTime = now.Add(retryInterval)
		c.retryTimer.Reset(retryInterval)
	}
	return nil, nil
}

// findEarliest returns the entry that is due first in the classes from first up to, but excluding, end.
func (c *scheduler) findEarliest(first, end deltaClass, now time.Time) (earliest *queueEntry) {
	for class := first; class < end; class++ {
		entry := c.queues[class].findFirst()
		if isHeld := c.isInStorm && class != classQuiet && entry != nil && now.Sub(entry.requestTime) < stormDeferral; !isHeld {
			earliest = selectEarlier(earliest, entry)
		}
	}
	return earliest
}

// takeNext returns the session whose delta the caller must send, or nil.
func (c *scheduler) takeNext(now time.Time) *session {
	entry, selectedWindow := c.findNext(now)
	if entry == nil {
		return nil
	}
	s := entry.session
	s.clearRequests()
	s.isInFlight = true
	s.slot.acquire(selectedWindow, entry.requestTime, now)
	if selectedWindow == &c.narrowWindow {
		c.narrowTurnCount++
	}
	return s
}

func (c *scheduler) completeDelta(s *session, now time.Time) {
	isResync, hasSlowDisk := s.slot.startTime.IsZero(), s.diskState != enforcement.DiskState_HEALTHY_DISK
	switch roundTrip := now.Sub(s.slot.startTime); {
	case isResync || s.slot.isProbe:
		if hasSlowDisk && s.slowTier == nil {
			s.slowTier = &c.slowTiers[0]
		}
	case hasSlowDisk || roundTrip >= slowRoundTrip:
		s.slowTier = &c.slowTiers[min(bits.Len64(uint64(roundTrip/slowTierUnit)), slowTierCount-1)]
	default:
		s.slowTier = nil
	}
	if s.slowTier != nil && s.slot.window != &s.slowTier.window {
		s.slot.discardSample()
	} else {
		s.slot.recordAcknowledgment(now)
	}
	if !isResync && !hasSlowDisk {
		c.deliveryDelays.duration += min(s.slot.waitDuration+max(0, now.Sub(s.slot.startTime)-s.slot.minRoundTrip), maxDelaySample)
		c.deliveryDelays.count++
	}
	s.isInFlight = false
	for class := range classCount {
		if s.isRequested[class] {
			c.enqueueSession(s, class, now)
		}
	}
}

func (c *scheduler) removeSession(s *session) {
	s.clearRequests()
	s.slot.release()
}

// wakeSender signals a sender if a delta can be sent now.
func (c *scheduler) wakeSender(now time.Time) {
	if entry, _ := c.findNext(now); entry != nil {
		c.signalSender()
	}
}

func (c *scheduler) signalSender() {
	select {
	case c.signal <- struct{}{}:
	default:
	}
}
