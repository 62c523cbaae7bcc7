package packed

import "slices"

// A leaf is split when it exceeds either limit, unless it has only one item. A search scans half of one page at each level.
const (
	maxPageSize   = 1536
	maxItemCount  = 24
	maxChildCount = 12
)

// A node is a leaf or a branch of a B+ tree. Nodes are never merged, because the array of a page shrinks with its items.
type node struct {
	// In a branch, items has a key without a value for each child but the first. It is at most that child's keys, and above
	// those of the previous child.
	items    page
	children []node // Nil in a leaf.
	count    uint32 // Of the items in the leaves. Only a root may have none.
	isShared bool   // Another node refers to items and children.
}

func (n *node) findChild(key string) int { return n.items.findFloor(key).index + 1 }

// unshareBranch must precede a write to a branch.
func (n *node) unshareBranch() {
	if n.isShared {
		n.items, n.children, n.isShared = n.items[:len(n.items):len(n.items)], slices.Clone(n.children), false
		for index := range n.children {
			n.children[index].isShared = true
		}
	}
}

// set returns the new right sibling of n with its first key, or an empty node. isLast is set for the last node of a level.
func (n *node) set(key string, value []byte, isLast bool, previous *string) (sibling node, siblingKey []byte) {
	floor := n.items.findFloor(key)
	if n.children == nil {
		n.items.copyValue(floor, previous)
		return n.setInLeaf(floor, key, value, isLast)
	}
	n.unshareBranch()
	index := floor.index + 1
	child, isLast := &n.children[index], isLast && index == len(n.children)-1
	n.count -= child.count
	sibling, siblingKey = child.set(key, value, isLast, previous)
	n.count += child.count + sibling.count
	if sibling.count == 0 {
		return node{}, nil
	}
	// The page of a branch changes rarely, so it stays shared, and each write copies it.
	n.items, n.children = n.items.putItem(floor.end, floor.end, string(siblingKey), nil, true), slices.Insert(n.children, index+1, sibling)
	if len(n.children) <= maxChildCount {
		return node{}, nil
	}
	leftCount := len(n.children) / 2
	if isLast {
		leftCount = maxChildCount
	}
	offset := n.items.getOffset(leftCount - 1)
	siblingKey, _, end := n.items.readItem(offset)
	sibling = node{items: slices.Clone(n.items[end:]), children: slices.Clone(n.children[leftCount:])}
	for index := range sibling.children {
		sibling.count += sibling.children[index].count
	}
	*n = node{items: slices.Clone(n.items[:offset]), children: slices.Clone(n.children[:leftCount]), count: n.count - sibling.count}
	return sibling, siblingKey
}

// isFull reports whether a leaf has no room for an item.
func (n *node) isFull(key string, value []byte) bool {
	return n.count == maxItemCount || n.count > 0 && len(n.items)+2+len(key)+len(value) > maxPageSize
}

func (n *node) setInLeaf(floor position, key string, value []byte, isLast bool) (sibling node, siblingKey []byte) {
	if !floor.isEqual {
		floor.start = floor.end
		// Ascending keys leave the pages full.
		if isLast && floor.end == len(n.items) && n.isFull(key, value) {
			sibling = node{items: page(nil).putItem(0, 0, key, value, false), count: 1}
			siblingKey, _, _ = sibling.items.readItem(0)
			if cap(n.items) > len(n.items)*9/8 {
				n.items, n.isShared = slices.Clone(n.items), false
			}
			return sibling, siblingKey
		}
		n.count++
	}
	n.items, n.isShared = n.items.putItem(floor.start, floor.end, key, value, n.isShared), false
	if n.count == 1 || n.count <= maxItemCount && len(n.items) <= maxPageSize {
		return node{}, nil
	}
	leftCount := n.count / 2
	offset := n.items.getOffset(int(leftCount))
	sibling = node{items: slices.Clone(n.items[offset:]), count: n.count - leftCount}
	n.items, n.count = slices.Clone(n.items[:offset]), leftCount
	siblingKey, _, _ = sibling.items.readItem(0)
	return sibling, siblingKey
}

func (n *node) delete(key string, previous *string) (existed bool) {
	floor := n.items.findFloor(key)
	if n.children == nil {
		if n.items.copyValue(floor, previous); floor.isEqual {
			n.items, n.count, n.isShared = n.items.resizeRange(floor.start, floor.end, 0, n.isShared), n.count-1, false
		}
		return floor.isEqual
	}
	n.unshareBranch()
	index := floor.index + 1
	if !n.children[index].delete(key, previous) {
		return false
	}
	if n.count--; n.count > 0 && n.children[index].count == 0 {
		if index == 0 {
			floor.end = n.items.getOffset(1)
		}
		n.items, n.children = n.items.resizeRange(floor.start, floor.end, 0, true), slices.Delete(n.children, index, index+1)
	}
	return true
}

func (n *node) getFloor(key string) (floorKey, value []byte, exists bool) {
	floor := n.items.findFloor(key)
	if n.children == nil && floor.index >= 0 {
		floorKey, value, _ = n.items.readItem(floor.start)
		return floorKey, value, true
	}
	for index := min(floor.index+1, len(n.children)-1); index >= 0 && !exists; index-- {
		floorKey, value, exists = n.children[index].getFloor(key)
	}
	return floorKey, value, exists
}

func (n *node) ascend(first string, yield func(key, value []byte) bool) (isComplete bool) {
	var floor position
	if floor.index = -1; first != "" {
		floor = n.items.findFloor(first)
	}
	if n.children != nil {
		for index := floor.index + 1; index < len(n.children); index, first = index+1, "" {
			if !n.children[index].ascend(first, yield) {
				return false
			}
		}
		return true
	}
	offset := floor.end
	if floor.isEqual {
		offset = floor.start
	}
	for items := n.items; offset < len(items); {
		key, value, end := items.readItem(offset)
		if offset = end; !yield(key, value) {
			return false
		}
	}
	return true
}

func (n *node) shortenWrittenValues(shorten func(value []byte) int) {
	if n.isShared {
		return
	}
	for index := range n.children {
		n.children[index].shortenWrittenValues(shorten)
	}
	if n.children != nil {
		return
	}
	shortened := n.items[:0]
	for offset := 0; offset < len(n.items); {
		key, value, end := n.items.readItem(offset)
		shortened, offset = shortened.appendItem(key, value[:shorten(value)]), end
	}
	n.items = shortened
}
