// Package simnet is a TCP network in memory, for tests in the virtual time of package testing/synctest.
//
// Each write is one packet, unless the connection limits its segment size. A packet takes a random delay, waits while
// either host is stalled, and is retransmitted while the filter drops it. Acknowledgments are never lost, and
// retransmissions have no backoff. A seed fixes the delays and stalls, but not the order of goroutines.
package simnet

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"norvale.example/fabric/internal/platform/tcp"
)

const (
	// A packet takes between one and two times minDelay.
	minDelay = 100 * time.Microsecond
	// MeanRoundTrip is the time of two packets.
	MeanRoundTrip          = 3 * minDelay
	retransmissionInterval = 20 * time.Millisecond
	meanStallInterval      = 2 * time.Second
	firstEphemeralPort     = 32768
	backlogSize            = 4096
)

// A Packet is the argument of a filter.
type Packet struct {
	Source, Destination netip.AddrPort
	// Size is the number of data bytes. It is 0 for a SYN, FIN, RST or keepalive probe.
	Size int
	// IsResponse means that Source accepted the connection.
	IsResponse bool
}

// Config configures a Network.
type Config struct {
	Seed uint64
	// MaxStall is the longest of the stalls that each host has at random times, about every 2 s. 0 disables them.
	MaxStall time.Duration
}

// A Network implements tcp.Network for IP addresses. It is safe for concurrent use.
type Network struct {
	config Config
	filter atomic.Pointer[func(Packet) bool]

	mutex       sync.Mutex
	random      *rand.Rand
	listeners   map[netip.AddrPort]*listener
	connections map[*endpoint]struct{} // The open endpoints.
	stalls      map[netip.Addr]*stall
	portCount   int
}

// A stall is the current or next interval in which a host neither sends nor receives.
type stall struct{ start, end time.Time }

// New returns a Network without listeners.
func New(config Config) *Network {
	return &Network{
		config: config, random: rand.New(rand.NewPCG(config.Seed, 0)),
		listeners: map[netip.AddrPort]*listener{}, connections: map[*endpoint]struct{}{}, stalls: map[netip.Addr]*stall{},
	}
}

// SetFilter makes the network drop the packets for which isDropped returns true. nil drops none. isDropped runs on
// goroutines of the network, concurrently, and may take any lock.
func (n *Network) SetFilter(isDropped func(Packet) bool) { n.filter.Store(&isDropped) }

// StallHost delays all packets from and to ip until duration has passed.
func (n *Network) StallHost(ip netip.Addr, duration time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.stalls[ip] = &stall{time.Now(), time.Now().Add(duration)}
}

// ResetConnections fails both ends of every connection at once, and discards the packets in flight.
func (n *Network) ResetConnections() {
	n.mutex.Lock()
	connections := n.connections
	n.connections = map[*endpoint]struct{}{}
	n.mutex.Unlock()
	for e := range connections {
		e.update(func() {
			e.fail(syscall.ECONNRESET)
			e.peer.fail(syscall.ECONNRESET)
		})
	}
}

func (n *Network) isDropped(packet Packet) bool {
	filter := n.filter.Load()
	return filter != nil && *filter != nil && (*filter)(packet)
}

// drawArrivalTime returns when packet arrives if it is sent now.
func (n *Network) drawArrivalTime(packet Packet) time.Time {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	arrivalTime := time.Now()
	for _, ip := range []netip.Addr{packet.Source.Addr(), packet.Destination.Addr()} {
		if s := n.getStall(ip); s != nil && !arrivalTime.Before(s.start) && arrivalTime.Before(s.end) {
			arrivalTime = s.end
		}
	}
	return arrivalTime.Add(minDelay + n.drawDuration(minDelay))
}

