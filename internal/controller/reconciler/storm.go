package reconciler

import (
	"math"
	"sync/atomic"
	"time"

	"norvale.example/fabric/internal/platform/daemon"
)

// Deliveries take all CPU time that is free, in smaller and smaller deltas. The first switches of a reconnection storm would thus slow
// the admission of the last. During a storm, only the changes of classQuiet are sent at once (journal/reconnection-storms.md).

const (
	// A storm has at least minStormWaitingCount switches that await a handshake or a resync.
	minStormWaitingCount = 400
	// Connections without a certificate cannot fake one: it also has minStormHelloCount Hellos, counted with a decay by a factor of e
	// in helloTimeConstant.
	minStormHelloCount = 100
	helloTimeConstant  = 500 * time.Millisecond
	// stormDeferral lets most deltas replace a heartbeat that would be sent anyway.
	stormDeferral = heartbeatInterval
	// The stall of a replica begins a storm if each other one gets about minFailoverCount switches. Their own work precedes their
	// arrival, and wide changes wait for them anyway.
	minFailoverCount = 2000
)

// A stormDetector counts the Hellos of one replica.
type stormDetector struct {
	newHelloCount, unansweredHelloCount atomic.Int64
	// Only the maintenance goroutine uses these two.
	recentHelloCount float64
	isFailingOver    bool
}

// recordHello returns the function to call once the Hello is answered.
func (d *stormDetector) recordHello() (recordAnswer func()) {
	d.newHelloCount.Add(1)
	d.unansweredHelloCount.Add(1)
	return func() { d.unansweredHelloCount.Add(-1) }
}

// evaluateTick reports whether there is a storm. It is called every tickInterval.
func (d *stormDetector) evaluateTick(pendingHandshakeCount int) (isStorm bool) {
	d.recentHelloCount = d.recentHelloCount*math.Exp(-tickInterval.Seconds()/helloTimeConstant.Seconds()) + float64(d.newHelloCount.Swap(0))
	unansweredCount := int(d.unansweredHelloCount.Load())
	return d.isFailingOver || unansweredCount >= minStormWaitingCount ||
		d.recentHelloCount >= minStormHelloCount && unansweredCount+pendingHandshakeCount >= minStormWaitingCount
}

// recordStalledHosts takes the number of switches that have yet to leave a stalled replica, and that of the other replicas.
func (d *stormDetector) recordStalledHosts(hostCount, survivorCount int) {
	d.isFailingOver = hostCount >= survivorCount*minFailoverCount || d.isFailingOver && hostCount >= minStormWaitingCount
}

func (r *Reconciler) updateStorm() {
	isStorm := r.storm.evaluateTick(r.acceptor.CountPendingHandshakes())
	if isStorm { // A collection would take a sixth of the storm's CPU time, and delay commits by a second.
		daemon.PostponeCollection()
	}
	if r.isInStorm == isStorm {
		return
	}
	r.isInStorm = isStorm
	for d := range r.lockEachShard() {
		d.scheduler.isInStorm = isStorm
	}
}
