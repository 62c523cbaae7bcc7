package flowtable

import (
	"iter"
	"sync/atomic"
)

// lastRevision is shared by all tables, so a table that replaces another
// without descending from it still reuses no revision.
var lastRevision atomic.Uint64

// A Table is the immutable flow table of one host at one version. It is safe
// for concurrent use.
type Table struct {
	hostID   uint64
	version  uint64
	revision uint64
	digest   Digest
	segments tree[*segment]
	// localEndpoints holds, by id, the endpoints that are bound to hostID.
	localEndpoints tree[localEntry]
	localRevision  uint64
	virtualIPCount int32
	cache          *SegmentCache // nil except on an emulated host.
}

type localEntry struct {
	networkID uint64
	entry     Entry
}

// A LocalPort is a port that is bound to the table's host.
type LocalPort struct {
	Port
	NetworkID uint64
}

// NewTable returns a host's table at version 0, which forwards nothing.
func NewTable(hostID uint64) *Table {
	return &Table{hostID: hostID, revision: lastRevision.Add(1)}
}

// HostID returns the id of the host that the table belongs to.
func (t *Table) HostID() uint64 { return t.hostID }

// Version returns the policy version that the table implements.
func (t *Table) Version() uint64 { return t.version }

// Revision identifies the table's entries within this process. It is never 0,
// and a delta without updates keeps it.
func (t *Table) Revision() uint64 { return t.revision }

// Digest returns the sum of the segment digests.
func (t *Table) Digest() Digest { return t.digest }

// Len returns the number of entries in all segments.
func (t *Table) Len() (entryCount int) {
	for set := range t.Segments() {
		entryCount += set.Len()
	}
	return entryCount
}

// Size returns the sum of the entries' lengths in bytes.
func (t *Table) Size() (size int) {
	for set := range t.Segments() {
		size += set.Size()
	}
	return size
}

// Segments iterates over the segments in network id order.
func (t *Table) Segments() iter.Seq[*EntrySet] {
	return func(yield func(*EntrySet) bool) {
		t.segments.Scan(func(_ uint64, installed *segment) bool { return yield(&installed.EntrySet) })
	}
}

// GetSegment returns a network's segment, or nil if the table lacks it.
func (t *Table) GetSegment(networkID uint64) *EntrySet {
	if installed, found := t.segments.Get(networkID); found {
		return &installed.EntrySet
	}
	return nil
}

// GetNetwork returns the header entry of a network's segment.
func (t *Table) GetNetwork(networkID uint64) (Network, bool) {
	if set := t.GetSegment(networkID); set != nil {
		if entry, found := set.Get(Key{KindNetwork, networkID}); found {
			return entry.decodeNetwork(), true
		}
	}
	return Network{}, false
}

// ListPeers returns the direct peers of a network, in network id order.
func (t *Table) ListPeers(networkID uint64) (peers []Peer) {
	if set := t.GetSegment(networkID); set != nil {
		for _, entry := range set.iterateKind(KindPeer) {
			peers = append(peers, entry.decodePeer())
		}
	}
	return peers
}

// GetLocalPort returns a port that is bound to the table's host.
func (t *Table) GetLocalPort(portID uint64) (LocalPort, bool) {
	local, found := t.localEndpoints.Get(portID)
	if !found {
		return LocalPort{}, false
	}
	return LocalPort{Port: local.entry.decodePort(), NetworkID: local.networkID}, true
}

// GetLocalEndpoint returns an endpoint that is bound to the table's host. It does not allocate.
func (t *Table) GetLocalEndpoint(portID uint64) (Endpoint, bool) {
	local, found := t.localEndpoints.Get(portID)
	if !found {
		return Endpoint{}, false
	}
	return local.entry.decodeEndpoint(local.networkID), true
}

// ListChangedLocalPorts returns the ids of the local ports that were added,
// modified or removed since previous, which may be nil. It takes constant time
// if no delta in between named a local port.
func (t *Table) ListChangedLocalPorts(previous *Table) (portIDs []uint64) {
	if previous == nil {
		return t.localEndpoints.Keys()
	}
	if previous.localRevision == t.localRevision {
		return nil
	}
	for portID, current := range t.localEndpoints.Scan {
		if earlier, _ := previous.localEndpoints.Get(portID); earlier != current {
			portIDs = append(portIDs, portID)
		}
	}
	for portID := range previous.localEndpoints.Scan {
		if _, found := t.localEndpoints.Get(portID); !found {
			portIDs = append(portIDs, portID)
		}
	}
	return portIDs
}
