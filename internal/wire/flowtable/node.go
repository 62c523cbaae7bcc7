package flowtable

import "math/bits"

// nodeCapacity makes a branch, and a leaf of entries, 256 bytes. Every change copies one node of each level.
const nodeCapacity = 10

// A node of a tree has count > 0 ascending keys. In a branch, keys[i] is at most
// the keys in and below values[i], and is above those in and below values[i-1].
type node[V any] struct {
	count   int
	keys    [nodeCapacity]uint64
	ownerID uint64
	values  [nodeCapacity]V
}

func (n *node[V]) getCount() int { return n.count }

// findFloor returns the index of the highest key that is at most key, or -1. It has no branch that depends on the keys.
func (n *node[V]) findFloor(key uint64) int {
	index := n.count - 1
	for _, current := range n.keys[:n.count] {
		_, isAbove := bits.Sub64(key, current, 0)
		index -= int(isAbove)
	}
	return index
}

// getWritableNode returns the node at link, after replacing it with a copy unless it has ownerID.
func getWritableNode[V any](link *child, ownerID uint64) *node[V] {
	n := (*link).(*node[V])
	if n.ownerID != ownerID {
		n = new(*n)
		n.ownerID = ownerID
		*link = n
	}
	return n
}

func (n *node[V]) insertAt(index int, key uint64, value V) {
	copy(n.keys[index+1:], n.keys[index:n.count])
	copy(n.values[index+1:], n.values[index:n.count])
	n.keys[index], n.values[index] = key, value
	n.count++
}

func (n *node[V]) removeAt(index int) {
	copy(n.keys[index:], n.keys[index+1:n.count])
	copy(n.values[index:], n.values[index+1:n.count])
	n.truncate(n.count - 1)
}

func (n *node[V]) truncate(count int) {
	clear(n.values[count:n.count])
	n.count = count
}

// appendItems appends the keys and values of source from firstIndex on.
func (n *node[V]) appendItems(source *node[V], firstIndex int) {
	copy(n.keys[n.count:], source.keys[firstIndex:source.count])
	n.count += copy(n.values[n.count:], source.values[firstIndex:source.count])
}

// insertOrSplit returns a new right sibling and its first key if n was full. If n is the last node of its level,
// a higher key leaves it full, so ascending ids take half the memory.
func (n *node[V]) insertOrSplit(index int, key uint64, value V, isLast bool) (sibling child, siblingKey uint64) {
	if n.count < nodeCapacity {
		n.insertAt(index, key, value)
		return nil, 0
	}
	splitIndex := nodeCapacity / 2
	if isLast && index == nodeCapacity {
		splitIndex = nodeCapacity
	}
	right := &node[V]{ownerID: n.ownerID}
	right.appendItems(n, splitIndex)
	n.truncate(splitIndex)
	if index < splitIndex {
		n.insertAt(index, key, value)
	} else {
		right.insertAt(index-splitIndex, key, value)
	}
	return right, right.keys[0]
}

// mergeChildren joins the children of a writable branch at index and index+1, if both exist and fit into one node.
func mergeChildren[V any](branch *node[child], index int) {
	if index < 0 || index+1 >= branch.count || branch.values[index].getCount()+branch.values[index+1].getCount() > nodeCapacity {
		return
	}
	left := getWritableNode[V](&branch.values[index], branch.ownerID)
	left.appendItems(branch.values[index+1].(*node[V]), 0)
	branch.removeAt(index + 1)
}
