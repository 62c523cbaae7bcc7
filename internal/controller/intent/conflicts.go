package intent

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// maxScannedRuleCount is the size of the largest bucket that is searched without a conflictIndex.
const maxScannedRuleCount = 32

type writtenRule struct {
	rule           *Rule
	operationIndex int
}

// A ruleKey orders a network's rules by bucket and id, so that the candidates for a conflict with one rule are adjacent.
type ruleKey [bucketKeySize + 8]byte

const bucketKeySize = 3

func newRuleKey(bucket uint32, id uint64) ruleKey {
	key := ruleKey{byte(bucket >> 16), byte(bucket >> 8), byte(bucket)}
	binary.BigEndian.PutUint64(key[bucketKeySize:], id)
	return key
}

// iterateRules yields the rules in the order of their keys.
func (n *networkIndex) iterateRules(yield func(*Rule) bool) {
	n.rules.Scan(func(_, name []byte) bool { return yield(n.tenant.rules.Find(string(name))) })
}

// scanBucketNames visits the names of the rules of one bucket, oldest first.
func (n *networkIndex) scanBucketNames(bucket uint32, visit func(name []byte) bool) {
	first := newRuleKey(bucket, 0)
	n.rules.Ascend(string(first[:]), func(key, name []byte) bool { return bytes.HasPrefix(key, first[:bucketKeySize]) && visit(name) })
}

// checkRuleConflicts checks the written rules from last to first, so that a conflict between two of them
// rejects the later operation and names the earlier rule.
func (t *transaction) checkRuleConflicts() *Error {
	defer t.restoreSuspendedRules()
	isReplaced := t.listReplacedRules()
	for _, written := range slices.Backward(t.writtenRules) {
		rule := written.rule
		if t.networksByID[rule.NetworkID] == nil || isReplaced[rule] {
			continue // A later operation replaced, deleted or orphaned it.
		}
		if other := t.findConflictingRule(rule); other != nil {
			err := syntax.NewError(CodeRuleConflict, "rule.priority",
				"rule %q conflicts with rule %q: both have priority %d and can match the same packet, but their actions differ",
				rule.Name, other.Name, rule.Priority)
			err.OperationIndex, err.ConflictsWith = written.operationIndex, other.Name
			return err
		}
	}
	return nil
}

// findConflictingRule returns the oldest rule that conflicts with rule, or nil.
func (t *transaction) findConflictingRule(rule *Rule) *Rule {
	remote, canMatch := t.getRemoteMatch(rule)
	if !canMatch {
		return nil
	}
	// Target groups are not compared: a port can join any two groups.
	var box matchBox
	isConflicting := func(other *Rule) bool {
		otherRemote, canMatch := t.getRemoteMatch(other)
		return canMatch && rule.IPVersion == other.IPVersion && new(newMatchBox(other, otherRemote)).overlaps(&box)
	}
	if t.networksByID[rule.NetworkID].conflictIndexes[rule.GetOppositeBucket()] != nil { // A search decodes no rule.
		box = newMatchBox(rule, remote)
		return t.searchConflictIndex(rule, box, isConflicting)
	}
	oldest := t.listOldestRules(networkBucket{rule.NetworkID, rule.GetOppositeBucket()})
	if len(oldest) == 0 { // Most buckets are empty.
		return nil
	}
	box = newMatchBox(rule, remote)
	t.addWork(workPerBox, len(oldest))
	if index := slices.IndexFunc(oldest, isConflicting); index >= 0 {
		return oldest[index]
	}
	if len(oldest) <= maxScannedRuleCount {
		return nil
	}
	return t.searchConflictIndex(rule, box, isConflicting)
}

// scanBucket is scanBucketNames with the rules.
func (n *networkIndex) scanBucket(bucket uint32, visit func(*Rule) bool) {
	n.scanBucketNames(bucket, func(name []byte) bool { return visit(n.tenant.rules.Find(string(name))) })
}

type networkBucket struct {
	networkID uint64
	bucket    uint32
}

// listOldestRules returns at most maxScannedRuleCount+1 rules. A check of conflicts decodes them once.
func (t *transaction) listOldestRules(key networkBucket) []*Rule {
	rules, isDecoded := t.oldestRules[key]
	if isDecoded {
		return rules
	}
	t.networksByID[key.networkID].scanBucket(key.bucket, func(rule *Rule) bool {
		rules = append(rules, rule)
		return len(rules) <= maxScannedRuleCount
	})
	t.addWork(workPerDecodedRecord, len(rules))
	if len(rules) > 0 && len(t.writtenRules) > 1 {
		collection.SetMapValue(&t.oldestRules, key, rules)
	}
	return rules
}

// listReplacedRules returns the rules that the transaction has written, and then replaced or deleted.
func (t *transaction) listReplacedRules() (isReplaced map[*Rule]bool) {
	if len(t.writes) < 2 || len(t.writtenRules) == 0 {
		return nil
	}
	lastValues := make(map[uint64]*Rule, len(t.writtenRules))
	for _, write := range t.writes {
		if next, isRule := write.next.(*Rule); isRule {
			if replaced := lastValues[write.id]; replaced != nil {
				collection.SetMapValue(&isReplaced, replaced, true)
			}
			lastValues[write.id] = next
		}
	}
	return isReplaced
}

// A remoteMatch is the set of remote endpoints that a rule can match under any group membership and peering.
type remoteMatch struct {
	networkID uint64       // 0 for any network.
	addresses netip.Prefix // Invalid for any address.
}

// getRemoteMatch returns false if the set is empty. CIDRs are immutable and ids are never reused, so the
// set never grows and a later change cannot create a conflict between existing rules.
func (t *transaction) getRemoteMatch(rule *Rule) (remoteMatch, bool) {
	match := getStatedRemoteMatch(rule)
	if match.networkID == 0 {
		return match, true
	}
	var cidr netip.Prefix
	if network := t.GetNetworkByID(match.networkID); network != nil {
		cidr = network.CIDRs[0]
	} else if t.actor.IsTenant() { // It must not learn whether the network of a former peer still exists.
		cidr = rule.PeerCIDR
	}
	return match.restrictTo(cidr)
}

// getStatedRemoteMatch ignores the CIDR of the remote network.
func getStatedRemoteMatch(r *Rule) remoteMatch {
	if r.RemoteGroup != "" {
		return remoteMatch{r.GetRemoteGroupNetworkID(), r.RemoteCIDR}
	}
	return remoteMatch{r.RemoteNetworkID, r.RemoteCIDR}
}

// restrictTo returns the part of m within cidr, or m and false if there is none.
func (m remoteMatch) restrictTo(cidr netip.Prefix) (remoteMatch, bool) {
	if !cidr.IsValid() || (m.addresses.IsValid() && !m.addresses.Overlaps(cidr)) {
		return m, false
	}
	if m.addresses.Bits() < cidr.Bits() {
		m.addresses = cidr
	}
	return m, true
}
