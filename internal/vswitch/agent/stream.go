package agent

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"norvale.example/fabric/internal/platform/faultinject"
	"norvale.example/fabric/internal/wire/appliedreport"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/framing"
	"norvale.example/fabric/internal/wire/protocol"
)

var errTableChanged = errors.New("the table has changed since the replica learned its digests")

// A stream is one connection attempt to a replica and the exchange that follows it.
type stream struct {
	replica    *replica
	ctx        context.Context
	cancel     context.CancelCauseFunc
	connection Connection  // Set before the Hello. Safe for concurrent writes.
	isCopy     atomic.Bool // As in the Hello.
	// successor is the standby that has taken over the connection. The stream then neither reads nor writes.
	successor atomic.Pointer[stream]
	// writeMutex is held for reading during each write, so that the successor can wait for those in progress.
	writeMutex sync.RWMutex

	// The agent's mutex guards the remaining fields.
	renewal      *renewal         // The latest one sent on this stream, or nil.
	table        *flowtable.Table // The table that the replica knows.
	deadline     time.Time        // When the stream counts as silent.
	answerTime   time.Time        // Of the last message, or of the last step before the first.
	progressTime time.Time        // answerTime, or the later progress of a transfer.
	replicaID    string           // Empty until the deferral or the Hello.
	cause        string           // Why the switch has sent the Hello.
	assembler    deltaAssembler
	admissionState
	isConnected      bool // The dial has succeeded.
	hasMessage       bool // The replica has answered the Hello.
	isUploading      bool // The replica has requested entry hashes, and sent no difference yet.
	isHeld           bool
	isClusterLagging bool // As in the last message.
	isStale          bool
	isSynchronized   bool
	isRedirectTarget bool // The stream was opened by a redirect.
	isSuccessor      bool // Messages for its predecessor can precede the confirmation.
	isStandbyReady   bool // The replica has confirmed the stream as a standby.
}

func newStream(ctx context.Context, target *replica) *stream {
	ctx, cancel := context.WithCancelCause(ctx)
	return &stream{replica: target, ctx: ctx, cancel: cancel}
}

func (s *stream) recordAnswer(now time.Time) {
	s.answerTime, s.progressTime, s.deadline = now, now, now.Add(silenceTimeout)
}

func (s *stream) sendMessage(message *protocol.SwitchMessage) error {
	s.writeMutex.RLock()
	defer s.writeMutex.RUnlock()
	if s.successor.Load() != nil {
		return nil // The message is lost, as on a closed stream. An error would end the successor.
	}
	return framing.WriteMessage(s.connection, message)
}

// findLatest returns the stream that has the connection of s.
func (s *stream) findLatest() *stream {
	for next := s.successor.Load(); next != nil; next = s.successor.Load() {
		s = next
	}
	return s
}

func (a *Agent) runStream(s *stream, sendFirstMessage func(*stream) error) {
	err := a.exchangeMessages(s, sendFirstMessage)
	a.mutex.Lock()
	defer a.unlock()
	if s = s.findLatest(); s == a.replicas.standby {
		a.replicas.recordStandbyFailure(err)
		if s.isDeferred { // Its replica may have restarted, and then needs the commit proof again.
			a.replicas.scheduleAttempt(0)
		}
	}
	if s == a.replicas.redirect {
		a.replicas.closeRedirect()
	}
	if s == s.replica.slowAttempt {
		s.replica.cancelSlowAttempt(errSilent)
	}
	if s.ctx.Err() == nil {
		a.replicas.recordFailure(s, err)
	}
	cause := context.Cause(s.ctx)
	if networkErr, ok := errors.AsType[*net.OpError](cause); ok {
		cause = networkErr.Err // Without the ephemeral port, repeated failures are equal.
	}
	if !errors.Is(cause, context.Canceled) && !errors.Is(cause, errReplaced) && cause.Error() != s.replica.lastFailure {
		s.replica.lastFailure = cause.Error()
		a.config.Logger.Warn("controller stream ended", "replica", s.replica.address, "error", cause)
	}
}

func (a *Agent) exchangeMessages(s *stream, sendFirstMessage func(*stream) error) (err error) {
	if s.connection, err = a.config.Dial(s.ctx, s.replica.address); err != nil {
		return err
	}
	context.AfterFunc(s.ctx, func() { s.connection.Close() })
	a.mutex.Lock()
	a.replicas.recordConnection(s)
	a.unlock()
	if err := sendFirstMessage(s); err != nil {
		return err
	}
	reader := framing.NewReader(s.connection, protocol.MaxMessageSize)
	for {
		faultinject.WaitBeforeRead(s.ctx)
		frame, err := reader.ReadFrame()
		if err != nil {
			return err
		}
		if err := a.handleFrame(s.findLatest(), frame); err != nil {
			return err
		}
	}
}

