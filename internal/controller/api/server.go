// Package api serves the HTTPS API of one replica.
//
// Invariants:
//   - Every route under /v1 is declared once, in listRoutes. The declaration drives dispatch, the role check,
//     parameter validation and the OpenAPI document.
//   - A read observes every write and token revocation that completed before it began, unless its route
//     declares another consistency.
//   - The state machine authorizes each write again when it commits, so a stale role check cannot admit one.
//   - Every error is an RFC 9457 problem document.
package api

import (
	"context"
	"encoding/hex"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"norvale.example/fabric/internal/controller/admission"
	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/replica"
	"norvale.example/fabric/internal/controller/replica/diagnostics"
	"norvale.example/fabric/internal/controller/replica/quarantine"
	"norvale.example/fabric/internal/controller/replica/restore"
	"norvale.example/fabric/internal/controller/replica/rotation"
	"norvale.example/fabric/internal/controller/replica/status"
	"norvale.example/fabric/internal/controller/replica/usage"
	"norvale.example/fabric/internal/wire/pki"
)

// Config holds the dependencies and settings of the API.
type Config struct {
	// Replica must not be running yet, because NewHandler registers a handler with its peer transport.
	Replica *replica.Replica
	// These read Replica.
	Status      *status.Reader
	Diagnostics *diagnostics.Client
	Restore     *restore.Reporter
	Quarantine  *quarantine.Monitor
	Usage       *usage.Service
	RuleHits    *diagnostics.RuleHitCounter
	Rotation    *rotation.Monitor
	// CertificateLifetime is that of enrolling hosts.
	CertificateLifetime time.Duration
	// Credentials verify the tokens of hosts.
	Credentials *pki.Credentials
	// TenantRateLimit is the transactions per second of a tenant whose quota sets no rate.
	TenantRateLimit int
	// SoftwareVersion is reported in the cluster status and the OpenAPI document.
	SoftwareVersion string
	// Monitoring serves /metrics, /livez and /readyz.
	Monitoring http.Handler
	// Console serves the paths under /console/.
	Console http.Handler
	// VoterTransport carries the requests that a relay forwards. It is nil on a voter.
	VoterTransport http.RoundTripper
	Registerer     prometheus.Registerer
	Logger         *slog.Logger
}

type server struct {
	Config
	// clusterID is derived from the CA, so it is equal on all replicas and after a restore.
	clusterID          string
	fairQueue          *admission.FairQueue
	scheduler          *admission.Scheduler
	congestion         *admission.CongestionGate
	writeLimiter       admission.RateLimiter
	requestLimiter     admission.RateLimiter
	peeringLimiter     admission.RateLimiter
	hostLimiter        admission.RateLimiter
	refusalLimiter     admission.RateLimiter
	floodingMemory     *admission.MemoryPool
	bodyPacer          *rate.Limiter
	operatorMemory     *admission.MemoryPool
	unprivilegedMemory *admission.MemoryPool
	tenantMemory       *admission.MemoryPool
	anonymousMemory    *admission.MemoryPool
	peerTokenChecks    singleflight.Group
	// watchOwnerIDs has the owners of the watches that no pool counts.
	watchOwnerIDs sync.Map
	watchQueues   watchQueues
	commitTimeout commitTimeout
	batchOrder    batchOrder
	// waitUntilApplied returns nil once the replica has applied every committed entry.
	waitUntilApplied func(context.Context) error
}

