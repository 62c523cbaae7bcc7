package emulator

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"syscall"
	"time"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster/partition"
	"norvale.example/fabric/internal/platform/tcp"
	"norvale.example/fabric/internal/vswitch"
	"norvale.example/fabric/internal/vswitch/agent"
)

// A socket is one TCP connection of an instance, below TLS. It injects the host's faults and counts its traffic.
type socket struct {
	tcp.Conn     // Set by Dial.
	instance     *instance
	replicaIndex int
	dialTime     time.Duration
	// ctx ends when the socket is closed.
	ctx    context.Context
	cancel context.CancelFunc
	// Until hasExchangedKeys is set, the reader holds a permit from the end of each Read. releasePermit is then not nil.
	hasExchangedKeys bool
	releasePermit    func()
	// blocked is what the kernel drops. The host's mutex guards it.
	blocked partition.Direction
}

// dialReplica implements agent.Config.Dial with the product's dialer.
func (i *instance) dialReplica(ctx context.Context, address string) (agent.Connection, error) {
	service := i.host.service
	s := &socket{instance: i, replicaIndex: slices.Index(service.replicaAddresses, address), dialTime: service.getLabTime()}
	return vswitch.NewDialer(socketNetwork{tcp.System, s}, i.tunnelAddress.Addr(), s.newTLSConfig)(ctx, address)
}

// newTLSConfig records a handshake as completed when the host has verified the replica and sends its last flight.
func (s *socket) newTLSConfig() (*tls.Config, error) {
	h := s.instance.host
	config := h.credentials.NewClientConfig()
	getCertificate := config.GetClientCertificate
	config.Time = func() time.Time { return time.Now().Add(h.conditions.Load().ClockOffset) }
	config.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		s.hasExchangedKeys = true
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.records.Handshakes = append(h.records.Handshakes, history.Handshake{
			Interval: history.Interval{Start: s.dialTime, End: h.service.getLabTime()}, Host: h.Index, Replica: s.replicaIndex,
		})
		return getCertificate(request)
	}
	return config, nil
}

// A socketNetwork connects one socket.
type socketNetwork struct {
	tcp.Network
	socket *socket
}

// Dial waits for the end of a partition in either direction, because a TCP handshake needs both.
func (n socketNetwork) Dial(ctx context.Context, address string, options tcp.DialOptions) (_ tcp.Conn, err error) {
	s, i, h := n.socket, n.socket.instance, n.socket.instance.host
	if err := h.waitWhile(ctx, func(c *Conditions) bool { return c.IsPaused || c.Partition != 0 }); err != nil {
		return nil, err
	}
	if s.Conn, err = n.Network.Dial(ctx, address, options); err != nil {
		i.endStart()
		return nil, err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err := errors.Join(i.ctx.Err(), s.setPartition(h.conditions.Load().Partition)); err != nil {
		return nil, errors.Join(err, s.Conn.Close())
	}
	s.ctx, s.cancel = context.WithCancel(i.ctx)
	i.sockets[s], s.releasePermit = struct{}{}, i.endStart
	return s, nil
}

// setPartition requires the host's mutex. No option of the sender drops only its own segments, so Write implements that.
func (s *socket) setPartition(direction partition.Direction) error {
	if direction == partition.Outbound {
		direction = 0
	}
	previous := s.blocked
	s.blocked = direction
	return partition.FilterOwnSocket(s.Conn.(syscall.Conn), s.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap(), previous, direction)
}

// Read leaves the data in the kernel while the host does not read. A read in progress returns only after a pause.
func (s *socket) Read(buffer []byte) (int, error) {
	i := s.instance
	if s.releasePermit != nil {
		s.releasePermit()
		s.releasePermit = nil
	}
	if i.host.waitWhile(s.ctx, func(c *Conditions) bool { return c.IsPaused || c.IsNotReading }) != nil {
		return 0, net.ErrClosed
	}
	count, err := s.Conn.Read(buffer)
	if i.host.waitWhile(s.ctx, isPaused) != nil {
		return 0, net.ErrClosed
	}
	if count > 0 {
		i.byteCount.Add(uint64(count))
		if !s.hasExchangedKeys {
			s.releasePermit = i.host.service.processors.acquirePermit(s.ctx)
		}
	}
	return count, err
}

func (s *socket) Write(data []byte) (int, error) {
	if s.instance.host.waitWhile(s.ctx, func(c *Conditions) bool { return c.IsPaused || c.Partition == partition.Outbound }) != nil {
		return 0, net.ErrClosed
	}
	count, err := s.Conn.Write(data)
	s.instance.byteCount.Add(uint64(count))
	return count, err
}

func (s *socket) Close() error {
	s.instance.host.mutex.Lock()
	delete(s.instance.sockets, s)
	s.instance.host.mutex.Unlock()
	s.cancel()
	return s.Conn.Close()
}
