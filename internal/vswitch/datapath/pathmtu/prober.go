// Package pathmtu finds the MTU of the underlay path to each peer switch.
//
// The kernel knows the route's MTU and what ICMP errors report. A link that drops large frames silently shows only in
// padded probes, which the peer answers. A path is measured when it is first used, and then repeatedly while it
// carries large packets or has a narrow link. All lengths are those of outer IP packets.
package pathmtu

import (
	"context"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

// MinMTU is assumed to fit every path.
const MinMTU = 576

const (
	maxMTU       = 65535
	roundTimeout = 250 * time.Millisecond
	// The interval between two measurements of a path grows with the number of busy paths, which bounds the probe rate.
	minInterval     = time.Second
	intervalPerPath = 5 * time.Millisecond
	// A peer that has never answered is probed with exponential backoff, down to one measurement in maxBackoffCount.
	maxBackoffCount = 32
	maxPathCount    = 1 << 16
	// An idle path with a narrow link is measured again after a delay that grows with the number of such paths.
	minRecheckDelay     = 5 * time.Second
	recheckDelayPerPath = 400 * time.Millisecond
	// maxSilentRecheckCount outlasts a reboot of the peer.
	maxSilentRecheckCount = 256
)

// An Underlay connects a Prober to its peers. It must be safe for concurrent use.
type Underlay interface {
	// GetRouteMTU returns the largest packet that the host itself sends to peer without fragmenting it.
	GetRouteMTU(peer netio.Address) int
	// SendProbe sends a request from the source port with the given index.
	SendProbe(peer netio.Address, sourcePortIndex int, request packet.Probe)
}

// A Path is the route to one peer. It is safe for concurrent use.
type Path struct {
	Peer        netio.Address
	mtu         atomic.Int32
	hasAnswered atomic.Bool
	isMeasured  atomic.Bool
	// hasSentRequest exempts the next measurement from the backoff.
	hasSentRequest     atomic.Bool
	isRecheckScheduled atomic.Bool
	// silentRecheckCount counts the rechecks since the last answer.
	silentRecheckCount atomic.Int32
	// isMeasuring is set from the start of a measurement until the next may start. Its setter owns the fields below.
	isMeasuring      atomic.Bool
	measurementCount int
	// probedMTUs has the last result for each source port, or 0. With ECMP, each port may take other links.
	probedMTUs []int
}

// GetMTU returns the smallest MTU of the path's links. It is 65,535 until the first measurement starts.
func (p *Path) GetMTU() int { return int(p.mtu.Load()) }

// IsMeasured reports whether the first measurement has ended, with or without a result.
func (p *Path) IsMeasured() bool { return p.isMeasured.Load() }

func (p *Path) updateMTU(routeMTU int) {
	mtu := routeMTU
	for _, probed := range p.probedMTUs {
		if probed > 0 {
			mtu = min(mtu, probed)
		}
	}
	p.mtu.Store(int32(max(mtu, MinMTU)))
}

// A Prober measures paths. It is safe for concurrent use.
type Prober struct {
	underlay        Underlay
	sourcePortCount int
	ctx             context.Context
	cancel          context.CancelFunc
	running         sync.WaitGroup
	// recheckCount is the number of paths with isRecheckScheduled.
	recheckCount    atomic.Int32
	unansweredCount atomic.Uint64

	mutex sync.Mutex
	paths map[netio.Address]*Path
	// replies has a channel of answered lengths for each path that isMeasuring.
	replies map[probeKey]chan int
}

type probeKey struct {
	peerIP [4]byte
	id     uint64
}

// NewProber returns a Prober for a switch that sends from sourcePortCount UDP ports. It starts no goroutine.
func NewProber(underlay Underlay, sourcePortCount int) *Prober {
	ctx, cancel := context.WithCancel(context.Background())
	return &Prober{
		underlay: underlay, sourcePortCount: sourcePortCount, ctx: ctx, cancel: cancel,
		paths: make(map[netio.Address]*Path), replies: make(map[probeKey]chan int),
	}
}

// Close ends all measurements and waits for them. No other call may be in progress or follow.
func (p *Prober) Close() {
	p.cancel()
	p.running.Wait()
}

// GetPath returns the path to peer. For a new path it starts the first measurement.
func (p *Prober) GetPath(peer netio.Address) *Path {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	path := p.paths[peer]
	if path == nil {
		if len(p.paths) == maxPathCount {
			clear(p.paths)
		}
		path = &Path{Peer: peer, probedMTUs: make([]int, p.sourcePortCount)}
		path.mtu.Store(maxMTU)
		p.paths[peer] = path
		p.startMeasurements(path, 1)
	}
	return path
}

// RefreshPath starts a measurement from each source port in turn, unless one is running or recent. It does not block.
// A flow whose packets are lost sends too few of them to start the measurements one by one.
func (p *Prober) RefreshPath(path *Path) { p.startMeasurements(path, p.sourcePortCount) }

func (p *Prober) startMeasurements(path *Path, count int) {
	if !path.isMeasuring.Load() && !path.isMeasuring.Swap(true) {
		p.running.Go(func() {
			for index := 0; index < count && p.ctx.Err() == nil; index++ {
				p.runMeasurement(path)
			}
			hasNarrowLink := slices.Max(path.probedMTUs) > 0
			path.isMeasuring.Store(false)
			if hasNarrowLink {
				p.recheckPath(path)
			}
		})
	}
}

// recheckPath refreshes path after a delay. A packet that found an outdated limit would be refused, which its guest caches for minutes.
func (p *Prober) recheckPath(path *Path) {
	if path.silentRecheckCount.Load() >= maxSilentRecheckCount || path.isRecheckScheduled.Swap(true) {
		return
	}
	path.silentRecheckCount.Add(1)
	defer p.recheckCount.Add(-1)
	select {
	case <-time.After(max(minRecheckDelay, time.Duration(p.recheckCount.Add(1))*recheckDelayPerPath)):
		path.isRecheckScheduled.Store(false)
		p.RefreshPath(path)
	case <-p.ctx.Done():
	}
}

// CountUnansweredProbes returns the number of measurements in which no probe was answered.
func (p *Prober) CountUnansweredProbes() uint64 { return p.unansweredCount.Load() }

// HandleRequest measures the path to a peer that has never answered, because its request shows that it runs now.
func (p *Prober) HandleRequest(peer netio.Address) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if path := p.paths[peer]; path != nil && !path.hasAnswered.Load() {
		path.hasSentRequest.Store(true)
		p.startMeasurements(path, 1)
	}
}

