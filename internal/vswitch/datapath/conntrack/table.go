// Package conntrack records who initiated each connection. It stores no verdicts.
//
// Invariants:
//   - Only a packet that policy allows in its own direction creates an entry.
//   - An entry is charged to its initiator's port. A new entry evicts one of the
//     same port or, in a full table, one of a port that has more entries.
//   - A file-backed table is consistent whenever the process is killed.
//
// Expiry needs no timer: lookups ignore expired entries, and insertions reclaim them.
package conntrack

import (
	"hash/maphash"
	"iter"
	"sync"

	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

// scanBatchSize is the number of records that Scan reads while it holds the lock.
const scanBatchSize = 1024

// A Key identifies one direction of a connection.
type Key struct {
	SourcePortID, DestinationPortID uint64
	packet.Tuple
}

// Reverse returns the key of the opposite direction.
func (k *Key) Reverse() Key {
	return Key{k.DestinationPortID, k.SourcePortID, k.Tuple.Reverse()}
}

// HasPort reports whether either end is portID.
func (k *Key) HasPort(portID uint64) bool {
	return k.SourcePortID == portID || k.DestinationPortID == portID
}

// An Entry is a connection. The source of its Key is the initiator.
type Entry struct {
	Key
	State     State
	ExpiresIn Seconds
}

// A Packet is the input of Track.
type Packet struct {
	Key
	TCPFlags, ICMPType uint8
	// IsAllowed and IsReverseAllowed are the stateless verdicts of the current flow table.
	IsAllowed, IsReverseAllowed bool
}

// Config configures a Table.
type Config struct {
	// Path names the backing file. If it is empty, the table is in memory only.
	Path string
	// Capacity limits all entries, and PortLimit those that one port initiated.
	Capacity, PortLimit int
}

// A Table is a set of connections. It is safe for concurrent use.
type Table struct {
	mutex     sync.Mutex
	portLimit int
	storage
	// The remaining fields are derived from the records.
	seed       maphash.Seed
	buckets    []recordIndex
	accounts   map[uint64]*account
	freeList   recordIndex
	sweepIndex recordIndex
	entryCount int
}

// Open returns a table with the entries of config.Path. A file from another boot or format version is reset.
func Open(config Config) (*Table, error) {
	t := &Table{
		portLimit: config.PortLimit,
		seed:      maphash.MakeSeed(),
		buckets:   make([]recordIndex, initialBucketCount),
		accounts:  make(map[uint64]*account),
	}
	if err := t.open(config.Path, config.Capacity); err != nil {
		return nil, err
	}
	for index := recordIndex(len(t.records) - 1); index > 0; index-- {
		if t.records[index].expiresAt.Load() == 0 {
			t.addToFreeList(index)
		} else {
			t.link(index)
		}
	}
	return t, nil
}

// Close releases the memory and keeps the file. Afterwards only Len and Scan may be called.
func (t *Table) Close() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.close()
}

// Len returns the number of entries, including expired ones that are not yet reclaimed.
func (t *Table) Len() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.entryCount
}

// Track reports whether p passes: its own direction is allowed, or its reverse
// is tracked and allowed. If p creates an entry or changes its State, Track
// stores the entry in *changed and sets isChanged.
func (t *Table) Track(p *Packet, now Seconds, changed *Entry) (passes, isChanged bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index, sender := t.resolve(p, now)
	if index == noRecord {
		return p.IsAllowed, false
	}
	current := &t.records[index]
	state := current.state.advance(sender, p.TCPFlags)
	timeout := state.getTimeout(p.Protocol)
	if isChanged = state != current.state; isChanged {
		*changed = Entry{current.key, state, timeout}
	}
	t.update(index, state, now+timeout)
	return true, isChanged
}

// resolve finds or creates the allowed connection that p belongs to, and returns which end sent p.
func (t *Table) resolve(p *Packet, now Seconds) (recordIndex, State) {
	isICMP := p.Protocol == packet.ProtocolICMP
	canInitiate := p.IsAllowed && (!isICMP || p.ICMPType == packet.ICMPEchoRequest)
	if canInitiate {
		if index := t.find(p.Key, now); index != noRecord {
			return index, initiatorSent
		}
	}
	reverse := noRecord
	if !isICMP || p.ICMPType == packet.ICMPEchoReply {
		reverse = t.find(p.Reverse(), now)
	}
	switch {
	case reverse == noRecord && canInitiate:
		return t.insert(p.Key, now), initiatorSent
	case reverse == noRecord:
		return noRecord, 0
	case canInitiate && isOpeningSYN(p.TCPFlags) && (!p.IsReverseAllowed || t.records[reverse].state.isClosed()):
		t.remove(reverse)
		return t.insert(p.Key, now), initiatorSent
	case p.IsReverseAllowed:
		return reverse, responderSent
	default:
		// The responder of a revoked connection must not become its initiator, or the revoked direction would pass as replies.
		return noRecord, 0
	}
}

// Contains reports whether the source of key initiated a live connection.
func (t *Table) Contains(key Key, now Seconds) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.find(key, now) != noRecord
}

// Import adds an entry from another host, unless the table has one that lives longer.
func (t *Table) Import(entry Entry, now Seconds) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := t.find(entry.Key, now)
	if index == noRecord {
		index = t.insert(entry.Key, now)
	}
	expiresAt := now + max(1, min(entry.ExpiresIn, entry.State.getTimeout(entry.Protocol)))
	if expiresAt > t.records[index].getExpiry() {
		t.update(index, entry.State, expiresAt)
	}
}

// Scan iterates over the live entries of portID, or over all if portID is 0. It
// does not hold the lock while it yields, and can miss entries created meanwhile.
func (t *Table) Scan(portID uint64, now Seconds) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		var entries []Entry
		for start, hasMore := 1, true; hasMore; start += scanBatchSize {
			entries, hasMore = t.appendEntries(entries[:0], start, portID, now)
			for _, entry := range entries {
				if !yield(entry) {
					return
				}
			}
		}
	}
}

func (t *Table) appendEntries(entries []Entry, start int, portID uint64, now Seconds) (extended []Entry, hasMore bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	end := min(start+scanBatchSize, len(t.records))
	for index := start; index < end; index++ {
		current := &t.records[index]
		if current.getExpiry() > now && (portID == 0 || current.key.HasPort(portID)) {
			entries = append(entries, Entry{current.key, current.state, current.getExpiry() - now})
		}
	}
	return entries, end < len(t.records)
}
