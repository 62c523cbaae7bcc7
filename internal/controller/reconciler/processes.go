package reconciler

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/protocol"
)

// This file detects clones: two processes with one host's certificate and tunnel address. Replies from processes A, B
// and A, each requested after the previous one arrived, prove that B ran during A's lifetime. No restart can produce
// that sequence, however its messages are delayed. A Hello is the reply to the replica's part of the TLS handshake.

const (
	// A host is watched, and so checked at processCheckInterval, after its Hello, after its stream has failed, and while another
	// replica has its stream too. All hosts are checked at every fullCheckPeriod-th time.
	processCheckInterval = 250 * time.Millisecond
	fullCheckPeriod      = 4
	probeTimeout         = time.Second
	// maxProcessCount is the number of consecutive processes that a history remembers.
	maxProcessCount = 8
	// A probe through another replica costs both a TLS handshake. When reports are late, every switch that has moved seems to
	// need one, and without a limit the probes would delay the reports further (journal/relay-overload.md).
	maxRemoteProbeRate  = 25
	maxRemoteProbeBurst = 50
)

// remoteProbeLimiters has one limiter for each kind of clone, so that false alarms of one delay no detection of the other.
type remoteProbeLimiters struct{ process, memory *rate.Limiter }

func newRemoteProbeLimiters() remoteProbeLimiters {
	return remoteProbeLimiters{rate.NewLimiter(maxRemoteProbeRate, maxRemoteProbeBurst), rate.NewLimiter(maxRemoteProbeRate, maxRemoteProbeBurst)}
}

// A processHistory holds what this replica has seen of one machine's switch processes. Its shard's mutex guards it.
type processHistory struct {
	tunnelAddress netip.AddrPort
	processIDs    []uint64  // In the order of their counted replies.
	arrivalTime   time.Time // Of the last counted reply.
	// openProcessID is the process whose stream to this replica is open, or ended without that process closing it.
	openProcessID uint64
	memoryCloneState
}

// addReply records a reply that was requested at requestTime. It reports whether that proves a clone.
func (h *processHistory) addReply(processID uint64, requestTime, arrivalTime time.Time) (isDuplicate bool) {
	index := slices.Index(h.processIDs, processID)
	if processID == 0 || requestTime.Before(h.arrivalTime) || index >= 0 && index == len(h.processIDs)-1 {
		return false
	}
	h.arrivalTime = arrivalTime
	if index >= 0 {
		h.processIDs = []uint64{processID}
		return true
	}
	h.processIDs = append(h.processIDs[max(0, len(h.processIDs)+1-maxProcessCount):], processID)
	return false
}

// recordProcess adds the Hello of an attached session to its machine's history.
func (r *Reconciler) recordProcess(s *session) {
	d := s.shard
	d.mutex.Lock()
	if d.attached[s.host.ID] != s {
		d.mutex.Unlock()
		return
	}
	history := d.processes[s.host.ID]
	if history == nil || history.tunnelAddress != s.tunnelAddress {
		history = &processHistory{tunnelAddress: s.tunnelAddress}
		d.processes[s.host.ID] = history
	}
	isTakeover := history.openProcessID != 0 && history.openProcessID != s.processID
	history.hasReplacedOwnStream = history.openProcessID == s.processID
	history.openProcessID, d.watchedHostIDs[s.host.ID] = s.processID, struct{}{}
	d.mutex.Unlock()
	if isTakeover {
		r.config.Source.ReportTakeover(s.host.ID, s.processID)
	}
	r.recordReply(s, s.processID, s.acceptTime)
}

// recordReply adds a reply from any process with the identity of s.
func (r *Reconciler) recordReply(s *session, processID uint64, requestTime time.Time) {
	d := s.shard
	d.mutex.Lock()
	history := d.processes[s.host.ID]
	isDuplicate := history != nil && history.tunnelAddress == s.tunnelAddress && history.addReply(processID, requestTime, time.Now())
	d.mutex.Unlock()
	if isDuplicate {
		s.logDuplicateEvidence("two processes replied alternately", "response_process_id", processID)
		r.config.Source.ReportMachineFault(s.newMachineFault(intent.ReasonDuplicate, 0))
	}
}

