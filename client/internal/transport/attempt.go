package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"norvale.example/fabric/client/apitypes"
)

const maxProblemSize = 64 << 10

var ErrNoResponse = errors.New("no response")

// An attempt is one HTTP exchange with one replica.
type attempt struct {
	Request
	encodedBody   []byte
	readBody      func(io.Reader) error
	authorization string
	baseURL       string
	httpClient    *http.Client
	endpoint      *endpoint      // nil for a probe.
	keySequence   *atomic.Uint64 // nil for a probe.
	// timeout is the longest time without a transferred byte.
	timeout time.Duration
	window  *repetitionWindow
	upload  *uploadMonitor // Set if the body is large.
	// outlivesTimeout detaches the exchange at its timeout, instead of ending it.
	outlivesTimeout bool
	// reportTimeout, if not nil, is called instead of ending an exchange that has a connection.
	reportTimeout func(error)

	// isConnected means that the request may have reached the replica.
	isConnected atomic.Bool
	// isRepeated means that the transport sent the request again by itself, and hid the failure of the first copy.
	isSent, isRepeated atomic.Bool
	// hasReplacement means that probes found another replica ready while this one was not.
	hasReplacement atomic.Bool
	// isBodyInterrupted is true even if readBody accepted the partial response.
	isBodyInterrupted bool
	retryAfter        time.Duration
	role              string // The RoleHeader of the response.
	// renewsKeySequence marks the first attempt of a call that was refused for an outdated KeySequenceHeader.
	renewsKeySequence bool
	// detached is set if the exchange continues after a hedge or a timeout.
	detached *detachedAttempt
}

// hasUnknownOutcome reports whether the attempt may take effect although it failed with err.
func (a *attempt) hasUnknownOutcome(err error) bool {
	return a.isRepeated.Load() || a.isConnected.Load() && mayHaveCommitted(err)
}

// A ReaderFunc implements io.Reader.
type ReaderFunc func(buffer []byte) (int, error)

func (f ReaderFunc) Read(buffer []byte) (int, error) { return f(buffer) }

func (a *attempt) exchangeMessages(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(a.timeout, func() {
		err := fmt.Errorf("%w within %s", ErrNoResponse, a.timeout)
		if a.reportTimeout != nil && a.isConnected.Load() {
			a.reportTimeout(err)
		} else {
			cancel(err)
		}
	})
	defer timer.Stop()
	explainError := func(err error) error {
		if cause := context.Cause(ctx); cause != nil { // The HTTP/2 transport reports only "context canceled".
			return fmt.Errorf("%s: %w", a.baseURL+a.Path, cause)
		}
		return err
	}

	// A lookup has its own timeout. It can outlast the request's wait for a connection, and must then leave the timer alone.
	resetBeforeConnection := func(timeout time.Duration) {
		if !a.isConnected.Load() {
			timer.Reset(timeout)
		}
	}
	tracedCtx := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		DNSStart: func(httptrace.DNSStartInfo) { resetBeforeConnection(lookupTimeout + a.timeout) },
		DNSDone:  func(httptrace.DNSDoneInfo) { resetBeforeConnection(a.timeout) },
	})
	response, err := a.sendRequest(tracedCtx, func() { timer.Reset(a.timeout) })
	if err != nil {
		return explainError(err)
	}
	defer response.Body.Close()
	a.role = response.Header.Get(apitypes.RoleHeader)
	if a.endpoint != nil {
		a.endpoint.resetSilence(a.httpClient)
	}
	if sequence, err := strconv.ParseUint(response.Header.Get(apitypes.KeySequenceHeader), 10, 64); err == nil && a.keySequence != nil {
		a.keySequence.Store(sequence)
	}
	if response.StatusCode != http.StatusOK {
		a.retryAfter = parseRetryAfter(response.Header.Get("Retry-After"))
		return readProblem(a.baseURL, response)
	}
	// The timer runs only during a read, so that a slow consumer does not count against the replica.
	timer.Stop()
	return a.readBody(ReaderFunc(func(buffer []byte) (int, error) {
		timer.Reset(a.timeout)
		defer timer.Stop()
		size, err := response.Body.Read(buffer)
		if err != nil && !errors.Is(err, io.EOF) {
			a.isBodyInterrupted = true
			err = explainError(err)
		}
		return size, err
	}))
}

