package compiler

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/flowtable"
)

// An initialSegment is a network as it was at New. Its first user or the background compiles it, from a frozen copy of the state. So
// a replica applies changes as soon as it has loaded a snapshot. See journal/restart.md.
type initialSegment struct {
	once    sync.Once
	entries atomic.Pointer[flowtable.EntrySet]
	size    int
	// compile clears these.
	frozen  *intent.State
	network *intent.Network
}

var entryBuffers = sync.Pool{New: func() any { return new([]flowtable.Entry) }}

// compile is safe for concurrent use, and needs no lock.
func (s *initialSegment) compile() *flowtable.EntrySet {
	s.once.Do(func() {
		entries := entryBuffers.Get().(*[]flowtable.Entry)
		defer entryBuffers.Put(entries)
		*entries = appendAllEntries((*entries)[:0], s.frozen, s.network)
		s.entries.Store(flowtable.BuildEntrySet(s.network.ID, *entries))
		clear(*entries)
		s.frozen, s.network = nil, nil
	})
	return s.entries.Load()
}

func listInitialSegments(state *intent.State) (segments []*initialSegment) {
	frozen := state.FreezeNetworks()
	for network := range frozen.Networks() {
		segments = append(segments, &initialSegment{frozen: frozen, network: network, size: frozen.GetSegmentSize(network.ID)})
	}
	return segments
}

// startCompilation compiles the largest segments first, because a change would wait longest for those. It leaves half of the
// processors to the log and the applier.
func (c *Compiler) startCompilation(segments []*initialSegment) {
	sortSegments := sync.OnceFunc(func() {
		slices.SortFunc(segments, func(a, b *initialSegment) int { return cmp.Compare(b.size, a.size) })
	})
	var startedCount atomic.Int64
	for range min(len(segments), max(runtime.GOMAXPROCS(0)/2, 1)) {
		c.initialWorkerCount.Add(1)
		go func() {
			defer c.initialWorkerCount.Add(-1)
			sortSegments()
			for index := int(startedCount.Add(1)) - 1; index < len(segments) && !c.isCompilationStopped.Load(); index = int(startedCount.Add(1)) - 1 {
				segments[index].compile()
			}
		}()
	}
}

// StopCompilation leaves the remaining segments to their first users. It is for a state that is about to be replaced.
func (c *Compiler) StopCompilation() { c.isCompilationStopped.Store(true) }

// PlanCompilation returns a function that compiles what ListSegments would have to, or nil. That function needs no lock, so a host that
// connects after a restart does not delay the applier.
func (c *Compiler) PlanCompilation(hostID uint64) (compile func()) {
	if c.initialWorkerCount.Load() == 0 && !c.isCompilationStopped.Load() {
		return nil
	}
	c.WaitForBackgroundTask()
	var uncompiled []*initialSegment
	for networkID := range c.state.HostNetworks(hostID) {
		if initial := c.segments[networkID].initial; initial != nil && initial.entries.Load() == nil {
			uncompiled = append(uncompiled, initial)
		}
	}
	if len(uncompiled) == 0 {
		return nil
	}
	return func() {
		for _, initial := range uncompiled {
			initial.compile()
		}
	}
}
