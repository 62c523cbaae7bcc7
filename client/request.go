package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"time"

	"github.com/go-json-experiment/json"
)

var errInvalidName = errors.New(`invalid name: it is empty, "." or ".."`)

// A request is one API call, which may take several attempts.
type request struct {
	method string // empty means GET
	path   string
	query  url.Values
	header http.Header
	body   any // An encodedJSON is sent as it is.
	// idempotencyKey is set on every request that commits a change.
	idempotencyKey string
	// wait is how long the replica was asked to hold the response.
	wait time.Duration
	// isWaitSeparable drops the wait parameter after a proxy's timeout. The caller then waits in further requests.
	isWaitSeparable bool
	// waitDeadline, unless zero, ends the whole wait that the request is a part of. It limits the retries.
	waitDeadline time.Time
	// streaming adds WatchProgressInterval to the time for which the response may make no progress.
	streaming          bool
	isSingleAttempt    bool
	isBatch            bool
	isMembershipChange bool
	// isSessionRequest marks a request that waits for a log entry although it changes no resource.
	isSessionRequest bool
	// awaitsSwitch marks a request that the replica answers only after a switch has sent its whole response.
	awaitsSwitch bool
	// target, if not nil, is updated by each attempt.
	target *attemptTarget
	// isRepeatable marks a POST request whose abandoned attempt is harmless, however late a replica handles it.
	isRepeatable bool
}

type encodedJSON []byte

func (r *request) encodeBody() ([]byte, error) {
	switch body := r.body.(type) {
	case nil:
		return nil, nil
	case encodedJSON:
		return body, nil
	default:
		return json.Marshal(body)
	}
}

func (r *request) hasWaitExpired() bool {
	return !r.waitDeadline.IsZero() && time.Since(r.waitDeadline) > maxWaitOverrun
}

func (r *request) isWrite() bool {
	return r.idempotencyKey != "" || r.isBatch || r.isMembershipChange
}

func (r *request) awaitsCommit() bool { return r.isWrite() || r.isSessionRequest }

// hasHiddenProgress reports whether a working replica may transfer nothing for longer than AttemptTimeout.
func (r *request) hasHiddenProgress() bool { return r.awaitsCommit() || r.awaitsSwitch }

func (r *request) isHedgeable() bool {
	return (r.method == "" || r.isRepeatable) && !r.streaming && !r.isSingleAttempt
}

// newWriteRequest returns a POST request. An empty idempotencyKey is replaced by a random one.
func newWriteRequest(path string, body any, idempotencyKey string) request {
	if idempotencyKey == "" {
		idempotencyKey = rand.Text()
	}
	return request{method: http.MethodPost, path: path, body: body, idempotencyKey: idempotencyKey}
}

// setParameter sets a query parameter unless value is empty.
func (r *request) setParameter(name, value string) {
	if value == "" {
		return
	}
	if r.query == nil {
		r.query = url.Values{}
	}
	r.query.Set(name, value)
}

func (r *request) removeWaitParameter() {
	r.query = maps.Clone(r.query) // Copies of r keep their wait.
	r.query.Del("wait")
}

// separateWaitAfter applies isWaitSeparable to the error of an attempt.
func (r *request) separateWaitAfter(err error) {
	if r.isWaitSeparable && HasStatus(err, http.StatusGatewayTimeout) {
		r.removeWaitParameter()
	}
}

func (r *request) setWait(wait time.Duration) {
	r.wait = max(0, wait)
	r.removeWaitParameter()
	if wait > 0 {
		r.setParameter("wait", wait.String())
	}
}

// buildPath returns the API path with the given components, each escaped.
func buildPath(components ...string) string {
	path := "/v1"
	for _, component := range components {
		path += "/" + url.PathEscape(component)
	}
	return path
}

// call sends r and decodes the JSON response.
func call[Response any](ctx context.Context, c *Client, r request) (Response, error) {
	var response Response
	err := c.send(ctx, r, func(body io.Reader) error {
		var decoded Response
		if err := json.UnmarshalRead(body, &decoded); err != nil {
			return fmt.Errorf("read response to %s: %w", r.path, err)
		}
		response = decoded
		return nil
	})
	return response, err
}
