package client

import (
	"context"
	"net/http"
	"net/http/httptrace"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const unknownSessionProblem = `{"detail":"ended","code":"unknown_session"}`

// newScriptedQueue returns a queue whose batches respond answers. Its sessions are "s", "ss" and so on.
func newScriptedQueue(t *testing.T, options QueueOptions, respond func(context.Context, Batch) *http.Response) *Queue {
	sessionID := ""
	queue := newVirtualClient(t, 1, func(r *http.Request) *http.Response {
		httptrace.ContextClientTrace(r.Context()).GotConn(httptrace.GotConnInfo{})
		if r.URL.Path == "/v1/sessions" {
			time.Sleep(time.Millisecond)
			sessionID += "s"
			return newResponse(http.StatusOK, `{"id":"`+sessionID+`"}`)
		}
		var batch Batch
		assert.NoError(t, json.UnmarshalRead(r.Body, &batch, StrictDecoding))
		return respond(r.Context(), batch)
	}).NewQueue(options)
	t.Cleanup(queue.Close)
	return queue
}

// submitForTenants submits a transaction with one operation for each letter of tenants.
func submitForTenants(t *testing.T, queue *Queue, tenants string) *Submission {
	var operations []Operation
	for tenant := range strings.SplitSeq(tenants, "") {
		operations = append(operations, Operation{Tenant: tenant})
	}
	submission, err := queue.Submit(t.Context(), operations...)
	require.NoError(t, err)
	return submission
}

func TestQueueRepeatsBatchOfLostSessionOnlyIfItWasNeverApplied(t *testing.T) {
	for outcome, expectedSessions := range map[string][]string{OutcomeRefused: {"s", "s", "ss", "ss"}, OutcomeUnknown: {"s", "s", "ss"}} {
		synctest.Test(t, func(t *testing.T) {
			var sessions []string
			queue := newScriptedQueue(t, QueueOptions{}, func(_ context.Context, batch Batch) *http.Response {
				sessions = append(sessions, batch.Session)
				switch len(sessions) {
				case 1:
					return newResponse(http.StatusServiceUnavailable, `{"detail":"x","outcome":"`+outcome+`"}`)
				case 2:
					return newResponse(http.StatusConflict, unknownSessionProblem)
				default:
					return newResponse(http.StatusOK, `{"results":[{"version":7}]}`)
				}
			})
			_, err := submitForTenants(t, queue, "a").WaitForVersion(t.Context())
			require.Equal(t, outcome == OutcomeRefused, err == nil)
			require.Equal(t, outcome == OutcomeUnknown, IsOutcomeUnknown(err))
			_, err = submitForTenants(t, queue, "a").WaitForVersion(t.Context())
			require.NoError(t, err)
			require.Equal(t, expectedSessions, sessions)
		})
	}
}

func TestRefusalAfterLostAttemptIsUnknownAndNextBatchFencesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		attemptCount := 0
		queue := newScriptedQueue(t, QueueOptions{}, func(_ context.Context, batch Batch) *http.Response {
			attemptCount++
			switch {
			case attemptCount == 1:
				return newResponse(http.StatusGatewayTimeout, "")
			case batch.Session == "s" && batch.Sequence == 2:
				return newResponse(http.StatusOK, `{"results":[{"version":7}]}`)
			default:
				return newResponse(http.StatusTooManyRequests, `{"detail":"x"}`)
			}
		})
		_, err := submitForTenants(t, queue, "a").WaitForVersion(t.Context())
		require.True(t, IsOutcomeUnknown(err))
		_, err = submitForTenants(t, queue, "a").WaitForVersion(t.Context())
		require.NoError(t, err)
	})
}

func TestRefusedTenantDelaysOnlyTransactionsThatShareTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime, version := time.Now(), uint64(0)
		queue := newScriptedQueue(t, QueueOptions{}, func(_ context.Context, batch Batch) *http.Response {
			results := make([]BatchResult, len(batch.Transactions))
			for index, transaction := range batch.Transactions {
				if tenant := transaction.Operations[0].Tenant; tenant == "z" || tenant == "a" && time.Since(startTime) < refusalRetryDelay {
					results[index].Error = &Problem{Status: http.StatusTooManyRequests}
				} else {
					version++
					results[index].Version = version
				}
			}
			body, _ := json.Marshal(BatchResults{Results: results})
			return newResponse(http.StatusOK, string(body))
		})
		var submissions []*Submission
		for _, tenants := range []string{"a", "c", "ba", "b", "z", "c", "a"} {
			submissions = append(submissions, submitForTenants(t, queue, tenants))
			time.Sleep(10 * time.Millisecond)
		}
		require.NoError(t, queue.Flush(t.Context()))
		for index, expected := range []uint64{3, 1, 4, 5, 0, 2, 6} {
			actual, err := submissions[index].WaitForVersion(t.Context())
			require.Equal(t, expected, actual)
			require.Equal(t, expected == 0, HasStatus(err, http.StatusTooManyRequests))
			require.False(t, IsOutcomeUnknown(err))
		}
	})
}

