package admission

import (
	"cmp"
	"container/list"
	"slices"
	"sync"
	"time"
)

const (
	// A request is stalled once a single wait for its client has lasted stalledWaitDuration.
	stalledWaitDuration = 5 * time.Second
	// A request is slow once all its waits for its client add up to slowWaitDuration, so a byte now and then does not protect it.
	slowWaitDuration = 100 * time.Millisecond
	// An owner with more than 1/maxReclaimingShareCount of the capacity is at its own limit, and cancels no stalled request.
	maxReclaimingShareCount = 8
)

// A ClientWait is one blocking read or write of a request. While it lasts, the pool may cancel the request to reuse its memory.
type ClientWait struct {
	// Owner has reserved Size bytes for the request.
	Owner uint64
	Size  int64
	// EarlierDuration is the sum of the request's earlier waits.
	EarlierDuration time.Duration
	// Interrupt must make the read or write return. It runs in its own goroutine, and never after EndClientWait has returned.
	Interrupt func()

	startTime time.Time
	// element is nil after a cancellation.
	element      *list.Element
	interruption sync.WaitGroup
}

// BeginClientWait makes the request of wait cancelable until EndClientWait.
func (p *MemoryPool) BeginClientWait(wait *ClientWait) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.waitsByOwner[wait.Owner] == nil {
		p.waitsByOwner[wait.Owner] = list.New()
	}
	wait.startTime, wait.element = time.Now(), p.waitsByOwner[wait.Owner].PushBack(wait)
}

// EndClientWait reports whether the pool has canceled the request, and so has released wait.Size.
func (p *MemoryPool) EndClientWait(wait *ClientWait) (isCanceled bool) {
	defer wait.interruption.Wait()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if wait.element == nil {
		return true
	}
	p.removeWait(wait)
	return false
}

func (p *MemoryPool) removeWait(wait *ClientWait) {
	waits := p.waitsByOwner[wait.Owner]
	waits.Remove(wait.element)
	wait.element = nil
	if waits.Len() == 0 {
		delete(p.waitsByOwner, wait.Owner)
	}
}

// cancelStalledRequests cancels stalled requests of other owners until isSufficient, so that requester can hold totalSize bytes.
func (p *MemoryPool) cancelStalledRequests(requester uint64, totalSize int64, isSufficient func() bool) bool {
	now := time.Now()
	isStalled := func(wait *ClientWait) bool { return now.Sub(wait.startTime) >= stalledWaitDuration }
	hasStalledWait := func(owner uint64) bool {
		return owner != requester && isStalled(p.waitsByOwner[owner].Front().Value.(*ClientWait))
	}
	return totalSize <= p.capacity/maxReclaimingShareCount && p.cancelRequests(hasStalledWait, isStalled, isSufficient)
}

// cancelSlowRequests cancels slow requests of the owners that hold over twice totalSize, until isSufficient. With that factor, two
// uploads cannot cancel each other in turn.
func (p *MemoryPool) cancelSlowRequests(totalSize int64, isSufficient func() bool) bool {
	now := time.Now()
	isSlow := func(wait *ClientWait) bool { return wait.EarlierDuration+now.Sub(wait.startTime) >= slowWaitDuration }
	return p.cancelRequests(func(owner uint64) bool { return p.sizeByOwner[owner] > 2*totalSize }, isSlow, isSufficient)
}

// cancelRequests starts with the longest wait of the largest owner, and reports whether isSufficient became true. It calls
// isOwnerEligible only for an owner that has a wait.
func (p *MemoryPool) cancelRequests(isOwnerEligible func(uint64) bool, isWaitEligible func(*ClientWait) bool, isSufficient func() bool) bool {
	var owners []uint64
	for owner := range p.waitsByOwner {
		if isOwnerEligible(owner) {
			owners = append(owners, owner)
		}
	}
	slices.SortFunc(owners, func(a, b uint64) int { return cmp.Compare(p.sizeByOwner[b], p.sizeByOwner[a]) })
	for _, owner := range owners {
		for element := p.waitsByOwner[owner].Front(); element != nil && isOwnerEligible(owner); {
			wait := element.Value.(*ClientWait)
			if element = element.Next(); !isWaitEligible(wait) {
				continue
			}
			p.removeWait(wait)
			p.releaseBytes(owner, wait.Size)
			wait.interruption.Go(wait.Interrupt)
			if isSufficient() {
				return true
			}
		}
	}
	return false
}
