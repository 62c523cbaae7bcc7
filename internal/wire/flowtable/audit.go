package flowtable

import (
	"fmt"
	"slices"
)

// auditStepSize entries take about 0.3 ms.
const auditStepSize = 1000

// Audit recomputes every digest from the stored entries and checks that the
// lookup indexes hold exactly those entries. It returns ErrDigestMismatch if
// memory corruption or a defect has made them differ.
func (t *Table) Audit() error { return t.AuditInSteps(func() {}) }

// AuditInSteps is Audit with a call of pause after every auditStepSize entries or indexed rules.
func (t *Table) AuditInSteps(pause func()) error {
	if t.cache != nil { // It has no indexes, and its hosts would all repeat the same work.
		return nil
	}
	steps := auditSteps{pause: pause}
	var digest Digest
	localEndpointCount := 0
	for networkID, installed := range t.segments.Scan {
		audit := segmentAudit{table: t, segment: installed, steps: &steps}
		if networkID != installed.networkID || !audit.checkSegment() {
			return fmt.Errorf("%w: entries of network %d disagree with its digest or indexes", ErrDigestMismatch, networkID)
		}
		digest = digest.Add(installed.digest)
		localEndpointCount += audit.localEndpointCount
	}
	if digest != t.digest || localEndpointCount != t.localEndpoints.Len() {
		return fmt.Errorf("%w: computed %s with %d local ports, expected %s with %d",
			ErrDigestMismatch, digest, localEndpointCount, t.digest, t.localEndpoints.Len())
	}
	return nil
}

// Rebuild returns a table with the same version whose digests and indexes are
// derived again from the well-formed entries of t. A resync then finds and
// replaces the damaged entries.
func (t *Table) Rebuild() *Table {
	return BuildTable(t.hostID, t.version, slices.Collect(t.Segments())...)
}

type auditSteps struct {
	pause     func()
	workCount int
}

func (s *auditSteps) addWork(count int) {
	s.workCount += count
	if s.workCount >= auditStepSize {
		s.workCount = 0
		s.pause()
	}
}

// A segmentAudit accumulates what the entries of a segment require of the indexes.
type segmentAudit struct {
	table              *Table
	segment            *segment
	steps              *auditSteps
	addressKeyCount    int
	localEndpointCount int
	ruleCount          int
}

func (a *segmentAudit) checkSegment() bool {
	installed := a.segment
	var digest Digest
	for kind := range kindCount {
		for id, entry := range installed.iterateKind(kind) {
			if entry.Key() != (Key{kind, id}) || !a.checkIndexes(kind, entry) {
				return false
			}
			digest = digest.Add(hashEntry(installed.networkID, entry))
			a.steps.addWork(1)
		}
	}
	indexedRuleCount := 0
	for _, current := range slices.Concat(installed.classifiers[Ingress].chunks, installed.classifiers[Egress].chunks) {
		if !current.hasValidIndex() {
			return false
		}
		indexedRuleCount += len(current.rules)
		a.steps.addWork(len(current.rules))
	}
	return digest == installed.digest && indexedRuleCount == a.ruleCount &&
		a.addressKeyCount == installed.endpointsByAddress.Len()+installed.prefixes.Len()
}

// checkIndexes reports whether entry is in every index that should hold it.
func (a *segmentAudit) checkIndexes(kind Kind, entry Entry) bool {
	isIndexed := true
	switch {
	case kind == KindRule:
		direction, rule, canMatch := indexRule(a.segment.networkID, entry)
		if !canMatch {
			return true
		}
		a.ruleCount++
		rules := &a.segment.classifiers[direction]
		chunkIndex, ruleIndex, found := rules.locateRule(rule)
		return found && rules.chunks[chunkIndex].rules[ruleIndex] == rule
	case kind.IsEndpoint():
		if endpoint := entry.decodeEndpoint(a.segment.networkID); endpoint.isBoundTo(a.table.hostID) {
			a.localEndpointCount++
			local, _ := a.table.localEndpoints.Get(endpoint.ID)
			isIndexed = local == localEntry{networkID: endpoint.NetworkID, entry: entry}
		}
	}
	a.segment.visitAddressKeys(entry, func(index *tree[Entry], key uint64) {
		a.addressKeyCount++
		owner, _ := index.Get(key)
		isIndexed = isIndexed && owner == entry
	})
	return isIndexed
}