func TestRateLimitedBacklogOutlastsRetryTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newScriptedQueue(t, QueueOptions{}, func(_ context.Context, batch Batch) *http.Response {
			refusals := strings.Repeat(`,{"error":{"status":429}}`, len(batch.Transactions)-1)
			return newResponse(http.StatusOK, `{"results":[{"version":7}`+refusals+`]}`)
		})
		var submissions []*Submission
		for range 2 * defaultRetryTimeout / refusalRetryDelay {
			submissions = append(submissions, submitForTenants(t, queue, "a"))
		}
		for _, submission := range submissions {
			_, err := submission.WaitForVersion(t.Context())
			require.NoError(t, err)
		}
	})
}

func TestFullQueueBlocksAndCloseReportsEachOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newScriptedQueue(t, QueueOptions{MaxPendingSize: 3 * submissionBaseSize}, func(ctx context.Context, _ Batch) *http.Response {
			<-ctx.Done()
			return newResponse(http.StatusOK, "")
		})
		sent := submitForTenants(t, queue, "a")
		time.Sleep(time.Second)
		unsent := submitForTenants(t, queue, "a")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := queue.Submit(ctx, Operation{})
		require.ErrorIs(t, err, context.DeadlineExceeded)

		queue.Close()
		for submission, expectedUnknown := range map[*Submission]bool{sent: true, unsent: false} {
			_, err = submission.WaitForResult(ctx)
			require.ErrorIs(t, err, ErrQueueClosed)
			require.Equal(t, expectedUnknown, IsOutcomeUnknown(err))
		}
		_, err = queue.Submit(t.Context(), Operation{})
		require.ErrorIs(t, err, ErrQueueClosed)
	})
}

func TestBothSidesOfPeeringKeepTheirOrderAfterRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		var committedTenants []string
		queue := newScriptedQueue(t, QueueOptions{}, func(_ context.Context, batch Batch) *http.Response {
			var results []string
			blockedKeys := map[string]bool{} // A replica refuses what a refused transaction of the same batch blocks.
			for _, transaction := range batch.Transactions {
				s := &Submission{keys: ListOrderingKeys(transaction.Operations)}
				tenant := transaction.Operations[0].Tenant
				if tenant == "a" && time.Since(startTime) < refusalRetryDelay || s.awaitsKeyIn(blockedKeys) {
					s.addBlockedKeysTo(blockedKeys)
					results = append(results, `{"error":{"status":429}}`)
				} else {
					results = append(results, `{"version":7}`)
					committedTenants = append(committedTenants, tenant)
				}
			}
			return newResponse(http.StatusOK, `{"results":[`+strings.Join(results, ",")+`]}`)
		})
		for _, operation := range []Operation{
			{Type: OperationRuleDelete, Tenant: "c"},
			{Type: OperationPeeringCreate, Tenant: "a", A: "a/web", B: "b/web"},
			{Type: OperationPeeringDelete, Tenant: "b", A: "b/web", B: "a/web"},
			{Type: OperationPeeringDelete, Tenant: "d", A: "d/web", B: "a/web"},
		} {
			_, err := queue.Submit(t.Context(), operation)
			require.NoError(t, err)
			synctest.Wait() // The sender waits for its session, so all but the first become ready together.
		}
		require.NoError(t, queue.Flush(t.Context()))
		require.Equal(t, []string{"c", "d", "a", "b"}, committedTenants)
	})
}

func TestCommitInAnotherBatchRenewsTheTenantsRetryTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const refusal = `{"error":{"status":429,"detail":"rate limit"}}`
		queue := newScriptedQueue(t, QueueOptions{}, func(_ context.Context, batch Batch) *http.Response {
			results := []string{refusal + "," + refusal, `{"version":7}`, refusal}[batch.Sequence-1]
			return newResponse(http.StatusOK, `{"results":[`+results+`]}`)
		})
		sender := newBatchSender(queue)
		newSubmission := func() *Submission {
			return &Submission{
				encoded: []byte(`{"operations":[{"type":"","tenant":"a"}]}`), keys: ListOrderingKeys([]Operation{{Tenant: "a"}}),
				committed: make(chan struct{}), finished: make(chan struct{}),
			}
		}
		first, second := newSubmission(), newSubmission()
		processBatch := func(batch ...*Submission) {
			sender.startBatch(t.Context(), batch)
			sender.finishHead(t.Context())
		}
		processBatch(first, second)
		time.Sleep(defaultRetryTimeout)
		// The transactions of other tenants can put the end of a batch between the two.
		processBatch(first)
		require.EqualValues(t, 7, first.version)
		processBatch(second)
		require.NoError(t, second.commitErr)
	})
}

func TestQueueWaitOutlastsALossOfQuorum(t *testing.T) {
	for wait, isEnforced := range map[time.Duration]bool{90 * time.Second: true, 20 * time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			queue := newVirtualClient(t, 1, func(r *http.Request) *http.Response {
				if r.URL.Path == "/v1/enforcement" && time.Since(startTime) < time.Minute {
					return newResponse(http.StatusServiceUnavailable, "")
				}
				return newResponse(http.StatusOK, `{"id":"s","results":[{"version":7}],"version":7,"enforcement":{"enforced":true}}`)
			}).NewQueue(QueueOptions{Wait: wait})
			defer queue.Close()
			result, err := submitForTenants(t, queue, "a").WaitForResult(t.Context())
			require.Equal(t, isEnforced, err == nil, err)
			require.Equal(t, isEnforced, result.Enforcement != nil)
		})
	}
}
