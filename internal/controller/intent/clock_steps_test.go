package intent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent/collection"
)

func TestClockStepsDoNotCountTowardTheAgeOfAKey(t *testing.T) {
	store := &NewState().keyedResults
	store.addResult(1, keyedResult{})
	store.lastSequence += minKeyCount
	isExpired := func(ageSeconds int64, steps ClockSteps) bool {
		return store.isOldestExpired(collection.GetValue(&store.queues, 1), expiryParameters{1000 * ageSeconds, Level3, steps})
	}
	require.False(t, isExpired(3600+keyRetentionSeconds, ClockSteps{KeySeconds: 3600}))
	require.True(t, isExpired(3601+keyRetentionSeconds, ClockSteps{KeySeconds: 3600}))
	require.False(t, isExpired(-3600, ClockSteps{BackwardSeconds: 3600}))
	require.True(t, isExpired(-3600, ClockSteps{}))
}
