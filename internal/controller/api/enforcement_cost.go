package api

import (
	"context"
	"time"
)

const (
	// versionWaitMemorySize covers the requirements of a version that affects 500 hosts. It is reserved until they are known.
	versionWaitMemorySize = 8 << 10
	// These cover the wait for a version whose requirements are known.
	awaitedVersionSize, requirementSize, unsatisfiedRequirementSize = 512, 16, 48
	// minPacedQueryCost is the least unforeseen cost of reading requirements that passes through the throttle.
	minPacedQueryCost = 100 * time.Microsecond
)

func (r *request) reserveWaitMemory(versionCount int) error {
	r.awaitedVersionCount = int64(versionCount)
	return r.reserveMemory(r.awaitedVersionCount * versionWaitMemorySize)
}

// A queryMeter implements replica.QueryMeter.
type queryMeter struct {
	*request
	// prepaidCost is the cost that the charges of ordinary queries and transactions include.
	prepaidCost time.Duration
}

// ChargeWork delays the query instead of refusing it, because a part of its response may have been sent.
func (m *queryMeter) ChargeWork(ctx context.Context, cost time.Duration) {
	cost, m.prepaidCost = cost-m.prepaidCost, max(m.prepaidCost-cost, 0)
	m.workCost += max(cost, 0)
	if cost < minPacedQueryCost {
		return
	}
	for m.server.acquireWork(m.request, cost) != nil && ctx.Err() == nil {
		_ = m.waitAfterRefusal() // ctx ends with the request.
	}
	m.server.finishWork(m.request, 0)
	_, _ = m.getWait() // This adds the delay to the response's deadline. The handler has validated the parameter.
}

// SetRequirementCount adjusts reserveWaitMemory's reservation to what the wait needs.
func (m *queryMeter) SetRequirementCount(count, unsatisfiedCount int) (mayWait bool) {
	unusedSize := m.awaitedVersionCount*(versionWaitMemorySize-awaitedVersionSize) -
		int64(count*requirementSize+unsatisfiedCount*unsatisfiedRequirementSize)
	if unusedSize < 0 && m.awaitedVersionCount > 0 {
		return m.reserveMemory(-unusedSize) == nil
	}
	m.reduceMemory(m.memorySize - unusedSize)
	return true
}
