package api_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/controllertest"
	"norvale.example/fabric/internal/testutil"
)

// newBatch returns a batch with one transaction for each operation.
func newBatch(sessionID string, sequence uint64, operations ...client.Operation) client.Batch {
	batch := client.Batch{Session: sessionID, Sequence: sequence}
	for _, operation := range operations {
		batch.Transactions = append(batch.Transactions, client.Transaction{Operations: []client.Operation{operation}})
	}
	return batch
}

func createSession(t *testing.T, apiClient *client.Client) string {
	sessionID, err := apiClient.CreateSession(t.Context())
	require.NoError(t, err)
	return sessionID
}

// submitAlternately submits transactions that create and delete one network. Any repetition or reordering rejects one.
func submitAlternately(t *testing.T, queue *client.Queue, pairCount int) (submissions []*client.Submission) {
	for range pairCount {
		for _, operation := range []client.Operation{
			{Type: client.OperationNetworkCreate, Tenant: "acme", Network: &client.Network{Name: "other", CIDR: "10.1.0.0/24"}},
			{Type: client.OperationNetworkDelete, Tenant: "acme", Name: "other"},
		} {
			submission, err := queue.Submit(t.Context(), operation)
			require.NoError(t, err)
			submissions = append(submissions, submission)
		}
	}
	return submissions
}

func requireConsecutiveVersions(t *testing.T, submissions []*client.Submission) (lastVersion uint64) {
	for index, submission := range submissions {
		result, err := submission.WaitForResult(t.Context())
		require.NoError(t, err, "submission %d", index)
		require.True(t, index == 0 || result.Version == lastVersion+1, "version %d follows %d", result.Version, lastVersion)
		lastVersion = result.Version
	}
	return lastVersion
}

func TestBatchResultsAndRetries(t *testing.T) {
	testutil.Simulate(t, testBatchResultsAndRetries)
}

func testBatchResultsAndRetries(t *testing.T) {
	f := newFixture(t)
	batch := newBatch(createSession(t, f.Client), 5, newRulePut("acme", "second", client.ActionAllow),
		newRulePut("globex", "second", client.ActionDeny), client.Operation{Type: client.OperationTenantCreate, Tenant: "initech"})
	results, err := f.Client.CommitBatch(t.Context(), batch, time.Millisecond)
	require.NoError(t, err)
	require.Equal(t, hostName, results[0].Enforcement.Pending[0].Host)
	require.Equal(t, "globex-rule", requireProblem(t, results[1].Error, "rule_conflict").ConflictsWith)
	require.Nil(t, results[1].Enforcement)
	require.Equal(t, results[0].Version+1, results[2].Version)
	require.True(t, results[2].Enforcement.Enforced)

	repeated, err := f.Client.CommitBatch(t.Context(), batch, time.Millisecond)
	require.NoError(t, err)
	require.Equal(t, results, repeated)
	_, err = f.NewClient(f.tokens[client.RoleTenant]).CommitBatch(t.Context(), batch, 0)
	require.Equal(t, http.StatusConflict, requireProblem(t, err, client.CodeUnknownSession).Status)
	batch.Sequence--
	_, err = f.Client.CommitBatch(t.Context(), batch, 0)
	require.Equal(t, http.StatusConflict, requireProblem(t, err, client.CodeStaleSequence).Status)
}

func TestMalformedBatches(t *testing.T) {
	testutil.Simulate(t, testMalformedBatches)
}

func testMalformedBatches(t *testing.T) {
	f := newFixture(t)
	sessionID, put := createSession(t, f.Client), newRulePut("acme", "second", client.ActionAllow)
	for field, batch := range map[string]client.Batch{
		"session":      newBatch("", 1, put),
		"sequence":     newBatch(sessionID, 0, put),
		"transactions": newBatch(sessionID, 1, make([]client.Operation, client.MaxBatchLength+1)...),
	} {
		_, err := f.Client.CommitBatch(t.Context(), batch, 0)
		require.Equal(t, field, requireProblem(t, err, "invalid").Field)
	}

	body := fmt.Sprintf(`{"session":%q,"sequence":1,"transactions":[{"operations":[{"rule":{"remote_cidr":""}}]},{},7,{"operations":[%s]}]}`,
		sessionID, encodeJSON(t, put))
	var response client.BatchResults
	require.NoError(t, json.Unmarshal([]byte(f.send(f.Token, http.MethodPost, "/v1/batches", body).body), &response))
	for index, field := range []string{"rule.remote_cidr", "operations", ""} {
		require.Equal(t, field, requireProblem(t, response.Results[index].Error, "invalid").Field)
	}
	require.NotZero(t, response.Results[3].Version)
}

func TestPendingVersionDelaysNoOtherResultOfQueue(t *testing.T) {
	testutil.Simulate(t, testPendingVersionDelaysNoOtherResultOfQueue)
}

func testPendingVersionDelaysNoOtherResultOfQueue(t *testing.T) {
	f := newFixture(t)
	queue := f.NewClient(f.tokens[client.RoleTenant]).NewQueue(client.QueueOptions{Wait: time.Hour})
	pending, err := queue.Submit(t.Context(), newRulePut("acme", "second", client.ActionAllow))
	require.NoError(t, err)
	for range 2 {
		result, err := submitAlternately(t, queue, 1)[0].WaitForResult(t.Context())
		require.NoError(t, err)
		require.True(t, result.Enforcement.Enforced)
	}
	queue.Close()
	result, err := pending.WaitForResult(t.Context())
	require.ErrorIs(t, err, client.ErrQueueClosed)
	require.NotZero(t, result.Version)
}

