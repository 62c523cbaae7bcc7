package api

import (
	"cmp"
	"net/http"
	"strings"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/admission"
	"norvale.example/fabric/internal/controller/intent"
)

// The limits that docs/rate-limits.md states.
const (
	// DefaultTenantRateLimit is the default of Config.TenantRateLimit.
	DefaultTenantRateLimit = 500
	// TransferTimeout is the read and write timeout that the HTTP server must have.
	TransferTimeout = time.Minute
	// StreamWindowSize is the receive window that the HTTP server must give an HTTP/2 stream. It bounds the part of a refused body
	// that the replica receives, and leaves most of the connection's window to other streams.
	StreamWindowSize = 256 << 10
	// minTransferRate, in bytes per second, extends TransferTimeout for a large body.
	minTransferRate = 32 << 10

	quorumTimeout = 10 * time.Second
	maxWait       = 10 * time.Minute

	// maxPageSize lets every list at the ceiling scale fit one page, for clients that do not follow pages.
	maxPageSize        = 20_000
	maxHistoryPageSize = 1000

	maxAdministratorBodySize = 32 << 20
	maxBodySize              = 4 << 20
	// A tenant may send maxBodySize for each portsPerMaxBody of its quota, so that one transaction can create or regroup all its ports.
	portsPerMaxBody, maxRaisedBodySize = 20_000, 16 << 20
	maxIdempotencyKeyLength            = 255
	// bodySizePerObject derives the limit on the JSON objects in a body from the limit on its size.
	bodySizePerObject = 64
)

// The costs of requests. A transaction of one operation costs 1.
const (
	operationsPerCostUnit = 25
	// requestsPerTransaction is a tenant's rate limit for all requests, relative to that for transactions.
	requestsPerTransaction = 4
	// A tenant's own tokens may send peeringRequestBurst requests to other tenants, and then peeringRequestRate a second.
	peeringRequestBurst, peeringRequestRate = 1000, 5
)

// The memory that requests in progress may hold, and estimates of what they hold.
const (
	// operatorMemorySize is for administrator tokens. One can reserve all of it but operatorReserveSize.
	operatorMemorySize  = 512<<20 + operatorReserveSize
	operatorReserveSize = 32 << 20
	// unprivilegedMemorySize is for orchestrator, read-only and join tokens, which must not be able to prevent their own revocation.
	unprivilegedMemorySize = 256<<20 + operatorReserveSize
	// The garbage collector doubles tenantMemorySize. One tenant can reserve 40% of it.
	tenantMemorySize     = 128 << 20
	tenantHeadroomFactor = 1.5
	tenantReserveSize    = 16 << 20
	// floodingMemorySize is for the requests of flooding tenants that have a large body.
	floodingMemorySize = 4 * maxBodySize
	// anonymousMemorySize is for requests with an unknown token, while a quorum confirms that it is unknown.
	anonymousMemorySize = 32 << 20

	// requestMemorySize covers a goroutine, its buffers and bodies of up to smallBodySize.
	requestMemorySize = 32 << 10
	smallBodySize     = 16 << 10
	decodedObjectSize = 512
	// readResourceSize excludes the strings of a resource, which a response shares with the state.
	readResourceSize = 256
)

var schedulerConfig = admission.SchedulerConfig{
	Window:       128,
	CostWindow:   1500,
	LightWindow:  512,
	LightLoad:    10,
	QueueLength:  4096,
	QueueTimeout: 2 * time.Second,
}

func getTransferDuration(size int64) time.Duration {
	return time.Duration(size/minTransferRate) * time.Second
}

// admitRequest applies the limits that all routes share.
func (s *server) admitRequest(r *request) error {
	r.claimConnection()
	r.memoryPool = s.unprivilegedMemory
	if r.actor.Role == client.RoleAdministrator {
		r.memoryPool = s.operatorMemory
	}
	if r.actor.IsHost() {
		r.memoryPool = s.tenantMemory
	}
	if r.isFromTenant() {
		quota := s.getActorQuota(r)
		r.memoryPool, r.transactionRateLimit = s.tenantMemory, cmp.Or(quota.ChangesPerSecond, s.TenantRateLimit)
		r.raisedBodySize = min(maxBodySize*int64(quota.MaxPorts)/portsPerMaxBody, maxRaisedBodySize)
		limit := s.getRequestRateLimit(r)
		if !s.requestLimiter.Take(r.actor.TenantID, limit, 1) {
			return newProblem(codeRateLimited, "tenant %q exceeds its limit of %d requests per second", r.actor.TenantName, limit)
		}
		if s.fairQueue.IsFlooding(r.actor.TenantName) {
			return s.admitFloodingRequest(r)
		}
	}
	return r.reserveMemory(requestMemorySize)
}

// chargeResponse counts a large response to a read toward the rate limit.
func (s *server) chargeResponse(r *request, size int) {
	if r.isFromTenant() && r.Method == http.MethodGet {
		s.requestLimiter.Charge(r.actor.TenantID, s.getRequestRateLimit(r), size/smallBodySize)
	}
}

// checkTransactionRate applies the rate limit of a tenant token's transactions.
func (s *server) checkTransactionRate(r *request, operations []client.Operation) *client.Problem {
	if !r.isFromTenant() {
		return nil
	}
	if limit := r.transactionRateLimit; !s.writeLimiter.Take(r.actor.TenantID, limit, getTransactionCost(operations)) {
		return newProblem(codeRateLimited, "tenant %q exceeds its limit of %d changes per second", r.actor.TenantName, limit)
	}
	return nil
}

// checkPeeringRate bounds the notices that a tenant adds to the histories and watches of others. It does not depend on the target, so it
// discloses nothing. Each withdrawal needs a request, so it is not counted.
func (s *server) checkPeeringRate(r *request, operations []client.Operation) *client.Problem {
	count := 0
	for index := 0; index < len(operations) && r.isFromTenant(); index++ {
		operation := &operations[index]
		if target, _, _ := strings.Cut(operation.B, "/"); operation.Type == client.OperationPeeringRequest && target != r.actor.TenantName {
			count++
		}
	}
	if count > 0 && !s.peeringLimiter.Take(r.actor.TenantID, peeringRequestRate, count) {
		return newProblem(codeRateLimited, "tenant %q exceeds its limit of %d peering requests per second", r.actor.TenantName, peeringRequestRate)
	}
	return nil
}

func (s *server) getRequestRateLimit(r *request) int {
	return requestsPerTransaction * max(r.transactionRateLimit, s.TenantRateLimit)
}

func (s *server) getActorQuota(r *request) (quota client.Quota) {
	s.Replica.ReadLocal(func(state *intent.State) {
		if tenant, err := state.GetTenant(r.actor, r.actor.TenantName); err == nil {
			quota = tenant.Quota
		}
	})
	return quota
}

// reserveMemory adds size to the memory that r holds until it ends.
func (r *request) reserveMemory(size int64) error {
	reserve := r.memoryPool.Reserve
	if r.memorySize+size <= requestMemorySize {
		reserve = r.memoryPool.ReserveRequest
	}
	if !reserve(r.getOwnerID(), size) {
		return newMemoryProblem()
	}
	r.memorySize += size
	return nil
}

// reduceMemory releases the memory that r holds beyond size.
func (r *request) reduceMemory(size int64) {
	if r.memorySize > size {
		r.memoryPool.Release(r.getOwnerID(), r.memorySize-size)
		r.memorySize = size
	}
}

func newMemoryProblem() error {
	return newProblem(codeOverloaded, "too many requests are in progress on this replica")
}
