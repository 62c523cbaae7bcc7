package api

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strconv"
	"time"

	"norvale.example/fabric/internal/controller/consensus"
)

// A relay knows the other switches' acknowledgments only late, and takes no part in the admission of requests. So it forwards
// requests to a voter, like a load balancer, except those that concern the relay itself.

// voterCheckInterval is the period at which a forwarded request checks that its voter still sends messages.
const voterCheckInterval = 250 * time.Millisecond

var errVoterSilent = errors.New("the voter has stopped answering this relay")

// isServedByRelay includes every request for a stale backup, which a voter on the relay's machine would take for a local one.
func isServedByRelay(routeID string, query url.Values) bool {
	isLocal, _ := strconv.ParseBool(query.Get(localParameter.name))
	return routeID == "get_metrics" || routeID == "get_status" && isLocal || routeID == "get_snapshot" && query.Has(staleParameter.name)
}

// forwardIfRelay returns serveLocally on a voter.
func (s *server) forwardIfRelay(routeID string, serveLocally http.HandlerFunc) http.HandlerFunc {
	if s.VoterTransport == nil {
		return serveLocally
	}
	return func(writer http.ResponseWriter, r *http.Request) {
		voter, isFound := s.selectVoter()
		switch {
		case isServedByRelay(routeID, r.URL.Query()) || !isFound && routeID == "get_status":
			serveLocally(writer, r)
		case isFound:
			s.forwardRequest(writer, r, voter)
		default:
			writeProblem(writer, newRefusal(fmt.Errorf("relay %q reaches no voter", s.Replica.Transport().Name())))
		}
	}
}

// selectVoter returns a responsive voter, and prefers the leader.
func (s *server) selectVoter() (_ consensus.Member, isFound bool) {
	node := s.Replica.Consensus()
	voters := slices.DeleteFunc(node.GetMembership().ListVoters(), func(voter consensus.Member) bool {
		return !s.Replica.Transport().IsResponsive(voter.Name)
	})
	if len(voters) == 0 {
		return consensus.Member{}, false
	}
	leader := node.GetStatus().Leader
	return voters[max(0, slices.IndexFunc(voters, func(voter consensus.Member) bool { return voter.Name == leader }))], true
}

func (s *server) forwardRequest(writer http.ResponseWriter, r *http.Request, voter consensus.Member) {
	ctx, cancel := context.WithCancelCause(r.Context())
	defer cancel(nil)
	go func() {
		for ticks := time.Tick(voterCheckInterval); s.Replica.Transport().IsResponsive(voter.Name); {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
		}
		cancel(errVoterSilent)
	}()
	// The voter limits the durations, and lets waits and watches outlast the server's timeouts.
	controller := http.NewResponseController(writer)
	_, _ = controller.SetReadDeadline(time.Time{}), controller.SetWriteDeadline(time.Time{})
	proxy := httputil.ReverseProxy{
		Rewrite: func(proxied *httputil.ProxyRequest) {
			proxied.SetURL(&url.URL{Scheme: "https", Host: voter.APIAddress})
			// The proxy has removed unparsable parameters. The voter must reject them, or a malformed dry_run would commit.
			proxied.Out.URL.RawQuery = proxied.In.URL.RawQuery
		},
		Transport:     s.VoterTransport,
		FlushInterval: -1,
		ErrorLog:      slog.NewLogLogger(s.Logger.Handler(), slog.LevelDebug),
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, err error) {
			writeProblem(writer, convertError(fmt.Errorf("%w: forward the request to voter %q: %w", consensus.ErrUnknownOutcome, voter.Name, err)))
		},
	}
	proxy.ServeHTTP(deadlineWriter{writer}, r.WithContext(ctx))
}

// A deadlineWriter gives each write TransferTimeout, so that a client that stops reading holds no forwarded request.
type deadlineWriter struct{ http.ResponseWriter }

func (w deadlineWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w deadlineWriter) Write(data []byte) (count int, err error) {
	controller := http.NewResponseController(w.ResponseWriter)
	_ = controller.SetWriteDeadline(time.Now().Add(TransferTimeout)) // Every connection of the API server has deadlines.
	defer func() { _ = controller.SetWriteDeadline(time.Time{}) }()
	if count, err = w.ResponseWriter.Write(data); err == nil {
		err = controller.Flush()
	}
	return count, err
}
