package compiler

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/intent/intenttest"
	"norvale.example/fabric/internal/wire/flowtable"
)

func TestLateCompilationIgnoresLaterVersions(t *testing.T) {
	changedCount := 0
	for seed := range uint64(10) {
		generator, state := intenttest.NewGenerator(seed), intent.NewState()
		applyTransactions := func(compiler *Compiler) {
			for range 300 {
				if result, err := state.Apply(&intent.Command{Actor: intent.SystemActor, Operations: generator.GenerateTransaction()}); err == nil {
					compiler.Compile(result.Change)
				}
			}
		}
		incremental := New(state)
		applyTransactions(incremental)
		expected := map[*initialSegment]*flowtable.EntrySet{}
		for _, initial := range listInitialSegments(state) {
			expected[initial] = incremental.GetSegment(initial.network.ID)
		}
		concurrent := New(state) // Its background overlaps the transactions.
		applyTransactions(concurrent)
		for initial, set := range expected {
			require.Equal(t, slices.Collect(set.All()), slices.Collect(initial.compile().All()))
			if current := concurrent.GetSegment(set.NetworkID()); current == nil || current.Digest() != set.Digest() {
				changedCount++
			}
		}
		fromScratch := New(state)
		for network := range state.Networks() {
			require.Equal(t, fromScratch.GetSegment(network.ID).Digest(), concurrent.GetSegment(network.ID).Digest())
		}
	}
	require.Greater(t, changedCount, 10)
}
