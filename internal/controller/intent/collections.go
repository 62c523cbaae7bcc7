package intent

import (
	"cmp"
	"iter"
	"slices"

	"github.com/tidwall/btree"
)

func newTree[T any](isLess func(a, b T) bool) *btree.BTreeG[T] {
	return btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true})
}

func mapSequence[A, B any](values iter.Seq[A], convert func(A) B) iter.Seq[B] {
	return func(yield func(B) bool) {
		values(func(value A) bool { return yield(convert(value)) })
	}
}

// mapSlice returns nil if values is empty.
func mapSlice[A, B any](values []A, convert func(A) B) []B {
	results := slices.Grow([]B(nil), len(values))
	for _, value := range values {
		results = append(results, convert(value))
	}
	return results
}

// flattenSequence concatenates the sequences into which expand turns each of sources.
func flattenSequence[A, B any](sources iter.Seq[A], expand func(A) iter.Seq[B]) iter.Seq[B] {
	return func(yield func(B) bool) {
		for source := range sources {
			for value := range expand(source) {
				if !yield(value) {
					return
				}
			}
		}
	}
}

func concatenateSequences[T any](sequences ...iter.Seq[T]) iter.Seq[T] {
	return flattenSequence(slices.Values(sequences), func(sequence iter.Seq[T]) iter.Seq[T] { return sequence })
}

// sortLater returns a sequence that sorts values by id when it is iterated.
func sortLater[T any](values iter.Seq[T], getID func(T) uint64) iter.Seq[T] {
	return func(yield func(T) bool) {
		slices.Values(slices.SortedFunc(values, func(a, b T) int { return cmp.Compare(getID(a), getID(b)) }))(yield)
	}
}

// insertSorted merges additions into values, in place if they fit. Both must be sorted.
func insertSorted[T any](values, additions []T, compare func(a, b T) int) []T {
	end := len(values)
	values = append(values, additions...)
	index := len(additions) - 1
	for ; index >= 0 && end > 0; index-- {
		start, _ := slices.BinarySearchFunc(values[:end], additions[index], compare)
		copy(values[start+index+1:], values[start:end])
		values[start+index], end = additions[index], start
	}
	copy(values, additions[:index+1])
	return values
}

// shrinkSlice copies values if their array is mostly unused.
func shrinkSlice[T any](values []T) []T {
	if cap(values) > 4*len(values)+4 {
		return append([]T(nil), values...)
	}
	return values
}

type mapKey interface{ uint64 | string }

func getValue[K mapKey, V any](tree *btree.Map[K, *V], key K) *V {
	value, _ := tree.Get(key)
	return value
}

func iterateValues[K mapKey, V any](tree *btree.Map[K, V]) iter.Seq[V] {
	return func(yield func(V) bool) {
		tree.Scan(func(_ K, value V) bool { return yield(value) })
	}
}

// setOrDelete stores value under key, or deletes key if value is nil.
func setOrDelete[K mapKey, V any](tree *btree.Map[K, *V], key K, value *V) {
	if value == nil {
		tree.Delete(key)
	} else {
		tree.Set(key, value)
	}
}

func sortUnique[T cmp.Ordered](values []T) []T {
	slices.Sort(values)
	return slices.Compact(values)
}

// addToCount adds increment to counts[key], and deletes a count of zero.
func addToCount[K comparable](counts map[K]int32, key K, increment int32) {
	counts[key] += increment
	if counts[key] == 0 {
		delete(counts, key)
	}
}

// setMapValue allocates the map on first use.
func setMapValue[K comparable, V any](values *map[K]V, key K, value V) {
	if *values == nil {
		*values = map[K]V{}
	}
	(*values)[key] = value
}

// A weightedQueue is a FIFO queue that tracks the total weight of its items. Items are never overwritten, so a
// snapshot shares their array.
type weightedQueue[T interface{ getWeight() int }] struct {
	items      []T
	firstIndex int // The number of items that were removed.
	weight     int
	// removedWeight is that of the removed items that the array may still hold.
	removedWeight int
}

func (q *weightedQueue[T]) pushItem(item T) {
	q.items = append(q.items, item)
	q.weight += item.getWeight()
}

func (q *weightedQueue[T]) popItem() T {
	item := q.items[0]
	q.items = q.items[1:]
	q.firstIndex++
	q.weight -= item.getWeight()
	q.removedWeight += item.getWeight()
	if q.removedWeight > q.weight/2 {
		q.items, q.removedWeight = copyWithHeadroom(q.items), 0
	}
	return item
}

func copyWithHeadroom[T any](items []T) []T { return append(make([]T, 0, len(items)*3/2+1), items...) }

// A nameIndex is an ordered map whose lookups use a hash table, because a search in a large tree of strings misses
// the CPU cache at every comparison.
type nameIndex[V any] struct {
	ordered btree.Map[string, *V]
	hashed  map[string]*V
}

func (n *nameIndex[V]) Get(name string) (*V, bool) {
	value := n.hashed[name]
	return value, value != nil
}

func (n *nameIndex[V]) Set(name string, value *V) {
	n.ordered.Set(name, value)
	setMapValue(&n.hashed, name, value)
}

func (n *nameIndex[V]) Delete(name string) {
	n.ordered.Delete(name)
	delete(n.hashed, name)
}
