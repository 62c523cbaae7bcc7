package client

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const roundTripTime = 20 * time.Millisecond

// newWindowResponse accepts every transaction of batch.
func newWindowResponse(batch Batch, window int) *http.Response {
	results := strings.Repeat(`,{"version":7}`, len(batch.Transactions))[1:]
	return newResponse(http.StatusOK, fmt.Sprintf(`{"results":[%s],"window":%d}`, results, window))
}

// commitOnce lets queue learn the window of its session.
func commitOnce(t *testing.T, queue *Queue) {
	_, err := submitForTenants(t, queue, "a").WaitForVersion(t.Context())
	require.NoError(t, err)
}

func TestWindowShortensTheWaitForThePreviousBatch(t *testing.T) {
	for window, expectedDelay := range map[int]time.Duration{0: roundTripTime, 8: roundTripTime / maxWindowSize} {
		synctest.Test(t, func(t *testing.T) {
			var mutex sync.Mutex
			var submitTimes []time.Time
			var maxDelay time.Duration
			sentCount, successorCount := 0, 0
			queue := newScriptedQueue(t, QueueOptions{}, func(_ context.Context, batch Batch) *http.Response {
				mutex.Lock()
				if sentCount > 50 { // The first round trips fill the window unevenly.
					maxDelay = max(maxDelay, time.Since(submitTimes[sentCount]))
				}
				sentCount, successorCount = sentCount+len(batch.Transactions), successorCount+int(min(batch.Predecessor, 1))
				mutex.Unlock()
				time.Sleep(roundTripTime)
				return newWindowResponse(batch, window)
			})
			for range 200 {
				mutex.Lock()
				submitTimes = append(submitTimes, time.Now())
				mutex.Unlock()
				submitForTenants(t, queue, "a")
				time.Sleep(time.Millisecond)
			}
			require.NoError(t, queue.Flush(t.Context()))
			require.InDelta(t, expectedDelay, maxDelay, float64(time.Millisecond))
			require.Equal(t, window > 0, successorCount > 0)
		})
	}
}

func TestRefusalRequeuesTheSuccessorsInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		var committedTenants []string
		queue := newScriptedQueue(t, QueueOptions{}, func(ctx context.Context, batch Batch) *http.Response {
			time.Sleep(roundTripTime)
			switch batch.Sequence {
			case 2:
				return newResponse(http.StatusOK, `{"results":[{"error":{"status":429}}],"window":8}`)
			case 3, 4:
				<-ctx.Done() // The queue does not need these responses.
				return newResponse(http.StatusGatewayTimeout, "")
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, transaction := range batch.Transactions {
				committedTenants = append(committedTenants, transaction.Operations[len(transaction.Operations)-1].Tenant)
			}
			return newWindowResponse(batch, 8)
		})
		commitOnce(t, queue)
		for _, tenants := range []string{"b", "bc", "d"} {
			submitForTenants(t, queue, tenants)
			time.Sleep(roundTripTime / maxWindowSize)
		}
		require.NoError(t, queue.Flush(t.Context()))
		require.Equal(t, []string{"a", "d", "b", "c"}, committedTenants)
	})
}

func TestSuccessorOfUnknownBatchIsRenumberedOnlyIfEveryAttemptWasRefused(t *testing.T) {
	for hasLostAttempt, expectedSequence := range map[bool]uint64{false: 4, true: 3} {
		synctest.Test(t, func(t *testing.T) {
			var acceptedSequence uint64
			isAttemptLost := hasLostAttempt
			queue := newScriptedQueue(t, QueueOptions{}, func(_ context.Context, batch Batch) *http.Response {
				switch {
				case batch.Sequence == 2:
					return newResponse(http.StatusGatewayTimeout, "")
				case batch.Predecessor == 0:
					acceptedSequence = batch.Sequence
					return newWindowResponse(batch, 8)
				case isAttemptLost:
					isAttemptLost = false
					return newResponse(http.StatusGatewayTimeout, "")
				default:
					return newResponse(http.StatusConflict, `{"detail":"x","code":"missing_predecessor"}`)
				}
			})
			commitOnce(t, queue)
			lost := submitForTenants(t, queue, "a")
			synctest.Wait()
			commitOnce(t, queue)
			_, err := lost.WaitForVersion(t.Context())
			require.True(t, IsOutcomeUnknown(err))
			require.Equal(t, expectedSequence, acceptedSequence)
		})
	}
}

func TestBatchAfterShortPauseIsTheOnlyRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		requestCount := 0
		queue := newScriptedQueue(t, QueueOptions{}, func(_ context.Context, batch Batch) *http.Response {
			requestCount++
			return newWindowResponse(batch, 0)
		})
		commitOnce(t, queue)
		time.Sleep(sessionCheckDelay - time.Millisecond)
		commitOnce(t, queue)
		require.Equal(t, 2, requestCount)
	})
}

func TestSuccessorIsNotRepeatedInASessionThatHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newScriptedQueue(t, QueueOptions{}, func(_ context.Context, batch Batch) *http.Response {
			time.Sleep(roundTripTime)
			if batch.Session != "s" || batch.Sequence <= 2 {
				return newWindowResponse(batch, 8)
			}
			// Without a response, a repetition would have an unknown outcome.
			assert.EqualValues(t, 3, batch.Sequence)
			return newResponse(http.StatusConflict, unknownSessionProblem)
		})
		commitOnce(t, queue)
		submitForTenants(t, queue, "a")
		synctest.Wait()
		commitOnce(t, queue)
	})
}

func TestNewSessionUsesItsWindowBeforeTheFirstResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newVirtualClient(t, 1, func(r *http.Request) *http.Response {
			time.Sleep(roundTripTime)
			if r.URL.Path == "/v1/sessions" {
				return newResponse(http.StatusOK, `{"id":"s","window":8}`)
			}
			var batch Batch
			assert.NoError(t, json.UnmarshalRead(r.Body, &batch))
			return newWindowResponse(batch, 8)
		}).NewQueue(QueueOptions{})
		defer queue.Close()
		for range 30 {
			submission, submitTime := submitForTenants(t, queue, "a"), time.Now()
			go func() {
				_, err := submission.WaitForVersion(t.Context())
				assert.NoError(t, err)
				assert.LessOrEqual(t, time.Since(submitTime), 2*roundTripTime)
			}()
			time.Sleep(time.Millisecond)
		}
		require.NoError(t, queue.Flush(t.Context()))
		synctest.Wait()
	})
}
