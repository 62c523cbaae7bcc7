// Package shedding shares an overloaded gateway worker among tenants without queues, by approximate fair dropping.
//
// Dropping a packet costs a fraction of forwarding it. So a worker whose input queue does not empty drops the excess of
// the heaviest tenants, until it keeps up again and the kernel drops nobody's packets. journal/gateways.md has the alternatives.
package shedding

import "time"

const (
	// window is the time over which the use of each tenant is compared with the limit.
	window = 4 * time.Millisecond
	// packetCost is what a packet costs beyond its bytes.
	packetCost = 512
	// minLimit lets 16 small packets of each tenant pass in a window.
	minLimit = 16 * (packetCost + 64)
	// contentionTime is how long a second tenant counts as present. A tenant that is alone keeps the whole queue, which suits TCP.
	contentionTime = time.Second
	// graceWindowCount is the number of consecutive windows with a standing queue in which nothing is dropped. A worker that was
	// descheduled, or got one burst, empties its queue within them.
	graceWindowCount = 5
	// slotBits sizes the table of tenants. Those with equal hashes share one limit.
	slotBits = 12
)

// A Shedder limits the use of each tenant at one input. Its zero value admits everything. It is not safe for concurrent use.
type Shedder struct {
	slots *[1 << slotBits]slot
	// limit is the cost that a tenant may reach in a window, or 0.
	limit                  int
	standingWindowCount    int
	windowIndex            uint32
	windowEnd, contendedAt time.Duration
	current                windowUsage
}

type slot struct {
	windowIndex uint32
	cost        int32
}

type windowUsage struct {
	tenantCount, admittedCost, maxTenantCost int
	hasDropped, wasQueueEmpty                bool
}

// NoteEmptyQueue records that the worker has caught up with the input.
func (s *Shedder) NoteEmptyQueue() { s.current.wasQueueEmpty = true }

// Admit reports whether a packet of size bytes may be forwarded. now must not decrease.
func (s *Shedder) Admit(tenantID uint64, size int, now time.Duration) bool {
	if now >= s.windowEnd {
		s.beginWindow(now)
	}
	const multiplier = 0x9e3779b97f4a7c15
	used, usage := &s.slots[tenantID*multiplier>>(64-slotBits)], &s.current
	if used.windowIndex != s.windowIndex {
		*used = slot{windowIndex: s.windowIndex}
		usage.tenantCount++
	}
	if s.limit != 0 && int(used.cost) >= s.limit {
		usage.hasDropped = true
		return false
	}
	used.cost += int32(packetCost + size)
	usage.admittedCost, usage.maxTenantCost = usage.admittedCost+packetCost+size, max(usage.maxTenantCost, int(used.cost))
	return true
}

// beginWindow lowers the limit by a quarter after a window with a standing queue, once the grace has ended, and otherwise raises it by an eighth.
func (s *Shedder) beginWindow(now time.Duration) {
	if s.slots == nil {
		s.slots = new([1 << slotBits]slot)
	}
	last := s.current
	if last.tenantCount > 1 {
		s.contendedAt = now
	}
	if s.standingWindowCount++; last.wasQueueEmpty {
		s.standingWindowCount = 0
	}
	switch {
	case s.limit == 0 && s.standingWindowCount < graceWindowCount:
	case s.contendedAt == 0 || now > s.contendedAt+contentionTime || last.wasQueueEmpty && !last.hasDropped:
		s.limit = 0
	case last.wasQueueEmpty:
		s.limit += s.limit / 8
	default:
		// Below 1.75 times the mean, equal tenants would only pay for each other's drops. The added tenant is one that the kernel has dropped.
		s.limit = max(last.maxTenantCost*3/4, last.admittedCost*7/4/(last.tenantCount+1), minLimit)
	}
	s.windowIndex, s.windowEnd, s.current = s.windowIndex+1, now+window, windowUsage{}
}
