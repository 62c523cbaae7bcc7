package admission

import "sync"

// A MemoryPool accounts for memory with a dynamic threshold: an owner may reserve more only while the free
// space is at least headroomFactor times what it already holds. The largest owners are therefore refused
// first, and space remains for the others. One reservation must itself leave an eighth of that headroom.
type MemoryPool struct {
	headroomFactor float64

	mutex       sync.Mutex
	freeSize    int64
	sizeByOwner map[uint64]int64
}

// NewMemoryPool returns a pool of capacity bytes. With a headroomFactor of 0, one owner may fill it.
func NewMemoryPool(capacity int64, headroomFactor float64) *MemoryPool {
	return &MemoryPool{headroomFactor: headroomFactor, freeSize: capacity, sizeByOwner: map[uint64]int64{}}
}

// Reserve reserves size bytes for owner and reports whether it succeeded. It never blocks.
func (p *MemoryPool) Reserve(owner uint64, size int64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if max(float64(size)*(1+p.headroomFactor/8), float64(p.sizeByOwner[owner])*p.headroomFactor) > float64(p.freeSize) {
		return false
	}
	p.freeSize -= size
	p.sizeByOwner[owner] += size
	return true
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
	p.freeSize += size
	if p.sizeByOwner[owner] -= size; p.sizeByOwner[owner] == 0 {
		delete(p.sizeByOwner, owner)
	}
}
