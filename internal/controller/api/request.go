package api

import (
	"cmp"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"time"

	"norvale.example/fabric/internal/controller/admission"
	"norvale.example/fabric/internal/controller/intent"
)

// A request is an HTTP request in progress.
type request struct {
	*http.Request
	server *server
	writer http.ResponseWriter
	query  url.Values
	actor  intent.Actor

	startTime   time.Time
	consistency consistency
	// allowsSuperseded is that of the route.
	allowsSuperseded bool
	// isUnconfirmed means that a route with localWithoutQuorum found no quorum.
	isUnconfirmed bool
	// hasCommitted means that the request has had an effect, so that no later error may be reported as a refusal.
	hasCommitted bool
	// transactionRateLimit and raisedBodySize are set for a tenant token.
	transactionRateLimit int
	raisedBodySize       int64

	// class is that of the handler's own work.
	class      admission.Class
	memoryPool *admission.MemoryPool
	memorySize int64
	// clientWaitDuration is the time spent in waitForClient.
	clientWaitDuration time.Duration
	// isBulkWork is the admission.Request.IsBulk of the work in progress.
	isBulkWork bool
	// storedEntries has the old versions that the request asks about.
	storedEntries intent.StoredEntries
	// awaitedVersionCount is the argument of reserveWaitMemory.
	awaitedVersionCount int64
	// pathTenant is the existing tenant whose resources the handler lists, traces or prepares changes of.
	pathTenant string
	// resourceCount is an upper bound on the tenant's resources in the response.
	resourceCount int
	// workCost is the work that finishWork will charge. releaseWork is set between beginWork and finishWork.
	workCost    time.Duration
	releaseWork func()
}

func (r *request) isFromTenant() bool {
	return r.actor.IsTenant()
}

// getOwnerID returns the id of r's tenant, or of its token if it has none. Both come from one counter.
func (r *request) getOwnerID() uint64 { return cmp.Or(r.actor.TenantID, r.actor.TokenID) }

// isFromLocalMachine reports whether the connection's remote IP is a loopback address or equals its local IP.
func (r *request) isFromLocalMachine() bool {
	remote, err := netip.ParseAddrPort(r.RemoteAddr)
	local, isTCP := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	return err == nil && isTCP && (remote.Addr().IsLoopback() || remote.Addr() == local.AddrPort().Addr().Unmap())
}

// parseQuery rejects parameters that the route does not declare, so that a misspelled dry_run cannot commit.
// It rejects empty values, so that an unset variable cannot remove a filter.
func (r *request) parseQuery(declared []parameter) (err error) {
	if r.URL.RawQuery == "" {
		return nil
	}
	if r.query, err = url.ParseQuery(r.URL.RawQuery); err != nil {
		return newProblem(intent.CodeInvalid, "invalid query string: %v", err)
	}
	for name, values := range r.query {
		index := slices.IndexFunc(declared, func(p parameter) bool { return p.name == name })
		if index < 0 {
			return newProblem(intent.CodeInvalid, "unknown query parameter %.100q", name)
		}
		if len(values) > 1 {
			return newFieldProblem(name, "occurs %d times, expected once", len(values))
		}
		// A paging loop starts with an empty after.
		if values[0] == "" && declared[index] != afterNameParameter {
			return newFieldProblem(name, "empty value: set it or omit the parameter")
		}
	}
	return nil
}

func (r *request) getString(p parameter) string {
	return r.query.Get(p.name)
}

func (r *request) getBoolean(p parameter) (bool, error) {
	if !r.query.Has(p.name) {
		return false, nil
	}
	value, err := strconv.ParseBool(r.getString(p))
	if err != nil {
		return false, newFieldProblem(p.name, "invalid value %.100q, expected true or false", r.getString(p))
	}
	return value, nil
}

// getLimit returns the limit parameter, which defaults to maxLimit.
func (r *request) getLimit(maxLimit int) (int, error) {
	if !r.query.Has(limitParameter.name) {
		return maxLimit, nil
	}
	text := r.getString(limitParameter)
	limit, err := strconv.Atoi(text)
	if err != nil || limit < 1 || limit > maxLimit {
		return 0, newFieldProblem(limitParameter.name, "invalid value %.100q, expected 1 to %d", text, maxLimit)
	}
	return limit, nil
}

// getWait returns the wait parameter, and extends the response's deadline if the wait needs that. It must follow the
// reading of the body, which sets that deadline too.
func (r *request) getWait() (time.Duration, error) {
	if !r.query.Has(waitParameter.name) {
		return 0, nil
	}
	text := r.getString(waitParameter)
	wait, err := time.ParseDuration(text)
	if err != nil || wait < 0 || wait > maxWait {
		return 0, newFieldProblem(waitParameter.name, "invalid value %.100q, expected a duration such as 500ms or 2s, at most %s", text,
			maxWait)
	}
	if time.Since(r.startTime)+wait > TransferTimeout/2 {
		r.extendWriteDeadline(wait)
	}
	return wait, nil
}

// extendWriteDeadline gives the response TransferTimeout, starting after delay.
func (r *request) extendWriteDeadline(delay time.Duration) {
	// This fails only on a closed connection, which the next write reports.
	_ = http.NewResponseController(r.writer).SetWriteDeadline(time.Now().Add(delay + TransferTimeout))
}

// extendReadDeadline gives the request's body, and then its response, TransferTimeout, starting after delay.
func (r *request) extendReadDeadline(delay time.Duration) {
	// This fails only on a closed connection, which the next read reports.
	_ = http.NewResponseController(r.writer).SetReadDeadline(time.Now().Add(delay + TransferTimeout))
	r.extendWriteDeadline(delay + TransferTimeout)
}

// clearReadDeadline follows the end of the body. net/http then reads to detect a disconnection, and a timeout would cancel the request.
func (r *request) clearReadDeadline() {
	_ = http.NewResponseController(r.writer).SetReadDeadline(time.Time{}) // This fails only on a closed connection.
}

// getVersion returns a version parameter, which defaults to 0.
func (r *request) getVersion(p parameter) (uint64, error) {
	return parseVersion(p.name, cmp.Or(r.getString(p), "0"))
}

func parseVersion(field, text string) (uint64, error) {
	version, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, newFieldProblem(field, "invalid value %.100q, expected a version number", text)
	}
	return version, nil
}
