package vswitch

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"

	"norvale.example/fabric/internal/pki"
	"norvale.example/fabric/internal/rawio"
)

// newDialer returns agent.Config.Dial. Replicas accept a host only from its registered tunnelIP.
func newDialer(tunnelIP netip.Addr, credentials *pki.Credentials) func(context.Context, string) (net.Conn, error) {
	// Heartbeats make TCP keepalive redundant.
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: tunnelIP.AsSlice()}, KeepAlive: -1}
	tlsConfig := credentials.NewClientConfig()
	return func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := dialer.DialContext(ctx, "tcp", address)
		if err == nil {
			connection, err = rawio.WrapSocket(connection.(*net.TCPConn))
		}
		if err != nil {
			return nil, err
		}
		return tls.Client(connection, tlsConfig), nil
	}
}
