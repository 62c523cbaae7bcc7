// Package services answers DNS queries and metadata requests of a switch's guests, outside the forwarding workers.
//
// Invariants:
//   - The id of the port that sent a frame alone selects its answer and that answer's destination. Ids are never reused.
//   - Each port has its own queue, goroutines and limits.
//   - No packet of a guest enters the host's network namespace. Only a question that this package encodes reaches a resolver.
package services

import (
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/vswitch/services/guestdata"
	"norvale.example/fabric/internal/wire/flowtable"
)

// The limits of one port.
const (
	packetsPerSecond, packetBurst = 1024, 1024
	// These bound the TCP segments to the guest, of which one acknowledgment can release many.
	segmentsPerSecond, segmentBurst = 4096, 1024
	maxQueueSize                    = 256 << 10
	// One TCP segment can hold many requests, so those on TCP have a rate of their own. They wait for it.
	requestCostPerSecond, requestCostBurst = 1000, 2000
	dnsQueryCost, metadataRequestCost      = 1, 20
	maxConnectionCount, maxForwardedCount  = 16, 64
)

// Options are the operator's settings.
type Options struct {
	// Resolvers get the queries for names outside the fabric. Without any, those are refused.
	Resolvers []netip.AddrPort
	// GuestData may be empty, which gives every guest the defaults.
	GuestData guestdata.Directory
	// NamespaceCommand runs ConfigureNamespace. Without it, nothing is served over TCP.
	NamespaceCommand []string
}

// Config configures a Server.
type Config struct {
	Options
	// GetTable returns the table in force.
	GetTable func() *flowtable.Table
	// GetMTU returns the largest MTU that a guest can have.
	GetMTU func() int
	// SendFrame queues a frame for a port, or returns false. It may keep frame, and must not block.
	SendFrame func(portID uint64, frame []byte) bool
	Logger    *slog.Logger
}

// A Server is safe for concurrent use.
type Server struct {
	config   Config
	resolver resolver
	stack    tcpStack
	counters struct{ dnsQueries, dnsInvalid, dnsForwarded, dnsRefused, dnsFailed, metadataRequests, metadataFailed, lostReplies atomic.Uint64 }
	sockets  socketCounts
	// fileReadSlots bounds the threads that a stalled disk can block.
	fileReadSlots chan struct{}
	readErrorLog  rate.Sometimes

	stopMutex sync.RWMutex
	isStopped bool

	mutex   sync.RWMutex
	clients map[uint64]*client
}

// A client is the state of one port that has used a service.
type client struct {
	portID, tenantID            uint64
	packets, segments, requests *rate.Limiter
	forwardedCount              atomic.Int32
	// flows is guarded by the mutex of tcpStack.
	flows []*flow

	mutex     sync.Mutex
	queue     []request
	queueSize int
	isServed  bool
}

// A request is a frame of a guest, with its service.
type request struct {
	service flowtable.Service
	frame   []byte
	header  packet.Header
}

// getReplyAddresses returns those of the frames that answer r.
func (r *request) getReplyAddresses() packet.Addresses {
	return packet.Addresses{
		SourceMAC: flowtable.GatewayMAC, DestinationMAC: packet.GetSourceMAC(r.frame),
		SourceIP: r.header.DestinationIP.As4(), DestinationIP: r.header.SourceIP.As4(),
	}
}

// New returns a Server. It answers over TCP only during Run.
func New(config Config) *Server {
	return &Server{
		config: config, resolver: resolver{addresses: config.Resolvers}, stack: newTCPStack(),
		sockets:       socketCounts{byTenantID: make(map[uint64]int)},
		fileReadSlots: make(chan struct{}, maxFileReadCount), clients: make(map[uint64]*client),
		readErrorLog: rate.Sometimes{Interval: time.Minute},
	}
}

