package reconciler

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/framing"
	"norvale.example/fabric/internal/wire/pki"
	"norvale.example/fabric/internal/wire/protocol"
)

const (
	// responseTimeout bounds the wait for a handshake and a Hello, and the time without progress of any later exchange.
	responseTimeout = 30 * time.Second
	// maxTextLength bounds the text from a switch that the replicas keep.
	maxTextLength = 256
)

// A session is the replica's end of one switch stream.
type session struct {
	reconciler              *Reconciler
	ctx                     context.Context
	cancel                  context.CancelCauseFunc
	socket                  *queuedConnection
	connection              *tls.Conn
	reader                  *framing.Reader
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
	acceptsChunks           bool
	acceptTime              time.Time
	renewalDelta            *protocol.Delta // The result of newRenewalDelta until it is sent. Only the session's goroutine uses it.
	timerJitter             time.Duration   // Spreads the empty deltas of sessions that one change synchronized.

	// Since processStart: when a heartbeat is due, the confirmation last reported, and when the socket last took a chunk.
	heartbeatOffset, lastConfirmedOffset, lastChunkOffset atomic.Int64

	isRenewing, isProbing, isRejected atomic.Bool
	diagnostics                       diagnosticTable
	expiryTime                        atomic.Pointer[time.Time] // Of the handshake's certificate, or of the last one that this stream renewed.

	sentReplicaList  atomic.Pointer[protocol.ReplicaList]
	replicaListMutex sync.Mutex // Keeps an older list from being sent after a newer one.

	// The remaining fields are guarded by Reconciler.mutex.
	schedulerState
	streamStatus
	isHeld                   bool     // The session gets probes instead of deltas.
	isSynchronized           bool     // The resync was acknowledged.
	queue                    [][]byte // Encoded updates after sentVersion, shared with other sessions.
	queueSize                int
	maxUpdateSize            int              // Of the queue.
	hasOverflowed            bool             // The queue was dropped, so no further delta may be sent.
	isTransferring           bool             // The delta in flight has chunks.
	pendingWriteTime         time.Time        // When the switch last reported that it waits for its disk.
	targetDigest             flowtable.Digest // Of the table after the queue.
	sentVersion              uint64
	sentTime                 time.Time // Of the last delta or probe. Zero until the session is admitted.
	replyTime                time.Time // Of the admission, or of the last answer to a delta or probe.
	contactVersion           uint64    // See enforcement.Stream.
	isUnverified             bool      // See enforcement.Stream.
	acknowledgedVersion      uint64    // Of the last acknowledgment that counts once the stream is verified.
	isAwaitingAcknowledgment bool
	stallReportTime          time.Time // When a standby was last told that its host's stream is stalled.
	tunnelMTU                uint32
	hello                    *protocol.Hello // Retained only for a forgotten machine.
}

func (s *session) getMachine() intent.Machine {
	return intent.Machine{HostID: s.host.ID, TunnelAddress: s.tunnelAddress}
}

func (r *Reconciler) serveConnection(ctx context.Context, tcp *net.TCPConn) {
	defer tcp.Close()
	s := &session{reconciler: r, timerJitter: rand.N(emptyDeltaJitter), acceptTime: time.Now()}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	defer s.cancel(nil)
	context.AfterFunc(s.ctx, func() { _ = tcp.SetReadDeadline(time.Now()) })

	hello, err := s.receiveHello(tcp)
	defer r.connections.Delete(s.socket)
	if err != nil {
		r.config.Logger.Debug("switch handshake failed", "address", tcp.RemoteAddr(), "error", err)
		return
	}
	err = s.serve(hello)
	if errors.Is(err, os.ErrDeadlineExceeded) { // The end of s.ctx has interrupted a read.
		err = cmp.Or(context.Cause(s.ctx), err)
	}
	r.mutex.Lock()
	r.closeSession(s, err)
	r.mutex.Unlock()
	if s.sentReplicaList.Load() != nil { // A removed replica can stop before its next announcement.
		s.sendReplicaList()
	}
	s.sendDisconnect(context.Cause(s.ctx))
	if r.config.Source.CheckSupersession() != nil { // The socket may hold a delta that the restore has discarded.
		s.socket.resetSocket()
	}
}

