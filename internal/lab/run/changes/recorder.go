package changes

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/go-json-experiment/json"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster/clock"
)

// A batchRecorder is the HTTP transport of one queue. It records each batch request as an attempt of every transaction in
// it, so that the checker sees the replicas, refusals and timeouts that the queue hides from its caller.
type batchRecorder struct {
	driver *Driver
	urls   []string
	batchIdentifier

	requestsMutex sync.Mutex
	// requests has the latest request of each batch that has one in progress, by the prefix of its body.
	requests map[string]*openRequest
}

type openRequest struct {
	cancel context.CancelFunc
	done   chan struct{}
}

func newBatchRecorder(driver *Driver) *batchRecorder {
	return &batchRecorder{
		driver: driver, urls: driver.config.Cluster.GetURLs(), requests: map[string]*openRequest{},
		batchIdentifier: batchIdentifier{unsent: map[string][]*transaction{}, identified: make(chan struct{})},
	}
}

// RoundTrip implements http.RoundTripper.
func (recorder *batchRecorder) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path != "/v1/batches" {
		return recorder.driver.transport.RoundTrip(request)
	}
	body, err := readRequestBody(request)
	if err != nil {
		return nil, err
	}
	ctx, finishRequest := recorder.replaceRequest(request.Context(), string(batchKeyPattern.Find(body)))
	defer finishRequest()
	return recorder.recordRequest(request.WithContext(ctx), body)
}

var batchKeyPattern = regexp.MustCompile(`^\{"session":"[^"]*","sequence":\d+`)

func readRequestBody(request *http.Request) ([]byte, error) {
	reader, err := request.GetBody()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	body := make([]byte, request.ContentLength)
	_, err = io.ReadFull(reader, body)
	return body, err
}

// replaceRequest ends the earlier request of a batch. The client keeps a hedged one open, but a transaction's attempts must not overlap.
func (recorder *batchRecorder) replaceRequest(ctx context.Context, batchKey string) (_ context.Context, finishRequest func()) {
	ctx, cancel := context.WithCancel(ctx)
	current := &openRequest{cancel, make(chan struct{})}
	recorder.requestsMutex.Lock()
	hedged := recorder.requests[batchKey]
	recorder.requests[batchKey] = current
	recorder.requestsMutex.Unlock()
	if hedged != nil {
		hedged.cancel()
		<-hedged.done
	}
	return ctx, func() {
		cancel()
		close(current.done)
		recorder.requestsMutex.Lock()
		defer recorder.requestsMutex.Unlock()
		if recorder.requests[batchKey] == current {
			delete(recorder.requests, batchKey)
		}
	}
}

func (recorder *batchRecorder) recordRequest(request *http.Request, requestBody []byte) (*http.Response, error) {
	// The batch is decoded during the round trip, so that it delays neither this request nor the next.
	getBatch := sync.OnceValues(func() (*sentBatch, error) { return recorder.identifyBatch(request.Context(), requestBody) })
	go func() { _, _ = getBatch() }()
	var isConnected atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { isConnected.Store(true) }}
	replica, start := slices.Index(recorder.urls, "https://"+request.URL.Host), clock.Now()
	response, body, err := recorder.fetchResponse(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	interval := getIntervalSince(start)
	batch, batchErr := getBatch()
	if batchErr != nil {
		return nil, batchErr
	}

	var attempts []history.Attempt
	if err == nil {
		attempts = describeBatchResponse(response.StatusCode, body, len(batch.transactions))
		if response.StatusCode == http.StatusOK {
			batch.reply.attempts.CompareAndSwap(nil, new(slices.Clone(attempts)))
		}
	} else {
		attempts = describeBatchFailure(0, err.Error(), isConnected.Load(), len(batch.transactions))
	}
	for index, tx := range batch.transactions {
		if tx.hasFinalOutcome.Load() { // A hedged request had its response. waitForResult compares it with this one.
			continue
		}
		attempts[index].Interval, attempts[index].Replica = interval, replica
		attempts[index].IsCanceled = err != nil && request.Context().Err() != nil
		tx.batch = batch
		recorder.driver.recordAttempt(tx, attempts[index])
	}
	return response, err
}

// fetchResponse returns a response whose body is in memory, so that the queue receives exactly what is recorded.
func (recorder *batchRecorder) fetchResponse(request *http.Request) (response *http.Response, body []byte, err error) {
	response, err = recorder.driver.transport.RoundTrip(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	if err != nil {
		return nil, nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, body, nil
}

// describeBatchResponse returns one attempt for each transaction of a batch.
func describeBatchResponse(status int, body []byte, transactionCount int) []history.Attempt {
	var reply struct {
		Results []client.BatchResult `json:"results"`
		Outcome string               `json:"outcome"`
	}
	if err := json.Unmarshal(body, &reply); err != nil || status != http.StatusOK || len(reply.Results) != transactionCount {
		mayBeApplied := status == http.StatusOK || status >= http.StatusInternalServerError && reply.Outcome != client.OutcomeRefused
		return describeBatchFailure(status, fmt.Sprintf("%.300q", body), mayBeApplied, transactionCount)
	}
	attempts := make([]history.Attempt, transactionCount)
	for index, result := range reply.Results {
		attempts[index] = describeBatchResult(result)
	}
	return attempts
}

// describeBatchFailure never gives a final outcome: an error of the whole batch states nothing about its transactions' validity.
func describeBatchFailure(status int, message string, mayBeApplied bool, transactionCount int) []history.Attempt {
	attempt := history.Attempt{Outcome: history.OutcomeRefused, Status: status, Error: message}
	if mayBeApplied {
		attempt.Outcome = history.OutcomeUnknown
	}
	return slices.Repeat([]history.Attempt{attempt}, transactionCount)
}

func describeBatchResult(result client.BatchResult) history.Attempt {
	if result.Error != nil {
		return describeResult(result.Error)
	}
	attempt := describeResult(nil)
	attempt.Version = result.Version
	return attempt
}