// reportCopy commits a machine fault if s runs from copied credentials, or from another installation than a process that never closed
// its stream. The original may be cut off and still forward, so s must not acknowledge first. A later enrollment refutes the machine fault.
func (s *session) reportCopy() error {
	config, fault := s.reconciler.config, s.newMachineFault(intent.ReasonDuplicate, 0)
	unclosed := s.findOtherInstallation()
	if s.isCopy {
		if err := config.Source.WaitCurrent(s.ctx); err != nil { // An enrollment that a stale state lacks would refute the machine fault.
			return err
		}
	} else if unclosed == nil {
		return nil
	}
	var enrolledVersion uint64
	if err := config.Source.ReadHost(s.host.ID, func(target Target) error {
		fault.Version, enrolledVersion = target.Version, target.EnrolledVersion
		return nil
	}); err != nil {
		return err
	}
	evidence := "the credentials directory is a copy"
	if !s.isCopy { // attachSession admits no contactVersion of 0, which CommitMachineFaults would replace with the latest version.
		fault.Version, evidence = unclosed.ContactVersion, "another installation has an unclosed stream"
	}
	if err := s.checkProcessRuns(); err != nil { // The Hello may have been delayed since before a reinstallation.
		return err
	}
	if fault.Version >= enrolledVersion {
		s.logDuplicateEvidence(evidence, "enrolled_version", enrolledVersion, "other_process_id", unclosed.GetProcessId(),
			"other_installation_id", unclosed.GetInstallationId(), "other_contact_version", unclosed.GetContactVersion())
	}
	return config.Source.CommitMachineFaults(s.ctx, fault)
}

func (s *session) logDuplicateEvidence(evidence string, attributes ...any) {
	s.reconciler.config.Logger.With("host", s.host.Name, "evidence", evidence, "process_id", s.processID,
		"installation_id", s.installationID, "hello_version", s.helloVersion).Warn("evidence of a duplicate host", attributes...)
}

// findOtherInstallation returns the machine's unclosed stream if it is of another installation than s, or else nil.
func (s *session) findOtherInstallation() *enforcement.Stream {
	unclosed := s.reconciler.config.Tracker.GetUnclosedStream(s.host.ID)
	differs := s.installationID != 0 && unclosed.GetInstallationId() != 0 && unclosed.InstallationId != s.installationID
	if !differs || unclosed.TunnelAddress != s.tunnelAddress.String() { // A machine at another address has machine faults of its own.
		return nil
	}
	return unclosed
}

// verifyInstallation completes an admission that preceded the other replicas' reports. The caller holds d.mutex.
func (d *shard) verifyInstallation(s *session) {
	isDuplicate := slices.ContainsFunc(d.faults[s.host.ID], func(v intent.MachineFault) bool { return v.Reason == intent.ReasonDuplicate })
	if !isDuplicate && s.findOtherInstallation() != nil { // reportCopy judges its next Hello.
		d.closeSession(s, fmt.Errorf("%w: another installation of the host has an unclosed stream", errResyncRequired))
		return
	}
	s.isUnverified = false
	if s.state != enforcement.StreamState_DISCONNECTED { // That state would end a rejection.
		d.reportStatus(s, s.streamStatus)
	}
	if len(d.faults[s.host.ID]) > 0 { // The replica may have lacked the machine fault at the acknowledgment.
		s.acknowledgedVersion = 0
	}
	d.reconciler.config.Tracker.RecordAcknowledgment(s.host.ID, s.acknowledgedVersion)
}

// checkProcessRuns probes a session that is not yet admitted. It skips heartbeat requests, which can be as old as the Hello.
func (s *session) checkProcessRuns() error {
	defer time.AfterFunc(responseTimeout, func() { s.cancel(context.DeadlineExceeded) }).Stop()
	s.send(newProbe())
	for {
		if message, err := s.receiveMessage(); err != nil || message.DiagnosticResponse != nil {
			return err
		}
		s.requestHeartbeat()
	}
}

// recordStreamEnd forgets the process of an attached session if it ended the stream, or was told to. A TCP
// reset does not count: a clone that has taken over the address sends one. The caller holds d.mutex.
func (d *shard) recordStreamEnd(s *session, cause error) (isDeliberate bool) {
	deliberateCauses := []error{io.EOF, io.ErrUnexpectedEOF, syscall.EPIPE, errDemoted}
	if s.state != enforcement.StreamState_UNRESPONSIVE {
		deliberateCauses = append(deliberateCauses, errIncompatible, errResyncRequired, errStopping)
	}
	isDeliberate = slices.ContainsFunc(deliberateCauses, func(target error) bool { return errors.Is(cause, target) })
	if history := d.processes[s.host.ID]; history != nil && isDeliberate {
		history.openProcessID = 0
	}
	d.watchedHostIDs[s.host.ID] = struct{}{}
	return isDeliberate
}

