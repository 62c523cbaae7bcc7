package idempotency

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

func TestClockStepsDoNotCountTowardTheAgeOfAKey(t *testing.T) {
	store := new(NewStore())
	store.AddResult(1, Result{})
	store.lastSequence += MinKeyCount
	isExpired := func(ageSeconds int64, steps ClockSteps) bool {
		return store.isOldestExpired(collection.GetValue(&store.queues, 1), Expiry{1000 * ageSeconds, true, steps})
	}
	require.False(t, isExpired(3600+KeyRetentionSeconds, ClockSteps{KeySeconds: 3600}))
	require.True(t, isExpired(3601+KeyRetentionSeconds, ClockSteps{KeySeconds: 3600}))
	require.False(t, isExpired(-3600, ClockSteps{BackwardSeconds: 3600}))
	require.True(t, isExpired(-3600, ClockSteps{}))
}

func TestKeyRetention(t *testing.T) {
	const owner, otherOwner = 1, 2
	for name, test := range map[string]struct {
		keyCount, laterKeyCount, addedWeight int
		ageSeconds                           int64
		isKept                               bool
	}{
		"young":                             {2000, MinKeyCount, 0, KeyRetentionSeconds, true},
		"old":                               {1, MinKeyCount, 0, KeyRetentionSeconds + 1, false},
		"among the latest after clock jump": {1, 0, 0, 1e6, true},
		"from a clock that was ahead":       {1, MinKeyCount, 0, -1e6, false},
		"large owner, within the minimum":   {2000, MinKeyCount, TargetKeyWeight, MinKeyRetentionSeconds, true},
		"large owner, beyond the minimum":   {2000, MinKeyCount, TargetKeyWeight, MinKeyRetentionSeconds + 1, false},
		"among the newest of its owner":     {minOwnerKeyCount, MinKeyCount, TargetKeyWeight, KeyRetentionSeconds, true},
	} {
		store := new(NewStore())
		for key := range uint64(test.keyCount) {
			store.AddResult(owner, Result{Record: Record{KeyHash: key, Version: 1}})
		}
		store.lastSequence += uint64(test.laterKeyCount)
		store.weight += test.addedWeight
		collection.GetValue(&store.queues, owner).Weight += test.addedWeight
		for key := range uint64(4 * keySweepInterval) {
			require.True(t, store.ReserveCapacity(otherOwner, Expiry{test.ageSeconds * 1000, false, ClockSteps{}}))
			store.AddResult(otherOwner, Result{Record: Record{KeyHash: 1e9 + key, Version: 1}})
		}
		require.Equal(t, test.isKept, store.FindResult(0) != nil, name)
	}
}

func TestOnlyTheKeyCountShortensRetention(t *testing.T) {
	store, expiry := new(NewStore()), Expiry{(MinKeyRetentionSeconds + 1) * 1000, true, ClockSteps{}}
	for key := range uint64(TargetKeyWeight + 10) {
		store.AddResult(1, Result{Record: Record{KeyHash: key, Version: 1}})
	}
	require.True(t, store.ReserveCapacity(1, expiry))
	require.Nil(t, store.FindResult(9))
	require.NotNil(t, store.FindResult(10))
}

func TestOnlyAnOwnerAboveItsShareOfTextsStoresAShortOne(t *testing.T) {
	const floodingOwner, otherOwner = 1, 2
	store, rejection := NewStore(), syntax.Error{Code: syntax.CodeNotFound, Field: "name", Message: strings.Repeat("x", maxStoredMessageSize)}
	addRejection := func(owner uint64) syntax.Error {
		result := Result{Record: Record{KeyHash: store.GetNextSequence()}}
		store.SetRejection(owner, &result, rejection, true)
		store.AddResult(owner, result)
		return *result.Rejection
	}
	textSize := 0
	for range 100_000 {
		textSize += len(addRejection(floodingOwner).Message)
	}
	require.Less(t, textSize, 40<<20)
	require.Equal(t, syntax.Error{Code: rejection.Code, Field: rejection.Field, Message: shortMessage}, addRejection(floodingOwner))
	for range 10 {
		require.Equal(t, rejection, addRejection(otherOwner))
	}
	require.Equal(t, 100_011*(1+fixedRejectionWeight), store.GetWeight())
}
