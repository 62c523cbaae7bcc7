package packed

import "slices"

// A Builder makes maps from ascending keys, with full pages and one allocation for each. Its zero value is ready for use.
type Builder struct {
	items     page // Of the last leaf. Its array is reused.
	itemCount int
	leaves    []node
}

// Append requires that key is above the earlier keys of the map.
func (b *Builder) Append(key string, value []byte) {
	if b.items.isFull(b.itemCount, key, value) {
		b.flushLeaf()
	}
	b.items = b.items.appendItem([]byte(key), value)
	b.itemCount++
}

func (b *Builder) flushLeaf() {
	b.leaves = append(b.leaves, newLeaf(slices.Clone(b.items), b.itemCount))
	b.items, b.itemCount = b.items[:0], 0
}

// Finish returns the map, and begins the next one.
func (b *Builder) Finish() Map {
	if b.itemCount == 0 {
		return Map{}
	}
	b.flushLeaf()
	level := b.leaves
	for len(level) > 1 {
		branches := level[:0]
		for children := range slices.Chunk(level, maxChildCount) {
			branches = append(branches, b.buildBranch(children))
		}
		level = branches
	}
	built := Map{level[0]}
	clear(b.leaves)
	b.leaves = b.leaves[:0]
	return built
}

func (b *Builder) buildBranch(children []node) node {
	keys := b.items
	for index := 1; index < len(children); index++ {
		key, _, _ := children[index].findLeaf("").getItems().readItem(0)
		keys = keys.appendItem(key, nil)
	}
	return newBranchNode(newBranch(slices.Clone(keys), children...))
}
