package scheduler

import (
	"sync"
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

const (
	// MaxPortQueueSize equals the capacity of a socket, so that a port's queue holds what arrived during a pause of the process.
	MaxPortQueueSize = 8 << 20
	// standingQueueSize replaces MaxPortQueueSize after an overflow. A longer queue would only add delay and CPU cache misses.
	standingQueueSize = 4 * largeChunkSize
	// maxOverflowDelay is the time in which a queue may drain from MaxPortQueueSize to standingQueueSize.
	maxOverflowDelay = 500 * time.Millisecond
	// MaxQueueSize bounds the queues of all ports together.
	MaxQueueSize = 16 << 20

	// A queue starts with a small chunk, so that many ports with one frame each use little memory.
	smallChunkSize = 2 << 10
	// largeChunkSize fits the largest frame.
	largeChunkSize = 72 << 10
	// descriptorSize is what each frame counts for its descriptor.
	descriptorSize = 48
)

// A Frame is an element of a port's queue.
type Frame struct {
	// Data has at most 70 KiB.
	Data        []byte
	Origin      flowcache.Origin
	SegmentSize int
	ArrivalTime time.Duration
	Direction   packet.Direction
}

type descriptor struct {
	origin              flowcache.Origin
	arrivalTime         time.Duration
	length, segmentSize int32
	direction           packet.Direction
}

// A chunk stores consecutive frames of one port. A chunk in a queue has at least one unread frame.
type chunk struct {
	next                  *chunk
	data                  []byte
	descriptors           []descriptor
	readIndex, readOffset int
}

func (c *chunk) canStore(length int) bool {
	return len(c.data)+length+(len(c.descriptors)+1)*descriptorSize <= cap(c.data)
}

// A chunkPool reuses chunks. The garbage collector frees those of a past backlog.
type chunkPool struct {
	small, large sync.Pool
	// retired lists the chunks whose data the caller may still use.
	retired *chunk
}

func (p *chunkPool) selectPool(size int) *sync.Pool {
	if size == smallChunkSize {
		return &p.small
	}
	return &p.large
}

func (p *chunkPool) getChunk(size int) *chunk {
	if reused, found := p.selectPool(size).Get().(*chunk); found {
		return reused
	}
	return &chunk{data: make([]byte, 0, size)}
}

func (p *chunkPool) retireChunk(c *chunk) { c.next, p.retired = p.retired, c }

func (p *chunkPool) recycleChunks() {
	for c := p.retired; c != nil; c = p.retired {
		p.retired = c.next
		*c = chunk{data: c.data[:0], descriptors: c.descriptors[:0]}
		p.selectPool(cap(c.data)).Put(c)
	}
}

// HasFrames reports whether the port's queue has frames.
func (p *Port) HasFrames() bool { return p.head != nil }

// HasFrames reports whether the queue of any port has frames.
func (s *Scheduler) HasFrames() bool { return s.queuedTenants.totalSize > 0 }

// IsLong reports whether the queue needs more memory than two of the largest frames.
func (p *Port) IsLong() bool { return p.queueSize > 2*largeChunkSize+smallChunkSize }

// GetArrivalTime returns that of the first frame. It requires HasFrames.
func (p *Port) GetArrivalTime() time.Duration {
	return p.head.descriptors[p.head.readIndex].arrivalTime
}

// PeekData returns the data of the first frame. It requires HasFrames.
func (p *Port) PeekData() []byte {
	return p.head.data[p.head.readOffset:][:p.head.descriptors[p.head.readIndex].length]
}

// Enqueue copies frame to the queue of port, unless the port uses more than its share of the memory.
// To make room it may evict the oldest frames of other ports that do, or frames of its own overflowed queue, and returns their number.
func (s *Scheduler) Enqueue(port *Port, frame *Frame) (isQueued bool, evictedCount int) {
	var sampledCount int
	if port.hasOverflowed && port.queueSize > standingQueueSize && frame.ArrivalTime-port.GetArrivalTime() > maxOverflowDelay {
		sampledCount = s.downsampleQueue(port)
	}
	isQueued, evictedCount = s.appendFrame(port, frame)
	return isQueued, sampledCount + evictedCount
}

// downsampleQueue shrinks a queue to standingQueueSize, and spreads the loss evenly. The port would otherwise lose every
// frame for as long as a slow worker needs to drain it.
func (s *Scheduler) downsampleQueue(port *Port) (evictedCount int) {
	stride := 1 + 2*port.queueSize/standingQueueSize
	var kept []Frame
	for ; port.HasFrames(); evictedCount++ {
		if frame := s.Dequeue(port); evictedCount%stride == 0 {
			kept = append(kept, frame)
		}
	}
	port.hasOverflowed = true
	for index := range kept {
		// No other port loses a frame, because this one has just freed more than it takes.
		if isQueued, _ := s.appendFrame(port, &kept[index]); isQueued {
			evictedCount--
		}
	}
	return evictedCount
}

func (s *Scheduler) appendFrame(port *Port, frame *Frame) (isQueued bool, evictedCount int) {
	if port.tail == nil || !port.tail.canStore(len(frame.Data)) {
		size := largeChunkSize
		if port.tail == nil && len(frame.Data)+descriptorSize <= smallChunkSize {
			size = smallChunkSize
		}
		var hasMemory bool
		hasMemory, evictedCount = s.reclaimMemory(port, size)
		if !hasMemory {
			return false, evictedCount
		}
		s.appendChunk(port, size)
	}
	tail := port.tail
	tail.data = append(tail.data, frame.Data...)
	tail.descriptors = append(tail.descriptors, descriptor{
		frame.Origin, frame.ArrivalTime, int32(len(frame.Data)), int32(frame.SegmentSize), frame.Direction,
	})
	s.updatePort(port)
	return true, evictedCount
}

// Dequeue removes the first frame of a port that has frames. Its data is valid until the next Charge.
func (s *Scheduler) Dequeue(port *Port) Frame {
	head := port.head
	first := &head.descriptors[head.readIndex]
	end := head.readOffset + int(first.length)
	frame := Frame{head.data[head.readOffset:end:end], first.origin, int(first.segmentSize), first.arrivalTime, first.direction}
	head.readOffset = end
	head.readIndex++
	if head.readIndex == len(head.descriptors) {
		s.removeFirstChunk(port)
	}
	return frame
}

func (s *Scheduler) reclaimMemory(port *Port, size int) (hasMemory bool, evictedCount int) {
	if port.queueSize+size > MaxPortQueueSize || port.hasOverflowed && port.queueSize+size > standingQueueSize {
		port.hasOverflowed = true
		return false, 0
	}
	for s.queuedTenants.totalSize+size > MaxQueueSize {
		victimTenant := s.queuedTenants.selectVictim(port.tenant)
		candidate := port
		if victimTenant != port.tenant {
			candidate = victimTenant.queuedPorts.members[0]
		}
		victim := victimTenant.queuedPorts.selectVictim(candidate)
		if victim == port {
			return false, evictedCount
		}
		evictedCount += len(victim.head.descriptors) - victim.head.readIndex
		s.removeFirstChunk(victim)
		s.updatePort(victim)
	}
	return true, evictedCount
}

func (s *Scheduler) appendChunk(port *Port, size int) {
	added := s.chunks.getChunk(size)
	if port.tail == nil {
		port.head = added
	} else {
		port.tail.next = added
	}
	port.tail = added
	s.addQueueSize(port, size)
}

func (s *Scheduler) removeFirstChunk(port *Port) {
	removed := port.head
	port.head = removed.next
	if port.head == nil {
		port.tail, port.hasOverflowed = nil, false
	}
	s.addQueueSize(port, -cap(removed.data))
	s.chunks.retireChunk(removed)
}

func (s *Scheduler) addQueueSize(port *Port, difference int) {
	port.tenant.queuedPorts.addSize(port, difference)
	s.queuedTenants.addSize(port.tenant, difference)
}
