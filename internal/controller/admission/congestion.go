package admission

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"norvale.example/fabric/internal/controller/intent/collection"
)

// ErrCongested means that a transaction was refused before any of its work was done.
var ErrCongested = errors.New("the network changes faster than its switches receive the changes")

const (
	// A congested network still gets congestionBurst operations, and then congestionRate a second. That covers the batch that a
	// client's queue has in flight when it learns of the congestion, and the probes that it sends afterwards.
	congestionBurst = 512
	congestionRate  = 100
	// Waiting requests poll at a random interval up to this one, so that they do not all start when the congestion ends.
	maxCongestionPollInterval = 50 * time.Millisecond
)

// A CongestionGate bounds the changes of the networks that IsCongested names. A host applies versions in order, so their backlog
// delays every tenant that shares a host with them. The zero value needs only IsCongested.
type CongestionGate struct {
	IsCongested func(networkID uint64) bool

	mutex        sync.Mutex
	allowances   map[allowanceKey]*rate.Limiter // For as long as the network is congested.
	hasAllowance atomic.Bool
}

// A network has four allowances. A scale-out cannot use up that of the changes which may revoke traffic, nor a tenant those of operators.
type allowanceKey struct {
	networkID           uint64
	isGrowth, isTrusted bool
}

// A NetworkWrite describes a transaction.
type NetworkWrite struct {
	NetworkIDs     []uint64
	OperationCount int
	// IsGrowth means that it only adds or moves ports, or adds peerings.
	IsGrowth bool
	// IsTrusted means that an operator has sent it.
	IsTrusted bool
}

// TryAdmit reports whether write may be committed now, and whether one of its networks is congested.
func (g *CongestionGate) TryAdmit(write NetworkWrite) (isAdmitted, isCongested bool) {
	index := slices.IndexFunc(write.NetworkIDs, g.IsCongested)
	if index < 0 && !g.hasAllowance.Load() {
		return true, false
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	maps.DeleteFunc(g.allowances, func(key allowanceKey, _ *rate.Limiter) bool { return !g.IsCongested(key.networkID) })
	g.hasAllowance.Store(index >= 0 || len(g.allowances) > 0)
	if index < 0 {
		return true, false
	}
	key := allowanceKey{write.NetworkIDs[index], write.IsGrowth, write.IsTrusted}
	limiter := g.allowances[key]
	if limiter == nil {
		limiter = rate.NewLimiter(congestionRate, congestionBurst)
		collection.SetMapValue(&g.allowances, key, limiter)
	}
	return limiter.AllowN(time.Now(), min(write.OperationCount, congestionBurst)), true
}

// Wait returns nil once TryAdmit has admitted write, and ErrCongested if that takes longer than a request may wait in a FairQueue.
func (g *CongestionGate) Wait(ctx context.Context, write NetworkWrite) error {
	for deadline := time.Now().Add(queueTimeout); time.Now().Before(deadline); {
		if isAdmitted, _ := g.TryAdmit(write); isAdmitted {
			return nil
		}
		select {
		case <-ctx.Done():
			return ErrCongested
		case <-time.After(rand.N(maxCongestionPollInterval)):
		}
	}
	return ErrCongested
}
