package liveness

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

const (
	attemptCount    = 5
	attemptInterval = 60 * time.Millisecond
	// A gateway that gets traffic and sends none is checked after gatewayInterval, so that its failure shows within 1 s.
	gatewayInterval = time.Second - attemptCount*attemptInterval
	// The interval for other peers grows with their number, which bounds the probe rate.
	tunnelInterval        = 2 * time.Second
	tunnelIntervalPerPeer = 5 * time.Millisecond
	// Received traffic does not prove the opposite direction, so it postpones a check by at most maxPostponementFactor intervals.
	maxPostponementFactor = 15
	unreachableCheckCount = 3
	// A peer is forgotten idleTimeout after its last traffic.
	idleTimeout = 5 * time.Minute
)

// A peer is another switch. Its times are those of Monitor.readClock.
type peer struct {
	address   netio.Address
	isGateway bool
	watches   []*watch
	// sentAt and heardAt are the times of the last traffic in each direction. An answer also sets heardAt.
	sentAt, heardAt, answeredAt time.Duration
	// These three are from the last answer, or the checks since.
	isNotServing     bool
	minInterval      time.Duration
	failedCheckCount int

	checkID uint64
	// sentAttemptCount is 0 between checks.
	sentAttemptCount int
	attemptedAt      time.Duration
	isCheckRequested bool
	// waiters get the result of the next check that ends.
	waiters []chan<- bool

	timer   *time.Timer
	dueTime time.Duration
}

func (p *peer) isLiveGateway() bool { return p.failedCheckCount == 0 && !p.isNotServing }

func (p *peer) getAddrPort() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4(p.address.IP), p.address.Port)
}

func (m *Monitor) findPeer(address netio.Address) *peer {
	for _, p := range m.peers[address.IP] {
		if p.address == address {
			return p
		}
	}
	return nil
}

// getPeer creates the peer if it is missing.
func (m *Monitor) getPeer(address netio.Address) *peer {
	if found := m.findPeer(address); found != nil {
		return found
	}
	p := &peer{address: address, dueTime: m.readClock() + idleTimeout}
	p.timer = time.AfterFunc(idleTimeout, func() { m.handleTimer(p) })
	m.peers[address.IP] = append(m.peers[address.IP], p)
	m.peerCount++
	return p
}

func (m *Monitor) removePeer(p *peer) {
	p.timer.Stop()
	m.clearFailures(p)
	m.peerCount--
	if m.peers[p.address.IP] = slices.DeleteFunc(m.peers[p.address.IP], func(other *peer) bool { return other == p }); len(m.peers[p.address.IP]) == 0 {
		delete(m.peers, p.address.IP)
	}
}

// getInterval returns the time after which a silent peer in use is checked.
func (m *Monitor) getInterval(p *peer) time.Duration {
	switch {
	case p.isGateway:
		return max(p.minInterval, gatewayInterval)
	case len(p.watches) > 0:
		return max(p.minInterval, watchInterval, time.Duration(m.watchedPeerCount)*watchIntervalPerPeer)
	default:
		return max(p.minInterval, tunnelInterval, time.Duration(m.peerCount)*tunnelIntervalPerPeer)
	}
}

// getNextAttemptTime returns when p gets its next request, or when its check fails. isInUse is false if neither is pending.
func (m *Monitor) getNextAttemptTime(p *peer, now time.Duration) (dueTime time.Duration, isInUse bool) {
	interval := m.getInterval(p)
	switch {
	case p.sentAttemptCount > 0 || p.isCheckRequested:
		return p.attemptedAt + attemptInterval, true
	case len(p.watches) > 0:
		return p.attemptedAt + interval, true
	case p.isGateway && !p.isLiveGateway():
		return p.attemptedAt + interval, now < m.gatewaySentAt+maxPostponementFactor*interval
	case p.failedCheckCount > 0:
		return p.attemptedAt + interval, now < p.sentAt+idleTimeout
	case p.sentAt <= p.answeredAt:
		return 0, false
	case p.sentAt < p.heardAt:
		return p.answeredAt + maxPostponementFactor*interval, true
	default:
		return min(p.heardAt+interval, p.answeredAt+maxPostponementFactor*interval), true
	}
}

