package reconciler

import (
	"fmt"
	"math"
	"sync"
	"time"

	"norvale.example/fabric/internal/controller/updatelog"
	"norvale.example/fabric/internal/wire/flowtable"
)

// A logStore holds the state of publication that all shards share.
type logStore struct {
	mutex   sync.Mutex
	logs    updatelog.Store
	loads   loadTable
	backlog backlog
}

// A loggedChange is the change of one network with the log that ends with it.
type loggedChange struct {
	*updatelog.NetworkChange
	log   *updatelog.Log
	class deltaClass
}

// Publish appends consecutive changes to the logs of their networks. commitProof is that of the last. Its cost does not depend on
// the spans: the shards' senders find the affected sessions.
func (r *Reconciler) Publish(changes []updatelog.Change, commitProof []byte) {
	r.store.mutex.Lock()
	defer r.store.mutex.Unlock()
	now := time.Now()
	logged := r.store.appendChanges(changes, now)
	for d := range r.lockEachShard() {
		d.version, d.commitProof = changes[len(changes)-1].Version, commitProof
		if !d.cursors.HasChanges() {
			d.changeTime = now
		}
		for _, change := range logged {
			d.cursors.AddChange(change.NetworkChange, change.log, change.class)
		}
		if d.cursors.HasChanges() {
			d.scheduler.signalSender()
		} else {
			d.scheduler.wakeSender(now)
		}
	}
	if r.store.backlog.size > minBacklogLimit { // A burst must not have to wait for the next tick.
		r.updateCongestion()
	}
}

// GetPublishedVersion returns the version to which the next delta of every session leads at least.
func (r *Reconciler) GetPublishedVersion() uint64 {
	version := uint64(math.MaxUint64)
	for d := range r.lockEachShard() {
		version = min(version, d.version)
	}
	return version
}

func (s *logStore) appendChanges(changes []updatelog.Change, now time.Time) []loggedChange {
	logged := make([]loggedChange, 0, len(changes))
	for index := range changes {
		networks, cost := changes[index].Networks, measureChange(&changes[index])
		class := s.loads.addChange(cost, now)
		s.backlog.addChange(class, cost, now)
		for index := range networks {
			logged = append(logged, loggedChange{&networks[index], s.logs.AppendChange(&networks[index]), class})
		}
	}
	return logged
}

// listLogs requires that no call of Publish follows the version of segments.
func (s *logStore) listLogs(segments []*flowtable.EntrySet) []*updatelog.Log {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	logs := make([]*updatelog.Log, len(segments))
	for index, segment := range segments {
		logs[index] = s.logs.GetLog(segment)
	}
	return logs
}

// RequestDeltas advances every switch to the published version. It is for a version that awaits hosts whose tables
// it does not change. Other changes overtake these deltas.
func (r *Reconciler) RequestDeltas() {
	now := time.Now()
	for d := range r.lockEachShard() {
		for _, s := range d.attached {
			if !s.isHeld && s.sentVersion < d.version {
				d.scheduler.requestDelta(s, classWidest, now)
			}
		}
		d.scheduler.wakeSender(now)
	}
}

// ResyncAll closes every attached stream and discards the logs. It is for targets that changed other than by Publish.
func (r *Reconciler) ResyncAll(cause error) {
	for d := range r.lockEachShard() {
		for _, s := range d.attached {
			d.closeSession(s, fmt.Errorf("%w: %w", errResyncRequired, cause))
		}
	}
	r.store.mutex.Lock()
	defer r.store.mutex.Unlock()
	r.store.logs = updatelog.Store{}
}