// NewHandler returns the handler of all routes.
func NewHandler(config Config) http.Handler {
	s := &server{
		Config:             config,
		clusterID:          hex.EncodeToString(config.Replica.GetAuthority().GetPublicID()),
		peeringLimiter:     admission.RateLimiter{BurstSeconds: peeringRequestBurst / peeringRequestRate},
		hostLimiter:        admission.RateLimiter{BurstSeconds: hostBurstSeconds},
		fairQueue:          config.Replica.FairQueue(),
		congestion:         &admission.CongestionGate{IsCongested: config.Replica.IsCongested},
		scheduler:          admission.NewScheduler(schedulerConfig),
		operatorMemory:     admission.NewMemoryPoolWithReserve(operatorMemorySize, 0, operatorReserveSize),
		unprivilegedMemory: admission.NewMemoryPoolWithReserve(unprivilegedMemorySize, 0, operatorReserveSize),
		floodingMemory:     admission.NewMemoryPool(floodingMemorySize, 1),
		bodyPacer:          newBodyPacer(),
		anonymousMemory:    admission.NewMemoryPool(anonymousMemorySize, 0),
		tenantMemory:       admission.NewMemoryPoolWithReserve(tenantMemorySize, tenantHeadroomFactor, tenantReserveSize),

		waitUntilApplied: config.Replica.Consensus().WaitCurrent,
	}
	config.Replica.Transport().HandleCall(transport.KindStatus, s.answerStatusCall)
	s.shareFloodingTenants()
	metrics := newMetrics(config.Registerer, s.scheduler)
	config.Registerer.MustRegister(usageCollector{s.fairQueue})
	routes := s.listRoutes()
	mux := http.NewServeMux()
	methodsByPath := map[string][]string{}
	for _, route := range routes {
		mux.Handle(route.method+" "+route.path, s.forwardIfRelay(route.id, s.newRouteHandler(route, metrics.newRecorder(route.id))))
		methodsByPath[route.path] = append(methodsByPath[route.path], route.method)
	}
	for path, methods := range methodsByPath {
		mux.HandleFunc(path, func(writer http.ResponseWriter, r *http.Request) {
			allowed := strings.Join(methods, ", ")
			writer.Header().Set("Allow", allowed)
			writeProblem(writer, newProblem(codeMethodNotAllowed, "method %.20q is not allowed: expected %s", r.Method, allowed))
		})
	}
	mux.HandleFunc("/", func(writer http.ResponseWriter, r *http.Request) {
		writeProblem(writer, newProblem(intent.CodeNotFound, "no route matches path %.200q: see /openapi.json", r.URL.Path))
	})
	mux.Handle("GET /openapi.json", newOpenAPIHandler(routes, config.SoftwareVersion))
	mux.Handle("GET /livez", config.Monitoring)
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, r *http.Request) {
		s.setRoleHeader(writer)
		config.Monitoring.ServeHTTP(writer, r)
	})
	mux.Handle("GET /console/", http.StripPrefix("/console", config.Console))
	mux.Handle("GET /{$}", http.RedirectHandler("/console/", http.StatusFound))
	return mux
}

func (s *server) newRouteHandler(route route, recordRequest func(status int, duration time.Duration)) http.HandlerFunc {
	return func(writer http.ResponseWriter, httpRequest *http.Request) {
		r := &request{
			Request: httpRequest, server: s, startTime: time.Now(), consistency: route.consistency, class: route.getClass(),
			allowsSuperseded: route.allowsSuperseded,
		}
		r.writer = cancelableWriter{writer, r}
		defer r.reduceMemory(0)
		status := http.StatusOK
		if err := s.serveRequest(&route, r); err != nil {
			problem := convertError(err)
			status = problem.Status
			if status == http.StatusInternalServerError {
				s.Logger.Error("request failed", "route", route.id, "token", r.actor.Name, "error", err)
			}
			if status == http.StatusTooManyRequests && r.isFromTenant() && problem != errStaleKeySequence && problem != errUploadCanceled {
				s.recordRefusal(r)
			}
			writeProblem(r.writer, problem)
		}
		recordRequest(status, time.Since(r.startTime))
	}
}

// checkSupersession returns an error if the replica is superseded and the route of r does not allow that.
func (s *server) checkSupersession(r *request) error {
	if r.allowsSuperseded {
		return nil
	}
	return s.Replica.Consensus().CheckSupersession()
}

func (s *server) serveRequest(route *route, r *request) (err error) {
	defer func() { err = s.refuseIfTokenRenewed(route, r, err) }()
	if err := s.checkSupersession(r); err != nil {
		return err
	}
	if err := s.authorizeRequest(route, r); err != nil {
		return err
	}
	s.setKeySequenceHeader(r)
	r.workCost = costPerRequest + route.cost
	defer s.finishWork(r, 0)
	if err := r.parseQuery(route.parameters); err != nil {
		return err
	}
	if route.handler.requestType == nil && r.ContentLength != 0 {
		if err := r.receiveEmptyBody(); err != nil {
			return err
		}
	}
	response, err := route.handler.serve(r)
	if err != nil || response == nil {
		return err
	}
	if route.method == http.MethodGet { // A handler that waited may have read a version after the token's revocation.
		if err := s.checkToken(r); err != nil {
			return err
		}
	}
	return s.writeResponse(r, response)
}
