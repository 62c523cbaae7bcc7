package vswitch

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"time"

	"norvale.example/fabric/internal/platform/linux"
	"norvale.example/fabric/internal/wire/pki"
)

// unreachableTimeout closes a connection whose data or keepalive probes get no
// TCP acknowledgment. Unlike a read timeout, it tells a partition from an
// overloaded replica, whose kernel still answers.
const unreachableTimeout = 4 * time.Second

// newDialer returns agent.Config.Dial. Replicas accept a host only from its registered tunnelIP.
func newDialer(tunnelIP netip.Addr, getCredentials func() (*pki.Credentials, error)) func(context.Context, string) (net.Conn, error) {
	dialer := net.Dialer{
		LocalAddr:       &net.TCPAddr{IP: tunnelIP.AsSlice()},
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: unreachableTimeout / 2, Interval: time.Second},
		Control:         linux.NewUserTimeoutControl(unreachableTimeout),
	}
	return func(ctx context.Context, address string) (net.Conn, error) {
		credentials, err := getCredentials()
		if err != nil {
			return nil, err
		}
		connection, err := dialer.DialContext(ctx, "tcp", address)
		if err == nil {
			connection, err = linux.WrapSocket(connection.(*net.TCPConn))
		}
		if err != nil {
			return nil, err
		}
		return tls.Client(connection, credentials.NewClientConfig()), nil
	}
}
