package reconciler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"time"

	"norvale.example/fabric/internal/controller/acceptor"
	"norvale.example/fabric/internal/wire/framing"
	"norvale.example/fabric/internal/wire/pki"
	"norvale.example/fabric/internal/wire/protocol"
)

// connectionState is the part of a session that concerns its admission.
type connectionState struct {
	accepted *acceptor.Connection
	// previousAddress is that field of the Hello.
	previousAddress string
	// endTransfer follows the acknowledgment of the resync. It is nil unless that is in flight.
	endTransfer func()
	helloTime   time.Time
}

func newAcceptor(r *Reconciler) *acceptor.Acceptor {
	config := r.config
	return acceptor.New(acceptor.Config{
		Replica: admissionJudge{r}, TLS: pki.WithoutExpiryCheck(config.TLS), Process: config.Process,
		Registerer: config.Registerer, Logger: config.Logger,
	})
}

// acceptConnections returns once ctx and all connections have ended. It closes listener.
func (r *Reconciler) acceptConnections(ctx context.Context, listener net.Listener) {
	r.acceptor.Serve(ctx, listener, func(accepted *acceptor.Connection) {
		if !r.isStopping.Load() {
			r.serveConnection(ctx, accepted)
		}
	})
}

func (r *Reconciler) serveConnection(ctx context.Context, accepted *acceptor.Connection) {
	s := &session{reconciler: r, acceptTime: time.Now()}
	s.accepted, s.socket = accepted, newQueuedConnection(accepted.Conn)
	r.connections.Store(s.socket, nil)
	defer r.connections.Delete(s.socket)
	for s.runSession(ctx) {
		s = s.newSuccessor()
	}
}

// runSession reports whether the switch has demoted the stream to a standby.
func (s *session) runSession(ctx context.Context) (isDemoted bool) {
	r := s.reconciler
	s.timerJitter = rand.N(emptyDeltaJitter)
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	defer s.replaceRetirementHook(nil)
	defer s.cancel(nil)
	keepReadable := context.AfterFunc(s.ctx, func() { _ = s.accepted.SetReadDeadline(time.Now()) })
	hello, err := s.receiveHello()
	if err != nil {
		r.config.Logger.Debug("switch handshake failed", "address", s.accepted.RemoteAddr(), "error", err)
		return false
	}
	err = s.serve(hello)
	if errors.Is(err, os.ErrDeadlineExceeded) { // The end of s.ctx has interrupted a read.
		err = cmp.Or(context.Cause(s.ctx), err)
	}
	isDemoted = errors.Is(err, errDemoted) && keepReadable()
	if s.closeStream(err); isDemoted && r.config.Source.CheckSupersession() == nil {
		return true
	}
	if s.sentReplicaList.Load() != nil { // A removed replica can stop before its next announcement.
		s.sendReplicaList()
	}
	s.sendDisconnect(context.Cause(s.ctx))
	if r.config.Source.CheckSupersession() != nil { // The socket may hold a delta that the restore has discarded.
		s.socket.resetSocket()
	}
	return false
}

// completeHandshake returns the first message.
func (s *session) completeHandshake() (_ *protocol.SwitchMessage, err error) {
	defer time.AfterFunc(responseTimeout, func() { s.cancel(context.DeadlineExceeded) }).Stop()
	if s.connection, err = s.accepted.AcceptTLS(s.ctx, s.socket); err != nil {
		return nil, err
	}
	if s.host, err = pki.GetPeerIdentity(s.connection.ConnectionState()); err != nil {
		return nil, err
	}
	if s.host.Role != pki.RoleHost {
		return nil, fmt.Errorf("certificate has role=%q, expected %q", s.host.Role, pki.RoleHost)
	}
	s.shard = s.reconciler.getShard(s.host.ID)
	s.adoptCertificate(s.connection.ConnectionState().PeerCertificates[0])
	s.reader = framing.NewReader(s.connection, protocol.MaxMessageSize)
	return s.receiveMessage()
}

func (s *session) receiveHello() (_ *protocol.Hello, err error) {
	var message *protocol.SwitchMessage
	isSuccessor := s.connection != nil
	if isSuccessor {
		s.adoptCertificate(s.connection.ConnectionState().PeerCertificates[0])
	} else {
		message, err = s.completeHandshake()
	}
	if isSuccessor || err == nil && message.Standby != nil {
		message, err = s.serveStandby()
	}
	if err != nil {
		return nil, err
	}
	hello := message.Hello
	if hello == nil {
		return nil, errors.New("the first message is not a Hello")
	}
	s.tunnelAddress = netip.AddrPortFrom(s.accepted.GetSourceIP(), uint16(hello.TunnelPort))
	s.featureLevel, s.softwareVersion = hello.FeatureLevel, sanitizeText(hello.SoftwareVersion)
	s.processID, s.hasPrivilegedTunnelPort = hello.ProcessId, hello.HasPrivilegedTunnelPort
	s.installationID, s.helloVersion = hello.InstallationId, hello.Version
	s.isCopy, s.previousAddress, s.helloTime = hello.IsCopy, sanitizeText(hello.PreviousAddress), time.Now()
	return hello, s.accepted.BecomeStream()
}
