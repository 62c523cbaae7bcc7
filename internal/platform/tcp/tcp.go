// Package tcp is the interface between the control plane and its TCP connections. System implements it with the kernel's
// sockets, and package simnet in memory, for tests in virtual time.
package tcp

import (
	"context"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

// A Conn is a TCP connection. At most one Read may be in progress at a time.
type Conn interface {
	net.Conn
	// TryWrite writes as much of data as the send buffer takes without waiting, which may be nothing. It must not run
	// concurrently with another write.
	TryWrite(data []byte) (writtenCount int, err error)
	// GetInfo returns TCP_INFO. It fails after Close.
	GetInfo() (*unix.TCPInfo, error)
	// SetUserTimeout makes the connection fail once data or keepalive probes have gone unacknowledged for timeout.
	SetUserTimeout(timeout time.Duration) error
	// LimitSegments makes later writes send segments of at most size bytes. Unlike DialOptions.MaxSegmentSize, it affects
	// neither the handshake nor the other direction. It must not run concurrently with a write.
	LimitSegments(size int)
	// Reset is Close, but discards the undelivered bytes and sends a RST.
	Reset() error
}

// A Network creates connections.
type Network interface {
	// Listen is net.Listen. Wrap accepts the listener's connections.
	Listen(address string) (net.Listener, error)
	// Dial connects to address, which is a host and a port.
	Dial(ctx context.Context, address string, options DialOptions) (Conn, error)
}

// DialOptions configure a connection. The zero value of a field selects the default of package net or of the kernel.
type DialOptions struct {
	LocalIP netip.Addr
	// Timeout limits the whole dial, including the lookup of a name.
	Timeout time.Duration
	// UserTimeout is the argument of Conn.SetUserTimeout. It also limits each TCP handshake.
	UserTimeout time.Duration
	KeepAlive   net.KeepAliveConfig
	// MaxSegmentSize applies to both directions.
	MaxSegmentSize int
	// IsPrioritized makes the packets of this end precede those of other traffic, in the host's qdisc and by their DSCP.
	IsPrioritized bool
	// OnAttempt runs before each TCP handshake. The attempts for IPv4 and IPv6 are concurrent.
	OnAttempt func()
}

// GetNetwork returns configured, or System if that is nil.
func GetNetwork(configured Network) Network {
	if configured == nil {
		return System
	}
	return configured
}