func TestQueueRetriesRateLimitedTransactionsInOrder(t *testing.T) {
	testutil.Simulate(t, testQueueRetriesRateLimitedTransactionsInOrder)
}

func testQueueRetriesRateLimitedTransactionsInOrder(t *testing.T) {
	f := newFixture(t)
	f.commit(client.Operation{Type: client.OperationTenantUpdate, Tenant: "acme", Quota: &client.Quota{ChangesPerSecond: 20}})
	queue := f.NewClient(f.tokens[client.RoleTenant]).NewQueue(client.QueueOptions{})
	defer queue.Close()
	requireConsecutiveVersions(t, submitAlternately(t, queue, 25))
}

// A faultyTransport loses responses, and delivers requests again or only after later ones.
type faultyTransport struct {
	next    http.RoundTripper
	mutex   sync.Mutex
	random  *rand.Rand
	delayed []func() (*http.Response, error)
}

func (f *faultyTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Body == nil {
		return f.next.RoundTrip(request)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	deliver := func() (*http.Response, error) {
		duplicate := request.Clone(context.WithoutCancel(request.Context()))
		duplicate.Body = io.NopCloser(bytes.NewReader(body))
		return f.next.RoundTrip(duplicate)
	}
	f.delayed = append(f.delayed, deliver)
	discardResponse(f.delayed[f.random.IntN(len(f.delayed))])
	switch f.random.IntN(4) {
	case 0:
		discardResponse(deliver)
		return nil, errors.New("the response is lost")
	case 1:
		return nil, errors.New("the request is delayed")
	default:
		return deliver()
	}
}

func discardResponse(deliver func() (*http.Response, error)) {
	if response, err := deliver(); err == nil {
		_, _ = io.Copy(io.Discard, response.Body)
		response.Body.Close()
	}
}

func TestQueueKeepsOrderWithDelayedAndDuplicatedRequests(t *testing.T) {
	testutil.Simulate(t, testQueueKeepsOrderWithDelayedAndDuplicatedRequests)
}

func testQueueKeepsOrderWithDelayedAndDuplicatedRequests(t *testing.T) {
	f := newFixture(t)
	transport := &faultyTransport{next: f.transport, random: rand.New(rand.NewPCG(1, 0))}
	apiClient, err := client.New(client.Config{URLs: []string{f.Replicas[0].URL}, Token: f.Token, Transport: transport,
		AttemptTimeout: testutil.Timeout, RetryTimeout: testutil.Timeout})
	require.NoError(t, err)
	queue := apiClient.NewQueue(client.QueueOptions{Wait: time.Second, MaxPendingSize: 3500})
	defer queue.Close()
	lastVersion := requireConsecutiveVersions(t, submitAlternately(t, queue, 60))
	queue.Close()
	for _, deliver := range transport.delayed {
		discardResponse(deliver)
	}
	require.Equal(t, lastVersion+1, f.commit(newRulePut("acme", "last", client.ActionAllow)))
}

func TestQueueHasNoFailureDuringRollingRestart(t *testing.T) {
	testutil.Simulate(t, testQueueHasNoFailureDuringRollingRestart)
}

func testQueueHasNoFailureDuringRollingRestart(t *testing.T) {
	cluster := controllertest.StartCluster(t, 3)
	apiClient := cluster.NewClient(cluster.Token)
	_, err := apiClient.Commit(t.Context(), client.Operation{Type: client.OperationTenantCreate, Tenant: "acme"})
	require.NoError(t, err)
	queue := apiClient.NewQueue(client.QueueOptions{Wait: testutil.Timeout})
	defer queue.Close()
	var submissions []*client.Submission
	for _, replica := range cluster.Replicas {
		submissions = append(submissions, submitAlternately(t, queue, 1000)...)
		require.NoError(t, replica.Stop())
		replica.Start()
		cluster.WaitUntilVoter(replica)
	}
	requireConsecutiveVersions(t, submissions)
}

func TestLoggedRefusalsCountTowardRequestRateLimit(t *testing.T) {
	testutil.Simulate(t, testLoggedRefusalsCountTowardRequestRateLimit)
}

func testLoggedRefusalsCountTowardRequestRateLimit(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.Replicas[0].Stop())
	f.Replicas[0].Config.TenantRateLimit = 1 // 4 requests per second.
	f.Replicas[0].Start()
	token := f.tokens[client.RoleTenant]
	body := fmt.Sprintf(`{"session":%q,"sequence":1,"transactions":[0%s]}`,
		createSession(t, f.NewClient(token)), strings.Repeat(",0", client.MaxBatchLength-1))
	sendBatch := func() int { return f.send(token, http.MethodPost, "/v1/batches", body).status }
	testutil.WaitUntil(t, "a batch is refused at 2 requests per second", func() bool {
		time.Sleep(time.Second)
		return sendBatch() == http.StatusOK && sendBatch() == http.StatusTooManyRequests
	})
}
