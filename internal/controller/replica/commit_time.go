package replica

import (
	"time"

	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/platform/wallclock"
)

// EstimateCommitTime converts the time in the history to the monotonic clock. It returns the current time if that is unknown.
func EstimateCommitTime(state *intent.State, version uint64) time.Time {
	return convertProposalTime(state.GetCommitTime(version))
}

func convertProposalTime(proposalTime time.Time) time.Time {
	if proposalTime.IsZero() {
		return time.Now()
	}
	return time.Now().Add(min(0, proposalTime.Sub(wallclock.Now())))
}

// getLastCommitTime returns when the last version was proposed, or zero.
func (r *Replica) getLastCommitTime() (commitTime time.Time) {
	r.ReadLocal(func(state *intent.State) { commitTime = state.GetCommitTime(state.Version()) })
	return commitTime
}
