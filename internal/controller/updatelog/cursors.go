package updatelog

import "norvale.example/fabric/internal/wire/flowtable"

// A Priority orders the notifications of a Registry. A lower value is more urgent.
type Priority int

// A Registry holds the cursors of subscribed hosts, one for each network of a host's table. It is not safe for concurrent use.
//
// A cursor is pending while its subscriber lacks a change of the network. Only the change that makes it pending visits it.
// So the work is in proportion to the deltas that are cut, and a subscriber that falls behind causes none.
type Registry[Owner any] struct {
	// notify is called when a subscriber has a new pending cursor, or a more urgent change for one.
	notify      func(Owner, Priority)
	subscribers map[uint64]*subscriber[Owner] // By host id.
	feeds       map[uint64]*feed[Owner]       // By network id, for the networks that have a cursor.
	// changedFeeds have changes that NotifySubscribers has yet to pass to their cursors.
	changedFeeds []*feed[Owner]
}

type subscriber[Owner any] struct {
	owner   Owner
	digest  flowtable.Digest          // Of the table after the last cut.
	cursors map[uint64]*cursor[Owner] // By network id.
	pending []*cursor[Owner]
}

// A feed holds one network's log and the cursors of its span.
type feed[Owner any] struct {
	log *Log
	// The first currentCount cursors are not pending.
	cursors      []*cursor[Owner]
	currentCount int
	// notifiedPriority is the least urgent priority with which a pending cursor was notified.
	notifiedPriority Priority
	// changePriority is the most urgent priority since the feed entered changedFeeds.
	changePriority Priority
	isChanged      bool
}

type cursor[Owner any] struct {
	subscriber *subscriber[Owner]
	feed       *feed[Owner] // Nil if the host has left the span since the last cut.
	networkID  uint64
	// position is that of the last cut. It is zero unless isInstalled.
	position                Position
	feedIndex, pendingIndex int32
	isInstalled, isPending  bool
}

// NewRegistry returns a registry without subscribers. notify must not call the registry.
func NewRegistry[Owner any](notify func(Owner, Priority)) *Registry[Owner] {
	return &Registry[Owner]{notify: notify, subscribers: map[uint64]*subscriber[Owner]{}, feeds: map[uint64]*feed[Owner]{}}
}

// Subscribe adds a host whose table is at the ends of logs, which must be the latest. The host must not be subscribed.
func (r *Registry[Owner]) Subscribe(hostID uint64, owner Owner, logs []*Log) {
	r.NotifySubscribers() // Earlier changes do not concern the host.
	s := &subscriber[Owner]{owner: owner, cursors: make(map[uint64]*cursor[Owner], len(logs))}
	r.subscribers[hostID] = s
	cursors := make([]cursor[Owner], len(logs))
	for index, log := range logs {
		c := &cursors[index]
		*c = cursor[Owner]{subscriber: s, networkID: log.segment.NetworkID(), position: log.GetEnd(), isInstalled: true}
		s.cursors[c.networkID], s.digest = c, s.digest.Add(c.position.Digest)
		r.addToFeed(c, log)
		c.feed.markCurrent(c)
	}
}

// Unsubscribe removes the cursors of a host, if it has any.
func (r *Registry[Owner]) Unsubscribe(hostID uint64) {
	if s := r.subscribers[hostID]; s != nil {
		for _, c := range s.cursors {
			r.removeFromFeed(c)
		}
		delete(r.subscribers, hostID)
	}
}

// AddChange takes the result of Store.AppendChange. Its cost depends on the hosts that join or leave, and not on the span.
// The caller must add all changes of a version before it calls CutDelta.
func (r *Registry[Owner]) AddChange(change *NetworkChange, log *Log, priority Priority) {
	for _, hostID := range change.LeftHostIDs {
		if s := r.subscribers[hostID]; s != nil {
			r.leaveSpan(s, change.NetworkID, priority)
		}
	}
	for _, hostID := range change.JoinedHostIDs {
		if s := r.subscribers[hostID]; s != nil {
			r.joinSpan(s, log, priority)
		}
	}
	f := r.feeds[change.NetworkID]
	if f == nil || !change.Affected {
		return
	}
	if !f.isChanged {
		f.isChanged, f.changePriority = true, priority
		r.changedFeeds = append(r.changedFeeds, f)
	}
	f.log, f.changePriority = log, min(f.changePriority, priority)
}

func (r *Registry[Owner]) leaveSpan(s *subscriber[Owner], networkID uint64, priority Priority) {
	c := s.cursors[networkID]
	if c.feed.isChanged { // NotifySubscribers will not find c.
		priority = min(priority, c.feed.changePriority)
	}
	r.notify(s.owner, priority)
	r.removeFromFeed(c)
	s.addPending(c)
	if !c.isInstalled { // The host joined after the last cut.
		last := s.pending[len(s.pending)-1]
		s.pending[c.pendingIndex], last.pendingIndex = last, c.pendingIndex
		s.pending[len(s.pending)-1], s.pending = nil, s.pending[:len(s.pending)-1]
		delete(s.cursors, networkID)
	}
}

