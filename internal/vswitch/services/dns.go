package services

import (
	"context"
	"sync"
	"time"

	"github.com/miekg/dns"

	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	// maxUDPMessageSize is the usual EDNS limit. It also bounds a query over TCP, and so the work of parsing one.
	maxUDPMessageSize = 1232
	// A connection takes no query after dnsIdleTimeout without one, or after maxDNSConnectionAge.
	dnsIdleTimeout, maxDNSConnectionAge = 10 * time.Second, flowLifetime - flowGracePeriod
)

// A query is one DNS message of a guest.
type query struct {
	client *client
	// tuple is that of its packets.
	tuple   packet.Tuple
	message dns.Msg
	// maxReplySize is the limit of the transport.
	maxReplySize int
	// sendReply is called at most once, from any goroutine.
	sendReply func(encoded []byte)
}

func (s *Server) answerDatagram(c *client, r *request) {
	addresses, guestPort := r.getReplyAddresses(), r.header.SourcePort
	q := &query{client: c, tuple: r.header.Tuple, sendReply: func(encoded []byte) {
		s.sendFrame(c, addresses.AppendUDP(nil, flowtable.DNSPort, guestPort, encoded))
	}}
	if forward := s.answerQuery(q, r.frame[r.header.TransportOffset+packet.UDPHeaderSize:]); forward != nil {
		go forward()
	}
}

// serveDNSConnection answers the queries of a connection, in any order (RFC 7766, section 6.2.1.1).
func (s *Server) serveDNSConnection(c *connection) {
	defer c.Close()
	var forwarded sync.WaitGroup
	defer forwarded.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), maxDNSConnectionAge)
	defer cancel()
	stream, buffer := &dns.Conn{Conn: c}, make([]byte, maxUDPMessageSize)
	for c.SetReadDeadline(time.Now().Add(dnsIdleTimeout)) == nil {
		length, err := stream.Read(buffer)
		if err != nil || c.flow.client.requests.WaitN(ctx, dnsQueryCost) != nil {
			return
		}
		// Each message is one write, which is atomic. It fails once the flow has ended, like the next read.
		q := &query{client: c.flow.client, tuple: c.flow.tuple, sendReply: func(encoded []byte) { _, _ = stream.Write(encoded) }}
		if forward := s.answerQuery(q, buffer[:length]); forward != nil {
			forwarded.Go(forward)
		}
	}
}

// answerQuery parses encoded into q. If a resolver must answer it, the caller must run forward, which blocks.
func (s *Server) answerQuery(q *query, encoded []byte) (forward func()) {
	table := s.config.GetTable()
	port, isLocal := table.GetLocalEndpoint(q.client.portID)
	if !isLocal || port.Disabled {
		return nil
	}
	if len(encoded) > maxUDPMessageSize || q.message.Unpack(encoded) != nil || q.message.Response || len(q.message.Question) == 0 {
		s.counters.dnsInvalid.Add(1)
		return nil
	}
	s.counters.dnsQueries.Add(1)
	q.maxReplySize = s.getMaxReplySize(q, table, port.NetworkID)
	reply := new(dns.Msg)
	if reply.Rcode = checkQuery(&q.message); reply.Rcode == dns.RcodeSuccess && !answerFromTable(table, port.NetworkID, q.message.Question[0], reply) {
		switch {
		case len(s.config.Resolvers) == 0 || !table.AllowsOutsideNames(&port, q.tuple.DestinationIP.ToAddr()):
			reply.Rcode = dns.RcodeRefused
		case int(q.client.forwardedCount.Add(1)) > s.sockets.getLimit(q.client, maxForwardedCount):
			q.client.forwardedCount.Add(-1)
			reply.Rcode = dns.RcodeServerFailure
		default:
			s.sockets.addSockets(q.client, 1)
			return func() { s.forwardQuery(q) }
		}
	}
	s.completeQuery(q, reply)
	return nil
}

func (s *Server) forwardQuery(q *query) {
	defer q.client.forwardedCount.Add(-1) // A blocked write keeps the slot.
	defer s.sockets.addSockets(q.client, -1)
	s.counters.dnsForwarded.Add(1)
	s.completeQuery(q, s.resolver.resolveQuestion(&q.message, q.tuple.Protocol == packet.ProtocolTCP))
}

// checkQuery returns the response code of a query that gets no answer, or else dns.RcodeSuccess.
func checkQuery(message *dns.Msg) int {
	switch edns := message.IsEdns0(); {
	case message.Opcode != dns.OpcodeQuery:
		return dns.RcodeNotImplemented
	case len(message.Question) > 1:
		return dns.RcodeFormatError
	case edns != nil && edns.Version() != 0:
		return dns.RcodeBadVers
	}
	if question := message.Question[0]; question.Qclass != dns.ClassINET || question.Qtype == dns.TypeAXFR || question.Qtype == dns.TypeIXFR {
		return dns.RcodeRefused
	}
	return dns.RcodeSuccess
}

// getMaxReplySize keeps a datagram within the guest's MTU.
func (s *Server) getMaxReplySize(q *query, table *flowtable.Table, networkID uint64) int {
	edns := q.message.IsEdns0()
	switch {
	case q.tuple.Protocol == packet.ProtocolTCP:
		return dns.MaxMsgSize
	case edns == nil:
		return dns.MinMsgSize
	}
	network, _ := table.GetNetwork(networkID)
	return min(int(edns.UDPSize()), maxUDPMessageSize, network.GetGuestMTU(s.config.GetMTU())-packet.IPv4HeaderSize-packet.UDPHeaderSize)
}

// completeQuery sends reply, which has only its response code, its records and the flags that describe them.
func (s *Server) completeQuery(q *query, reply *dns.Msg) {
	reply.SetRcode(&q.message, reply.Rcode)
	// A stub resolver discards an empty answer without this flag or Authoritative.
	reply.RecursionAvailable = len(s.config.Resolvers) > 0
	if edns := q.message.IsEdns0(); edns != nil {
		reply.SetEdns0(maxUDPMessageSize, edns.Do()) // Options, such as a cookie, are ignored (RFC 6891, section 6.1.2).
	}
	switch reply.Rcode {
	case dns.RcodeRefused:
		s.counters.dnsRefused.Add(1)
	case dns.RcodeServerFailure:
		s.counters.dnsFailed.Add(1)
	}
	reply.Truncate(q.maxReplySize)
	if encoded, err := reply.Pack(); err == nil {
		q.sendReply(encoded)
	} else {
		s.counters.dnsFailed.Add(1)
	}
}
