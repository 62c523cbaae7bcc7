package consensus

import "sync"

// An intake collects client requests outside the engine's mutex. If every client queued for that
// mutex, heartbeats would wait behind them, and overload would end in elections.
type intake struct {
	mutex     sync.Mutex
	proposals []*proposal
	read      *read
	// hasSubmitter means that a client is about to submit all collected requests.
	hasSubmitter bool
}

// enqueueRequest runs add under the intake's mutex, and ensures that the request is submitted or fails.
func (e *engine) enqueueRequest(add func()) {
	e.intake.mutex.Lock()
	add()
	isSubmitter := !e.intake.hasSubmitter
	e.intake.hasSubmitter = true
	e.intake.mutex.Unlock()
	if isSubmitter && !e.update(e.admitRequests) {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.admitRequests()
		e.failRequests(errStopped)
	}
}

func (e *engine) admitRequests() {
	e.intake.mutex.Lock()
	proposals := e.intake.proposals
	e.intake.proposals, e.intake.hasSubmitter = nil, false
	e.intake.mutex.Unlock()
	for _, p := range proposals {
		e.proposals[p.sequence] = p
	}
	e.unsentProposals = append(e.unsentProposals, proposals...)
	if e.isQuorumLost() {
		e.failRequests(errNoQuorum)
	}
}
