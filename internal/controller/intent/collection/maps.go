// Package collection holds the generic containers and sequence functions of the state machine.
package collection

import (
	"iter"

	"github.com/tidwall/btree"
)

// NewTree returns a B-tree without locks.
func NewTree[T any](isLess func(a, b T) bool) *btree.BTreeG[T] {
	return btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true})
}

// A Key is the key of an ordered map.
type Key interface{ uint64 | string }

// GetValue returns nil if tree lacks key.
func GetValue[K Key, V any](tree *btree.Map[K, *V], key K) *V {
	value, _ := tree.Get(key)
	return value
}

// IterateValues yields the values in key order.
func IterateValues[K Key, V any](tree *btree.Map[K, V]) iter.Seq[V] {
	return func(yield func(V) bool) {
		tree.Scan(func(_ K, value V) bool { return yield(value) })
	}
}

// SetOrDelete stores value under key, or deletes key if value is nil.
func SetOrDelete[K Key, V any](tree *btree.Map[K, *V], key K, value *V) {
	if value == nil {
		tree.Delete(key)
	} else {
		tree.Set(key, value)
	}
}

// AddToCount adds increment to counts[key], and deletes a count of zero.
func AddToCount[K comparable](counts map[K]int32, key K, increment int32) {
	counts[key] += increment
	if counts[key] == 0 {
		delete(counts, key)
	}
}

// SetMapValue allocates the map on first use.
func SetMapValue[K comparable, V any](values *map[K]V, key K, value V) {
	if *values == nil {
		*values = map[K]V{}
	}
	(*values)[key] = value
}

// A NameIndex is an ordered map whose lookups use a hash table, because a search in a large tree of strings misses
// the CPU cache at every comparison.
type NameIndex[V any] struct {
	Ordered btree.Map[string, *V]
	hashed  map[string]*V
}

// Find returns nil if no value has the name.
func (n *NameIndex[V]) Find(name string) *V { return n.hashed[name] }

// Get is Find that also reports whether the name exists.
func (n *NameIndex[V]) Get(name string) (*V, bool) {
	value := n.hashed[name]
	return value, value != nil
}

// Set stores value under name.
func (n *NameIndex[V]) Set(name string, value *V) {
	n.Ordered.Set(name, value)
	SetMapValue(&n.hashed, name, value)
}

// Delete removes name.
func (n *NameIndex[V]) Delete(name string) {
	n.Ordered.Delete(name)
	delete(n.hashed, name)
}
