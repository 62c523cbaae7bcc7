package underlay

import (
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

// Sizes are in bytes of kernel memory.
const (
	// targetDelay is the time in which the link should drain a full backlog. It exceeds maxRetryDelay, so that the link stays busy.
	targetDelay = 2 * time.Millisecond
	// minBacklogLimit fits one GSO message, or 64 small packets.
	minBacklogLimit = 64 << 10
	maxBacklogLimit = 4 << 20
	// maxBurstSize bounds the budget of a link that takes every packet at once, as a virtual one does.
	maxBurstSize = 1 << 20
	// messageOverhead approximates what the kernel charges for a message beyond its length.
	messageOverhead = 1 << 10
	// rateSampleTime is the time with a full backlog over which the link's rate is measured.
	rateSampleTime = 4 * targetDelay

	minRetryDelay = 50 * time.Microsecond
	maxRetryDelay = 500 * time.Microsecond
)

// An Uplink sends the guests' packets of one worker, and bounds how many of them wait in the host's qdisc and device.
// A longer queue would delay the host's own traffic in any qdisc without priorities, and would be shared by all tenants.
//
// It sends a budget of bytes, and then asks the kernel for the backlog of its sockets. It reads no clock, and is not safe for concurrent use.
// journal/uplink-backlog.md has the alternatives.
type Uplink struct {
	// sender has sockets, and then the sockets of sourcePorts, which take the packets that wait for ARP.
	sender      *netio.Sender
	sourcePorts []*netio.SourcePort
	sockets     [SourcePortCount]*netio.Socket
	// mayHaveBacklog is set for the sockets that have sent since they were last found empty.
	mayHaveBacklog [SourcePortCount]bool
	neighborState

	// budget is what remains of grantedBudget, which the measurement at measuredAt has allowed.
	budget, grantedBudget int
	backlog, backlogLimit int
	measuredAt            time.Duration
	// While the backlog is full, it has been so since fullSince, and is next measured at retryTime. Otherwise retryTime is 0.
	fullSince, retryTime time.Duration
	// The link has drained sampleSize in sampleTime with a full backlog.
	sampleSize int
	sampleTime time.Duration
}

// NewUplink opens the sockets of one worker. The Uplink calls onFailure for datagrams that the kernel refuses.
func (u *Underlay) NewUplink(onFailure func(datagramCount int)) (*Uplink, error) {
	l := &Uplink{sourcePorts: u.sourcePorts, backlogLimit: minBacklogLimit, neighborState: newNeighborState()}
	l.sender = netio.NewSender(make([]*netio.Socket, 2*SourcePortCount), onFailure)
	l.sender.OnMessage = l.recordMessage
	for index, port := range l.sourcePorts {
		l.sender.SetSocket(SourcePortCount+index, port.Socket)
		if err := l.replaceSocket(index); err != nil {
			l.Close()
			return nil, err
		}
	}
	return l, nil
}

// replaceSocket leaves the queued packets of the previous socket in the kernel, where they no longer count.
func (l *Uplink) replaceSocket(index int) error {
	socket, err := l.sourcePorts[index].OpenSocket()
	if err != nil {
		return err
	}
	if previous := l.sockets[index]; previous != nil {
		err = previous.Close()
	}
	l.sockets[index] = socket
	l.sender.SetSocket(index, socket)
	return err
}

// Close discards what has not been flushed.
func (l *Uplink) Close() {
	l.sender.Close()
	for _, socket := range l.sockets {
		if socket != nil {
			_ = socket.Close() // It has nothing to flush.
		}
	}
}

// A Route is how the packets of one frame leave the host.
type Route struct {
	peer        netio.Address
	socketIndex uint8
	tos         uint8
}

// SelectRoute returns the Route for a frame of frameSize bytes. flowHash selects the source port.
func (l *Uplink) SelectRoute(peer netio.Address, flowHash uint32, tos uint8, frameSize int, now time.Duration) Route {
	route := Route{peer, uint8(flowHash % SourcePortCount), tos}
	if len(l.unresolvedPeers) > 0 && l.isUnresolved(destination{peer, route.socketIndex}, frameSize, now) {
		route.socketIndex, route.tos = SourcePortCount+route.socketIndex, tos&packet.ECNMask
	}
	return route
}

// HasCapacity reports whether Reserve would queue a datagram of length bytes without a flush.
func (l *Uplink) HasCapacity(route Route, length int) bool {
	return l.sender.HasCapacity(int(route.socketIndex), length)
}

// Reserve is like netio.Sender.Reserve. It does not refuse a datagram that exceeds the budget.
func (l *Uplink) Reserve(route Route, length int) []byte {
	if route.socketIndex < SourcePortCount {
		l.budget -= length
	}
	return l.sender.ReserveWithTOS(int(route.socketIndex), route.peer, route.tos, length)
}

func (l *Uplink) recordMessage(socketIndex int, peer netio.Address) {
	if socketIndex < SourcePortCount {
		l.budget -= messageOverhead
		l.mayHaveBacklog[socketIndex] = true
		l.recentDestinations = append(l.recentDestinations, destination{peer, uint8(socketIndex)})
	}
}

// Flush sends all queued datagrams. It renews a budget that is half spent, because CanSend would otherwise end GSO messages early.
func (l *Uplink) Flush(now time.Duration) {
	l.sender.Flush()
	if l.budget < l.grantedBudget/2 {
		l.renewBudget(now)
	}
}

// CanSend reports whether another frame may be sent. It may flush. After false, it is false until GetRetryTime.
func (l *Uplink) CanSend(now time.Duration) bool { return l.budget > 0 || l.renewBudget(now) }

// GetRetryTime returns when a full backlog is next measured, or 0 if it is not full.
func (l *Uplink) GetRetryTime() time.Duration { return l.retryTime }

func (l *Uplink) renewBudget(now time.Duration) bool {
	if now < l.retryTime {
		return false
	}
	l.sender.Flush()
	backlog, elapsed := l.measureBacklog(), now-l.measuredAt
	if l.retryTime != 0 {
		l.updateLimit(l.backlog-backlog, elapsed)
	} else {
		l.fullSince = now
	}
	if l.releaseUnresolvedPackets(backlog, now) {
		backlog = l.measureBacklog()
	}
	sentSize := l.grantedBudget - l.budget
	l.budget = l.backlogLimit - backlog
	if backlog == 0 {
		l.budget = max(l.budget, min(int(time.Duration(sentSize)*targetDelay/max(elapsed, 1)), 2*l.grantedBudget, maxBurstSize))
	}
	l.backlog, l.measuredAt, l.grantedBudget, l.retryTime = backlog, now, l.budget, 0
	if l.budget <= 0 {
		l.retryTime = now + min(max((now-l.fullSince)/2, minRetryDelay), maxRetryDelay)
	}
	return l.budget > 0
}

func (l *Uplink) measureBacklog() (backlog int) {
	for index, socket := range l.sockets {
		if l.mayHaveBacklog[index] {
			size := socket.GetSendBacklog()
			backlog, l.mayHaveBacklog[index] = backlog+size, size > 0
		}
	}
	return backlog
}

// updateLimit takes an interval in which nothing was sent. The rate of sending would be no measure of the link,
// because a guest can send any amount of packets that the kernel discards.
func (l *Uplink) updateLimit(drainedSize int, elapsed time.Duration) {
	if elapsed > targetDelay {
		return // The link may have been idle for most of the interval.
	}
	l.sampleSize, l.sampleTime = l.sampleSize+max(drainedSize, 0), l.sampleTime+elapsed
	if l.sampleTime >= rateSampleTime {
		limit := int(time.Duration(l.sampleSize) * targetDelay / l.sampleTime)
		l.backlogLimit = max(min(limit, 2*l.backlogLimit, maxBacklogLimit), minBacklogLimit)
		l.sampleSize, l.sampleTime = 0, 0
	}
}
