package client

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCongestedTenantIsSlowedWithoutDelayingOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const submissionCount = 2000
		endTime := time.Now().Add(time.Second)
		var version uint64
		congestedCount := 0
		queue := newScriptedQueue(t, QueueOptions{}, func(_ context.Context, batch Batch) *http.Response {
			time.Sleep(time.Millisecond)
			var body BatchResults
			for _, transaction := range batch.Transactions {
				isCongested := len(transaction.Operations) > 0 && transaction.Operations[0].Tenant == "a" && time.Now().Before(endTime)
				if version++; isCongested {
					congestedCount++
				}
				body.Results = append(body.Results, BatchResult{Version: version, Congested: isCongested})
			}
			encoded, err := json.Marshal(body)
			assert.NoError(t, err)
			return newResponse(http.StatusOK, string(encoded))
		})
		var submissions []*Submission
		for range submissionCount {
			submissions = append(submissions, submitForTenants(t, queue, "a"))
		}
		time.Sleep(450 * time.Millisecond)
		startTime := time.Now()
		_, err := submitForTenants(t, queue, "b").WaitForVersion(t.Context())
		require.NoError(t, err)
		require.LessOrEqual(t, time.Since(startTime), time.Millisecond)

		var previousVersion uint64
		for _, submission := range submissions {
			actual, err := submission.WaitForVersion(t.Context())
			require.NoError(t, err)
			require.Greater(t, actual, previousVersion)
			previousVersion = actual
		}
		require.LessOrEqual(t, congestedCount, maxQueueBatchLength+100)
		require.WithinRange(t, time.Now(), endTime, endTime.Add(refusalRetryDelay+20*time.Millisecond))
	})
}
