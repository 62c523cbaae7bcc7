package api

import (
	"time"

	"norvale.example/fabric/internal/controller/consensus/transport"
)

const (
	// Beyond promptRefusalRate refusals per second, a tenant gets each one after refusalDelay. A client that ignores Retry-After
	// would otherwise use as much CPU for refusals as the replica has.
	promptRefusalRate = 10
	refusalDelay      = 100 * time.Millisecond
	// floodingReportFormat is the first byte of a report to other replicas. The tenant's name follows.
	floodingReportFormat = 1
)

// shareFloodingTenants keeps a tenant that one replica refuses from using the usual share of the next.
func (s *server) shareFloodingTenants() {
	peers := s.Replica.Transport()
	peers.HandleMessage(transport.KindFloodingTenants, func(_ string, payload []byte) {
		if len(payload) > 1 && payload[0] == floodingReportFormat {
			s.fairQueue.AdoptFlooding(string(payload[1:]))
		}
	})
	s.fairQueue.ReportFlooding = func(tenant string) {
		for _, member := range s.Replica.Consensus().GetMembership().ListNonRelays() {
			if member.Name != peers.Name() { // A lost report is repeated for as long as the tenant floods.
				peers.Send(member.Name, transport.KindFloodingTenants, append([]byte{floodingReportFormat}, tenant...))
			}
		}
	}
}

// admitFloodingRequest paces a flooding tenant on every route, and refuses its request before the body is read.
func (s *server) admitFloodingRequest(r *request) error {
	bodySize := min(r.ContentLength, maxBodySize)
	if bodySize < 0 || bodySize > smallBodySize {
		r.memoryPool = s.floodingMemory
	}
	if err := r.reserveMemory(requestMemorySize + max(min(bodySize, StreamWindowSize)-smallBodySize, 0)); err != nil {
		return err
	}
	defer r.reduceMemory(requestMemorySize)
	defer s.finishWork(r, 0)
	return s.acquireWork(r, time.Duration(bodySize)*costPerBodyByte)
}

// recordRefusal precedes each response with status 429 to a tenant's token.
func (s *server) recordRefusal(r *request) {
	s.fairQueue.MarkFlooding(r.actor.TenantName)
	r.reduceMemory(0)
	r.memoryPool = s.tenantMemory
	if s.refusalLimiter.Take(r.actor.TenantID, promptRefusalRate, 1) || r.reserveMemory(requestMemorySize) != nil {
		return
	}
	if r.ProtoMajor == 2 {
		_ = r.Body.Close() // This frees the stream's receive buffer. With HTTP/1.1 it would wait for the client.
	}
	_ = r.waitAfterRefusal() // The response is written even if the client has left.
}

func (r *request) waitAfterRefusal() error {
	select {
	case <-r.Context().Done():
	case <-time.After(refusalDelay):
	}
	return r.Context().Err()
}
