package intent

import (
	"cmp"

	"norvale.example/fabric/internal/controller/intent/collection"
)

// A conflictIndex holds a box for each rule of one bucket that can match a packet. The box contains the rule's
// match for every actor and in every later state. It is larger only if the remote network is or was absent.
type conflictIndex struct {
	tree  *boxTree
	boxes map[uint64]*ruleBox // By rule id.
}

// newRuleBox returns nil if the rule's remote CIDR is outside its remote network.
func (s *State) newRuleBox(rule *Rule) *ruleBox {
	match, canMatch := getStatedRemoteMatch(rule), true
	if remote := s.GetNetworkByID(match.networkID); remote != nil {
		match, canMatch = match.restrictTo(remote.CIDRs[0])
	} else if rule.PeerCIDR.IsValid() {
		match, canMatch = match.restrictTo(rule.PeerCIDR)
	}
	if !canMatch {
		return nil
	}
	return &ruleBox{newMatchBox(rule, match), rule.ID, rule}
}

func (s *State) addToConflictIndex(network *networkIndex, rule *Rule) {
	index := network.conflictIndexes[rule.GetBucket()]
	if index == nil {
		return
	}
	if box := s.newRuleBox(rule); box != nil {
		index.boxes[rule.ID] = box
		s.updateBoxTree(index.tree, box, true)
	}
}

func (s *State) removeFromConflictIndex(network *networkIndex, rule *Rule) {
	index := network.conflictIndexes[rule.GetBucket()]
	if index == nil {
		return
	}
	s.removeBox(index, rule)
	// An empty index is kept while its bucket has rules, because a new one would have to visit all of them again.
	if len(index.boxes) == 0 && network.isBucketEmpty(rule.GetBucket()) {
		delete(network.conflictIndexes, rule.GetBucket())
	}
}

func (n *networkIndex) isBucketEmpty(bucket uint32) bool {
	isEmpty := true
	n.scanBucketNames(bucket, func([]byte) bool {
		isEmpty = false
		return false
	})
	return isEmpty
}

func (s *State) removeBox(index *conflictIndex, rule *Rule) {
	if box := index.boxes[rule.ID]; box != nil {
		delete(index.boxes, rule.ID)
		s.updateBoxTree(index.tree, box, false)
	}
}

func (s *State) updateBoxTree(tree *boxTree, box *ruleBox, isMember bool) {
	stepCount := 0
	tree.setMembership(box, isMember, 0, &stepCount)
	s.addWork(workPerBox, stepCount)
}

func (s *State) getOrBuildConflictIndex(network *networkIndex, bucket uint32) *conflictIndex {
	if index := network.conflictIndexes[bucket]; index != nil {
		return index
	}
	index := &conflictIndex{boxes: map[uint64]*ruleBox{}}
	var boxes []*ruleBox
	network.scanBucket(bucket, func(other *Rule) bool {
		s.addWork(workPerSortedItem+workPerDecodedRecord, 1)
		if box := s.newRuleBox(other); box != nil {
			index.boxes[other.ID] = box
			boxes = append(boxes, box)
		}
		return true
	})
	stepCount := 0
	index.tree = buildBoxTree(boxes, 0, &stepCount)
	s.addWork(workPerBox, stepCount)
	collection.SetMapValue(&network.conflictIndexes, bucket, index)
	return index
}

// rebuildConflictIndexes gives a fork's network the indexes that its origin has, so that the applier need not build them again.
func (s *State) rebuildConflictIndexes(networkID uint64) {
	network := s.networksByID[networkID]
	if network == nil {
		return
	}
	for bucket := range network.conflictIndexes {
		if len(s.getOrBuildConflictIndex(network, bucket).boxes) == 0 && network.isBucketEmpty(bucket) {
			delete(network.conflictIndexes, bucket)
		}
	}
}

// inheritConflictIndexes takes over the indexes of origin that a fork has not rebuilt, because the network is unchanged.
// n may be nil.
func (n *networkIndex) inheritConflictIndexes(origin *networkIndex) {
	if n == nil {
		return
	}
	for bucket, index := range n.conflictIndexes {
		n.conflictIndexes[bucket] = cmp.Or(index, origin.conflictIndexes[bucket])
	}
}

// searchConflictIndex returns the oldest rule that conflicts with rule, whose match is box, or nil. It shrinks or removes
// each box that it finds too large, so that a transaction visits that box only once.
func (t *transaction) searchConflictIndex(rule *Rule, box matchBox, isConflicting func(*Rule) bool) *Rule {
	index := t.getOrBuildConflictIndex(t.networksByID[rule.NetworkID], rule.GetOppositeBucket())
	var falsePositives []*Rule
	search := boxSearch{box: box, isAccepted: func(other *Rule) bool {
		if isConflicting(other) {
			return true
		}
		falsePositives = append(falsePositives, other)
		return false
	}}
	search.visitTree(index.tree)
	t.addWork(workPerBox, search.stepCount)
	for _, other := range falsePositives {
		t.removeBox(index, other)
		if _, canMatch := t.getRemoteMatch(other); canMatch {
			t.addToConflictIndex(t.networksByID[other.NetworkID], other)
		} else if t.deletedNetworks[other.RemoteNetworkID] != nil || other.PeerCIDR.IsValid() {
			// A rollback may restore the network, and for a tenant the network of a former peer always exists.
			t.suspendedRules = append(t.suspendedRules, other)
		}
	}
	return search.oldest
}

func (t *transaction) restoreSuspendedRules() {
	for _, rule := range t.suspendedRules {
		t.addToConflictIndex(t.networksByID[rule.NetworkID], rule)
	}
	t.suspendedRules = nil
}
