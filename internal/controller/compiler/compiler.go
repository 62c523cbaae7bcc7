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
	"runtime"
	"slices"
	"sync"

	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/flowtable"
)

// A Compiler holds the segments of one intent.State and is guarded by the same lock.
type Compiler struct {
	state    *intent.State
	segments map[uint64]segment
}

type segment struct {
	tenantID uint64
	entries  *flowtable.EntrySet
}

// A SegmentChange is the effect of one version on one network.
type SegmentChange struct {
	NetworkID, TenantID uint64
	// Affected is false if only the span changed. Then the version does not affect the hosts that stay in it.
	Affected bool
	// Previous and Current are never nil. The segment of a network that does not exist is empty.
	Previous, Current *flowtable.EntrySet
	// Update is for the hosts that stay in the span. It is empty if no entry changed.
	Update flowtable.Update
	// JoinedHostIDs need Current.EncodeAddition(), and LeftHostIDs need Previous.EncodeRemoval().
	JoinedHostIDs, LeftHostIDs []uint64
}

// New compiles state from scratch.
func New(state *intent.State) *Compiler {
	networks := slices.Collect(state.Networks())
	sets := make([]*flowtable.EntrySet, len(networks))
	var workers sync.WaitGroup
	workerCount := runtime.GOMAXPROCS(0)
	for worker := range min(workerCount, len(networks)) {
		workers.Go(func() {
			var entries []flowtable.Entry
			for index := worker; index < len(networks); index += workerCount {
				entries = appendAllEntries(entries[:0], state, networks[index])
				sets[index], _ = flowtable.NewEntrySet(networks[index].ID).Apply(entries, nil)
			}
		})
	}
	workers.Wait()
	c := &Compiler{state: state, segments: make(map[uint64]segment, len(networks))}
	for index, network := range networks {
		c.segments[network.ID] = segment{network.TenantID, sets[index]}
	}
	return c
}

func appendAllEntries(entries []flowtable.Entry, state *intent.State, network *intent.Network) []flowtable.Entry {
	entries = append(entries, encodeNetwork(network))
	for port := range state.NetworkPorts(network.ID) {
		if state.HasTableEntry(port) {
			entries = append(entries, encodePort(state, port))
		}
	}
	for rule := range state.NetworkRules(network.ID) {
		entries = append(entries, encodeRule(rule))
	}
	for peerID := range state.PeerIDs(network.ID) {
		entries = append(entries, encodePeer(state.GetNetworkByID(peerID)))
	}
	return entries
}

// Compile applies the change that produced the state's current version. It returns one SegmentChange for
// each element of change.Networks.
func (c *Compiler) Compile(change *intent.Change) []SegmentChange {
	results := make([]SegmentChange, len(change.Networks))
	for index := range change.Networks {
		results[index] = c.compileNetwork(change, &change.Networks[index])
	}
	return results
}

func (c *Compiler) compileNetwork(whole *intent.Change, change *intent.NetworkChange) SegmentChange {
	network := c.state.GetNetworkByID(change.NetworkID)
	previous, exists := c.segments[change.NetworkID]
	if !exists {
		previous.entries = flowtable.NewEntrySet(change.NetworkID)
	}
	result := SegmentChange{
		NetworkID: change.NetworkID, TenantID: previous.tenantID, Affected: change.Affected,
		Previous: previous.entries, Current: previous.entries,
		JoinedHostIDs: change.JoinedHostIDs, LeftHostIDs: change.LeftHostIDs,
	}
	if !change.Affected {
		return result
	}
	if prepared, _ := whole.Compiled.(preparedSegments); prepared[change.NetworkID].hasBase(previous.entries) {
		result.Current, result.Update = prepared[change.NetworkID].Current, prepared[change.NetworkID].Update
	} else {
		result.Current, result.Update = previous.entries.Apply(c.listEntryChanges(network, whole, change))
	}
	if network == nil {
		delete(c.segments, change.NetworkID)
	} else {
		result.TenantID = network.TenantID
		c.segments[network.ID] = segment{network.TenantID, result.Current}
	}
	return result
}

// GetFanOutSize returns the bytes of the updates that change sends, summed over all hosts. change must be of the state's
// current version.
func (c *Compiler) GetFanOutSize(change *SegmentChange) int {
	size := len(change.Update.Encoded) * (c.state.GetSpanSize(change.NetworkID) - len(change.JoinedHostIDs))
	if hostCount := len(change.JoinedHostIDs); hostCount > 0 {
		size += hostCount * len(change.Current.EncodeAddition().Encoded)
	}
	if hostCount := len(change.LeftHostIDs); hostCount > 0 {
		size += hostCount * len(change.Previous.EncodeRemoval().Encoded)
	}
	return size
}

// listEntryChanges encodes the written records that are now in the network, and deletes the others.
func (c *Compiler) listEntryChanges(
	network *intent.Network, whole *intent.Change, change *intent.NetworkChange,
) (puts []flowtable.Entry, deletes []flowtable.Key) {
	if network == nil {
		deletes = append(deletes, flowtable.Key{Kind: flowtable.KindNetwork, ID: change.NetworkID})
	} else if network.Version == whole.Version {
		puts = append(puts, encodeNetwork(network))
	}
	for _, id := range change.PortIDs {
		if port := c.state.FindPort(change.NetworkID, id); port != nil && c.state.HasTableEntry(port) {
			puts = append(puts, encodePort(c.state, port))
		} else {
			deletes = append(deletes, flowtable.Key{Kind: flowtable.KindPort, ID: id})
		}
	}
	for _, id := range change.PeerIDs {
		if c.state.ArePeered(change.NetworkID, id) {
			puts = append(puts, encodePeer(c.state.GetNetworkByID(id)))
		} else {
			deletes = append(deletes, flowtable.Key{Kind: flowtable.KindPeer, ID: id})
		}
	}
	for _, id := range change.RuleIDs {
		if rule := whole.FindRule(id); rule != nil && rule.NetworkID == change.NetworkID {
			puts = append(puts, encodeRule(rule))
		} else {
			deletes = append(deletes, flowtable.Key{Kind: flowtable.KindRule, ID: id})
		}
	}
	return puts, deletes
}

// GetSegment returns the segment of a network, or nil if the network does not exist.
func (c *Compiler) GetSegment(networkID uint64) *flowtable.EntrySet {
	return c.segments[networkID].entries
}

// ListSegments returns the target table of a host, in network id order.
func (c *Compiler) ListSegments(hostID uint64) []*flowtable.EntrySet {
	networkIDs := slices.Collect(c.state.HostNetworks(hostID))
	sets := make([]*flowtable.EntrySet, len(networkIDs))
	for index, networkID := range networkIDs {
		sets[index] = c.GetSegment(networkID)
	}
	return sets
}
