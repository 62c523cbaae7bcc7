// Package updatelog keeps the recent updates of each network's segment, so that any number of switches get from any recent
// state of the segment to the current one by the same shared bytes. It does no I/O and reads no clock.
//
// Invariants:
//   - A Log is immutable. Its successors append to its arrays, beyond the lengths that it reads.
//   - The updates and records of a log take at most max(retentionFactor * segment size, minRetainedSize) bytes.
//   - A digest identifies content. It never stands for a version, because several versions can have the same content.
package updatelog

import (
	"slices"
	"sort"
	"sync"

	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	// A reader that needs more than the retained updates is served better by the segment itself.
	retentionFactor = 2
	minRetainedSize = 1 << 10
	recordSize      = 24
	// A shared encoding is replaced once the updates that follow it exceed the segment's size divided by encodingSlackDivisor.
	encodingSlackDivisor = 8
)

// A Position is a state of a segment within its log.
type Position struct {
	Digest flowtable.Digest
	offset uint64 // The size of all updates that were appended before the state.
}

// A Log holds a segment and the updates that led to it. It is safe for concurrent use.
type Log struct {
	segment   *flowtable.EntrySet
	records   []Position // The state before each retained update.
	data      []byte     // The retained updates.
	endOffset uint64
	encoding  *sharedEncoding
}

// A sharedEncoding is the addition of the whole segment as of offset. All logs of one network share it.
type sharedEncoding struct {
	mutex   sync.Mutex
	offset  uint64
	encoded []byte
}

// New returns a log without updates.
func New(segment *flowtable.EntrySet) *Log {
	return &Log{segment: segment, encoding: new(sharedEncoding)}
}

// Segment returns the state at the end of the log.
func (l *Log) Segment() *flowtable.EntrySet { return l.segment }

// GetEnd returns the position of Segment.
func (l *Log) GetEnd() Position { return Position{l.segment.Digest(), l.endOffset} }

// appendUpdate returns the log that ends with segment, the result of update. It may be called only once on each log.
func (l *Log) appendUpdate(update []byte, segment *flowtable.EntrySet) *Log {
	next := &Log{segment: segment, endOffset: l.endOffset + uint64(len(update)), encoding: l.encoding}
	if len(update) >= segment.Size() { // Such as the first one of a network.
		next.encoding = new(sharedEncoding)
		return next
	}
	next.records, next.data = append(l.records, l.GetEnd()), append(l.data, update...)
	if maxSize := max(retentionFactor*segment.Size(), minRetainedSize); next.getSizeFrom(0) > maxSize {
		// Dropping a quarter at once makes the cost of the copies constant per byte.
		firstIndex := sort.Search(len(next.records), func(index int) bool { return next.getSizeFrom(index) <= maxSize*3/4 })
		next.records, next.data = slices.Clone(next.records[firstIndex:]), nil
		if len(next.records) > 0 {
			retained, _ := l.sliceFrom(next.records[0].offset)
			next.data = slices.Concat(retained, update)
		}
	}
	return next
}

// getSizeFrom returns the memory that the records from index on take with their updates.
func (l *Log) getSizeFrom(index int) int {
	return int(l.endOffset-l.records[index].offset) + recordSize*(len(l.records)-index)
}

// sliceFrom returns the updates from offset on, if offset is within the retained ones.
func (l *Log) sliceFrom(offset uint64) (updates []byte, isRetained bool) {
	if offset > l.endOffset || l.endOffset-offset > uint64(len(l.data)) {
		return nil, false
	}
	return slices.Clip(l.data[len(l.data)-int(l.endOffset-offset):]), true
}

// ListUpdatesFrom returns the updates from the latest state with the digest base to Segment. They are shared and read-only.
// The search takes time in proportion to their number, or to all retained updates if it fails.
func (l *Log) ListUpdatesFrom(base flowtable.Digest) (updates []byte, isFound bool) {
	if base == l.segment.Digest() {
		return nil, true
	}
	for _, record := range slices.Backward(l.records) {
		if record.Digest == base {
			return l.sliceFrom(record.offset)
		}
	}
	return nil, false
}

// listUpdatesAfter is ListUpdatesFrom in constant time, for the end of an earlier log of the same Store and network. It also fails
// if replacing the whole segment takes fewer bytes.
func (l *Log) listUpdatesAfter(position Position) (updates []byte, isFound bool) {
	if l.endOffset-position.offset > uint64(max(l.segment.Size(), minRetainedSize)) {
		return nil, false
	}
	return l.sliceFrom(position.offset)
}

// ListAddition returns the updates that install Segment on a switch that lacks it: the encoding of a recent state, and the
// updates since. They are shared and read-only. It encodes the segment only if no recent encoding exists, and other callers then wait.
func (l *Log) ListAddition() [][]byte {
	shared := l.encoding
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	updates, isRetained := l.sliceFrom(shared.offset)
	if shared.encoded != nil && isRetained && len(updates) <= l.segment.Size()/encodingSlackDivisor {
		return [][]byte{shared.encoded, updates}
	}
	encoded := l.segment.EncodeAddition().Encoded
	if l.endOffset >= shared.offset && len(encoded) >= flowtable.MinCachedSegmentSize {
		shared.offset, shared.encoded = l.endOffset, encoded
	}
	return [][]byte{encoded}
}
