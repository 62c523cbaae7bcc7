package intent

import "slices"

// preparedSpans holds the effect of a prepared transaction on reference counts. That effect depends only on the span log, the
// peers of the tenant's networks and the spans in inputs. Prunes and other tenants change spans without outdating the preparation.
type preparedSpans struct {
	inputs  map[uint64]span // By network id. An absent span is empty.
	results spanSet         // With pendingVersion as the transaction's version.
	changes []spanChange
}

// getSpanOrEmpty returns a copy that refers to the arrays of the span.
func (s *spanSet) getSpanOrEmpty(networkID uint64) span {
	if existing := s.byNetwork[networkID]; existing != nil {
		return *existing
	}
	return span{}
}

// shareSpans keeps the spans of the fork's networks, of their peers and of the networks that its transaction names.
func (f *forkContext) shareSpans(s *State) {
	s.forkMutex.Lock()
	defer s.forkMutex.Unlock()
	shareSpan := func(networkID uint64) {
		if span := s.spans.byNetwork[networkID]; span != nil {
			setMapValue(&f.spans, networkID, span.share())
		}
	}
	for network := range iterateValues(&f.origin.networks) {
		shareSpan(network.ID)
		for peerID := range s.PeerIDs(network.ID) {
			shareSpan(peerID)
		}
	}
	for networkID := range f.targets.networks {
		shareSpan(networkID)
	}
}

// prepareSpans requires that s is a fork, and that its span log holds net changes.
func (s *State) prepareSpans() *preparedSpans {
	prepared := &preparedSpans{inputs: map[uint64]span{}, results: newSpanSet()}
	for networkID, shared := range s.fork.spans {
		prepared.results.byNetwork[networkID] = &shared
	}
	t := transaction{State: s, version: pendingVersion}
	t.updateReferences(&prepared.results, s.spanLog, func(change spanChange) {
		prepared.changes = append(prepared.changes, change)
		prepared.inputs[change.networkID] = s.fork.spans[change.networkID]
	})
	for _, change := range s.spanLog.peers {
		prepared.inputs[change.targetID] = s.fork.spans[change.targetID]
	}
	for _, change := range s.spanLog.bindings {
		prepared.inputs[change.networkID] = s.fork.spans[change.networkID]
	}
	return prepared
}

// matchesState returns false for a nil p.
func (p *preparedSpans) matchesState(s *State) bool {
	if p == nil {
		return false
	}
	for networkID, input := range p.inputs {
		s.addWork(workPerArrayElement, len(input.members)+len(input.closed))
		current := s.spans.getSpanOrEmpty(networkID)
		if !slices.Equal(current.members, input.members) || !slices.Equal(current.closed, input.closed) {
			return false
		}
	}
	return true
}

// installSpans has the effect of updateReferences on the spans of t.
func (t *transaction) installSpans(prepared *preparedSpans) {
	for _, change := range prepared.changes {
		span := prepared.results.byNetwork[change.networkID]
		t.addWork(workPerStep, 1)
		t.addWork(workPerArrayElement, len(span.members)+len(span.closed))
		span.replacePendingVersion(t.version)
		t.spans.byNetwork[span.networkID] = span
		if len(span.closed) > 0 {
			t.spans.withClosedIntervals[span.networkID] = span
		}
		t.recordSpanChange(change)
	}
	for hostID := range prepared.results.departuresByHost {
		t.spans.recordDeparture(hostID, t.version)
	}
}

func (s *span) replacePendingVersion(version uint64) {
	for index := range s.members {
		s.members[index].joinedAt = min(s.members[index].joinedAt, version)
	}
	for index := range s.closed {
		s.closed[index].LeftAt = min(s.closed[index].LeftAt, version)
	}
}
