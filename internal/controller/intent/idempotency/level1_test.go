package idempotency

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent/syntax"
)

func TestLevel1KeyStoreKeepsMinimumAfterClockJump(t *testing.T) {
	store := NewLevel1Store(nil)
	const oldKeyCount = minLevel1KeyCount + 2*level1KeyChunkSize
	for key := range uint64(oldKeyCount) {
		store.AddResult(Format1Request{Key: key}, key+1, nil, time.Unix(1_800_000_000, 0))
	}
	require.Len(t, store.positions, oldKeyCount)
	for key := range uint64(4 * level1KeyChunkSize) {
		store.AddResult(Format1Request{Key: oldKeyCount + key}, 1, nil, time.Unix(1_800_000_000, 0).Add(time.Hour))
	}
	_, hasFirst := store.positions[0]
	require.False(t, hasFirst)
	_, hasLater := store.positions[6*level1KeyChunkSize]
	require.True(t, hasLater)
}

func TestLevel1KeyStoreIsBounded(t *testing.T) {
	store := NewLevel1Store(nil)
	const capacity = maxLevel1KeyWeight / (1 + level1RejectionWeight)
	for key := range uint64(capacity + 10*level1KeyChunkSize) {
		store.AddResult(Format1Request{Key: key}, 0, &syntax.Error{}, time.Unix(1_800_000_000, 0))
	}
	require.InDelta(t, capacity+level1KeyChunkSize, len(store.positions), level1KeyChunkSize)
}
