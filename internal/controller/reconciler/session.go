package reconciler

import (
	"context"
	"crypto/tls"
	"errors"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/platform/tcp"
	"norvale.example/fabric/internal/wire/framing"
	"norvale.example/fabric/internal/wire/pki"
	"norvale.example/fabric/internal/wire/protocol"
)

const (
	// responseTimeout bounds the wait for a handshake and a Hello, and the time without progress of any later exchange.
	responseTimeout = 30 * time.Second
	// maxTextLength bounds the text from a switch that the replicas keep.
	maxTextLength = 256
	// A frame of at most maxUnbatchedSize bytes is one TLS record.
	maxUnbatchedSize = 1 << 10
	// acknowledgmentFieldNumber is that of SwitchMessage.acknowledgment.
	acknowledgmentFieldNumber = 3
)

// A session is the replica's end of one switch stream.
type session struct {
	reconciler              *Reconciler
	shard                   *shard // Of the host.
	ctx                     context.Context
	cancel                  context.CancelCauseFunc
	socket                  *queuedConnection
	connection              *tls.Conn
	writeMutex              sync.Mutex
	hasSuccessor            bool // writeMutex guards it.
	reader                  *framing.Reader
	loopErr                 error // Why receiveAcknowledgments has ended the stream.
	host                    pki.Identity
	tunnelAddress           netip.AddrPort // The connection's source IP and the port in the Hello.
	featureLevel            uint32
	softwareVersion         string
	processID               uint64
	installationID          uint64
	helloVersion            uint64
	hasPrivilegedTunnelPort bool
	isCopy                  bool // Its acknowledgments never count.
	isDiverged              bool
	acceptTime              time.Time
	timerJitter             time.Duration // Spreads the empty deltas of sessions that one change synchronized.

	connectionState

	// Since Reconciler.startTime: when a heartbeat is due, the confirmation last reported, and when the socket last took a chunk.
	heartbeatOffset, lastConfirmedOffset, lastChunkOffset atomic.Int64

	isRenewing, isProbing, isRejected, isRedirected atomic.Bool
	diagnostics                                     diagnosticTable
	expiryTime                                      atomic.Pointer[time.Time]   // Of the handshake's certificate, or of the last one that this stream renewed.
	stopRetirementHook                              atomic.Pointer[func() bool] // Of the same certificate.

	sentReplicaList  atomic.Pointer[protocol.ReplicaList]
	replicaListMutex sync.Mutex // Keeps an older list from being sent after a newer one.

	// The remaining fields are guarded by shard.mutex.
	schedulerState
	streamStatus
	checkTick                int64     // Of the session's valid entry in the timer wheel, or 0.
	isHeld                   bool      // The session gets probes instead of deltas.
	isSynchronized           bool      // The resync was acknowledged.
	pendingWriteTime         time.Time // When the switch last reported that it waits for its disk.
	sentVersion              uint64
	sentTime                 time.Time // Of the last delta or probe. Zero until the session is admitted.
	replyTime                time.Time // Of the admission, or of the last answer to a delta or probe.
	contactVersion           uint64    // See enforcement.Stream.
	isUnverified             bool      // See enforcement.Stream.
	acknowledgedVersion      uint64    // Of the last acknowledgment that counts once the stream is verified.
	isAwaitingAcknowledgment bool
	stallReportTime          time.Time // When a standby was last told that its host's stream is stalled.
	tunnelMTU                uint32
	unreachableAddresses     []string        // Immutable.
	hello                    *protocol.Hello // Retained only for a forgotten machine.
}

func (s *session) getMachine() intent.Machine {
	return intent.Machine{HostID: s.host.ID, TunnelAddress: s.tunnelAddress}
}

// serve runs the stream until it fails.
func (s *session) serve(hello *protocol.Hello) error {
	if err := s.synchronize(hello); err != nil {
		return err
	}
	// The shard's loop takes the acknowledgments. Other messages can block or be large, so this goroutine takes those.
	for socket := s.socket.Conn.(tcp.ServedConn); ; {
		if socket.ServeReads(s.shard.loop, s.receiveAcknowledgments); s.loopErr != nil {
			return s.loopErr
		}
		message, err := s.receiveMessage()
		if err == nil {
			err = s.handleMessage(message)
		}
		if err != nil {
			return err
		}
		s.shard.scheduler.signalSender()
	}
}

// receiveAcknowledgments is the session's tcp.ReadHandler.
func (s *session) receiveAcknowledgments() (isContinued bool) {
	buffer := messageBuffers.Get().(*messageBuffer)
	defer messageBuffers.Put(buffer)
	for s.loopErr == nil {
		frame, err := s.reader.ReadFrame()
		if errors.Is(err, tcp.ErrWouldBlock) {
			return true
		}
		if err == nil && !isSmallAcknowledgment(frame) {
			s.reader.UnreadFrame(frame)
			return false
		}
		if s.loopErr = err; err == nil {
			s.reconciler.metrics.receivedMessages.Inc()
			if s.loopErr = buffer.decodeFrame(frame); s.loopErr == nil {
				s.loopErr = s.handleMessage(&buffer.message)
			}
		}
	}
	return false
}