func (a *Agent) handleFrame(s *stream, frame []byte) error {
	buffer := messageBuffers.Get().(*messageBuffer)
	defer buffer.release()
	message, err := buffer.decodeFrame(frame)
	if err != nil {
		return fmt.Errorf("decode replica message: %w", err)
	}
	if message.Delta != nil && message.GetRemainingFreshness() <= 0 {
		a.waitForPendingHello(s)
	}
	reply, err := a.handleMessage(s, message)
	if reply != nil {
		err = errors.Join(err, s.sendMessage(reply))
	}
	return err
}

func (a *Agent) beginStream(s *stream) error {
	a.updateReplicas(s, a.replicas.recordProgress)
	if err := a.completeHandshake(s, false); err != nil {
		return err
	}
	return a.sendHello(s)
}

func (a *Agent) sendHello(s *stream) error {
	replicaID := s.connection.GetReplicaID()
	a.updateReplicas(s, func(*stream) { a.replicas.recordHello(s, replicaID) })
	if err := s.ctx.Err(); err != nil {
		return err
	}
	a.mutex.Lock()
	s.table = a.state.Table
	hello := protocol.NewHello(s.table)
	hello.CommitProof, hello.DigestMismatch = a.state.CommitProof, a.isRebuilt
	s.cause = a.replicas.describeCause(s)
	hello.PreviousAddress = a.replicas.synchronizedAddress
	if s.renewal = a.helloRenewal; s.renewal != nil {
		hello.CertificateRequest = s.renewal.request
	}
	a.mutex.Unlock()
	hello.SoftwareVersion, hello.TunnelPort = a.config.SoftwareVersion, uint32(a.config.TunnelPort)
	hello.ProcessId, hello.HasPrivilegedTunnelPort = a.processID, a.config.HasPrivilegedTunnelPort
	hello.IsCopy = a.config.IsCopy != nil && a.config.IsCopy(s.ctx)
	s.isCopy.Store(hello.IsCopy)
	if a.config.GetInstallationID != nil {
		hello.InstallationId = a.config.GetInstallationID()
	}
	return s.sendMessage(&protocol.SwitchMessage{Hello: hello})
}

// updateReplicas calls record under the mutex, unless s is idle or has been closed.
func (a *Agent) updateReplicas(s *stream, record func(*stream)) {
	a.mutex.Lock()
	defer a.unlock()
	if s.ctx.Err() == nil && !a.replicas.isIdleConnection(s) {
		record(s)
	}
}

// handleMessage returns the reply, if any. An error ends the stream after the reply is sent.
func (a *Agent) handleMessage(s *stream, message *protocol.ReplicaMessage) (*protocol.SwitchMessage, error) {
	a.counters[counterReceivedMessages].Add(1)
	a.mutex.Lock()
	defer a.unlock()
	if err := s.ctx.Err(); err != nil {
		return nil, err
	}
	if s.successor.Load() != nil || s.isSuccessor && !s.isStandbyReady && message.StandbyStatus == nil {
		return nil, nil
	}
	if message.StandbyStatus != nil || s.table == nil {
		return nil, a.handleStandbyStatus(s, message)
	}
	if disconnect := message.Disconnect; disconnect != nil {
		if !s.isSynchronized {
			a.refusalTime = time.Now()
		}
		return nil, fmt.Errorf("replica closed the stream: %s", disconnect.Reason)
	}
	if message.Delta != nil {
		a.status.setWaitingStream(s)
	}
	// Freshness counts from the end of processing, so that a slow disk is not taken for a silent replica.
	defer a.replicas.recordMessage(s, message)
	if message.Outdated != nil {
		a.discardOutdatedTable(s, message.Outdated)
	}
	if s.table != a.state.Table {
		s.isSynchronized = false
		if message.GetRemainingFreshness() > 0 {
			a.replicas.preferred = s.replica
			return nil, errTableChanged
		}
		// Redialing a stale replica would repeat for every delta of another stale one.
		if message.Delta != nil || message.EntryHashRequest != nil {
			return nil, nil
		}
	}
	return a.dispatchMessage(s, message)
}

