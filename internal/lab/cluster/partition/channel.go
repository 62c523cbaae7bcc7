// Package partition causes silent packet loss between child processes, without privileges and
// without their cooperation. It duplicates a child's sockets with pidfd_getfd and sets socket
// options, so the kernel drops real packets and TCP retransmits and times out as on a real network.
//
// Invariants:
//   - Blocks are reference counted per endpoint and direction.
//   - A block stays in force when a process restarts. The new process's listening socket is
//     unfiltered for about bindPollInterval after it is bound.
package partition

import (
	"cmp"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const bindPollInterval = 2 * time.Millisecond

// A Direction selects the packets that an endpoint loses.
type Direction uint8

// Values of Direction.
const (
	Inbound Direction = 1 << iota
	Outbound
	Both = Inbound | Outbound
)

type endpointSet map[*Endpoint]bool

// A Channel is a set of endpoints that exchange one kind of traffic. It is safe for concurrent use.
type Channel struct {
	socketType int

	// requestMutex guards nextBatch and each endpoint's block counts.
	requestMutex sync.Mutex
	nextBatch    *batch

	// installMutex guards the remaining fields of the channel and its endpoints.
	installMutex sync.Mutex
	endpoints    []*Endpoint
	isActive     bool
	// err is the first error. After it, the state of the filters is unknown.
	err error
}

// A batch holds the requests that arrive while another batch is being installed. They share one
// scan of each process's sockets.
type batch struct {
	requests map[*Endpoint]Direction
	// err is valid once isInstalled is closed.
	isInstalled chan struct{}
	err         error
}

// NewTCPChannel returns a channel of TCP connections. Its endpoints must dial from their own IP
// addresses, and the endpoints that dial one listener must have distinct ones.
func NewTCPChannel() *Channel { return &Channel{socketType: unix.SOCK_STREAM} }

// NewUDPChannel returns a channel of UDP datagrams. Its endpoints may share an IP address.
func NewUDPChannel() *Channel { return &Channel{socketType: unix.SOCK_DGRAM} }

// An Endpoint is one process's part of a Channel.
type Endpoint struct {
	channel *Channel
	address netip.AddrPort
	getPID  func() int

	inboundBlockCount, outboundBlockCount int

	blocked                   Direction
	isReinstallationScheduled bool
	// blockedSources are installed on the listener of process listenerPID.
	blockedSources []netip.Prefix
	listenerPID    int
}

// AddEndpoint adds the endpoint that listens on address, or that only dials if the port is 0.
// getPID returns 0 while the process is not running on this machine.
func (channel *Channel) AddEndpoint(address netip.AddrPort, getPID func() int) *Endpoint {
	endpoint := &Endpoint{channel: channel, address: address, getPID: getPID}
	channel.installMutex.Lock()
	defer channel.installMutex.Unlock()
	channel.endpoints = append(channel.endpoints, endpoint)
	return endpoint
}

// Activate does the work that the first Block would do, which for UDP visits every endpoint. A UDP
// channel that spans machines must be activated on each of them before any Block.
func (channel *Channel) Activate() error { return channel.submitRequest(func(*batch) {}) }

// Block starts the loss of the endpoint's packets in direction.
func (endpoint *Endpoint) Block(direction Direction) error { return endpoint.addBlocks(direction, 1) }

// Unblock undoes one Block with the same direction.
func (endpoint *Endpoint) Unblock(direction Direction) error {
	return endpoint.addBlocks(direction, -1)
}

// GetAddress returns the endpoint's current address.
func (endpoint *Endpoint) GetAddress() netip.AddrPort {
	endpoint.channel.installMutex.Lock()
	defer endpoint.channel.installMutex.Unlock()
	return endpoint.address
}

// SetAddress changes the address of an endpoint whose process is not running.
func (endpoint *Endpoint) SetAddress(address netip.AddrPort) {
	endpoint.channel.installMutex.Lock()
	defer endpoint.channel.installMutex.Unlock()
	endpoint.address = address
	if endpoint.blocked != 0 {
		endpoint.channel.installFilters(endpointSet{endpoint: true})
	}
}

// HandleStart reinstalls the channel's blocks. Call it after the endpoint's process has started.
func (endpoint *Endpoint) HandleStart() {
	endpoint.channel.installMutex.Lock()
	defer endpoint.channel.installMutex.Unlock()
	if endpoint.channel.isActive && endpoint.isListener() {
		endpoint.scheduleReinstallation(bindPollInterval)
	}
}

func (endpoint *Endpoint) isListener() bool { return endpoint.address.Port() != 0 }

func (endpoint *Endpoint) addBlocks(direction Direction, increment int) error {
	return endpoint.channel.submitRequest(func(b *batch) {
		b.requests[endpoint] = 0
		for flag, count := range map[Direction]*int{Inbound: &endpoint.inboundBlockCount, Outbound: &endpoint.outboundBlockCount} {
			if direction&flag != 0 {
				*count = max(0, *count+increment)
			}
			if *count > 0 {
				b.requests[endpoint] |= flag
			}
		}
	})
}

// submitRequest adds a request to the next batch and waits until that is installed. The caller that
// starts a batch installs it.
func (channel *Channel) submitRequest(addRequest func(*batch)) error {
	channel.requestMutex.Lock()
	isFirst := channel.nextBatch == nil
	if isFirst {
		channel.nextBatch = &batch{requests: map[*Endpoint]Direction{}, isInstalled: make(chan struct{})}
	}
	current := channel.nextBatch
	addRequest(current)
	channel.requestMutex.Unlock()
	if isFirst {
		current.err = channel.installNextBatch()
		close(current.isInstalled)
	}
	<-current.isInstalled
	return current.err
}

func (channel *Channel) installNextBatch() error {
	channel.installMutex.Lock()
	defer channel.installMutex.Unlock()
	channel.requestMutex.Lock()
	requests := channel.nextBatch.requests
	channel.nextBatch = nil
	channel.requestMutex.Unlock()

	changed := endpointSet{}
	for endpoint, direction := range requests {
		endpoint.blocked, changed[endpoint] = direction, true
	}
	if !channel.isActive && channel.socketType == unix.SOCK_DGRAM {
		for _, endpoint := range channel.endpoints {
			changed[endpoint] = true
		}
	}
	channel.isActive = true
	channel.installFilters(changed)
	return channel.err
}

func (channel *Channel) installFilters(changed endpointSet) {
	if channel.socketType == unix.SOCK_DGRAM {
		channel.err = cmp.Or(channel.err, installUDPFilters(changed))
	} else if len(changed) > 0 {
		channel.err = cmp.Or(channel.err, installTCPFilters(channel.endpoints, changed))
	}
}

// scheduleReinstallation installs the endpoint's filters again after delay, to cover sockets that
// its process has yet to open. The caller holds installMutex.
func (endpoint *Endpoint) scheduleReinstallation(delay time.Duration) {
	if endpoint.isReinstallationScheduled || endpoint.getPID() == 0 {
		return
	}
	endpoint.isReinstallationScheduled = true
	time.AfterFunc(delay, func() {
		channel := endpoint.channel
		channel.installMutex.Lock()
		defer channel.installMutex.Unlock()
		endpoint.isReinstallationScheduled = false
		if channel.socketType == unix.SOCK_DGRAM {
			channel.installFilters(endpointSet{endpoint: true})
			return
		}
		blocked := endpointSet{}
		for _, other := range channel.endpoints {
			if other.blocked != 0 {
				blocked[other] = true
			}
		}
		channel.installFilters(blocked)
	})
}
