package diagnostics

import (
	"context"
	"sync"
	"time"

	"norvale.example/fabric/internal/controller/intent/collection"
)

const (
	// queryRetention is how long a query, or its result, outlasts its last request.
	queryRetention = 10 * time.Second
	// maxRetainedQueryCount bounds the memory of the tables that no request holds.
	maxRetainedQueryCount = 16
)

type retainedQueries struct {
	mutex sync.Mutex
	byKey map[string]*retainedQuery
}

type retainedQuery struct {
	cancel       context.CancelFunc
	requestCount int
	// leaveCount tells an expiry whether a later request has come and gone.
	leaveCount int
	// done is closed once result and err are set.
	done   chan struct{}
	result any
	err    error
}

// JoinQuery returns the result of query, which continues for a while if ctx ends. A call with the same key then gets that result, so
// key must be unique to the attempts of one request. An empty key, or too many retained queries, make the query end with ctx.
func JoinQuery[Result any](ctx context.Context, c *Client, key string, query func(context.Context) (Result, error)) (result Result, err error) {
	joined := c.retained.joinQuery(ctx, key, func(ctx context.Context) (any, error) { return query(ctx) })
	if joined == nil {
		return query(ctx)
	}
	select {
	case <-joined.done:
		result, _ = joined.result.(Result)
		c.retained.leaveQuery(key, joined, ctx.Err() == nil)
		return result, joined.err
	case <-ctx.Done():
		c.retained.leaveQuery(key, joined, false)
		return result, ctx.Err()
	}
}

func (q *retainedQueries) joinQuery(ctx context.Context, key string, query func(context.Context) (any, error)) *retainedQuery {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	joined := q.byKey[key]
	if joined == nil {
		if key == "" || len(q.byKey) >= maxRetainedQueryCount {
			return nil
		}
		joined = &retainedQuery{done: make(chan struct{})}
		ctx, joined.cancel = context.WithCancel(context.WithoutCancel(ctx))
		collection.SetMapValue(&q.byKey, key, joined)
		go func() {
			defer close(joined.done)
			joined.result, joined.err = query(ctx)
		}()
	}
	joined.requestCount++
	return joined
}

// leaveQuery forgets a query at once if a request has got its result. A later retry then starts another.
func (q *retainedQueries) leaveQuery(key string, left *retainedQuery, isDelivered bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	left.requestCount--
	left.leaveCount++
	leaveCount := left.leaveCount
	forgetQuery := func() {
		if left.requestCount == 0 && left.leaveCount == leaveCount {
			left.cancel()
			delete(q.byKey, key)
		}
	}
	if isDelivered {
		forgetQuery()
		return
	}
	time.AfterFunc(queryRetention, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		forgetQuery()
	})
}
