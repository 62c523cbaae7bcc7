package changes

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"norvale.example/fabric/internal/lab/check/history"
)

// sessionWindow is the number of batches whose results a session stores, by docs/batches.md.
const sessionWindow = 8

// A sentBatch is the body of a batch request and the lab's transactions in it. It is immutable.
type sentBatch struct {
	Session             string           `json:"session"`
	Sequence            uint64           `json:"sequence"`
	Predecessor         uint64           `json:"predecessor"`
	EncodedTransactions []jsontext.Value `json:"transactions"`

	// staleBody is that of the latest earlier batch that the session must reject once it has applied this one, or nil.
	body, staleBody []byte
	transactions    []*transaction
	// reply is that of this batch, and predecessorReply that of its predecessor, or nil.
	reply, predecessorReply *batchReply
}

// A batchReply holds the first results of the request with body.
type batchReply struct {
	body     []byte
	attempts atomic.Pointer[[]history.Attempt]
}

// A batchIdentifier finds the lab's transactions in the requests of one queue.
type batchIdentifier struct {
	mutex sync.Mutex
	// unsent is keyed by encoding. Equal transactions share a tenant, so the queue sends them in the order of their submission.
	unsent map[string][]*transaction
	// chain has the last sessionWindow batches at most. Each is the predecessor of the next.
	chain []*sentBatch
	// identified is closed and replaced when chain changes.
	identified chan struct{}
}

// expectTransaction must precede the submission of tx.
func (b *batchIdentifier) expectTransaction(tx *transaction, encoding string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.unsent[encoding] = append(b.unsent[encoding], tx)
}

// identifyBatch returns the batch with the given body. A request may overtake that of its predecessor, and then waits for it.
func (b *batchIdentifier) identifyBatch(ctx context.Context, body []byte) (*sentBatch, error) {
	batch := &sentBatch{body: body, reply: &batchReply{body: body}}
	if err := json.Unmarshal(body, batch); err != nil {
		return nil, err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for batch.Predecessor != 0 && (len(b.chain) == 0 || b.chain[len(b.chain)-1].Sequence < batch.Predecessor) {
		identified := b.identified
		b.mutex.Unlock()
		err := waitForClose(ctx, identified)
		b.mutex.Lock()
		if err != nil {
			return nil, err
		}
	}
	if len(batch.EncodedTransactions) == 1 && bytes.Equal(batch.EncodedTransactions[0], []byte(`{"operations":[]}`)) {
		return batch, nil // The check of an idle session has no transaction.
	}
	for _, known := range b.chain {
		if known.Session == batch.Session && known.Sequence == batch.Sequence {
			return known, nil
		}
	}
	b.extendChain(batch)
	close(b.identified)
	b.identified = make(chan struct{})
	return batch, b.assignTransactions(batch)
}

// extendChain appends batch. If it has no predecessor, the transactions without a final outcome are unsent again.
func (b *batchIdentifier) extendChain(batch *sentBatch) {
	var latest sentBatch
	if len(b.chain) > 0 {
		latest = *b.chain[len(b.chain)-1]
	}
	if batch.Predecessor != 0 {
		batch.predecessorReply = latest.reply
	}
	switch {
	case batch.Predecessor == 0:
		if latest.Session == batch.Session {
			batch.staleBody = latest.body
		}
		for _, earlier := range slices.Backward(b.chain) {
			b.releaseTransactions(earlier)
		}
		b.chain = nil
	case len(b.chain) == sessionWindow:
		batch.staleBody, b.chain = b.chain[0].body, b.chain[1:]
	default:
		batch.staleBody = latest.staleBody
	}
	b.chain = append(b.chain, batch)
}

func (b *batchIdentifier) releaseTransactions(batch *sentBatch) {
	for index, tx := range slices.Backward(batch.transactions) {
		if !tx.hasFinalOutcome.Load() {
			key := string(batch.EncodedTransactions[index])
			b.unsent[key] = slices.Insert(b.unsent[key], 0, tx)
		}
	}
}

func (b *batchIdentifier) assignTransactions(batch *sentBatch) error {
	for _, encoded := range batch.EncodedTransactions {
		candidates := b.unsent[string(encoded)]
		switch len(candidates) {
		case 0:
			return fmt.Errorf("batch %d has a transaction that is not pending: %s", batch.Sequence, encoded)
		case 1:
			delete(b.unsent, string(encoded))
		default:
			b.unsent[string(encoded)] = candidates[1:]
		}
		batch.transactions = append(batch.transactions, candidates[0])
	}
	return nil
}
