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
	"sync"
	"time"

	"norvale.example/fabric/internal/wire/framing"
	"norvale.example/fabric/internal/wire/pki"
	"norvale.example/fabric/internal/wire/protocol"
)

const acceptRetryDelay = 50 * time.Millisecond

// acceptConnections returns once ctx and all connections have ended. It closes listener.
func (r *Reconciler) acceptConnections(ctx context.Context, listener net.Listener) {
	var group sync.WaitGroup
	defer group.Wait()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for ctx.Err() == nil {
		connection, err := listener.Accept()
		switch {
		case err == nil && r.isStopping.Load():
			connection.Close()
		case err == nil:
			group.Go(func() { r.serveConnection(ctx, connection) })
		case ctx.Err() == nil:
			r.config.Logger.Warn("accept switch connection", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (r *Reconciler) serveConnection(ctx context.Context, tcp net.Conn) {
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
	s.closeStream(err)
	if s.sentReplicaList.Load() != nil { // A removed replica can stop before its next announcement.
		s.sendReplicaList()
	}
	s.sendDisconnect(context.Cause(s.ctx))
	if r.config.Source.CheckSupersession() != nil { // The socket may hold a delta that the restore has discarded.
		s.socket.resetSocket()
	}
}

func (s *session) receiveHello(tcp net.Conn) (*protocol.Hello, error) {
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
	s.shard = s.reconciler.getShard(s.host.ID)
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
	s.installationID, s.helloVersion = hello.InstallationId, hello.Version
	s.isCopy = hello.IsCopy
	return hello, nil
}
