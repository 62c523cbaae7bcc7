package transport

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

	"norvale.example/fabric/client/apitypes"
)

var errInvalidName = errors.New(`invalid name: it is empty, "." or ".."`)

// A Request is one API call, which may take several attempts.
type Request struct {
	Method string // empty means GET
	Path   string
	Query  url.Values
	Header http.Header
	Body   any // An EncodedJSON is sent as it is.
	// IdempotencyKey is set on every request that commits a change.
	IdempotencyKey string
	// Wait is how long the replica was asked to hold the response.
	Wait time.Duration
	// IsWaitSeparable drops the wait parameter after a proxy's timeout. The caller then waits in further requests.
	IsWaitSeparable bool
	// WaitDeadline, unless zero, ends the whole wait that the request is a part of. It limits the retries.
	WaitDeadline time.Time
	// Streaming adds WatchProgressInterval to the time for which the response may make no progress.
	Streaming          bool
	isSingleAttempt    bool
	IsBatch            bool
	IsMembershipChange bool
	// IsSessionRequest marks a request that waits for a log entry although it changes no resource.
	IsSessionRequest bool
	// AwaitsSwitch marks a request that the replica answers only after a switch has sent its whole response.
	AwaitsSwitch bool
	// Target, if not nil, is updated by each attempt.
	Target *attemptTarget
	// IsRepeatable marks a POST request whose abandoned attempt is harmless, however late a replica handles it.
	IsRepeatable bool
}

type EncodedJSON []byte

func (r *Request) encodeBody() ([]byte, error) {
	switch body := r.Body.(type) {
	case nil:
		return nil, nil
	case EncodedJSON:
		return body, nil
	default:
		return json.Marshal(body)
	}
}

func (r *Request) hasWaitExpired() bool {
	return !r.WaitDeadline.IsZero() && time.Since(r.WaitDeadline) > MaxWaitOverrun
}

func (r *Request) isWrite() bool {
	return r.IdempotencyKey != "" || r.IsBatch || r.IsMembershipChange
}

func (r *Request) awaitsCommit() bool { return r.isWrite() || r.IsSessionRequest }

// hasHiddenProgress reports whether a working replica may transfer nothing for longer than AttemptTimeout.
func (r *Request) hasHiddenProgress() bool { return r.awaitsCommit() || r.AwaitsSwitch }

func (r *Request) isHedgeable() bool {
	return (r.Method == "" || r.IsRepeatable) && !r.Streaming && !r.isSingleAttempt
}

// SetParameter sets a query parameter unless value is empty.
func (r *Request) SetParameter(name, value string) {
	if value == "" {
		return
	}
	if r.Query == nil {
		r.Query = url.Values{}
	}
	r.Query.Set(name, value)
}

func (r *Request) removeWaitParameter() {
	r.Query = maps.Clone(r.Query) // Copies of r keep their wait.
	r.Query.Del("wait")
}

// separateWaitAfter applies isWaitSeparable to the error of an attempt.
func (r *Request) separateWaitAfter(err error) {
	if r.IsWaitSeparable && apitypes.HasStatus(err, http.StatusGatewayTimeout) {
		r.removeWaitParameter()
	}
}

func (r *Request) SetWait(wait time.Duration) {
	r.Wait = max(0, wait)
	r.removeWaitParameter()
	if wait > 0 {
		r.SetParameter("wait", wait.String())
	}
}

// Call sends r and decodes the JSON response.
func Call[Response any](ctx context.Context, c *Sender, r Request) (Response, error) {
	var response Response
	err := c.Send(ctx, r, func(body io.Reader) error {
		var decoded Response
		if err := json.UnmarshalRead(body, &decoded); err != nil {
			return fmt.Errorf("read response to %s: %w", r.Path, err)
		}
		response = decoded
		return nil
	})
	return response, err
}

// NewWriteRequest returns a POST request. An empty idempotencyKey is replaced by a random one.
func NewWriteRequest(path string, body any, idempotencyKey string) Request {
	if idempotencyKey == "" {
		idempotencyKey = rand.Text()
	}
	return Request{Method: http.MethodPost, Path: path, Body: body, IdempotencyKey: idempotencyKey}
}

// BuildPath returns the API path with the given components, each escaped.
func BuildPath(components ...string) string {
	path := "/v1"
	for _, component := range components {
		path += "/" + url.PathEscape(component)
	}
	return path
}

func DiscardBody(body io.Reader) error {
	_, err := io.Copy(io.Discard, body)
	return err
}

// MaxWaitOverrun is how long after its deadline a wait retries its last request. It outlasts an election.
const MaxWaitOverrun = 2 * time.Second