// ForgetMTU lifts the limit of the paths that have mtu, until their next measurement. It is for the former MTU of the host's own device.
func (p *Prober) ForgetMTU(mtu int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, path := range p.paths {
		path.mtu.CompareAndSwap(int32(mtu), maxMTU)
	}
}

// HandleReply passes a reply to its measurement, if there is one. Probe ids are random, so only a program that sees a request
// can forge its reply.
func (p *Prober) HandleReply(sourceIP [4]byte, reply packet.Probe) (isExpected bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	replies := p.replies[probeKey{sourceIP, reply.ID}]
	select {
	case replies <- int(reply.Length):
	default:
	}
	return replies != nil
}

func (p *Prober) runMeasurement(path *Path) {
	current := measurement{
		prober: p, path: path, id: rand.Uint64(), replies: make(chan int, 4*intervalCount),
		sourcePortIndex: path.measurementCount % p.sourcePortCount,
	}
	path.measurementCount++
	p.mutex.Lock()
	p.replies[probeKey{path.Peer.IP, current.id}] = current.replies
	interval := max(minInterval, time.Duration(len(p.replies))*intervalPerPath)
	p.mutex.Unlock()

	current.measurePath()
	path.isMeasured.Store(true)
	select {
	case <-time.After(interval):
	case <-p.ctx.Done():
	}

	p.mutex.Lock()
	delete(p.replies, probeKey{path.Peer.IP, current.id})
	p.mutex.Unlock()
}

// A measurement probes a path from one source port.
type measurement struct {
	prober          *Prober
	path            *Path
	id              uint64
	sourcePortIndex int
	replies         chan int
	hasAnswer       bool
}

func (m *measurement) measurePath() {
	path, underlay := m.path, m.prober.underlay
	routeMTU := max(underlay.GetRouteMTU(path.Peer), MinMTU)
	path.updateMTU(routeMTU)
	isPeerSilent := !path.hasAnswered.Load() && !path.hasSentRequest.Swap(false)
	if isPeerSilent && bits.OnesCount(uint(path.measurementCount)) > 1 && path.measurementCount%maxBackoffCount != 0 {
		return
	}
	switch probed := searchMTU(routeMTU, path.GetMTU(), m.runRound); {
	case probed >= routeMTU:
		path.probedMTUs[m.sourcePortIndex] = 0 // Only the route limits this port, so a larger route MTU applies at once.
	case probed > 0:
		path.probedMTUs[m.sourcePortIndex] = probed
	}
	// A probe may have caused an ICMP error, after which the kernel fragments the next ones.
	path.updateMTU(underlay.GetRouteMTU(path.Peer))
	if !m.hasAnswer && m.prober.ctx.Err() == nil {
		m.prober.unansweredCount.Add(1)
	}
}

// runRound is a roundFunc. The probes share a route and stay in order, so the answer to the last one ends the round.
//
// The last probe has MinMTU, and the round proves no limit without its answer. A narrow link passes it after any other.
// A full queue, which also drops by size, has no room for it after the largest probe that fits.
func (m *measurement) runRound(lengths []int) (largestAnswered int) {
	if lengths[len(lengths)-1] != MinMTU {
		lengths = append(slices.Clip(lengths), MinMTU)
	}
	for _, length := range lengths {
		m.prober.underlay.SendProbe(m.path.Peer, m.sourcePortIndex, packet.Probe{ID: m.id, Length: uint16(length)})
	}
	timeout := time.After(roundTimeout)
	for {
		select {
		case length := <-m.replies:
			m.hasAnswer = true
			m.path.hasAnswered.Store(true)
			m.path.silentRecheckCount.Store(0)
			largestAnswered = max(largestAnswered, length)
			if length == lengths[len(lengths)-1] {
				return largestAnswered
			}
		case <-timeout:
			if largestAnswered < lengths[0] {
				return 0
			}
			return largestAnswered
		case <-m.prober.ctx.Done():
			return 0
		}
	}
}
