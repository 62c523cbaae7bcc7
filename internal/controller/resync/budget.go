package resync

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// BudgetSize is the capacity of a Budget, in bytes.
	BudgetSize = 256 << 20
	// ReservationTimeout keeps silent switches and slow links from holding back the others for longer.
	ReservationTimeout = 2 * time.Second
	// maxExemptSize lets the resync of a small table pass any queue.
	maxExemptSize = 64 << 10
)

// A Budget starts large exchanges with switches in order, and bounds their total size.
type Budget struct{ *semaphore.Weighted }

// NewBudget returns a budget without reservations.
func NewBudget() Budget { return Budget{semaphore.NewWeighted(BudgetSize)} }

// Reserve takes size bytes until release is called, ctx ends or ReservationTimeout has passed. If it must wait, it suspends stream.
func (b Budget) Reserve(ctx context.Context, size int, stream Switch) (release func(), _ error) {
	if size <= maxExemptSize {
		return func() {}, nil
	}
	weight := int64(min(size, BudgetSize))
	startTimeout := func() {
		var reservation context.Context
		reservation, release = context.WithTimeout(ctx, ReservationTimeout)
		context.AfterFunc(reservation, func() { b.Release(weight) })
	}
	if b.TryAcquire(weight) {
		startTimeout()
		return release, nil
	}
	err := stream.Suspend(func() error {
		if b.Acquire(ctx, weight) != nil {
			return context.Cause(ctx)
		}
		startTimeout()
		return nil
	})
	return release, err
}
