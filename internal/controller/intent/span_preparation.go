package intent

import (
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/span"
)

// preparedSpans holds the effect of a prepared transaction on reference counts. That effect depends only on the span log, the
// peers of the tenant's networks and the spans in inputs. Prunes and other tenants change spans without outdating the preparation.
type preparedSpans struct {
	inputs  map[uint64]span.Span // By network id. An absent span is empty.
	results span.Set             // With pendingVersion as the transaction's version.
	changes []span.Change
}

// shareSpans keeps the spans of the fork's networks, of their peers and of the networks that its transaction names.
func (f *forkContext) shareSpans(s *State) {
	s.forkMutex.Lock()
	defer s.forkMutex.Unlock()
	shareSpan := func(networkID uint64) { collection.SetMapValue(&f.spans, networkID, s.spans.Share(networkID)) }
	for network := range collection.IterateValues(&f.origin.networks) {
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
	prepared := &preparedSpans{inputs: map[uint64]span.Span{}, results: span.NewSet()}
	for _, shared := range s.fork.spans {
		prepared.results.AddShared(shared)
	}
	t := transaction{State: s, version: pendingVersion}
	t.updateReferences(&prepared.results, s.spanLog, func(change span.Change) {
		prepared.changes = append(prepared.changes, change)
		prepared.inputs[change.NetworkID] = s.fork.spans[change.NetworkID]
	})
	for _, change := range s.spanLog.peers {
		prepared.inputs[change.TargetID] = s.fork.spans[change.TargetID]
	}
	for _, change := range s.spanLog.bindings {
		prepared.inputs[change.NetworkID] = s.fork.spans[change.NetworkID]
	}
	return prepared
}

// matchesState returns false for a nil p.
func (p *preparedSpans) matchesState(s *State) bool {
	if p == nil {
		return false
	}
	for networkID, input := range p.inputs {
		s.addWork(workPerArrayElement, input.CountIntervals())
		if !s.GetSpan(networkID).HasEqualIntervals(input) {
			return false
		}
	}
	return true
}

// installSpans has the effect of updateReferences on the spans of t.
func (t *transaction) installSpans(prepared *preparedSpans) {
	t.spans.Install(&prepared.results, prepared.changes, t.version)
	for _, change := range prepared.changes {
		t.addWork(workPerStep, 1)
		t.addWork(workPerArrayElement, t.GetSpan(change.NetworkID).CountIntervals())
		t.recordSpanChange(change)
	}
}