func (s *session) handleMessage(message *protocol.SwitchMessage) error {
	switch {
	case message.Acknowledgment != nil:
		if s.endTransfer != nil {
			s.endTransfer()
			s.endTransfer = nil
		}
		return s.shard.handleAcknowledgment(s, message.Acknowledgment)
	case message.PendingWrite != nil:
		s.shard.handlePendingWrite(s, message.PendingWrite)
	case message.DiagnosticResponse != nil:
		s.handleDiagnosticResponse(message.DiagnosticResponse)
	case message.CertificateRequest != nil:
		if s.isRenewing.CompareAndSwap(false, true) {
			go s.renewCertificate(message.CertificateRequest)
		}
	case message.GrantRequest != nil:
		return s.answerGrantRequest(message.GrantRequest)
	case message.GranteeCheck != nil:
		s.answerGranteeCheck(message.GranteeCheck)
	case message.Standby != nil && s.isRedirected.Load():
		return errDemoted
	case message.AdmissionRequest != nil: // The Hello has overtaken it.
	case message.SizeVT() == 0:
		s.requestHeartbeat()
	default:
		return errors.New("expected an acknowledgment, a pending write, a diagnostic response or a request")
	}
	return nil
}

func (s *session) sendDisconnect(cause error) {
	logger := s.reconciler.config.Logger
	disconnect := &protocol.Disconnect{Reason: cause.Error()}
	if isRejection(cause) || errors.Is(cause, errNotRegistered) {
		logger.Warn("switch stream refused", "host", s.host.Name, "error", cause)
	} else {
		logger.Debug("switch stream ended", "host", s.host.Name, "error", cause)
	}
	s.send(&protocol.ReplicaMessage{Disconnect: disconnect})
}

// A messageBuffer takes an acknowledgment without an allocation.
type messageBuffer struct {
	message        protocol.SwitchMessage
	acknowledgment protocol.Acknowledgment
}

var messageBuffers = sync.Pool{New: func() any { return new(messageBuffer) }}

// isSmallAcknowledgment takes an encoded SwitchMessage.
func isSmallAcknowledgment(frame []byte) bool {
	number, _, _ := protowire.ConsumeTag(frame)
	return number == acknowledgmentFieldNumber && len(frame) <= maxUnbatchedSize
}

func (b *messageBuffer) decodeFrame(frame []byte) error {
	b.acknowledgment, b.message = protocol.Acknowledgment{}, protocol.SwitchMessage{}
	if isSmallAcknowledgment(frame) {
		b.message.Acknowledgment = &b.acknowledgment
	}
	return b.message.UnmarshalVT(frame)
}

func (s *session) receiveMessage() (*protocol.SwitchMessage, error) {
	message := new(protocol.SwitchMessage)
	frame, err := s.reader.ReadFrame()
	if err != nil {
		return message, err
	}
	s.reconciler.metrics.receivedMessages.Inc()
	defer s.reader.ReleaseFrame() // Thousands of Hellos can wait for seconds.
	return message, message.UnmarshalVT(frame)
}

// send writes a message without blocking. It is safe for concurrent use. An error ends the session.
func (s *session) send(message *protocol.ReplicaMessage) { s.sendFromBuffer(nil, message) }

// sendFromBuffer is send with a reusable encoding buffer, which it returns.
func (s *session) sendFromBuffer(buffer []byte, message *protocol.ReplicaMessage) []byte {
	s.stampLiveness(message)
	s.reconciler.metrics.sentMessages.Inc()
	buffer, err := framing.AppendMessage(buffer[:0], message)
	if err == nil {
		err = s.writeFrame(buffer)
	}
	if err != nil {
		s.cancel(err)
	}
	if message.Delta != nil || message.UpdateChunk != nil || message.EntryHashRequest != nil {
		s.socket.awaitWrittenBytes()
	}
	return buffer
}

func (s *session) writeFrame(frame []byte) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.hasSuccessor {
		return errDemoted
	}
	if len(frame) <= maxUnbatchedSize {
		_, err := s.connection.Write(frame)
		return err
	}
	s.socket.beginBatch()
	_, err := s.connection.Write(frame)
	return errors.Join(err, s.socket.endBatch())
}

func broadcastMessage(sessions []*session, message *protocol.ReplicaMessage) {
	var frame []byte
	for _, s := range sessions {
		frame = s.sendFromBuffer(frame, message)
	}
}

func sanitizeText(text string) string {
	return strings.ToValidUTF8(strings.Clone(text[:min(len(text), maxTextLength)]), "?")
}
