package intent

import (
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

// isRuleLess orders a network's rules so that the candidates for a conflict with one rule are adjacent.
func isRuleLess(a, b *Rule) bool {
	if aBucket, bBucket := a.GetBucket(), b.GetBucket(); aBucket != bBucket {
		return aBucket < bBucket
	}
	return a.ID < b.ID
}

// checkRuleConflicts checks the written rules from last to first, so that a conflict between two of them
// rejects the later operation and names the earlier rule.
func (t *transaction) checkRuleConflicts() *Error {
	defer t.restoreSuspendedRules()
	for _, written := range slices.Backward(t.writtenRules) {
		rule := written.rule
		if network := t.networksByID[rule.NetworkID]; network == nil || collection.GetValue(&network.tenant.rules, rule.Name) != rule {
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
func (t *transaction) findConflictingRule(rule *Rule) (conflicting *Rule) {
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
	scannedCount := 0
	t.networksByID[rule.NetworkID].scanBucket(rule.GetOppositeBucket(), func(other *Rule) bool {
		if scannedCount++; scannedCount == 1 { // Most buckets are empty.
			box = newMatchBox(rule, remote)
		}
		if isConflicting(other) {
			conflicting = other
		}
		return conflicting == nil && scannedCount <= maxScannedRuleCount
	})
	t.addWork(workPerBox, scannedCount)
	if conflicting != nil || scannedCount <= maxScannedRuleCount {
		return conflicting
	}
	return t.searchConflictIndex(rule, box, isConflicting)
}

// scanBucket visits the rules of one bucket, oldest first.
func (n *networkIndex) scanBucket(bucket uint32, visit func(*Rule) bool) {
	first := &Rule{Priority: uint16(bucket >> 2), Egress: bucket&2 != 0, Allow: bucket&1 != 0}
	n.rules.Ascend(first, func(other *Rule) bool { return other.GetBucket() == bucket && visit(other) })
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
