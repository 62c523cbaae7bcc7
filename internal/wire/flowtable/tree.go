package flowtable

import "sync/atomic"

// lastOwnerID numbers the trees that are being modified.
var lastOwnerID atomic.Uint64

// A tree is an ordered copy-on-write map: a B+ tree with one allocation for each node. Its zero value is empty.
// A copy of the struct may be modified only after cloneForWrite.
//
// General B-tree libraries take up to four allocations for each copied node, which was most of the cost of applying
// a delta. See journal/flow-table.md.
type tree[V any] struct {
	root  child
	count int
	// ownerID marks the nodes that no other tree shares. It is 0 until the first write.
	ownerID uint64
}

// A child is a leaf of type *node[V], or a branch of type *node[child].
type child interface{ getCount() int }

// cloneForWrite makes later writes copy the nodes that t shares with its original.
func (t *tree[V]) cloneForWrite() { t.ownerID = 0 }

func (t *tree[V]) beginWrite() {
	if t.ownerID == 0 {
		t.ownerID = lastOwnerID.Add(1)
	}
}

// Len returns the number of keys.
func (t *tree[V]) Len() int { return t.count }

// Get returns the value of key.
func (t *tree[V]) Get(key uint64) (value V, found bool) {
	current := t.root
	for {
		branch, isBranch := current.(*node[child])
		if !isBranch {
			break
		}
		current = branch.values[max(branch.findFloor(key), 0)]
	}
	if leaf, isLeaf := current.(*node[V]); isLeaf {
		if index := leaf.findFloor(key); index >= 0 && leaf.keys[index] == key {
			return leaf.values[index], true
		}
	}
	return value, false
}

// GetFloor returns the value of the highest key that is at most key.
func (t *tree[V]) GetFloor(key uint64) (value V, found bool) { return t.getFloorBelow(t.root, key) }

func (t *tree[V]) getFloorBelow(current child, key uint64) (value V, found bool) {
	switch n := current.(type) {
	case *node[child]:
		for index := n.findFloor(key); index >= 0 && !found; index-- {
			value, found = t.getFloorBelow(n.values[index], key)
		}
	case *node[V]:
		if index := n.findFloor(key); index >= 0 {
			return n.values[index], true
		}
	}
	return value, found
}

// Scan iterates in key order.
func (t *tree[V]) Scan(yield func(uint64, V) bool) { t.scanBelow(t.root, yield) }

func (t *tree[V]) scanBelow(current child, yield func(uint64, V) bool) (isComplete bool) {
	switch n := current.(type) {
	case *node[child]:
		for _, next := range n.values[:n.count] {
			if !t.scanBelow(next, yield) {
				return false
			}
		}
	case *node[V]:
		for index, key := range n.keys[:n.count] {
			if !yield(key, n.values[index]) {
				return false
			}
		}
	}
	return true
}

// Keys returns the keys in order.
func (t *tree[V]) Keys() []uint64 {
	keys := make([]uint64, 0, t.count)
	for key := range t.Scan {
		keys = append(keys, key)
	}
	return keys
}

// Set stores value, and returns the one that it replaces.
func (t *tree[V]) Set(key uint64, value V) (previous V, existed bool) {
	t.beginWrite()
	if t.root == nil {
		t.root = &node[V]{ownerID: t.ownerID}
	}
	previousCount := t.count
	previous, sibling, siblingKey := t.setBelow(&t.root, key, value, true)
	if sibling != nil {
		t.root = &node[child]{
			ownerID: t.ownerID, count: 2, keys: [nodeCapacity]uint64{0, siblingKey}, values: [nodeCapacity]child{t.root, sibling},
		}
	}
	return previous, t.count == previousCount
}

// setBelow returns the new right sibling of the node at link, if it had to split that node.
// isLast is set for the last node of a level.
func (t *tree[V]) setBelow(link *child, key uint64, value V, isLast bool) (previous V, sibling child, siblingKey uint64) {
	if _, isBranch := (*link).(*node[child]); isBranch {
		branch := getWritableNode[child](link, t.ownerID)
		branch.keys[0] = min(branch.keys[0], key)
		index := branch.findFloor(key)
		previous, sibling, siblingKey = t.setBelow(&branch.values[index], key, value, isLast && index == branch.count-1)
		if sibling != nil {
			sibling, siblingKey = branch.insertOrSplit(index+1, siblingKey, sibling, isLast)
		}
		return previous, sibling, siblingKey
	}
	leaf := getWritableNode[V](link, t.ownerID)
	index := leaf.findFloor(key)
	if index >= 0 && leaf.keys[index] == key {
		previous, leaf.values[index] = leaf.values[index], value
		return previous, nil, 0
	}
	t.count++
	sibling, siblingKey = leaf.insertOrSplit(index+1, key, value, isLast)
	return previous, sibling, siblingKey
}

// Delete removes key, and returns its value.
func (t *tree[V]) Delete(key uint64) (previous V, existed bool) {
	previous, existed = t.Get(key)
	if !existed {
		return previous, false
	}
	t.count--
	if t.count == 0 {
		t.root = nil
		return previous, true
	}
	t.beginWrite()
	t.deleteBelow(&t.root, key)
	for {
		root, isBranch := t.root.(*node[child])
		if !isBranch || root.count > 1 {
			return previous, true
		}
		t.root = root.values[0]
	}
}

// deleteBelow requires that key is below link.
func (t *tree[V]) deleteBelow(link *child, key uint64) {
	if _, isBranch := (*link).(*node[child]); !isBranch {
		leaf := getWritableNode[V](link, t.ownerID)
		leaf.removeAt(leaf.findFloor(key))
		return
	}
	branch := getWritableNode[child](link, t.ownerID)
	index := branch.findFloor(key)
	t.deleteBelow(&branch.values[index], key)
	merge := mergeChildren[V]
	if _, hasBranches := branch.values[index].(*node[child]); hasBranches {
		merge = mergeChildren[child]
	}
	if branch.values[index].getCount() == 0 {
		branch.removeAt(index)
	} else if branch.values[index].getCount() < nodeCapacity/2 {
		merge(branch, index)
		merge(branch, index-1)
	}
}
