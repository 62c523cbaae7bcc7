package vswitch

import (
	"cmp"
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/platform/tcp"
	"norvale.example/fabric/internal/vswitch/agent"
	"norvale.example/fabric/internal/wire/protocol"
)

// unreachableTimeout closes a connection whose data or keepalive probes get no
// TCP acknowledgment. Unlike a read timeout, it tells a partition from an
// overloaded replica, whose kernel still answers.
const unreachableTimeout = 4 * time.Second

// NewDialer returns agent.Config.Dial. Replicas accept a host only from its registered tunnelIP.
func NewDialer(network tcp.Network, tunnelIP netip.Addr, newTLSConfig func() (*tls.Config, error)) func(context.Context, string) (agent.Connection, error) {
	options := tcp.DialOptions{
		LocalIP: tunnelIP, UserTimeout: unreachableTimeout, IsPrioritized: true,
		KeepAlive: net.KeepAliveConfig{Enable: true, Idle: unreachableTimeout / 2, Interval: time.Second},
	}
	rotation := addressRotation{network: network, options: options, lookUpHost: net.DefaultResolver.LookupHost, indexOffset: uint64(rand.Uint32())}
	return func(ctx context.Context, address string) (agent.Connection, error) {
		config, err := newTLSConfig()
		if err != nil {
			return nil, err
		}
		socket, err := rotation.dialAddress(ctx, address)
		if err != nil {
			return nil, err
		}
		return &replicaConnection{Client: protocol.NewClient(socket, config), socket: socket}, nil
	}
}

// An addressRotation starts each dial of a DNS name at its next IP address. A net.Dialer would always reach the first replica
// that accepts connections, even an isolated or paused one.
type addressRotation struct {
	network     tcp.Network
	options     tcp.DialOptions
	lookUpHost  func(ctx context.Context, host string) ([]string, error)
	dialCounts  sync.Map // Address to *atomic.Uint64.
	indexOffset uint64   // Spreads the switches evenly.
}

func (r *addressRotation) dialAddress(ctx context.Context, address string) (tcp.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil || host == "" {
		return r.network.Dial(ctx, address, r.options)
	}
	ips, err := r.lookUpHost(ctx, host)
	if err != nil {
		return nil, err
	}
	ips = slices.Sorted(slices.Values(ips)) // A name server may rotate them too.
	dialCount, _ := r.dialCounts.LoadOrStore(address, new(atomic.Uint64))
	firstIndex := dialCount.(*atomic.Uint64).Add(1) + r.indexOffset
	var firstErr error
	for offset := range uint64(len(ips)) {
		connection, err := r.network.Dial(ctx, net.JoinHostPort(ips[(firstIndex+offset)%uint64(len(ips))], port), r.options)
		if err == nil || ctx.Err() != nil {
			return connection, err
		}
		firstErr = cmp.Or(firstErr, err)
		dialCount.(*atomic.Uint64).Add(1) // The next dial must not start at the address that this one reaches.
	}
	return nil, firstErr
}

// A replicaConnection implements agent.Connection.
type replicaConnection struct {
	*protocol.Client
	socket tcp.Conn
	// Of the previous call of GetProgressTimes.
	statistics                      unix.TCPInfo
	receiveTime, acknowledgmentTime time.Time
}

func (c *replicaConnection) GetProgressTimes() (receiveTime, acknowledgmentTime time.Time) {
	now := time.Now() // A delay before the system call must not look like later progress.
	if current, err := c.socket.GetInfo(); err == nil {
		if current.Bytes_received != c.statistics.Bytes_received {
			c.receiveTime = now.Add(-time.Duration(current.Last_data_recv) * time.Millisecond)
		} else if current.Rcv_ooopack != c.statistics.Rcv_ooopack { // Segments arrive behind a lost one.
			c.receiveTime = now
		}
		if current.Bytes_acked != c.statistics.Bytes_acked {
			c.acknowledgmentTime = now.Add(-time.Duration(current.Last_ack_recv) * time.Millisecond)
		}
		c.statistics = *current
	}
	return c.receiveTime, c.acknowledgmentTime
}
