package checker

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/workload"
)

func TestBoundsOnTheEffectOfNeighbors(t *testing.T) {
	for criteria, expectedViolationCount := range map[workload.Criteria]int{
		{MaxLatency: 300, MaxApplyLatency: 350, MaxReplicaGrowth: 200, NoRefusedAttempts: true}: 0,
		{MaxLatency: 299}:       1,
		{MaxApplyLatency: 349}:  1,
		{MaxReplicaGrowth: 199}: 1,
	} {
		actual := checkFixture(t, func(f *fixture) {
			f.Workload.Criteria = criteria
			f.addCommit(100, revoke, clientHost)
			f.addApplied(400, 2, history.AppliedDelta, serverHost)
			transaction := &f.Transactions[len(f.Transactions)-1]
			hedged := history.Attempt{Interval: newInterval(99, 100), Outcome: history.OutcomeUnknown, IsCanceled: true}
			transaction.Attempts = append([]history.Attempt{hedged}, transaction.Attempts...)
			f.UnrecordedCommits = []history.UnrecordedCommits{{Interval: newInterval(50, 110), HighestVersion: 2, ApplyHosts: []int{serverHost}}}
			f.Memory = []history.Memory{{Role: history.RoleReplica, NodeCount: 1, MaxRSS: 100 << 20}}
			f.Usages = []history.Usage{{Role: history.RoleReplica, PeakRSS: 300 << 20}}
		})
		assert.Equal(t, expectedViolationCount, actual.ViolationCount, "%+v: %+v", criteria, actual.Checks)
	}
}
