package services

import (
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	// flowLifetime applies once the kernel has completed the handshake, and flowGracePeriod before that and after the service's last write.
	flowLifetime, flowGracePeriod = time.Minute, 10 * time.Second
	// flowAddressBits of a flow's number select its address in flowPrefix, and the others its port.
	flowAddressBits = 22
	flowPortCount   = 1<<16 - 1
)

// A flow is one TCP connection of a guest. Within the namespace it has an address and a port that repeat only after 2^38 flows,
// so no segment of one flow can reach another, whatever addresses the guests use.
type flow struct {
	client         *client
	service        flowtable.Service
	tuple          packet.Tuple
	replyAddresses packet.Addresses
	privateAddress netip.AddrPort
	firstSequence  uint32
	timer          *time.Timer

	// The mutex of tcpStack guards these.
	socket                         *net.TCPConn // nil until the handshake is complete.
	isGuestClosed, isServiceClosed bool
}

// isFinished reports whether a new flow may replace f.
func (f *flow) isFinished() bool { return f.isGuestClosed && (f.isServiceClosed || f.socket == nil) }

// A tcpStack maps the guests' connections to the private namespace.
type tcpStack struct {
	// hasStarted is closed by the first setNamespace.
	hasStarted chan struct{}

	mutex     sync.Mutex
	namespace *namespace
	err       error
	flowCount uint64
	flows     map[netip.AddrPort]*flow
}

func newTCPStack() tcpStack {
	return tcpStack{hasStarted: make(chan struct{}), flows: make(map[netip.AddrPort]*flow)}
}

func (t *tcpStack) setNamespace(created *namespace, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.namespace, t.err = created, err
	select {
	case <-t.hasStarted:
	default:
		close(t.hasStarted)
	}
}

func (t *tcpStack) getError() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.err
}

func (t *tcpStack) getFlow(privateAddress netip.AddrPort) *flow {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.flows[privateAddress]
}

// allocateAddress requires the mutex.
func (t *tcpStack) allocateAddress() netip.AddrPort {
	t.flowCount++
	address := flowPrefix.Addr().As4()
	hostNumber := uint32(1<<flowAddressBits | t.flowCount%(1<<flowAddressBits)) // The listener's is lower.
	binary.BigEndian.PutUint32(address[:], binary.BigEndian.Uint32(address[:])|hostNumber)
	return netip.AddrPortFrom(netip.AddrFrom4(address), uint16(1+t.flowCount>>flowAddressBits%flowPortCount))
}

// forwardSegment writes a guest's segment to the namespace, under a new IP header.
func (s *Server) forwardSegment(c *client, r *request) {
	<-s.stack.hasStarted // A guest's first SYN can precede the namespace, and cloud-init tries only once.
	target, current := s.findFlow(c, r)
	if target == nil {
		return
	}
	addresses := packet.Addresses{SourceIP: target.privateAddress.Addr().As4(), DestinationIP: listenerAddress.Addr().As4()}
	frame := addresses.AppendTCP(nil, target.privateAddress.Port(), listenerAddress.Port(), r.frame[r.header.TransportOffset:])
	_, _ = current.device.Write(frame[packet.EthernetHeaderSize:]) // The guest retransmits.
}

// findFlow returns the flow of a segment, or nil to drop it. A segment in the middle of an unknown connection, as after a restart or
// a migration, also gets a flow, through which the kernel resets it.
func (s *Server) findFlow(c *client, r *request) (*flow, *namespace) {
	var segment packet.TCPSegment
	r.header.ParseTCP(r.frame, &segment)
	isFirst := segment.Flags&(packet.FlagSYN|packet.FlagACK) == packet.FlagSYN
	s.stack.mutex.Lock()
	defer s.stack.mutex.Unlock()
	if index := slices.IndexFunc(c.flows, func(f *flow) bool { return f.tuple == r.header.Tuple }); index >= 0 {
		existing := c.flows[index]
		if !isFirst || existing.firstSequence == segment.Sequence {
			existing.isGuestClosed = existing.isGuestClosed || segment.Flags&(packet.FlagFIN|packet.FlagRST) != 0
			return existing, s.stack.namespace
		}
		s.removeFlow(existing)
	}
	if s.stack.namespace == nil || segment.Flags&packet.FlagRST != 0 || !s.reserveFlow(c) {
		return nil, nil
	}
	created := &flow{
		client: c, service: r.service, tuple: r.header.Tuple, replyAddresses: r.getReplyAddresses(),
		privateAddress: s.stack.allocateAddress(), firstSequence: segment.Sequence, isGuestClosed: !isFirst,
	}
	created.timer = time.AfterFunc(flowGracePeriod, func() {
		s.stack.mutex.Lock()
		defer s.stack.mutex.Unlock()
		s.removeFlow(created)
	})
	c.flows, s.stack.flows[created.privateAddress] = append(c.flows, created), created
	s.sockets.addSockets(c, 1)
	return created, s.stack.namespace
}

// reserveFlow removes the oldest finished flows until c may have another one. It requires the mutex of the stack.
func (s *Server) reserveFlow(c *client) bool {
	for limit := s.sockets.getLimit(c, maxConnectionCount); len(c.flows) >= limit; {
		index := slices.IndexFunc(c.flows, (*flow).isFinished)
		if index < 0 {
			return false
		}
		s.removeFlow(c.flows[index])
	}
	return true
}

// removeFlow aborts the connection, so that the kernel keeps none of its data. It requires the mutex of the stack.
func (s *Server) removeFlow(removed *flow) {
	if s.stack.flows[removed.privateAddress] != removed {
		return
	}
	delete(s.stack.flows, removed.privateAddress)
	removed.client.flows = slices.DeleteFunc(removed.client.flows, func(f *flow) bool { return f == removed })
	removed.timer.Stop()
	s.sockets.addSockets(removed.client, -1)
	if removed.socket != nil {
		go abortSocket(removed.socket) // Close waits for a pending read.
	}
}

func abortSocket(socket *net.TCPConn) {
	_, _ = socket.SetLinger(0), socket.Close() // An error means that it is closed.
}
