package packed

import "slices"

// A Builder makes maps from ascending keys, with full pages and one allocation for each. Its zero value is ready for use.
type Builder struct {
	leaf   node // Its page is reused.
	leaves []node
}

// Append requires that key is above the earlier keys of the map.
func (b *Builder) Append(key string, value []byte) {
	if b.leaf.isFull(key, value) {
		b.flushLeaf()
	}
	b.leaf.items = b.leaf.items.appendItem([]byte(key), value)
	b.leaf.count++
}

func (b *Builder) flushLeaf() {
	b.leaves = append(b.leaves, node{items: slices.Clone(b.leaf.items), count: b.leaf.count})
	b.leaf = node{items: b.leaf.items[:0]}
}

// Finish returns the map, and begins the next one.
func (b *Builder) Finish() Map {
	if b.leaf.count == 0 {
		return Map{}
	}
	b.flushLeaf()
	level := b.leaves
	for len(level) > 1 {
		branches := level[:0]
		for children := range slices.Chunk(level, maxChildCount) {
			branches = append(branches, b.newBranch(children))
		}
		level = branches
	}
	built := Map{level[0]}
	clear(b.leaves)
	b.leaves = b.leaves[:0]
	return built
}

func (b *Builder) newBranch(children []node) node {
	branch, keys := node{children: slices.Clone(children), count: children[0].count}, b.leaf.items
	for _, child := range children[1:] {
		branch.count += child.count
		for child.children != nil {
			child = child.children[0]
		}
		key, _, _ := child.items.readItem(0)
		keys = keys.appendItem(key, nil)
	}
	branch.items = slices.Clone(keys)
	return branch
}
