package changes

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster/clock"
)

// A sentBatch is the body of a batch request and the lab's transactions in it. It is immutable.
type sentBatch struct {
	Session             string           `json:"session"`
	Sequence            uint64           `json:"sequence"`
	EncodedTransactions []jsontext.Value `json:"transactions"`

	// previousBody is that of the session's previous batch, or nil.
	body, previousBody []byte
	transactions       []*transaction
}

// A batchRecorder is the HTTP transport of one queue. It records each batch request as an attempt of every transaction in
// it, so that the checker sees the replicas, refusals and timeouts that the queue hides from its caller.
type batchRecorder struct {
	driver *Driver
	urls   []string
	// requestMutex is held during each batch request, and guards latest.
	requestMutex sync.Mutex
	latest       *sentBatch
	// cancelRequest ends the latest request. The client keeps a hedged one open, but a transaction's attempts must not overlap.
	cancelRequest atomic.Pointer[context.CancelFunc]

	mutex sync.Mutex
	// unsent is keyed by encoding. Equal transactions share a tenant, so the queue sends them in the order of their submission.
	unsent map[string][]*transaction
}

func newBatchRecorder(driver *Driver) *batchRecorder {
	return &batchRecorder{driver: driver, urls: driver.config.Cluster.GetURLs(), latest: &sentBatch{}, unsent: map[string][]*transaction{}}
}

// expectTransaction must precede the submission of tx.
func (recorder *batchRecorder) expectTransaction(tx *transaction, encoding string) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.unsent[encoding] = append(recorder.unsent[encoding], tx)
}

// RoundTrip implements http.RoundTripper.
func (recorder *batchRecorder) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path != "/v1/batches" {
		return recorder.driver.transport.RoundTrip(request)
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	if cancelHedged := recorder.cancelRequest.Swap(&cancel); cancelHedged != nil {
		(*cancelHedged)()
	}
	recorder.requestMutex.Lock()
	defer recorder.requestMutex.Unlock()
	return recorder.recordRequest(request.WithContext(ctx))
}

func (recorder *batchRecorder) recordRequest(request *http.Request) (*http.Response, error) {
	// The batch is decoded during the round trip, so that it delays neither this request nor the next.
	getBatch := sync.OnceValues(func() (*sentBatch, error) { return recorder.identifyBatch(request) })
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

// identifyBatch returns the batch in request, which is either the latest one or replaces it.
func (recorder *batchRecorder) identifyBatch(request *http.Request) (*sentBatch, error) {
	reader, err := request.GetBody()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	batch, previous := &sentBatch{body: make([]byte, request.ContentLength)}, recorder.latest
	if _, err := io.ReadFull(reader, batch.body); err != nil {
		return nil, err
	}
	if err := json.Unmarshal(batch.body, batch); err != nil {
		return nil, err
	}
	if batch.Session == previous.Session {
		if batch.Sequence == previous.Sequence && !bytes.Equal(batch.body, previous.body) {
			return batch, nil // The check of an idle session has no transactions.
		}
		if batch.Sequence == previous.Sequence {
			return previous, nil
		}
		batch.previousBody = previous.body
	}
	if err := recorder.assignTransactions(batch, previous); err != nil {
		return nil, err
	}
	recorder.latest = batch
	return batch, nil
}

// assignTransactions sets batch.transactions. Those of previous that have no final outcome are unsent again.
func (recorder *batchRecorder) assignTransactions(batch, previous *sentBatch) error {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	for index, tx := range slices.Backward(previous.transactions) {
		if !tx.hasFinalOutcome.Load() {
			key := string(previous.EncodedTransactions[index])
			recorder.unsent[key] = slices.Insert(recorder.unsent[key], 0, tx)
		}
	}
	for _, encoded := range batch.EncodedTransactions {
		candidates := recorder.unsent[string(encoded)]
		switch len(candidates) {
		case 0:
			return fmt.Errorf("batch %d has a transaction that is not pending: %s", batch.Sequence, encoded)
		case 1:
			delete(recorder.unsent, string(encoded))
		default:
			recorder.unsent[string(encoded)] = candidates[1:]
		}
		batch.transactions = append(batch.transactions, candidates[0])
	}
	return nil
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
