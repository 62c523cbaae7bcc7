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
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/platform/linux"
	"norvale.example/fabric/internal/vswitch/agent"
	"norvale.example/fabric/internal/wire/pki"
)

// unreachableTimeout closes a connection whose data or keepalive probes get no
// TCP acknowledgment. Unlike a read timeout, it tells a partition from an
// overloaded replica, whose kernel still answers.
const unreachableTimeout = 4 * time.Second

// newDialer returns agent.Config.Dial. Replicas accept a host only from its registered tunnelIP.
func newDialer(tunnelIP netip.Addr, getCredentials func() (*pki.Credentials, error)) func(context.Context, string) (agent.Connection, error) {
	dialer := net.Dialer{
		LocalAddr:       &net.TCPAddr{IP: tunnelIP.AsSlice()},
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: unreachableTimeout / 2, Interval: time.Second},
		Control:         linux.NewUserTimeoutControl(unreachableTimeout),
	}
	rotation := addressRotation{dialer: dialer, lookUpHost: net.DefaultResolver.LookupHost, indexOffset: uint64(rand.Uint32())}
	return func(ctx context.Context, address string) (agent.Connection, error) {
		credentials, err := getCredentials()
		if err != nil {
			return nil, err
		}
		connection, err := rotation.dialAddress(ctx, address)
		if err != nil {
			return nil, err
		}
		tcp := connection.(*net.TCPConn)
		wrapped, wrapErr := linux.WrapSocket(tcp)
		raw, err := tcp.SyscallConn()
		if err := cmp.Or(wrapErr, err); err != nil {
			tcp.Close()
			return nil, err
		}
		return &replicaConnection{Conn: tls.Client(wrapped, credentials.NewClientConfig()), raw: raw}, nil
	}
}

// An addressRotation starts each dial of a DNS name at its next IP address. A net.Dialer would always reach the first replica
// that accepts connections, even an isolated or paused one.
type addressRotation struct {
	dialer      net.Dialer
	lookUpHost  func(ctx context.Context, host string) ([]string, error)
	dialCounts  sync.Map // Address to *atomic.Uint64.
	indexOffset uint64   // Spreads the switches evenly.
}

func (r *addressRotation) dialAddress(ctx context.Context, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil || host == "" {
		return r.dialer.DialContext(ctx, "tcp", address)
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
		connection, err := r.dialer.DialContext(ctx, "tcp", net.JoinHostPort(ips[(firstIndex+offset)%uint64(len(ips))], port))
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
	*tls.Conn
	raw syscall.RawConn
	// Of the previous call of GetProgressTimes.
	statistics                      unix.TCPInfo
	receiveTime, acknowledgmentTime time.Time
}

// GetReplicaID does not use the name, which a restored cluster's replica can share with a former one.
func (c *replicaConnection) GetReplicaID() string {
	return string(c.ConnectionState().PeerCertificates[0].RawSubjectPublicKeyInfo)
}

func (c *replicaConnection) GetProgressTimes() (receiveTime, acknowledgmentTime time.Time) {
	now := time.Now() // A delay before the system call must not look like later progress.
	if current, err := linux.GetTCPInfo(c.raw); err == nil {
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