func (a *attempt) hasLargeBody() bool { return len(a.encodedBody) > uploadChunkSize }

// sendRequest calls reportProgress at the first connection, and whenever the transport takes, or the server acknowledges, a part of the body.
func (a *attempt) sendRequest(ctx context.Context, reportProgress func()) (*http.Response, error) {
	trace := &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) {
			if !a.isConnected.Swap(true) {
				reportProgress()
			}
			a.isRepeated.Store(a.isSent.Load())
			if a.hasLargeBody() {
				a.upload.setConnection(info.Conn)
			}
		},
		WroteHeaders: func() { a.isSent.Store(true) },
	}
	reportRead := reportProgress
	if a.hasLargeBody() {
		trace.WroteRequest = func(httptrace.WroteRequestInfo) { a.upload.recordWrite() }
		reportRead = func() {
			reportProgress()
			a.upload.recordWrite()
		}
		var monitor sync.WaitGroup
		defer monitor.Wait()
		monitorCtx, stopMonitor := context.WithCancel(ctx)
		defer stopMonitor()
		monitor.Go(func() { a.upload.watchProgress(monitorCtx, reportProgress) })
	}
	httpRequest, err := a.newHTTPRequest(httptrace.WithClientTrace(ctx, trace), reportRead)
	if err != nil {
		return nil, err
	}
	return a.httpClient.Do(httpRequest)
}

// newHTTPRequest returns a request that calls reportProgress whenever the transport takes a part of its body.
func (a *attempt) newHTTPRequest(ctx context.Context, reportProgress func()) (*http.Request, error) {
	httpRequest, err := http.NewRequestWithContext(ctx, a.Method, a.baseURL+a.Path, nil)
	if err != nil {
		return nil, err
	}
	httpRequest.URL.RawQuery = a.Query.Encode()
	maps.Copy(httpRequest.Header, a.Header)
	httpRequest.Header.Set("Authorization", a.authorization)
	if a.keySequence != nil {
		httpRequest.Header.Set(apitypes.KeySequenceHeader, strconv.FormatUint(a.keySequence.Load(), 10))
	}
	if a.IdempotencyKey != "" {
		httpRequest.Header.Set("Idempotency-Key", a.IdempotencyKey)
	}
	if a.encodedBody == nil {
		return httpRequest, nil
	}
	httpRequest.Header.Set("Content-Type", "application/json")
	httpRequest.ContentLength = int64(len(a.encodedBody))
	httpRequest.GetBody = func() (io.ReadCloser, error) {
		body := bytes.NewReader(a.encodedBody)
		return io.NopCloser(ReaderFunc(func(buffer []byte) (int, error) {
			reportProgress()
			if body.Len() > 0 && a.window.isExpired() {
				return 0, errRepetitionUnsafe
			}
			if size := body.Len(); size > 0 && size <= min(len(buffer), uploadChunkSize) {
				a.window.recordStart(time.Now()) // Only a complete body can take effect.
			}
			return body.Read(buffer[:min(len(buffer), uploadChunkSize)])
		})), nil
	}
	httpRequest.Body, err = httpRequest.GetBody()
	return httpRequest, err
}

// parseRetryAfter accepts both forms of RFC 9110: seconds and a date. It returns 0 for anything else.
func parseRetryAfter(value string) time.Duration {
	if seconds, err := strconv.ParseUint(value, 10, 32); err == nil {
		return time.Duration(seconds) * time.Second
	}
	if date, err := http.ParseTime(value); err == nil {
		return max(0, time.Until(date))
	}
	return 0
}

// readProblem converts an error response, also one from a proxy that is not a problem document.
func readProblem(baseURL string, response *http.Response) error {
	content, err := io.ReadAll(io.LimitReader(response.Body, maxProblemSize))
	if err != nil {
		return fmt.Errorf("read response with status %d: %w", response.StatusCode, err)
	}
	problem := &apitypes.Problem{}
	if json.Unmarshal(content, problem) != nil || problem.Detail == "" {
		title := http.StatusText(response.StatusCode)
		detail := fmt.Sprintf("a proxy or another service at %s answered %q", baseURL, title)
		problem = &apitypes.Problem{Title: title, Detail: detail}
	}
	problem.Status = response.StatusCode
	return problem
}
