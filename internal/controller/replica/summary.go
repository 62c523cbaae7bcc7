package replica

import "norvale.example/fabric/internal/controller/intent"

// A StateSummary has the numbers that every request reads. Under load, each acquisition of the state's lock would wait for the applier.
type StateSummary struct {
	Version, NextKeySequence uint64
	FeatureLevel             int
}

// GetSummary takes no lock. The result covers every entry whose proposal has returned, and is zero before the first state.
func (r *Replica) GetSummary() StateSummary {
	if summary := r.summary.Load(); summary != nil {
		return *summary
	}
	return StateSummary{}
}

// publishSummary follows each change of the state, under its lock.
func (r *Replica) publishSummary() {
	r.summary.Store(&StateSummary{r.state.Version(), r.state.GetNextKeySequence(), r.state.FeatureLevel()})
	if r.state.HasLevel(intent.Level4) {
		r.node.EnableLevel4()
	}
}
