package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/semaphore"

	"norvale.example/fabric/client/internal/transport"
)

const (
	defaultMaxPendingSize = 64 << 20
	// submissionBaseSize estimates the memory of a Submission without its operations.
	submissionBaseSize = 512
)

// ErrQueueClosed means that Queue.Close ended a submission.
var ErrQueueClosed = errors.New("the queue is closed")

// QueueOptions configures a Queue.
type QueueOptions struct {
	// Wait delays each Submission.WaitForResult until its version is enforced, for at most this duration after its commit.
	Wait time.Duration
	// MaxPendingSize is the memory, in bytes, of the submissions without a result at which Submit blocks. Default 64 MiB.
	MaxPendingSize int64
	// PrioritizeRevocations lets a transaction that only deletes rules or peerings pass its tenant's delayed creations and moves of
	// ports, as in the scale-out of a congested network. The final state is the same. It is off by default, because a tenant's versions
	// then no longer follow the order of submission. Turn it on unless the program relies on that (journal/batch-window.md).
	PrioritizeRevocations bool
}

// A Queue commits transactions in the order of their submission, each at most once, and many per round trip. A transaction
// with an unknown outcome takes effect before the later ones, or never. One that its tenant's limit refuses is retried until the
// tenant has had no commit for Config.RetryTimeout. It delays only the later transactions that depend on it by OrderingKeys.
//
// A Queue is safe for concurrent use.
type Queue struct {
	client  *Client
	options QueueOptions
	memory  *semaphore.Weighted
	// submitted has an element if the sender may not have seen all of unsent.
	submitted chan struct{}
	// committed passes the accepted submissions of each batch to the enforcementPoller.
	committed chan []*Submission
	cancel    context.CancelCauseFunc
	tasks     sync.WaitGroup

	mutex      sync.Mutex
	unsent     []*Submission
	unfinished map[*Submission]struct{}
	isClosed   bool
}

// A Submission is one transaction in a Queue.
type Submission struct {
	encoded        []byte // A Transaction.
	keys           OrderingKeys
	releaseTimeout time.Duration
	memorySize     int64
	waitDeadline   time.Time // Zero before the commit.
	// delayedUntilRound is the batchSender.retryRound from which it may be sent.
	delayedUntilRound uint64

	committed chan struct{} // Closed when the next two fields are final.
	version   uint64
	commitErr error

	finished    chan struct{} // Closed when all fields are final.
	enforcement *Enforcement
	waitErr     error
}

// NewQueue returns an empty queue, which the caller must close. It opens no connection.
func (c *Client) NewQueue(options QueueOptions) *Queue {
	if options.MaxPendingSize <= 0 {
		options.MaxPendingSize = defaultMaxPendingSize
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	q := &Queue{
		client: c, options: options, memory: semaphore.NewWeighted(options.MaxPendingSize),
		submitted: make(chan struct{}, 1), cancel: cancel, unfinished: map[*Submission]struct{}{},
		committed: make(chan []*Submission),
	}
	sender := newBatchSender(q)
	q.tasks.Go(func() { sender.sendBatches(ctx) })
	poller := &enforcementPoller{queue: q, startTime: time.Now(), results: make(chan pollResult)}
	q.tasks.Go(func() { poller.scheduleRequests(ctx) })
	return q
}

// Submit appends operations as one transaction, and does not retain them. It blocks only while the queue is full, and ctx
// applies only to that. After an error the transaction has no effect.
func (q *Queue) Submit(ctx context.Context, operations ...Operation) (*Submission, error) {
	encoded, err := json.Marshal(&Transaction{Operations: operations})
	if err != nil {
		return nil, fmt.Errorf("encode transaction: %w", err)
	}
	s := &Submission{
		encoded: encoded, keys: q.listKeys(operations), releaseTimeout: getReleaseTimeout(operations),
		memorySize: min(int64(submissionBaseSize+len(encoded)), q.options.MaxPendingSize),
		committed:  make(chan struct{}), finished: make(chan struct{}),
	}
	if err := q.memory.Acquire(ctx, s.memorySize); err != nil {
		return nil, err
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		q.memory.Release(s.memorySize)
		return nil, ErrQueueClosed
	}
	q.unsent = append(q.unsent, s)
	q.unfinished[s] = struct{}{}
	select {
	case q.submitted <- struct{}{}:
	default:
	}
	return s, nil
}

// Flush returns nil when every earlier submission has its result, which may be an error.
func (q *Queue) Flush(ctx context.Context) error {
	for _, s := range q.listUnfinished() {
		if err := transport.WaitUntilClosed(ctx, s.finished); err != nil {
			return err
		}
	}
	return nil
}

// Close ends every unfinished submission with ErrQueueClosed. IsOutcomeUnknown is true for those that may be committed.
func (q *Queue) Close() {
	q.mutex.Lock()
	q.isClosed = true
	q.mutex.Unlock()
	q.cancel(ErrQueueClosed)
	q.tasks.Wait()
}

func (q *Queue) listUnfinished() []*Submission {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.Collect(maps.Keys(q.unfinished))
}

func (q *Queue) takeUnsent() []*Submission {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	unsent := q.unsent
	q.unsent = nil
	return unsent
}

func (q *Queue) failSubmissions(err error, submissions ...*Submission) {
	for _, s := range submissions {
		s.setCommitResult(0, err)
		q.finishSubmission(s)
	}
}

func (q *Queue) finishSubmission(s *Submission) {
	close(s.finished)
	q.mutex.Lock()
	delete(q.unfinished, s)
	q.mutex.Unlock()
	q.memory.Release(s.memorySize)
}

func (s *Submission) setCommitResult(version uint64, err error) {
	s.version, s.commitErr = version, err
	s.encoded, s.keys = nil, OrderingKeys{}
	close(s.committed)
}

// WaitForVersion returns the transaction's version once it is committed, or an error like those of Client.Commit.
// The end of ctx does not withdraw the transaction.
func (s *Submission) WaitForVersion(ctx context.Context) (uint64, error) {
	if err := transport.WaitUntilClosed(ctx, s.committed); err != nil {
		return 0, fmt.Errorf("%w; %w", err, transport.ErrOutcomeUnknown)
	}
	return s.version, s.commitErr
}

// WaitForResult is WaitForVersion followed by QueueOptions.Wait. If that wait fails, the result has the version beside the error.
func (s *Submission) WaitForResult(ctx context.Context) (TransactionResult, error) {
	version, err := s.WaitForVersion(ctx)
	if err != nil {
		return TransactionResult{}, err
	}
	if err := transport.WaitUntilClosed(ctx, s.finished); err != nil {
		return TransactionResult{Version: version}, newWaitError(version, err)
	}
	return TransactionResult{Version: version, Enforcement: s.enforcement}, s.waitErr
}
