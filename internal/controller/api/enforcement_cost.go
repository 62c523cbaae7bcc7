package api

import (
	"context"
	"time"
)

const (
	// versionWaitMemorySize covers the scope of a version that names 240 networks. It is reserved until that is known.
	versionWaitMemorySize = 8 << 10
	// These cover the wait for a version whose scope is known.
	awaitedVersionSize, dependencySize = 512, 32
	// minPacedQueryCost is the least unforeseen cost of a read that passes through the fair queue.
	minPacedQueryCost = 100 * time.Microsecond
)

func (r *request) reserveWaitMemory(versionCount int) error {
	r.awaitedVersionCount = int64(versionCount)
	return r.reserveMemory(r.awaitedVersionCount * versionWaitMemorySize)
}

// A queryMeter implements status.QueryMeter.
type queryMeter struct {
	*request
	// prepaidCost is the cost that the charges of ordinary queries and transactions include.
	prepaidCost time.Duration
	// reservedSize is the part of the request's memory that is for scopes.
	reservedSize int64
}

func newQueryMeter(r *request, versionCount int) *queryMeter {
	return &queryMeter{
		request: r, prepaidCost: time.Duration(versionCount) * costPerVersionQuery,
		reservedSize: r.awaitedVersionCount * (versionWaitMemorySize - awaitedVersionSize),
	}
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

// ReserveDependencies extends reserveWaitMemory's reservation if count dependencies exceed it.
func (m *queryMeter) ReserveDependencies(count int) (isReserved bool) {
	return m.extendReservation(int64(count * dependencySize))
}

// SetDependencyCount adjusts reserveWaitMemory's reservation to what the wait needs.
func (m *queryMeter) SetDependencyCount(count int) (mayWait bool) {
	size := int64(count * dependencySize)
	m.reduceMemory(m.memorySize - (m.reservedSize - size))
	return m.extendReservation(size)
}

// extendReservation raises m.reservedSize to size. A query for a single version has no reservation of its own.
func (m *queryMeter) extendReservation(size int64) (isReserved bool) {
	if size > m.reservedSize && m.awaitedVersionCount > 0 {
		if m.reserveMemory(size-m.reservedSize) != nil {
			return false
		}
		m.reservedSize = size
	}
	return true
}
