package admission

import (
	"container/list"
	"sync"
)

// An owner may use the reserve while it holds at most 1/reserveShareCount of what remains of it.
const reserveShareCount = 16

// A MemoryPool accounts for memory with a dynamic threshold: an owner may reserve more only while the free
// space is at least headroomFactor times what it already holds. The largest owners are therefore refused
// first, and space remains for the others. One reservation must itself leave an eighth of that headroom.
//
// That space shrinks geometrically with the number of large owners, so a pool can also have a reserve, which only owners that hold
// little may use. Before it refuses a reservation, a pool cancels requests of other owners that are in a ClientWait.
type MemoryPool struct {
	headroomFactor float64
	reserveSize    int64
	capacity       int64

	mutex       sync.Mutex
	freeSize    int64
	sizeByOwner map[uint64]int64
	// waitsByOwner has nonempty lists of *ClientWait, oldest first.
	waitsByOwner map[uint64]*list.List
}

// NewMemoryPool returns a pool of capacity bytes. With a headroomFactor of 0, one owner may fill it.
func NewMemoryPool(capacity int64, headroomFactor float64) *MemoryPool {
	return NewMemoryPoolWithReserve(capacity, headroomFactor, 0)
}

// NewMemoryPoolWithReserve returns a pool whose capacity includes a reserve of reserveSize bytes.
func NewMemoryPoolWithReserve(capacity int64, headroomFactor float64, reserveSize int64) *MemoryPool {
	return &MemoryPool{
		headroomFactor: headroomFactor, reserveSize: reserveSize, capacity: capacity,
		freeSize: capacity, sizeByOwner: map[uint64]int64{}, waitsByOwner: map[uint64]*list.List{},
	}
}

// Reserve reserves size bytes for owner and reports whether it succeeded. It never blocks. It leaves the size of the reserve
// once more for ReserveRequest, so that an owner's bodies, responses and waits do not get its own small requests refused.
func (p *MemoryPool) Reserve(owner uint64, size int64) bool {
	return p.reserveBytes(owner, size, false)
}

// ReserveRequest is Reserve for the fixed memory of a request. In a pool with a reserve it always succeeds for an owner that
// holds nothing, even beyond the capacity.
func (p *MemoryPool) ReserveRequest(owner uint64, size int64) bool {
	return p.reserveBytes(owner, size, true)
}

func (p *MemoryPool) reserveBytes(owner uint64, size int64, isRequest bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	totalSize, canReserve := p.sizeByOwner[owner]+size, func() bool { return p.canReserve(owner, size, isRequest) }
	if !canReserve() && !p.cancelStalledRequests(owner, totalSize, canReserve) && !p.cancelSlowRequests(totalSize, canReserve) {
		return false
	}
	p.freeSize -= size
	p.sizeByOwner[owner] += size
	return true
}

func (p *MemoryPool) canReserve(owner uint64, size int64, isRequest bool) bool {
	heldSize, usableSize := p.sizeByOwner[owner], p.freeSize
	if !isRequest {
		usableSize -= p.reserveSize
	}
	isBelowThreshold := float64(heldSize)*p.headroomFactor <= float64(usableSize) &&
		float64(size)*(1+p.headroomFactor/8) <= float64(usableSize-p.reserveSize)
	fitsReserve := heldSize+size <= min(p.freeSize, p.reserveSize)/reserveShareCount || isRequest && heldSize == 0 && p.reserveSize > 0
	return isBelowThreshold || fitsReserve
}

// EnsureFreeSize reports whether size bytes are free, if necessary after it has canceled stalled requests of owners other than owner.
func (p *MemoryPool) EnsureFreeSize(owner uint64, size int64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isFree := func() bool { return p.freeSize >= size }
	return isFree() || p.cancelStalledRequests(owner, p.sizeByOwner[owner], isFree)
}

// GetSize returns the bytes that owner has reserved.
func (p *MemoryPool) GetSize(owner uint64) int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.sizeByOwner[owner]
}

// Release returns size bytes that owner has reserved.
func (p *MemoryPool) Release(owner uint64, size int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.releaseBytes(owner, size)
}

func (p *MemoryPool) releaseBytes(owner uint64, size int64) {
	p.freeSize += size
	if p.sizeByOwner[owner] -= size; p.sizeByOwner[owner] == 0 {
		delete(p.sizeByOwner, owner)
	}
}