func (s *session) receiveHello(tcp *net.TCPConn) (*protocol.Hello, error) {
	timeout := time.AfterFunc(responseTimeout, func() { s.cancel(context.DeadlineExceeded) })
	defer timeout.Stop()
	connection, err := newQueuedConnection(tcp)
	if err != nil {
		return nil, err
	}
	s.socket = connection
	s.reconciler.connections.Store(connection, nil)
	if s.connection, err = s.reconciler.handshakes.acceptTLS(connection, s.reconciler.config.TLS); err != nil {
		return nil, err
	}
	if s.host, err = pki.GetPeerIdentity(s.connection.ConnectionState()); err != nil {
		return nil, err
	}
	if s.host.Role != pki.RoleHost {
		return nil, fmt.Errorf("certificate has role=%q, expected %q", s.host.Role, pki.RoleHost)
	}
	s.expiryTime.Store(new(s.connection.ConnectionState().PeerCertificates[0].NotAfter))
	s.reader = framing.NewReader(s.connection, protocol.MaxMessageSize)
	message, err := s.receiveMessage()
	if err == nil && message.Standby != nil {
		timeout.Stop()
		message, err = s.serveStandby()
	}
	if err != nil {
		return nil, err
	}
	hello := message.Hello
	if hello == nil {
		return nil, errors.New("the first message is not a Hello")
	}
	s.tunnelAddress = netip.AddrPortFrom(tcp.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap(), uint16(hello.TunnelPort))
	s.featureLevel, s.softwareVersion = hello.FeatureLevel, sanitizeText(hello.SoftwareVersion)
	s.processID, s.hasPrivilegedTunnelPort = hello.ProcessId, hello.HasPrivilegedTunnelPort
	s.acceptsChunks, s.installationID, s.helloVersion = hello.AcceptsChunks, hello.InstallationId, hello.Version
	s.isCopy = hello.IsCopy
	return hello, nil
}

// serve runs the stream until it fails.
func (s *session) serve(hello *protocol.Hello) error {
	if err := s.synchronize(hello); err != nil {
		return err
	}
	for {
		message, err := s.receiveMessage()
		if err == nil {
			err = s.handleMessage(message)
		}
		if err != nil {
			return err
		}
	}
}

func (s *session) handleMessage(message *protocol.SwitchMessage) error {
	switch {
	case message.Acknowledgment != nil:
		return s.reconciler.handleAcknowledgment(s, message.Acknowledgment)
	case message.PendingWrite != nil:
		s.reconciler.handlePendingWrite(s, message.PendingWrite)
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
	if redirect, isRedirect := errors.AsType[redirectError](cause); isRedirect {
		disconnect.RedirectAddress = redirect.address
	}
	if isRejection(cause) || errors.Is(cause, errNotRegistered) || errors.Is(cause, errQueueOverflow) {
		logger.Warn("switch stream refused", "host", s.host.Name, "error", cause)
	} else {
		logger.Debug("switch stream ended", "host", s.host.Name, "error", cause)
	}
	s.send(&protocol.ReplicaMessage{Disconnect: disconnect})
}

func (s *session) receiveMessage() (*protocol.SwitchMessage, error) {
	frame, err := s.reader.ReadFrame()
	if err != nil {
		return nil, err
	}
	s.reconciler.metrics.receivedMessages.Inc()
	message := new(protocol.SwitchMessage)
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
		_, err = s.connection.Write(buffer)
	}
	if err != nil {
		s.cancel(err)
	}
	if message.Delta != nil || message.UpdateChunk != nil || message.EntryHashRequest != nil {
		s.socket.awaitWrittenBytes()
	}
	return buffer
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
