// Package monitoring serves the metrics, health and profiling endpoints of both daemons.
package monitoring

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"norvale.example/fabric/internal/platform/daemon"
)

const (
	checkTimeout = 2 * time.Second
	readTimeout  = 10 * time.Second
	idleTimeout  = 2 * time.Minute
)

// Check is one named condition of a health endpoint.
type Check struct {
	Name string
	Run  func(context.Context) error
}

// NewRegistry returns a registry with the Go runtime and process collectors.
func NewRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

// NewHandler serves /metrics, /livez, /readyz and, to loopback clients only, /debug/pprof/.
func NewHandler(gatherer prometheus.Gatherer, readiness ...Check) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(gatherer, promhttp.HandlerOpts{}))
	mux.Handle("GET /livez", newHealthHandler())
	mux.Handle("GET /readyz", newHealthHandler(readiness...))
	mux.Handle("GET /debug/pprof/", requireLoopback(pprof.Index))
	mux.Handle("GET /debug/pprof/profile", requireLoopback(pprof.Profile))
	mux.Handle("GET /debug/pprof/trace", requireLoopback(pprof.Trace))
	return mux
}

// newHealthHandler answers 200 if all checks pass and 503 otherwise. The body lists the failed
// checks, or all checks if the query has the parameter "verbose".
func newHealthHandler(checks ...Check) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), checkTimeout)
		defer cancel()
		status, summary := http.StatusOK, "ok"
		var details strings.Builder
		for _, check := range checks {
			if err := check.Run(ctx); err != nil {
				status, summary = http.StatusServiceUnavailable, "failed"
				fmt.Fprintf(&details, "[-] %s: %v\n", check.Name, err)
			} else if request.URL.Query().Has("verbose") {
				fmt.Fprintf(&details, "[+] %s: ok\n", check.Name)
			}
		}
		writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
		writer.WriteHeader(status)
		fmt.Fprintln(writer, details.String()+summary)
	})
}

// Serve serves handler on listener until ctx is done, and then returns nil.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{Handler: handler, ReadHeaderTimeout: readTimeout, IdleTimeout: idleTimeout}
	server.ErrorLog = log.New(io.Discard, "", 0) // The default would write plain text into a log of JSON lines.
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(daemon.RetryAccepts(listener)); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve monitoring endpoint on %s: %w", listener.Addr(), err)
	}
	return nil
}

func requireLoopback(next http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if remote, err := netip.ParseAddrPort(request.RemoteAddr); err != nil || !remote.Addr().IsLoopback() {
			http.Error(writer, "profiles are served only to loopback clients", http.StatusForbidden)
			return
		}
		next(writer, request)
	}
}
