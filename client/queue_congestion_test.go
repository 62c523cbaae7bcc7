package client

import (
	"context"
	"net/http"
	"sync/atomic"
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

func TestRevocationPassesOnlyTheGrowthOfItsCongestedTenant(t *testing.T) {
	const portCount = 400
	for _, isPrioritized := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var version uint64
			queue := newScriptedQueue(t, QueueOptions{PrioritizeRevocations: isPrioritized}, func(_ context.Context, batch Batch) *http.Response {
				var body BatchResults
				for _, transaction := range batch.Transactions {
					version++
					body.Results = append(body.Results, BatchResult{Version: version, Congested: transaction.Operations[0].Type == OperationPortCreate})
				}
				encoded, err := json.Marshal(body)
				assert.NoError(t, err)
				return newResponse(http.StatusOK, string(encoded))
			})
			submit := func(operationType string) *Submission {
				submission, err := queue.Submit(t.Context(), Operation{Type: operationType, Tenant: "a"})
				require.NoError(t, err)
				return submission
			}
			for range portCount {
				submit(OperationPortCreate)
			}
			time.Sleep(150 * time.Millisecond)
			var versions []uint64
			for _, submission := range []*Submission{submit(OperationRuleDelete), submit(OperationRulePut), submit(OperationRuleDelete)} {
				actual, err := submission.WaitForVersion(t.Context())
				require.NoError(t, err)
				versions = append(versions, actual)
			}
			require.Equal(t, isPrioritized, versions[0] < portCount)
			require.Equal(t, []uint64{portCount + 2, portCount + 3}, versions[1:])
		})
	}
}

func TestBacklogIsSentInLargerBatchesOnlyWhileTheRoundTripIsLong(t *testing.T) {
	for roundTripTime, expectedLength := range map[time.Duration]int{
		50 * time.Millisecond: maxQueueBatchLength, 125 * time.Millisecond: 500, 400 * time.Millisecond: MaxBatchLength,
	} {
		synctest.Test(t, func(t *testing.T) {
			var version atomic.Uint64
			lengths := make(chan int, 100)
			queue := newScriptedQueue(t, QueueOptions{}, func(_ context.Context, batch Batch) *http.Response {
				time.Sleep(roundTripTime)
				var body BatchResults
				for range batch.Transactions {
					body.Results = append(body.Results, BatchResult{Version: version.Add(1)})
				}
				lengths <- len(batch.Transactions)
				encoded, err := json.Marshal(body)
				assert.NoError(t, err)
				return newResponse(http.StatusOK, string(encoded))
			})
			var last *Submission
			for range 3 * MaxBatchLength {
				last = submitForTenants(t, queue, "a")
			}
			_, err := last.WaitForVersion(t.Context())
			require.NoError(t, err)
			maxLength := 0
			for len(lengths) > 0 {
				maxLength = max(maxLength, <-lengths)
			}
			require.Equal(t, expectedLength, maxLength)
		})
	}
}
