package api

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/consensus"
)

func TestCommitTimeoutAdaptsToSlowCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var timeout commitTimeout
		for index, step := range []struct{ commitSeconds, expectedSeconds int }{{25, 10}, {25, 20}, {25, 25}, {25, 25}, {90, 40}, {0, 0}, {25, 10}} {
			startTime := time.Now()
			_, err := runCommit(t.Context(), &timeout, false, func(ctx context.Context) (uint64, error) {
				select {
				case <-time.After(time.Duration(step.commitSeconds) * time.Second):
					return 1, nil
				case <-ctx.Done():
					return 0, errors.Join(consensus.ErrUnknownOutcome, ctx.Err())
				}
			})
			require.EqualValues(t, step.expectedSeconds, time.Since(startTime)/time.Second, "step %d", index)
			require.Equal(t, step.commitSeconds == step.expectedSeconds, err == nil)
		}
	})
}
