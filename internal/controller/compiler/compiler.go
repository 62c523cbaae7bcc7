// Package compiler translates the desired state into one flow table segment per network. It does no I/O
// and reads no clock.
//
// Invariants:
//   - After Compile has run for every Change, the segments equal those of New on the same state.
//   - One record is at most one entry. Groups stay sets and port ranges stay ranges, so the cost of a change
//     depends on the records that it wrote and only logarithmically on the size of the network.
//   - Segments are immutable, and all hosts in a span share them and the encoding of each update.
package compiler

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/updatelog"
	"norvale.example/fabric/internal/wire/flowtable"
)

// A Compiler holds the segments of one intent.State and is guarded by the same lock.
type Compiler struct {
	state    *intent.State
	segments map[uint64]segment
	// initialWorkerCount is the number of goroutines of startCompilation that still run.
	initialWorkerCount   atomic.Int32
	isCompilationStopped atomic.Bool
	// backgroundTask owns segments while it runs.
	backgroundTask sync.WaitGroup
}

type segment struct {
	tenantID uint64
	entries  *flowtable.EntrySet
	initial  *initialSegment // It replaces entries until the network first changes.
}

// getEntries returns nil for the zero segment.
func (s segment) getEntries() *flowtable.EntrySet {
	if s.initial != nil {
		return s.initial.compile()
	}
	return s.entries
}

// A SegmentChange is the effect of one version on one network.
type SegmentChange struct {
	updatelog.NetworkChange
	TenantID uint64

	// The input of UpdateSegments.
	puts      []flowtable.Entry
	deletes   []flowtable.Key
	isDeleted bool
}

// New returns the Compiler of a state that no Compiler has followed. It compiles the networks in the background (initial.go).
func New(state *intent.State) *Compiler {
	initial := listInitialSegments(state)
	c := &Compiler{state: state, segments: make(map[uint64]segment, len(initial))}
	for _, next := range initial {
		c.segments[next.network.ID] = segment{tenantID: next.network.TenantID, initial: next}
	}
	for _, set := range buildProviderSegments(state) {
		c.segments[set.NetworkID()] = segment{entries: set}
	}
	c.startCompilation(initial)
	return c
}

func appendAllEntries(entries []flowtable.Entry, state *intent.State, network *intent.Network) []flowtable.Entry {
	entries = append(entries, encodeNetwork(network))
	for _, encoder := range entryEncoders {
		if encoder.appendAll != nil {
			entries = encoder.appendAll(entries, state, network.ID)
		}
	}
	return entries
}

// Compile applies the change that produced the state's current version. It returns one SegmentChange for
// each element of change.Networks.
func (c *Compiler) Compile(change *intent.Change) []SegmentChange {
	results := c.ReadChange(change)
	c.UpdateSegments(results)
	return results
}

// ReadChange is the part of Compile that reads the state. It may overlap UpdateSegments for earlier versions, unless
// change.Compiled is set.
func (c *Compiler) ReadChange(change *intent.Change) []SegmentChange {
	results := make([]SegmentChange, len(change.Networks))
	for index := range change.Networks {
		c.readNetworkChange(&results[index], change, &change.Networks[index])
	}
	return results
}

func (c *Compiler) readNetworkChange(result *SegmentChange, whole *intent.Change, change *intent.NetworkChange) {
	result.NetworkID, result.Affected, result.SpanSize = change.NetworkID, change.Affected, c.state.GetSpanSize(change.NetworkID)
	result.JoinedHostIDs, result.LeftHostIDs = change.JoinedHostIDs, change.LeftHostIDs
	if !change.Affected {
		return
	}
	network := c.state.GetNetworkByID(change.NetworkID)
	if flowtable.IsProviderSegment(change.NetworkID) {
		network = &intent.Network{ID: change.NetworkID}
	}
	if network == nil {
		result.isDeleted = true
	} else {
		result.TenantID = network.TenantID
	}
	allPrepared, _ := whole.Compiled.(preparedSegments)
	if prepared := allPrepared[change.NetworkID]; prepared != nil && prepared.hasBase(c.getSegmentOrEmpty(change.NetworkID).entries) {
		result.Current, result.Update = prepared.Current, prepared.Update
	} else {
		result.puts, result.deletes = c.listEntryChanges(network, whole, change)
	}
}

func (c *Compiler) getSegmentOrEmpty(networkID uint64) segment {
	if existing, exists := c.segments[networkID]; exists {
		return segment{tenantID: existing.tenantID, entries: existing.getEntries()}
	}
	return segment{entries: flowtable.NewEntrySet(networkID)}
}

// UpdateSegments completes the results of ReadChange, in version order. It does not read the state.
func (c *Compiler) UpdateSegments(changes []SegmentChange) {
	for index := range changes {
		c.updateSegment(&changes[index])
	}
}

func (c *Compiler) updateSegment(change *SegmentChange) {
	previous := c.getSegmentOrEmpty(change.NetworkID)
	change.Previous, change.TenantID = previous.entries, cmp.Or(change.TenantID, previous.tenantID)
	if !change.Affected {
		change.Current = previous.entries
		return
	}
	if isPrepared := change.Current != nil; !isPrepared {
		change.Current, change.Update = previous.entries.Apply(change.puts, change.deletes)
		change.puts, change.deletes = nil, nil
	}
	if change.isDeleted {
		delete(c.segments, change.NetworkID)
	} else {
		c.segments[change.NetworkID] = segment{tenantID: change.TenantID, entries: change.Current}
	}
}

// StartBackgroundTask needs the state's lock exclusively. It runs task after the previous one, and task may call UpdateSegments
// without that lock. Every method that returns segments waits for it.
func (c *Compiler) StartBackgroundTask(task func()) {
	c.WaitForBackgroundTask()
	c.backgroundTask.Go(task)
}

// WaitForBackgroundTask returns when the last task of StartBackgroundTask has.
func (c *Compiler) WaitForBackgroundTask() { c.backgroundTask.Wait() }

// listEntryChanges encodes the written records that are now in the network, and deletes the others.
func (c *Compiler) listEntryChanges(
	network *intent.Network, whole *intent.Change, change *intent.NetworkChange,
) (puts []flowtable.Entry, deletes []flowtable.Key) {
	if network == nil {
		deletes = append(deletes, flowtable.Key{Kind: flowtable.KindNetwork, ID: change.NetworkID})
	} else if network.Version == whole.Version {
		puts = append(puts, encodeNetwork(network))
	}
	for _, key := range change.Entries {
		if entry := entryEncoders[key.Kind].encode(c.state, whole, change.NetworkID, key.ID); entry != "" {
			puts = append(puts, entry)
		} else {
			deletes = append(deletes, key)
		}
	}
	return puts, deletes
}

// GetSegment returns the segment of a network, or nil if the network does not exist.
func (c *Compiler) GetSegment(networkID uint64) *flowtable.EntrySet {
	c.WaitForBackgroundTask()
	return c.segments[networkID].getEntries()
}

// ListSegments returns the target table of a host, in network id order.
func (c *Compiler) ListSegments(hostID uint64) []*flowtable.EntrySet {
	c.WaitForBackgroundTask()
	networkIDs := slices.Collect(c.state.HostNetworks(hostID))
	sets := make([]*flowtable.EntrySet, len(networkIDs))
	for index, networkID := range networkIDs {
		sets[index] = c.GetSegment(networkID)
	}
	return sets
}
