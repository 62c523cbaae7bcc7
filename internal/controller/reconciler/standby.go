package reconciler

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"norvale.example/fabric/internal/platform/wallclock"
	"norvale.example/fabric/internal/wire/protocol"
)

// A standby is a connection that a switch opens in advance. A failover then needs no handshake. It needs no frequent
// heartbeats either, because the replicas watch each other and report a failure on the standbys (journal/standby-connections.md).

const (
	stallCheckInterval = 40 * time.Millisecond
	// stallReportInterval separates the reports to one standby.
	stallReportInterval = 250 * time.Millisecond
)

// errDemoted ends a stream whose switch has followed a redirect, and keeps the connection as its standby. That saves a handshake.
var errDemoted = errors.New("the switch has made its stream a standby")

// newSuccessor returns a session without a Hello for the connection of s, which has ended with errDemoted and writes nothing more.
func (s *session) newSuccessor() *session {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.hasSuccessor = true
	return &session{
		reconciler: s.reconciler, shard: s.shard, socket: s.socket, connection: s.connection, reader: s.reader, host: s.host,
		acceptTime: s.acceptTime, connectionState: connectionState{accepted: s.accepted},
	}
}

// serveStandby returns the message that ends the standby.
func (s *session) serveStandby() (*protocol.SwitchMessage, error) {
	r := s.reconciler
	if err := s.checkCertificate(wallclock.Now()); err != nil {
		return nil, err
	}
	if err := s.accepted.BecomeStandby(); err != nil {
		return nil, err
	}
	if err := r.addStandby(s); err != nil {
		return nil, err
	}
	// The switch then opens another one with its current certificate.
	defer time.AfterFunc(s.expiryTime.Load().Sub(wallclock.Now()), func() { s.cancel(errStreamExpired) }).Stop()
	s.send(newStandbyStatus(false, false))
	message, err := s.receiveMessage()
	for err == nil && message.AdmissionRequest != nil {
		message, err = s.answerAdmissionRequest(message.AdmissionRequest)
	}
	r.removeStandby(s)
	s.requestHeartbeat()
	return message, err
}

func newStandbyStatus(isAdmitted, isStreamStalled bool) *protocol.ReplicaMessage {
	return &protocol.ReplicaMessage{
		StandbyStatus: &protocol.StandbyStatus{AcceptsAdmissionRequest: true, IsAdmitted: isAdmitted, IsStreamStalled: isStreamStalled},
	}
}

// answerAdmissionRequest returns the standby's next message, which ends the wait for an admission.
func (s *session) answerAdmissionRequest(request *protocol.AdmissionRequest) (*protocol.SwitchMessage, error) {
	var answering sync.WaitGroup
	defer answering.Wait()
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	answering.Go(func() {
		reportDeferral := func() error {
			s.send(newStandbyStatus(false, false))
			return nil
		}
		if s.accepted.WaitUntilPreferable(ctx, request, reportDeferral) == nil {
			s.send(newStandbyStatus(true, false))
		}
	})
	return s.receiveMessage()
}

func (r *Reconciler) addStandby(s *session) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isStopping.Load() {
		return errStopping
	}
	if previous := r.standbys[s.host.ID]; previous != nil {
		previous.cancel(errReplaced)
	}
	r.standbys[s.host.ID] = s
	r.metrics.standbys.Set(float64(len(r.standbys)))
	return nil
}

func (r *Reconciler) removeStandby(s *session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.standbys[s.host.ID] == s {
		delete(r.standbys, s.host.ID)
		r.metrics.standbys.Set(float64(len(r.standbys)))
	}
}

func (r *Reconciler) closeStandbys() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, s := range r.standbys {
		s.cancel(errStopping)
	}
}

func (r *Reconciler) listStandbyHosts() []uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Keys(r.standbys))
}

// reportStalledStreams judges the other replicas as of the last contact with a majority. So a replica that was itself
// paused or isolated accuses no other. One that lags has nothing better to offer.
func (r *Reconciler) reportStalledStreams() {
	contactTime := r.config.Source.GetQuorumContactTime()
	r.peerOverdueDuration.Store(int64(r.config.Tracker.GetOverdueDuration(contactTime)))
	if r.hasLagged() {
		r.storm.recordStalledHosts(0, 1)
		return
	}
	contactTime = contactTime.Add(-r.getStallDelay())
	hostIDs := r.config.Tracker.ListStalledHosts(contactTime)
	r.storm.recordStalledHosts(len(hostIDs), len(r.config.Tracker.ListLoads(contactTime)))
	hostIDs = append(hostIDs, r.config.Tracker.ListUnreportedHosts(contactTime, r.listStandbyHosts)...)
	var standbys []*session
	now := time.Now()
	r.mutex.Lock()
	for _, hostID := range hostIDs {
		if s := r.standbys[hostID]; s != nil && now.Sub(s.stallReportTime) >= stallReportInterval {
			s.stallReportTime = now
			standbys = append(standbys, s)
		}
	}
	r.mutex.Unlock()
	broadcastMessage(standbys, newStandbyStatus(true, true))
}
