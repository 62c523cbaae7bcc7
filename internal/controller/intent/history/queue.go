package history

import (
	"sort"

	"norvale.example/fabric/internal/controller/intent/collection"
)

// A fragmentPosition locates a fragment among all bytes that were ever appended to its queue.
type fragmentPosition struct {
	version    uint64
	start, end int
}

// GetWeight implements the constraint of collection.WeightedQueue.
func (p fragmentPosition) GetWeight() int { return p.end - p.start + fragmentOverhead }

// A fragmentQueue holds the fragments of one owner in version order, in two arrays without pointers. Their elements are never
// overwritten, so a snapshot shares them.
type fragmentQueue struct {
	collection.WeightedQueue[fragmentPosition]
	data           []byte
	dataStart      int // The position of data[0].
	owner          uint64
	expiredVersion uint64 // Of the last evicted fragment.
	heapIndex      int
}

// pushFragment copies entry.
func (q *fragmentQueue) pushFragment(version uint64, entry []byte) fragmentPosition {
	start := q.dataStart + len(q.data)
	position := fragmentPosition{version, start, start + len(entry)}
	q.data = append(q.data, entry...)
	q.PushItem(position)
	return position
}

func (q *fragmentQueue) popFragment() fragmentPosition {
	position := q.PopItem()
	q.data, q.dataStart, q.expiredVersion = q.data[position.end-q.dataStart:], position.end, position.version
	if q.RemovedWeight == 0 { // The positions have moved to a new array.
		q.data = collection.CopyWithHeadroom(q.data)
	}
	return position
}

func (q *fragmentQueue) getRecord(position fragmentPosition) Record {
	start, end := position.start-q.dataStart, position.end-q.dataStart
	return Record{Version: position.version, format: format2, Data: q.data[start:end:end]}
}

// selectFragments returns the fragments in the range of query. q may be nil.
func (q *fragmentQueue) selectFragments(query Range) []fragmentPosition {
	switch {
	case q == nil:
		return nil
	case query.Before != 0:
		return q.Items[:sort.Search(len(q.Items), func(index int) bool { return q.Items[index].version >= query.Before })]
	default:
		return q.Items[sort.Search(len(q.Items), func(index int) bool { return q.Items[index].version > query.After }):]
	}
}
