package intent

import (
	"cmp"
	"math"
	"slices"

	"norvale.example/fabric/internal/wire/flowtable"
)

const maxLeafBoxCount = 16

// A matchBox is a rule's match as inclusive ranges: the minimum and the maximum of each numeric field that a switch
// matches, and of the remote network id. Rules conflict by the same fields that classify packets.
type matchBox [2*flowtable.MatchFieldCount + 2]uint64

func newMatchBox(rule *Rule, remote remoteMatch) (box matchBox) {
	entry := rule.ToEntry()
	entry.RemoteCIDR = remote.addresses
	for field, bounds := range entry.GetBounds() {
		box[2*field], box[2*field+1] = bounds.GetRange()
	}
	box[len(box)-2], box[len(box)-1] = remote.networkID, cmp.Or(remote.networkID, math.MaxUint64)
	return box
}

func (b *matchBox) overlaps(other *matchBox) bool {
	for i := 0; i < len(b); i += 2 {
		if b[i] > other[i+1] || other[i] > b[i+1] {
			return false
		}
	}
	return true
}

func (b *matchBox) extendTo(other *matchBox) {
	for i := 0; i < len(b); i += 2 {
		b[i], b[i+1] = min(b[i], other[i]), max(b[i+1], other[i+1])
	}
}

type ruleBox struct {
	matchBox
	id   uint64
	rule *Rule
}

// compareAt is a total order by one coordinate.
func (b *ruleBox) compareAt(coordinate int, other *ruleBox) int {
	if order := cmp.Compare(b.matchBox[coordinate], other.matchBox[coordinate]); order != 0 {
		return order
	}
	return cmp.Compare(b.id, other.id)
}

// A boxTree is a k-d tree of boxes. Like a scapegoat tree, it rebuilds a subtree that has become unbalanced, so an
// update takes amortized polylogarithmic time. Its functions add the nodes and boxes that they visit to *stepCount.
type boxTree struct {
	size     int
	bounds   matchBox // Undefined if size is 0, like oldestID.
	oldestID uint64

	coordinate  int
	boxes       []*ruleBox // Only in a leaf.
	pivot       *ruleBox   // nil in a leaf. The boxes in left precede it at coordinate, and those in right do not.
	left, right *boxTree
}

// buildBoxTree reorders boxes. It splits them by the next coordinate after previousCoordinate in which they differ.
func buildBoxTree(boxes []*ruleBox, previousCoordinate int, stepCount *int) *boxTree {
	tree := &boxTree{}
	defer tree.updateSummary()
	if len(boxes) <= maxLeafBoxCount {
		tree.boxes = slices.Clone(boxes)
		return tree
	}
	for offset := range len(tree.bounds) {
		tree.coordinate = (previousCoordinate + 1 + offset) % len(tree.bounds)
		firstValue := boxes[0].matchBox[tree.coordinate]
		if slices.ContainsFunc(boxes, func(box *ruleBox) bool { return box.matchBox[tree.coordinate] != firstValue }) {
			break
		}
	}
	slices.SortFunc(boxes, func(a, b *ruleBox) int {
		*stepCount++
		return a.compareAt(tree.coordinate, b)
	})
	middle := len(boxes) / 2
	tree.pivot = boxes[middle]
	tree.left = buildBoxTree(boxes[:middle], tree.coordinate, stepCount)
	tree.right = buildBoxTree(boxes[middle:], tree.coordinate, stepCount)
	return tree
}

// updateSummary derives size, bounds and oldestID from the boxes or children.
func (t *boxTree) updateSummary() {
	t.size = 0
	addPart := func(size int, bounds *matchBox, oldestID uint64) {
		if t.size == 0 {
			t.bounds, t.oldestID = *bounds, oldestID
		}
		t.size += size
		t.bounds.extendTo(bounds)
		t.oldestID = min(t.oldestID, oldestID)
	}
	for _, box := range t.boxes {
		addPart(1, &box.matchBox, box.id)
	}
	for _, child := range [...]*boxTree{t.left, t.right} {
		if child != nil && child.size > 0 {
			addPart(child.size, &child.bounds, child.oldestID)
		}
	}
}

// setMembership inserts box, or removes it if isMember is false.
func (t *boxTree) setMembership(box *ruleBox, isMember bool, parentCoordinate int, stepCount *int) {
	*stepCount += 2 + len(t.boxes)
	switch {
	case t.pivot == nil && isMember:
		t.boxes = append(t.boxes, box)
	case t.pivot == nil:
		t.boxes = slices.DeleteFunc(t.boxes, func(other *ruleBox) bool { return other == box })
	case box.compareAt(t.coordinate, t.pivot) < 0:
		t.left.setMembership(box, isMember, t.coordinate, stepCount)
	default:
		t.right.setMembership(box, isMember, t.coordinate, stepCount)
	}
	t.updateSummary()
	if len(t.boxes) > 2*maxLeafBoxCount || (t.pivot != nil && 4*min(t.left.size, t.right.size) < t.size) {
		*t = *buildBoxTree(t.appendBoxes(make([]*ruleBox, 0, t.size)), parentCoordinate, stepCount)
	}
}

func (t *boxTree) appendBoxes(boxes []*ruleBox) []*ruleBox {
	if t.pivot == nil {
		return append(boxes, t.boxes...)
	}
	return t.right.appendBoxes(t.left.appendBoxes(boxes))
}

// A boxSearch finds the oldest rule that overlaps box and satisfies isAccepted.
type boxSearch struct {
	box        matchBox
	isAccepted func(*Rule) bool
	oldest     *Rule
	stepCount  int
}

func (s *boxSearch) isCandidate(box *matchBox, id uint64) bool {
	s.stepCount++
	return (s.oldest == nil || id < s.oldest.ID) && box.overlaps(&s.box)
}

func (s *boxSearch) visitTree(tree *boxTree) {
	if tree.size == 0 || !s.isCandidate(&tree.bounds, tree.oldestID) {
		return
	}
	for _, box := range tree.boxes {
		if s.isCandidate(&box.matchBox, box.id) && s.isAccepted(box.rule) {
			s.oldest = box.rule
		}
	}
	if tree.pivot == nil {
		return
	}
	older, newer := tree.left, tree.right
	if newer.oldestID < older.oldestID {
		older, newer = newer, older
	}
	s.visitTree(older)
	s.visitTree(newer)
}
