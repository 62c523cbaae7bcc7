package intent

import (
	"cmp"
	"math"
	"slices"
)

const maxLeafBoxCount = 16

// A matchBox is a rule's match as inclusive ranges: the minimum and the maximum of the destination port,
// the remote address, the protocol and the remote network id.
type matchBox [8]uint64

func newMatchBox(rule *Rule, remote remoteMatch) matchBox {
	firstAddress, lastAddress := uint32(0), uint32(math.MaxUint32)
	if remote.addresses.Addr().Is4() {
		firstAddress = convertToNumber(remote.addresses.Masked().Addr())
		lastAddress = firstAddress | lastAddress>>remote.addresses.Bits()
	}
	return matchBox{
		uint64(rule.PortMin), uint64(rule.PortMax),
		uint64(firstAddress), uint64(lastAddress),
		uint64(rule.Protocol), cmp.Or(uint64(rule.Protocol), math.MaxUint64),
		remote.networkID, cmp.Or(remote.networkID, math.MaxUint64),
	}
}

func (b *matchBox) overlaps(other *matchBox) bool {
	for i := 0; i < len(b); i += 2 {
		if b[i] > other[i+1] || other[i] > b[i+1] {
			return false
		}
	}
	return true
}

// A boxTree is an immutable k-d tree of match boxes. The nil tree is empty.
type boxTree struct {
	bounds      matchBox
	boxes       []*matchBox // Only in a leaf.
	left, right *boxTree
}

// buildBoxTree reorders boxes. It splits them by the next coordinate after previousCoordinate in which they differ.
func buildBoxTree(boxes []*matchBox, previousCoordinate int) *boxTree {
	if len(boxes) == 0 {
		return nil
	}
	tree := &boxTree{bounds: *boxes[0]}
	for _, box := range boxes {
		for i := 0; i < len(box); i += 2 {
			tree.bounds[i], tree.bounds[i+1] = min(tree.bounds[i], box[i]), max(tree.bounds[i+1], box[i+1])
		}
	}
	for offset := 1; offset <= len(tree.bounds) && len(boxes) > maxLeafBoxCount; offset++ {
		coordinate := (previousCoordinate + offset) % len(tree.bounds)
		if slices.ContainsFunc(boxes, func(box *matchBox) bool { return box[coordinate] != boxes[0][coordinate] }) {
			slices.SortFunc(boxes, func(a, b *matchBox) int { return cmp.Compare(a[coordinate], b[coordinate]) })
			tree.left, tree.right = buildBoxTree(boxes[:len(boxes)/2], coordinate), buildBoxTree(boxes[len(boxes)/2:], coordinate)
			return tree
		}
	}
	tree.boxes = boxes
	return tree
}

func (t *boxTree) hasOverlap(box *matchBox) bool {
	return t != nil && t.bounds.overlaps(box) &&
		(slices.ContainsFunc(t.boxes, box.overlaps) || t.left.hasOverlap(box) || t.right.hasOverlap(box))
}

// A conflictFilter keeps the conflict check of a large transaction from taking quadratic time. It builds
// the tree of each bucket on first use, so it is valid only while the state does not change.
type conflictFilter map[bucketKey]*boxTree

type bucketKey struct {
	networkID uint64
	bucket    uint32
}

// mayConflict returns false only if rule conflicts with no other rule.
func (f conflictFilter) mayConflict(t *transaction, rule *Rule) bool {
	key := bucketKey{rule.NetworkID, rule.getBucket()}
	tree, isBuilt := f[key]
	if !isBuilt {
		var boxes []*matchBox
		t.scanOppositeRules(rule, func(other *Rule) bool {
			if remote, canMatch := t.getRemoteMatch(other); canMatch {
				boxes = append(boxes, new(newMatchBox(other, remote)))
			}
			return true
		})
		tree = buildBoxTree(boxes, 0)
		f[key] = tree
	}
	remote, canMatch := t.getRemoteMatch(rule)
	return canMatch && tree.hasOverlap(new(newMatchBox(rule, remote)))
}
