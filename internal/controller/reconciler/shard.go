package reconciler

import (
	"errors"
	"iter"
	"math/rand/v2"
	"sync"
	"time"

	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/updatelog"
	"norvale.example/fabric/internal/platform/tcp"
)

const (
	shardBitCount = 2
	shardCount    = 1 << shardBitCount
)

// A shard holds the sessions of a part of the hosts, with their own lock, scheduler and timers.
type shard struct {
	reconciler *Reconciler
	loop       *tcp.Loop // It reads the acknowledgments.

	mutex       sync.Mutex // Also guards the mutable fields of the shard's sessions.
	version     uint64     // Of the last published change, or of a later target.
	commitProof []byte
	sessions    map[*session]struct{}            // Every stream that has sent its Hello.
	attached    map[uint64]*session              // By host id: the stream that may acknowledge for the host.
	forgotten   map[intent.Machine]*session      // The streams of unregistered machines that keep their tables.
	processes   map[uint64]*processHistory       // By host id.
	faults      map[uint64][]intent.MachineFault // Of registered hosts, by id. All shards share the map.
	// rejectionTimes holds, by host id, when each rejection that the tracker shows was last repeated.
	rejectionTimes map[uint64]time.Time
	// cursors has the attached sessions that are not held. Its logs end at version.
	cursors *updatelog.Registry[*session]
	// changeTime is when the oldest change was published that cursors has yet to notify, or else the latest.
	changeTime time.Time
	scheduler  *scheduler
	timers     timerWheel
	// watchedHostIDs has the hosts whose processes are compared more often than those of the others.
	watchedHostIDs map[uint64]struct{}
	// changedSwitches has the sessions whose SwitchAttributes are new since the last call of TakeChangedSwitches.
	changedSwitches map[*session]struct{}
}

func newShard(r *Reconciler) *shard {
	d := &shard{
		reconciler:      r,
		sessions:        map[*session]struct{}{},
		attached:        map[uint64]*session{},
		forgotten:       map[intent.Machine]*session{},
		processes:       map[uint64]*processHistory{},
		rejectionTimes:  map[uint64]time.Time{},
		watchedHostIDs:  map[uint64]struct{}{},
		changedSwitches: map[*session]struct{}{},
		scheduler:       newScheduler(),
	}
	d.loop = tcp.NewLoop(d.fillWindows)
	d.cursors = updatelog.NewRegistry(func(s *session, class deltaClass) { d.scheduler.requestDelta(s, class, d.changeTime) })
	return d
}

// getShardIndex uses Fibonacci hashing, because host ids can have any stride.
func getShardIndex(hostID uint64) uint64 { return hostID * 0x9e3779b97f4a7c15 >> (64 - shardBitCount) }

func (r *Reconciler) getShard(hostID uint64) *shard { return r.shards[getShardIndex(hostID)] }

// lockEachShard yields the shards in turn, each with its mutex held.
func (r *Reconciler) lockEachShard() iter.Seq[*shard] {
	return func(yield func(*shard) bool) {
		for _, d := range r.shards {
			d.mutex.Lock()
			isContinued := yield(d)
			d.mutex.Unlock()
			if !isContinued {
				return
			}
		}
	}
}

// selectSessions returns at most maxCount attached sessions that isSelected accepts. It takes about as many from each shard.
// isSelected runs with the session's mutex held.
func (r *Reconciler) selectSessions(maxCount int, isSelected func(*session) bool) (selected []*session) {
	firstIndex := rand.N(shardCount)
	for step := range shardCount {
		d, remainingShardCount := r.shards[(firstIndex+step)%shardCount], shardCount-step
		endCount := len(selected) + (maxCount-len(selected)+remainingShardCount-1)/remainingShardCount
		d.mutex.Lock()
		for _, s := range d.attached {
			if len(selected) == endCount {
				break
			}
			if isSelected(s) {
				selected = append(selected, s)
			}
		}
		d.mutex.Unlock()
	}
	return selected
}

// closeStream is shard.closeSession for a caller without the mutex.
func (s *session) closeStream(cause error) {
	s.shard.mutex.Lock()
	defer s.shard.mutex.Unlock()
	s.shard.closeSession(s, cause)
}

// closeSession ends s's right to acknowledge at once. Its goroutine then closes the connection.
func (d *shard) closeSession(s *session, cause error) {
	status := streamStatus{detail: cause.Error()}
	if isRejection(cause) {
		status.state = enforcement.StreamState_REJECTED
	}
	switch attached := d.attached[s.host.ID]; {
	case attached == s:
		status.isClosed = d.recordStreamEnd(s, cause)
		d.setStatus(s, status)
		delete(d.attached, s.host.ID)
		d.scheduler.setSessionCount(len(d.attached))
		d.cursors.Unsubscribe(s.host.ID)
		d.reconciler.metrics.switches.Dec()
	case attached == nil && errors.Is(cause, errCertificateExpired):
		d.reportStatus(s, status)
	}
	if d.forgotten[s.getMachine()] == s {
		delete(d.forgotten, s.getMachine())
	}
	delete(d.sessions, s)
	delete(d.changedSwitches, s)
	s.checkTick = 0
	d.scheduler.removeSession(s)
	s.cancel(cause)
}
