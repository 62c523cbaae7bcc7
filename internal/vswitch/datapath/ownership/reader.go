package ownership

import (
	"net/netip"

	"norvale.example/fabric/internal/wire/flowtable"
)

// maxCachedSubjectCount bounds the ended subjects that a Reader retains.
const maxCachedSubjectCount = 1 << 16

// A Reader finds owners for one worker. Only the first use of a virtual IP takes a lock. It is not safe for concurrent use.
type Reader struct {
	tracker  *Tracker
	subjects map[uint64]*subject
}

// NewReader returns the Reader for one worker.
func (t *Tracker) NewReader() *Reader { return &Reader{t, make(map[uint64]*subject)} }

// GetOwner returns the owner of a virtual IP of table, or 0. publicIP is the address under which a gateway has it. isResolved
// is false from the first use until the candidates' switches have answered, which takes a round trip, or 0.3 s if one is down.
func (r *Reader) GetOwner(table *flowtable.Table, virtualIPID uint64, publicIP netip.Addr) (portID uint64, isResolved bool) {
	s := r.subjects[virtualIPID]
	if s == nil || s.isEnded.Load() {
		if len(r.subjects) == maxCachedSubjectCount {
			clear(r.subjects)
		}
		s = r.tracker.acquireSubject(table, virtualIPID, publicIP)
		r.subjects[virtualIPID] = s
	}
	if !s.isUsed.Load() { // A store would dirty the cache line.
		s.isUsed.Store(true)
	}
	if !s.isResolved.Load() {
		return 0, false
	}
	return s.ownerID.Load(), true
}
