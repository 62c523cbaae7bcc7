package flowtable

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAuditPausesWithinAndAcrossSegments(t *testing.T) {
	const stepCount = 5
	for _, segmentCount := range []uint64{1, 100} {
		var sets []*EntrySet
		for networkID := range segmentCount {
			var entries []Entry
			for id := range stepCount * auditStepSize / segmentCount {
				entries = append(entries, Rule{ID: id + 1, Family: IPv6}.Encode())
			}
			set, _ := NewEntrySet(networkID+1).Apply(entries, nil)
			sets = append(sets, set)
		}
		pauseCount := 0
		require.NoError(t, BuildTable(1, 1, sets...).AuditInSteps(func() { pauseCount++ }))
		require.Equal(t, stepCount, pauseCount)
	}
}
