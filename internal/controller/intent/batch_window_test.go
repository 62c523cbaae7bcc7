package intent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent/idempotency"
)

// newSuccessor returns a batch that names the previous sequence number as its predecessor.
func (f *fixture) newSuccessor(sessionID string, sequence uint64, operations ...string) Command {
	entry := f.newBatch(sessionID, sequence, operations...)
	entry.Batch.Predecessor = sequence - 1
	return entry
}

func TestBatchIsAppliedOnlyDirectlyAfterItsPredecessor(t *testing.T) {
	f := newFixture(t)
	sessionID := f.openSession()
	deletion := f.newSuccessor(sessionID, 2, batchRuleDelete)
	f.expectBatchRejection(CodeMissingPredecessor, deletion)
	f.commitBatch(f.newBatch(sessionID, 1, batchRulePut))
	require.NotZero(t, f.commitBatch(deletion)[0].Version)

	delayed := f.newSuccessor(sessionID, 4, batchRulePut)
	f.expectBatchRejection(CodeMissingPredecessor, delayed)
	f.commitBatch(f.newBatch(sessionID, 5, batchRuleDelete))
	f.expectBatchRejection(CodeStaleSequence, f.newSuccessor(sessionID, 3, batchRulePut))
	f.expectBatchRejection(CodeStaleSequence, delayed)
}

func TestOnlyRetryableRefusalExcludesTheSuccessor(t *testing.T) {
	for code, isExcluded := range map[ErrorCode]bool{CodeRateLimited: true, CodeOverloaded: true, CodeInvalid: false} {
		f := newFixture(t)
		sessionID := f.openSession()
		first := f.newBatch(sessionID, 1, batchRulePut)
		first.Batch.Transactions = append(first.Batch.Transactions, BatchTransaction{Refusal: &Error{Code: code}})
		f.commitBatch(first)
		if isExcluded {
			f.expectBatchRejection(CodeMissingPredecessor, f.newSuccessor(sessionID, 2, batchRuleDelete))
			require.NotZero(t, f.commitBatch(f.newBatch(sessionID, 3, batchRuleDelete))[0].Version)
		} else {
			require.NotZero(t, f.commitBatch(f.newSuccessor(sessionID, 2, batchRuleDelete))[0].Version)
		}
	}
}

func TestSessionStoresTheResultsOfItsWindow(t *testing.T) {
	const batchCount = idempotency.SessionWindow + 2
	f := newFixture(t)
	sessionID, expected := f.openSession(), map[uint64][]Outcome{}
	for sequence := uint64(1); sequence <= batchCount; sequence++ {
		expected[sequence] = f.commitBatch(f.newSuccessor(sessionID, sequence, batchRulePut, batchRuleDelete, batchRuleDelete))
	}
	reloaded := &fixture{reloadState(t, f.State), t, f.actor}
	require.Equal(t, f.sessions.GetSize(), reloaded.sessions.GetSize())
	for _, f := range []*fixture{f, reloaded} {
		version := f.Version()
		for sequence := uint64(1); sequence <= batchCount; sequence++ {
			if repetition := f.newSuccessor(sessionID, sequence, batchRulePut); sequence > batchCount-idempotency.SessionWindow {
				require.Equal(t, expected[sequence], f.commitBatch(repetition))
			} else {
				f.expectBatchRejection(CodeStaleSequence, repetition)
			}
		}
		require.Equal(t, version, f.Version())
		f.commitBatch(f.newBatch(sessionID, batchCount+1, batchRulePut))
		f.expectBatchRejection(CodeStaleSequence, f.newSuccessor(sessionID, batchCount, batchRulePut))
	}
}

func TestPredecessorIsNotLoggedBelowLevel4(t *testing.T) {
	entry := newFixture(t).newSuccessor("session", 2, batchRulePut)
	require.True(t, entry.NeedsHigherLevel(Level3))
	_, err := entry.Encode(Level3)
	requireCode(t, CodeStateConflict, err)
}
