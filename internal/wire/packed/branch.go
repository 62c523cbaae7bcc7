package packed

import "slices"

// A branch is an inner node of a B+ tree.
type branch struct {
	// keys has a key without a value for each child but the first. It is at most that child's keys, and above those of the previous
	// child. It changes rarely, so copies of the branch share it, and each write copies it.
	keys       page
	itemCount  uint32 // Of the leaves.
	childCount uint32
	children   [maxChildCount + 1]node // The last is used only until a split.
}

func newBranch(keys page, children ...node) *branch {
	b := &branch{keys: keys}
	b.childCount = uint32(copy(b.children[:], children))
	for index := range children {
		b.itemCount += uint32(children[index].countItems())
	}
	return b
}

func (b *branch) listChildren() []node { return b.children[:b.childCount] }

func (b *branch) set(key string, value []byte, isLast bool, previous *string) (sibling node, siblingKey []byte) {
	floor := b.keys.findFloor(key)
	index := floor.index + 1
	child, isLast := &b.children[index], isLast && index == int(b.childCount)-1
	previousCount := child.countItems()
	sibling, siblingKey = child.set(key, value, isLast, previous)
	b.itemCount += uint32(child.countItems() + sibling.countItems() - previousCount)
	if siblingKey == nil {
		return node{}, nil
	}
	b.keys = b.keys.putItem(floor.end, floor.end, string(siblingKey), nil, true)
	b.childCount = uint32(len(slices.Insert(b.listChildren(), index+1, sibling)))
	if b.childCount <= maxChildCount {
		return node{}, nil
	}
	leftCount := int(b.childCount) / 2
	if isLast {
		leftCount = maxChildCount
	}
	offset := b.keys.getOffset(leftCount - 1)
	siblingKey, _, end := b.keys.readItem(offset)
	right := newBranch(slices.Clone(b.keys[end:]), b.children[leftCount:]...)
	clear(b.children[leftCount:])
	b.keys, b.itemCount, b.childCount = slices.Clone(b.keys[:offset]), b.itemCount-right.itemCount, uint32(leftCount)
	return newBranchNode(right), siblingKey
}

func (b *branch) delete(key string, previous *string) (existed bool) {
	floor := b.keys.findFloor(key)
	index := floor.index + 1
	if !b.children[index].delete(key, previous) {
		return false
	}
	if b.itemCount--; b.itemCount > 0 && b.children[index].countItems() == 0 {
		if index == 0 {
			floor.end = b.keys.getOffset(1)
		}
		b.keys = b.keys.resizeRange(floor.start, floor.end, 0, true)
		b.childCount = uint32(len(slices.Delete(b.listChildren(), index, index+1)))
	}
	return true
}
