package cluster

import (
	"io"
	"net"
	"net/netip"
	"os"
	"time"

	"norvale.example/fabric/internal/lab/cluster/partition"
)

const proxyDialTimeout = 2 * time.Second

// startProxies makes s reach each replica through a listener in this process, and returns the
// listeners' addresses. The switches of a shard share one IP address, so a replica's listener
// cannot drop the connection attempts of just one; a listener that serves only s can.
func (cluster *Cluster) startProxies(s *Switch) (addresses []string, err error) {
	channel := partition.NewTCPChannel()
	s.StreamEndpoint = s.addEndpoint(channel, s.getStreamSource())
	if !s.IsLocal {
		return nil, nil
	}
	s.Arguments = append(s.Arguments, "--static-controllers")
	cluster.proxyEndpointOnce.Do(func() { cluster.streamChannel.AddEndpoint(s.getStreamSource(), os.Getpid) })
	source := net.TCPAddrFromAddrPort(s.getStreamSource())
	for _, replica := range cluster.ListMembers() {
		address := netip.AddrPortFrom(s.SyntheticAddress.Addr(), replica.StreamAddress.Port())
		listener, err := net.Listen("tcp4", address.String())
		if err != nil {
			return nil, err
		}
		cluster.closers = append(cluster.closers, listener.Close)
		channel.AddEndpoint(address, os.Getpid)
		addresses = append(addresses, address.String())
		go ServeProxy(listener, &net.Dialer{LocalAddr: source, Timeout: proxyDialTimeout}, replica.StreamAddress)
	}
	return addresses, nil
}

// ServeProxy connects each connection that listener accepts to target, until listener is closed.
func ServeProxy(listener net.Listener, dialer *net.Dialer, target netip.AddrPort) {
	for {
		accepted, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer accepted.Close()
			if dialed, err := dialer.Dial("tcp4", target.String()); err == nil {
				go copyStream(dialed, accepted)
				copyStream(accepted, dialed)
			}
		}()
	}
}

// copyStream closes destination when source ends, which is how both daemons learn of any error.
func copyStream(destination, source net.Conn) {
	defer destination.Close()
	// The wrappers hide ReadFrom and WriteTo, whose splice holds two more descriptors per direction.
	_, _ = io.Copy(struct{ io.Writer }{destination}, struct{ io.Reader }{source})
}
