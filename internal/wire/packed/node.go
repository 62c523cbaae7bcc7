package packed

import (
	"math"
	"slices"
	"unsafe"
)

// A leaf is split when it exceeds either limit, unless it has only one item. A search scans half of one page at each level.
const (
	maxPageSize   = 1536
	maxItemCount  = 24
	maxChildCount = 12
)

// A node is a leaf of a B+ tree, or refers to a branch. Nodes are never merged, because the array of a page shrinks with its items.
//
// It has 16 bytes, where two slices would take 56: each tenant and network has a dozen roots, and each write to a shared map copies
// the nodes of its branches.
type node struct {
	pointer       unsafe.Pointer // To the array of a leaf's page, or to a branch.
	length        uint32
	spareCapacity uint16
	itemCount     uint8 // Of a leaf, or branchMarker. Only a root may have 0.
	isShared      bool  // Another node has the same pointer.
}

const branchMarker = math.MaxUint8

func newLeaf(items page, itemCount int) node {
	return node{
		pointer: unsafe.Pointer(unsafe.SliceData(items)), length: uint32(len(items)),
		spareCapacity: uint16(min(cap(items)-len(items), math.MaxUint16)), itemCount: uint8(itemCount),
	}
}

func newBranchNode(b *branch) node { return node{pointer: unsafe.Pointer(b), itemCount: branchMarker} }

func (n *node) isLeaf() bool { return n.itemCount != branchMarker }

// getItems requires a leaf.
func (n *node) getItems() page {
	return unsafe.Slice((*byte)(n.pointer), int(n.length)+int(n.spareCapacity))[:n.length]
}

// getBranch requires that n is no leaf.
func (n *node) getBranch() *branch { return (*branch)(n.pointer) }

// copyAsShared does not read n.isShared.
func (n *node) copyAsShared() node {
	return node{n.pointer, n.length, n.spareCapacity, n.itemCount, true}
}

func (n *node) countItems() int {
	if n.isLeaf() {
		return int(n.itemCount)
	}
	return int(n.getBranch().itemCount)
}

// getWritableBranch requires that n is no leaf.
func (n *node) getWritableBranch() *branch {
	if n.isShared {
		copied := *n.getBranch()
		for index := range copied.listChildren() {
			copied.children[index].isShared = true
		}
		*n = newBranchNode(&copied)
	}
	return n.getBranch()
}

// findLeaf returns the leaf to which key belongs.
func (n *node) findLeaf(key string) *node {
	for !n.isLeaf() {
		b := n.getBranch()
		n = &b.children[b.keys.findFloor(key).index+1]
	}
	return n
}

// set returns the new right sibling of n with its first key, or a nil key. isLast is set for the last node of a level.
func (n *node) set(key string, value []byte, isLast bool, previous *string) (sibling node, siblingKey []byte) {
	if !n.isLeaf() {
		return n.getWritableBranch().set(key, value, isLast, previous)
	}
	items, itemCount := n.getItems(), int(n.itemCount)
	floor := items.findFloor(key)
	items.copyValue(floor, previous)
	if !floor.isEqual {
		floor.start = floor.end
		// Ascending keys leave the pages full.
		if isLast && floor.end == len(items) && items.isFull(itemCount, key, value) {
			if cap(items) > len(items)*9/8 {
				*n = newLeaf(slices.Clone(items), itemCount)
			}
			return newSibling(page(nil).putItem(0, 0, key, value, false), 1)
		}
		itemCount++
	}
	items = items.putItem(floor.start, floor.end, key, value, n.isShared)
	if itemCount == 1 || itemCount <= maxItemCount && len(items) <= maxPageSize {
		*n = newLeaf(items, itemCount)
		return node{}, nil
	}
	offset := items.getOffset(itemCount / 2)
	*n = newLeaf(slices.Clone(items[:offset]), itemCount/2)
	return newSibling(slices.Clone(items[offset:]), itemCount-itemCount/2)
}

func newSibling(items page, itemCount int) (sibling node, firstKey []byte) {
	firstKey, _, _ = items.readItem(0)
	return newLeaf(items, itemCount), firstKey
}

func (n *node) delete(key string, previous *string) (existed bool) {
	if !n.isLeaf() {
		return n.getWritableBranch().delete(key, previous)
	}
	items := n.getItems()
	floor := items.findFloor(key)
	if items.copyValue(floor, previous); floor.isEqual {
		*n = newLeaf(items.resizeRange(floor.start, floor.end, 0, n.isShared), int(n.itemCount)-1)
	}
	return floor.isEqual
}

func (n *node) getFloor(key string) (floorKey, value []byte, exists bool) {
	if n.isLeaf() {
		floor := n.getItems().findFloor(key)
		if floor.index >= 0 {
			floorKey, value, _ = n.getItems().readItem(floor.start)
		}
		return floorKey, value, floor.index >= 0
	}
	b := n.getBranch()
	for index := b.keys.findFloor(key).index + 1; index >= 0 && !exists; index-- {
		floorKey, value, exists = b.children[index].getFloor(key)
	}
	return floorKey, value, exists
}

func (n *node) ascend(first string, yield func(key, value []byte) bool) (isComplete bool) {
	if !n.isLeaf() {
		b := n.getBranch()
		for index := b.keys.findFloor(first).index + 1; index < int(b.childCount); index, first = index+1, "" {
			if !b.children[index].ascend(first, yield) {
				return false
			}
		}
		return true
	}
	items := n.getItems()
	floor := items.findFloor(first)
	offset := floor.end
	if floor.isEqual {
		offset = floor.start
	}
	for offset < len(items) {
		key, value, end := items.readItem(offset)
		if offset = end; !yield(key, value) {
			return false
		}
	}
	return true
}

func (n *node) shortenWrittenValues(shorten func(value []byte) int) {
	switch {
	case n.isShared:
	case n.isLeaf():
		items := n.getItems()
		shortened := items[:0]
		for offset := 0; offset < len(items); {
			key, value, end := items.readItem(offset)
			shortened, offset = shortened.appendItem(key, value[:shorten(value)]), end
		}
		*n = newLeaf(shortened, int(n.itemCount))
	default:
		children := n.getBranch().listChildren()
		for index := range children {
			children[index].shortenWrittenValues(shorten)
		}
	}
}