// runProcessChecks compares the processes that this replica has seen with the streams of the other replicas.
func (r *Reconciler) runProcessChecks(ctx context.Context) {
	var probes sync.WaitGroup
	defer probes.Wait()
	var hostIDs []uint64
	for ticks, count := time.Tick(processCheckInterval), 1; ; count++ {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		hostIDs = hostIDs[:0]
		for d := range r.lockEachShard() {
			hostIDs = d.takeHostsToCheck(hostIDs, count%fullCheckPeriod == 0)
		}
		// Each host has the same chance of a limited probe.
		rand.Shuffle(len(hostIDs), func(i, j int) { hostIDs[i], hostIDs[j] = hostIDs[j], hostIDs[i] })
		for _, hostID := range hostIDs {
			r.checkProcesses(hostID, &probes)
		}
	}
}

// takeHostsToCheck appends the watched hosts, or all hosts, whose process may still run. It ends the watch of those
// that have a session.
func (d *shard) takeHostsToCheck(hostIDs []uint64, includesAll bool) []uint64 {
	candidates := maps.Keys(d.watchedHostIDs)
	if includesAll {
		candidates = maps.Keys(d.processes)
	}
	isOpen := func(hostID uint64) bool { return d.processes[hostID] != nil && d.processes[hostID].openProcessID != 0 }
	for hostID := range candidates {
		if isOpen(hostID) && len(d.faults[hostID]) == 0 {
			hostIDs = append(hostIDs, hostID)
		}
	}
	maps.DeleteFunc(d.watchedHostIDs, func(hostID uint64, _ struct{}) bool { return !isOpen(hostID) || d.attached[hostID] != nil })
	return hostIDs
}

func (r *Reconciler) checkProcesses(hostID uint64, probes *sync.WaitGroup) {
	streams := r.config.Tracker.ListStreams(hostID)
	if s, replicaNames := r.selectMemoryCloneProbe(hostID, streams); s != nil {
		probes.Go(func() { r.probeSequenceNumbers(s, replicaNames) })
	}
	for replicaName, stream := range streams {
		if replicaName == enforcement.LocalReplica || !stream.IsConnected() {
			continue
		}
		if s := r.compareProcess(stream); s != nil && s.isProbing.CompareAndSwap(false, true) {
			probes.Go(func() { r.probeProcesses(s, replicaName, stream.ProcessId) })
		}
	}
}

// compareProcess handles another replica's stream. It returns the local session, if that has another process.
func (r *Reconciler) compareProcess(remote *enforcement.Stream) *session {
	d := r.getShard(remote.HostId)
	d.mutex.Lock()
	s, history := d.attached[remote.HostId], d.processes[remote.HostId]
	d.watchedHostIDs[remote.HostId] = struct{}{}
	differs := history != nil && history.openProcessID != 0 && history.openProcessID != remote.ProcessId
	if history != nil && s == nil {
		history.openProcessID = 0
	}
	d.mutex.Unlock()
	if !differs {
		return nil
	}
	if s == nil {
		r.config.Source.ReportTakeover(remote.HostId, remote.ProcessId)
	}
	return s
}

// probeProcesses requests a reply from the process of s, from the one at another replica, and from the first again.
func (r *Reconciler) probeProcesses(s *session, replicaName string, remoteProcessID uint64) {
	defer s.isProbing.Store(false)
	for index, name := range []string{enforcement.LocalReplica, replicaName, enforcement.LocalReplica} {
		if name != enforcement.LocalReplica && !r.remoteProbes.process.Allow() {
			return
		}
		requestTime := time.Now()
		response, err := s.queryProcess(name)
		if index == 0 && errors.Is(err, context.DeadlineExceeded) {
			r.config.Source.ReportTakeover(s.host.ID, remoteProcessID)
		}
		if err != nil {
			return
		}
		r.recordReply(s, response.ProcessId, requestTime)
	}
}

// queryProcess requests a reply from the process that has the identity of s and a stream to replicaName.
func (s *session) queryProcess(replicaName string) (*protocol.DiagnosticResponse, error) {
	ctx, cancel := context.WithTimeout(s.ctx, probeTimeout)
	defer cancel()
	request := newProbe().DiagnosticRequest
	if replicaName == enforcement.LocalReplica {
		return s.querySwitch(ctx, request)
	}
	// A lagging replica may still serve the machine at the host's former address, which is not a clone.
	request.TunnelAddress = s.tunnelAddress.String()
	return s.reconciler.config.Source.ForwardQuery(ctx, replicaName, s.host.ID, request)
}