// joinSpan resumes at the former position if the host left after the last cut.
func (r *Registry[Owner]) joinSpan(s *subscriber[Owner], log *Log, priority Priority) {
	networkID := log.segment.NetworkID()
	c := s.cursors[networkID]
	if c == nil {
		c = &cursor[Owner]{subscriber: s, networkID: networkID}
		s.cursors[networkID] = c
	}
	r.addToFeed(c, log)
	c.feed.notifiedPriority = max(c.feed.notifiedPriority, priority)
	s.addPending(c)
	r.notify(s.owner, priority)
}

// HasChanges reports whether NotifySubscribers has work.
func (r *Registry[Owner]) HasChanges() bool { return len(r.changedFeeds) > 0 }

// NotifySubscribers makes the cursors of the changed networks pending. Until then their subscribers may not have been notified.
func (r *Registry[Owner]) NotifySubscribers() {
	for _, f := range r.changedFeeds {
		cursors := f.cursors[:f.currentCount]
		if f.changePriority < f.notifiedPriority { // The pending cursors must not keep the change waiting at their earlier priority.
			cursors = f.cursors
		}
		for _, c := range cursors {
			c.subscriber.addPending(c)
			r.notify(c.subscriber.owner, f.changePriority)
		}
		if len(cursors) > 0 {
			f.notifiedPriority = f.changePriority
		}
		f.currentCount, f.isChanged = 0, false
	}
	clear(r.changedFeeds)
	r.changedFeeds = r.changedFeeds[:0]
}

// GetPendingSize returns about the size of the delta that CutDelta would cut for a subscribed host.
func (r *Registry[Owner]) GetPendingSize(hostID uint64) (size int) {
	r.NotifySubscribers()
	for _, c := range r.subscribers[hostID].pending {
		switch {
		case c.feed == nil:
		case c.isInstalled:
			size += int(c.feed.log.endOffset - c.position.offset)
		default:
			size += c.feed.log.segment.Size()
		}
	}
	return size
}

// CutDelta moves all cursors of a subscribed host to the ends of their logs, and stores what they pass in delta.
func (r *Registry[Owner]) CutDelta(hostID uint64, delta *Delta) {
	r.NotifySubscribers()
	s := r.subscribers[hostID]
	for _, c := range s.pending {
		s.digest, c.isPending = s.digest.Subtract(c.position.Digest), false
		if c.feed == nil {
			delta.addRemoval(c.networkID)
			delete(s.cursors, c.networkID)
			continue
		}
		if log := c.feed.log; c.isInstalled {
			delta.addUpdatesAfter(log, c.position)
		} else {
			delta.addSegment(log)
		}
		c.position, c.isInstalled = c.feed.log.GetEnd(), true
		s.digest = s.digest.Add(c.position.Digest)
		c.feed.markCurrent(c)
	}
	clear(s.pending)
	s.pending, delta.Digest = s.pending[:0], s.digest
}

func (s *subscriber[Owner]) addPending(c *cursor[Owner]) {
	if !c.isPending {
		c.isPending, c.pendingIndex = true, int32(len(s.pending))
		s.pending = append(s.pending, c)
	}
}

// addToFeed puts c among the pending cursors of its network.
func (r *Registry[Owner]) addToFeed(c *cursor[Owner], log *Log) {
	f := r.feeds[c.networkID]
	if f == nil {
		f = &feed[Owner]{log: log}
		r.feeds[c.networkID] = f
	}
	c.feed, c.feedIndex = f, int32(len(f.cursors))
	f.cursors = append(f.cursors, c)
}

func (r *Registry[Owner]) removeFromFeed(c *cursor[Owner]) {
	f := c.feed
	if f == nil {
		return
	}
	if !c.isPending {
		f.currentCount--
		f.moveCursor(c, f.currentCount)
	}
	lastIndex := len(f.cursors) - 1
	f.moveCursor(c, lastIndex)
	f.cursors[lastIndex], f.cursors, c.feed = nil, f.cursors[:lastIndex], nil
	if lastIndex == 0 {
		delete(r.feeds, c.networkID)
	}
}

func (f *feed[Owner]) markCurrent(c *cursor[Owner]) {
	f.moveCursor(c, f.currentCount)
	f.currentCount++
}

// moveCursor exchanges c with the cursor at index.
func (f *feed[Owner]) moveCursor(c *cursor[Owner], index int) {
	other := f.cursors[index]
	f.cursors[index], f.cursors[c.feedIndex] = c, other
	c.feedIndex, other.feedIndex = int32(index), c.feedIndex
}