func (n *Network) getStall(ip netip.Addr) *stall {
	if s := n.stalls[ip]; n.config.MaxStall > 0 && (s == nil || s.end.Before(time.Now())) {
		start := time.Now().Add(n.drawDuration(2 * meanStallInterval))
		n.stalls[ip] = &stall{start, start.Add(n.drawDuration(n.config.MaxStall))}
	}
	return n.stalls[ip]
}

func (n *Network) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(n.random.Int64N(int64(limit)))
}

// allocateAddress gives ip a port. The caller holds n.mutex.
func (n *Network) allocateAddress(ip netip.Addr) netip.AddrPort {
	n.portCount++
	return netip.AddrPortFrom(ip, uint16(firstEphemeralPort+n.portCount%firstEphemeralPort))
}

// Listen implements tcp.Network. Port 0 selects a free port.
func (n *Network) Listen(address string) (net.Listener, error) {
	local, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if local.Port() == 0 {
		local = n.allocateAddress(local.Addr())
	}
	if n.listeners[local] != nil {
		return nil, newError("listen", local, syscall.EADDRINUSE)
	}
	n.listeners[local] = &listener{network: n, address: local, backlog: make(chan *endpoint, backlogSize)}
	return n.listeners[local], nil
}

// Dial implements tcp.Network. The default of options.LocalIP is 127.0.0.1.
func (n *Network) Dial(ctx context.Context, address string, options tcp.DialOptions) (tcp.Conn, error) {
	remote, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	if options.OnAttempt != nil {
		options.OnAttempt()
	}
	for _, timeout := range []time.Duration{options.Timeout, options.UserTimeout} {
		if timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, timeout)
			defer cancel()
		}
	}
	n.mutex.Lock()
	local := n.allocateAddress(cmp.Or(options.LocalIP, netip.AddrFrom4([4]byte{127, 0, 0, 1})))
	n.mutex.Unlock()
	for _, packet := range []Packet{{Source: local, Destination: remote}, {Source: remote, Destination: local, IsResponse: true}} {
		if err := n.waitForDelivery(ctx, packet); err != nil {
			return nil, newError("dial", remote, err)
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	l := n.listeners[remote]
	if l == nil || len(l.backlog) == backlogSize {
		return nil, newError("dial", remote, os.NewSyscallError("connect", syscall.ECONNREFUSED))
	}
	dialed := newConnection(n, local, remote, options)
	n.connections[dialed], n.connections[dialed.peer] = struct{}{}, struct{}{}
	l.backlog <- dialed.peer
	return dialed, nil
}

// DialContext is Dial with the signature of net.Dialer.DialContext, for an http.Transport.
func (n *Network) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	return n.Dial(ctx, address, tcp.DialOptions{})
}

func (n *Network) waitForDelivery(ctx context.Context, packet Packet) error {
	for delay := time.Until(n.drawArrivalTime(packet)); ; delay = retransmissionInterval {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return ctx.Err()
		}
		if !n.isDropped(packet) {
			return nil
		}
	}
}

func (n *Network) removeEndpoint(e *endpoint) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.connections, e)
}

func newError(operation string, address netip.AddrPort, cause error) error {
	return &net.OpError{Op: operation, Net: "tcp", Addr: net.TCPAddrFromAddrPort(address), Err: cause}
}

type listener struct {
	network *Network
	address netip.AddrPort
	backlog chan *endpoint // Close closes it.
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.address) }

func (l *listener) Accept() (net.Conn, error) {
	if accepted, isOpen := <-l.backlog; isOpen {
		return accepted, nil
	}
	return nil, newError("accept", l.address, net.ErrClosed)
}

func (l *listener) Close() error {
	l.network.mutex.Lock()
	isOpen := l.network.listeners[l.address] == l
	if isOpen {
		delete(l.network.listeners, l.address)
		close(l.backlog)
	}
	l.network.mutex.Unlock()
	if !isOpen {
		return newError("close", l.address, net.ErrClosed)
	}
	for unaccepted := range l.backlog {
		_ = unaccepted.Reset() // It fails only after Close.
	}
	return nil
}
