package flowtable

import "github.com/tidwall/btree"

// treeDegree keeps nodes small, because every change copies one node per level.
const treeDegree = 8

// A tree is an ordered copy-on-write map. A copy of the struct may be modified
// only after cloneForWrite.
type tree[V any] struct {
	btree.Map[uint64, V]
}

func newTree[V any]() tree[V] {
	return tree[V]{*btree.NewMap[uint64, V](treeDegree)}
}

// cloneForWrite makes later writes copy the nodes that t shares with its original.
// Map.Copy writes to its receiver, which here is the private struct copy, so
// concurrent users of the original are unaffected.
func (t *tree[V]) cloneForWrite() {
	t.Map = *t.Copy()
}
