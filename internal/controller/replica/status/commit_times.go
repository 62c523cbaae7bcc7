package status

import (
	"time"

	"norvale.example/fabric/internal/controller/enforcement/pending"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/replica"
)

// A timeEstimator supplies the commit times that the index lacks, for one request.
type timeEstimator struct {
	replica     *replica.Replica
	windowStart uint64
	times       map[uint64]time.Time
}

func (r *Reader) newTimeEstimator() *timeEstimator {
	estimator := &timeEstimator{replica: r.replica, times: map[uint64]time.Time{}}
	r.replica.ReadLocal(func(state *intent.State) { estimator.windowStart = state.GetWindowStart() })
	return estimator
}

// getCommitTime gives a version before the history's window the later time of the window's first, which needs no search.
func (e *timeEstimator) getCommitTime(version pending.Version) time.Time {
	if !version.CommitTime.IsZero() {
		return version.CommitTime
	}
	key := max(version.Version, e.windowStart+1)
	if e.times[key].IsZero() {
		e.replica.ReadLocal(func(state *intent.State) {
			e.times[key] = replica.EstimateCommitTime(state, max(key, state.GetWindowStart()+1))
		})
	}
	return e.times[key]
}
