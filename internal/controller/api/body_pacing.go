package api

import (
	"golang.org/x/time/rate"

	"norvale.example/fabric/internal/controller/admission"
)

// The fair queue admits a body only after it has arrived, so that a slow sender holds no queue. Tenants that start large uploads at once
// would grow the heap by tenantMemorySize in an instant, and every change would wait for the page faults and garbage collections.
const (
	// maxUnpacedBodySize is the largest body that can belong to a small request.
	maxUnpacedBodySize = int64(admission.LargeCost / costPerBodyByte)
	// bodyAllocationRate is in bytes per second. The buffers of a body add up to between two and three times its size.
	bodyAllocationRate = 32 << 20
)

func newBodyPacer() *rate.Limiter { return rate.NewLimiter(bodyAllocationRate, maxBodySize) }

// paceBodyBuffer waits until r may replace its full buffer of size bytes with one of nextSize. r must have reserved that memory,
// which bounds the wait. A flooding tenant has already waited in its own queue.
func (r *request) paceBodyBuffer(size, nextSize int64) error {
	if size <= maxUnpacedBodySize || r.memoryPool != r.server.tenantMemory {
		return nil
	}
	for remaining := nextSize; remaining > 0; remaining -= maxBodySize {
		if err := r.server.bodyPacer.WaitN(r.Context(), int(min(remaining, maxBodySize))); err != nil {
			return newProblem(codeOverloaded, "wait for a buffer of %d bytes: %v", nextSize, err)
		}
	}
	return nil
}
