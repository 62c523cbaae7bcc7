package services

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

// acceptRetryInterval follows a lack of descriptors or memory.
const acceptRetryInterval = 100 * time.Millisecond

// A connection is the accepted socket of a flow.
type connection struct {
	net.Conn
	server *Server
	flow   *flow
}

// Close ends the service's use of c. The flow keeps the socket until its guest has closed too: an orphaned
// socket would hold its unsent data for as long as the guest likes, outside the port's limit.
func (c *connection) Close() error {
	c.server.stack.mutex.Lock()
	c.flow.isServiceClosed = true
	c.flow.timer.Reset(flowGracePeriod)
	socket := c.flow.socket
	c.server.stack.mutex.Unlock()
	return errors.Join(socket.CloseWrite(), socket.SetDeadline(time.Now()))
}

// serveNamespace closes current when ctx ends.
func (s *Server) serveNamespace(ctx context.Context, current *namespace) {
	var group sync.WaitGroup
	group.Go(func() { s.returnSegments(current.device) })
	// Serve fails only once the listener is closed.
	group.Go(func() { _ = s.newMetadataServer(ctx).Serve(&flowListener{current.listener, s}) })
	<-ctx.Done()
	_, _ = current.listener.Close(), current.device.Close() // They have nothing to flush.
	group.Wait()
	s.stack.mutex.Lock()
	defer s.stack.mutex.Unlock()
	s.stack.namespace = nil
	for _, remaining := range s.stack.flows {
		s.removeFlow(remaining)
	}
}

// returnSegments sends the kernel's segments to the ports of their flows, until device is closed.
func (s *Server) returnSegments(device *os.File) {
	buffer := make([]byte, packet.EthernetHeaderSize+deviceMTU)
	packet.SetIPv4EthernetHeader(buffer, flowtable.MAC{}, flowtable.MAC{})
	for {
		length, err := device.Read(buffer[packet.EthernetHeaderSize:])
		if err != nil {
			return
		}
		var header packet.Header
		if header.Parse(buffer[:packet.EthernetHeaderSize+length]) != nil || header.Protocol != packet.ProtocolTCP {
			continue
		}
		target := s.stack.getFlow(netip.AddrPortFrom(header.DestinationIP.ToAddr(), header.DestinationPort))
		if target != nil && target.client.segments.Allow() {
			segment := buffer[header.TransportOffset:header.End]
			s.sendFrame(target.client, target.replyAddresses.AppendTCP(nil, target.tuple.DestinationPort, target.tuple.SourcePort, segment))
		}
	}
}

// A flowListener returns the connections to the metadata service, and serves those to DNS itself.
type flowListener struct {
	*net.TCPListener
	server *Server
}

func (l *flowListener) Accept() (net.Conn, error) {
	for {
		socket, err := l.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return nil, err
		} else if err != nil {
			time.Sleep(acceptRetryInterval)
			continue
		}
		switch accepted := l.server.attachSocket(socket); {
		case accepted == nil:
			abortSocket(socket)
		case accepted.flow.service == flowtable.ServiceDNS:
			go l.server.serveDNSConnection(accepted)
		default:
			return accepted, nil
		}
	}
}

// attachSocket returns nil if the flow of socket has been removed, or has had another connection.
func (s *Server) attachSocket(socket *net.TCPConn) *connection {
	s.stack.mutex.Lock()
	defer s.stack.mutex.Unlock()
	owner := s.stack.flows[socket.RemoteAddr().(*net.TCPAddr).AddrPort()]
	if owner == nil || owner.socket != nil {
		return nil
	}
	owner.socket = socket
	owner.timer.Reset(flowLifetime)
	return &connection{socket, s, owner}
}