// scheduleTimer only advances the timer. A timer that expires too early is set again.
func (m *Monitor) scheduleTimer(p *peer) {
	now := m.readClock()
	dueTime, isInUse := m.getNextAttemptTime(p, now)
	if !isInUse {
		dueTime = now + idleTimeout
	}
	if p.dueTime == 0 || dueTime < p.dueTime {
		p.dueTime = dueTime
		p.timer.Reset(dueTime - now)
	}
}

func (m *Monitor) requestCheck(p *peer) {
	p.isCheckRequested = true
	m.scheduleTimer(p)
}

func (m *Monitor) handleTimer(p *peer) {
	m.mutex.Lock()
	defer m.unlock()
	if m.isClosed || m.findPeer(p.address) != p {
		return
	}
	now := m.readClock()
	p.dueTime = 0
	switch dueTime, isInUse := m.getNextAttemptTime(p, now); {
	case !isInUse && !p.isGateway && now >= p.sentAt+idleTimeout:
		m.removePeer(p)
		return
	case !isInUse && p.isGateway && now >= m.gatewaySentAt+idleTimeout:
		m.clearFailures(p) // The result is outdated, and the next traffic starts a check.
		p.sentAt = 0
		m.updateLiveGateways()
	case !isInUse || now < dueTime:
	// Counting attempts instead of time keeps a pause of this process from failing a check.
	case p.sentAttemptCount == attemptCount || p.sentAttemptCount > 0 && p.failedCheckCount >= unreachableCheckCount && len(p.waiters) == 0:
		m.recordFailure(p)
	default:
		m.sendAttempt(p, now)
	}
	m.scheduleTimer(p)
}

func (m *Monitor) sendAttempt(p *peer, now time.Duration) {
	if p.sentAttemptCount == 0 {
		p.checkID = rand.Uint64() | 1 // The generator is ChaCha8.
	}
	p.sentAttemptCount++
	p.attemptedAt, p.isCheckRequested = now, false
	for watches, isFirst := p.watches, true; isFirst || len(watches) > 0; isFirst = false {
		status := &packet.ProbeStatus{ClusterTag: m.config.ClusterTag, Interval: m.getInterval(p)}
		for ; len(watches) > 0 && len(status.Items) < packet.MaxProbeItemCount; watches = watches[1:] {
			status.Items = append(status.Items, packet.ProbeItem{ItemKey: watches[0].key})
		}
		m.config.Send(p.address, packet.Probe{ID: p.checkID, Length: packet.MinProbeLength, ReplyPort: m.config.TunnelPort, Status: status})
	}
}

// recordAnswer also takes the late and the further replies of a check. status is nil for a peer of release 0.3.0 or of another cluster.
func (m *Monitor) recordAnswer(p *peer, status *packet.ProbeStatus) {
	if p.failedCheckCount >= unreachableCheckCount {
		m.config.Logger.Info("a peer answers probes again", "peer", p.getAddrPort().String())
	}
	now := m.readClock()
	p.heardAt, p.answeredAt = now, now
	m.clearFailures(p)
	p.isNotServing, p.minInterval = status == nil || !status.IsServingGateway, 0
	if status == nil {
		m.expireValues(p)
	} else {
		// The jitter keeps the peers that got the same interval from returning together.
		p.minInterval = min(status.Interval, maxInterval) + rand.N(min(status.Interval, maxInterval)/4+1)
		m.storeValues(p, status.Items)
	}
	m.endCheck(p, true)
	m.scheduleTimer(p)
}

func (m *Monitor) clearFailures(p *peer) {
	if p.failedCheckCount >= unreachableCheckCount {
		m.unreachablePeers = slices.DeleteFunc(m.unreachablePeers, func(other *peer) bool { return other == p })
	}
	p.failedCheckCount = 0
}

func (m *Monitor) recordFailure(p *peer) {
	if p.failedCheckCount++; p.failedCheckCount == unreachableCheckCount {
		m.unreachablePeers = append(m.unreachablePeers, p)
		m.config.Logger.Warn("a peer answers no probe; its switch is down, or a firewall drops the UDP port of either tunnel address",
			"peer", p.getAddrPort().String())
	}
	m.expireValues(p)
	m.endCheck(p, false)
}

func (m *Monitor) endCheck(p *peer, isAnswered bool) {
	for _, waiter := range p.waiters {
		waiter <- isAnswered
	}
	p.sentAttemptCount, p.waiters = 0, nil
	if p.isGateway {
		m.updateLiveGateways()
	}
}