// Run serves TCP until ctx ends. Config.SendFrame is not called after it has returned.
func (s *Server) Run(ctx context.Context) {
	if len(s.config.NamespaceCommand) == 0 {
		s.stack.setNamespace(nil, nil)
	} else if created := s.waitForNamespace(ctx); created != nil {
		s.serveNamespace(ctx, created)
	}
	<-ctx.Done()
	s.stopMutex.Lock()
	defer s.stopMutex.Unlock()
	s.isStopped = true
}

// Check returns an error while the services on TCP are unavailable.
func (s *Server) Check() error { return s.stack.getError() }

// Submit queues a copy of an unfragmented frame whose source the table has verified. It returns false if the port exceeds a limit.
// It does not block.
func (s *Server) Submit(portID uint64, service flowtable.Service, frame []byte, header *packet.Header) bool {
	c := s.getClient(portID)
	if !c.packets.Allow() {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.queueSize+header.End > maxQueueSize {
		return false
	}
	c.queue, c.queueSize = append(c.queue, request{service, slices.Clone(frame[:header.End]), *header}), c.queueSize+header.End
	if !c.isServed {
		c.isServed = true
		go s.serveQueue(c)
	}
	return true
}

func (s *Server) getClient(portID uint64) *client {
	s.mutex.RLock()
	c := s.clients[portID]
	s.mutex.RUnlock()
	if c != nil {
		return c
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.clients[portID] == nil {
		table := s.config.GetTable()
		port, _ := table.GetLocalEndpoint(portID)
		s.clients[portID] = &client{
			portID: portID, tenantID: table.GetTenantID(port.NetworkID), packets: rate.NewLimiter(packetsPerSecond, packetBurst),
			segments: rate.NewLimiter(segmentsPerSecond, segmentBurst), requests: rate.NewLimiter(requestCostPerSecond, requestCostBurst),
		}
	}
	return s.clients[portID]
}

// RemoveDepartedPorts frees the state of those of portIDs that table does not bind to this host. Their connections expire.
func (s *Server) RemoveDepartedPorts(table *flowtable.Table, portIDs []uint64) {
	for _, portID := range portIDs {
		if _, isLocal := table.GetLocalEndpoint(portID); !isLocal {
			s.mutex.Lock()
			delete(s.clients, portID)
			s.mutex.Unlock()
		}
	}
}

func (s *Server) serveQueue(c *client) {
	for requests := c.takeQueue(); len(requests) > 0; requests = c.takeQueue() {
		for index := range requests {
			if next := &requests[index]; next.header.Protocol == packet.ProtocolTCP {
				s.forwardSegment(c, next)
			} else {
				s.answerDatagram(c, next)
			}
		}
	}
}

// takeQueue empties the queue. If it was empty, the caller must stop serving it.
func (c *client) takeQueue() (requests []request) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	requests, c.queue, c.queueSize = c.queue, nil, 0
	c.isServed = len(requests) > 0
	return requests
}

func (s *Server) sendFrame(c *client, frame []byte) {
	s.stopMutex.RLock()
	defer s.stopMutex.RUnlock()
	if s.isStopped || !s.config.SendFrame(c.portID, frame) {
		s.counters.lostReplies.Add(1)
	}
}

// AddCounters stores the totals since New in counters.
func (s *Server) AddCounters(counters map[string]uint64) {
	counters["dns_queries"] = s.counters.dnsQueries.Load()
	counters["invalid_dns_messages"] = s.counters.dnsInvalid.Load()
	counters["forwarded_dns_queries"] = s.counters.dnsForwarded.Load()
	counters["refused_dns_queries"] = s.counters.dnsRefused.Load()
	counters["failed_dns_queries"] = s.counters.dnsFailed.Load()
	counters["metadata_requests"] = s.counters.metadataRequests.Load()
	counters["failed_metadata_requests"] = s.counters.metadataFailed.Load()
	counters["lost_service_replies"] = s.counters.lostReplies.Load()
}