func (a *Agent) dispatchMessage(s *stream, message *protocol.ReplicaMessage) (*protocol.SwitchMessage, error) {
	if len(message.UpdateChunk) > 0 {
		s.assembler.addChunk(s.table, message.UpdateChunk, a.config.Store.NeedsDeltas())
	}
	if list := message.ReplicaList; list != nil {
		a.replicas.setStandbyDelay(time.Duration(list.StandbyDelayMilliseconds) * time.Millisecond)
	}
	switch {
	case message.Delta != nil:
		return a.handleDelta(s, message.Delta, message.GetRemainingFreshness() > 0)
	case len(message.UpdateChunk) > 0:
		if s.assembler.isProgressReportDue(time.Now()) {
			return new(protocol.SwitchMessage), nil // A proxy hides the download's progress from the replica.
		}
	case message.Hold != nil:
		s.isHeld = true
		a.config.Logger.Warn("the replica sends no deltas; keeping the table", "replica", s.replica.address, "reason", message.Hold.Reason)
	case message.EntryHashRequest != nil:
		hashes, err := protocol.NewEntryHashes(s.table, message.EntryHashRequest)
		if err != nil {
			return nil, err
		}
		// The heartbeats must be read during the upload. A write error reaches the stream's reader too.
		s.isUploading = true
		a.goroutines.Go(func() { _ = s.sendMessage(&protocol.SwitchMessage{EntryHashes: hashes}) })
	case message.ReplicaList != nil && a.config.UseStaticReplicas:
		a.replicas.memberCount = len(message.ReplicaList.Addresses)
		a.replicas.setFallbacks(message.ReplicaList.FallbackAddresses)
	case len(message.ReplicaList.GetAddresses()) > 0:
		a.replicas.setMembers(message.ReplicaList.Addresses)
		a.replicas.setFallbacks(message.ReplicaList.FallbackAddresses)
		a.config.SaveReplicaAddresses(message.ReplicaList.Addresses, message.ReplicaList.FallbackAddresses)
	case message.PreferredAddress != "" && (!a.config.UseStaticReplicas || a.replicas.findReplica(message.PreferredAddress) != nil):
		a.replicas.startRedirect(message.PreferredAddress)
		a.replicas.mayDemote = message.FeatureLevel >= demotionLevel
	case message.DiagnosticRequest != nil:
		request, table, commitProof := message.DiagnosticRequest, a.state.Table, a.state.CommitProof
		a.goroutines.Go(func() {
			if s.isCopy.Load() && !a.config.IsCopy(s.ctx) { // An answer would confirm the Hello after the enrollment.
				a.Reconnect()
				return
			}
			reply := &protocol.SwitchMessage{DiagnosticResponse: a.answerDiagnosticRequest(table, commitProof, request)}
			if size := reply.SizeVT(); size > protocol.MaxMessageSize { // The replica would close the stream.
				reply.DiagnosticResponse = &protocol.DiagnosticResponse{
					Id: request.Id, Error: fmt.Sprintf("response has size=%d, expected at most %d", size, protocol.MaxMessageSize),
				}
			}
			_ = s.sendMessage(reply) // A write error reaches the stream's reader too.
		})
	case message.GrantResponse != nil:
		a.config.HandleGrant(message.GrantResponse.PortId, message.GrantResponse.Grant)
	case message.GranteeConfirmation != nil:
		a.handleGranteeConfirmation(message.GranteeConfirmation)
	case message.CertificateResponse != nil && s.renewal != nil:
		select {
		case s.renewal.responses <- message.CertificateResponse:
		default:
		}
	}
	return nil, nil
}

func (a *Agent) handleDelta(s *stream, delta *protocol.Delta, isFresh bool) (*protocol.SwitchMessage, error) {
	event := appliedreport.Applied
	if !s.isSynchronized {
		event = appliedreport.Synchronized
		if a.config.OnResync != nil {
			a.config.OnResync(s.replica.address)
		}
	}
	updateSize := s.assembler.size + len(delta.Updates)
	reply := &protocol.SwitchMessage{Acknowledgment: a.applyDelta(&s.assembler, delta, event)}
	if rejection := reply.Acknowledgment.Rejection; rejection != "" {
		return reply, fmt.Errorf("delta rejected: %s", rejection)
	}
	s.table, s.isUploading, a.replicas.extendedHedgeDelay = a.state.Table, false, 0
	a.isConfirmed = a.isConfirmed || isFresh
	if isFresh {
		s.replica.backoff.Reset()
	}
	if !s.isSynchronized {
		s.isSynchronized, s.replica.lastFailure, a.replicas.synchronizedAddress = true, "", s.replica.address
		a.replicas.recordResync(s)
		a.counters[counterResyncs].Add(1)
		a.config.Logger.Info("synchronized", "replica", s.replica.address, "version", delta.Version, "update_bytes", updateSize,
			"cause", s.cause)
	}
	return reply, nil
}
