package liveness

import (
	"encoding/binary"
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/netio"
)

const (
	// observationInterval is the resolution of the times of traffic. It is a power of two.
	observationInterval = 1 << 25 * time.Nanosecond
	observationSlotBits = 8
)

// An observation is the last peer of a slot that was passed to the Monitor, and the observationInterval in which that happened.
type observation struct {
	peer   netio.Address
	period uint32
}

type observationTable [1 << observationSlotBits]observation

// add reports whether the observation is new.
func (t *observationTable) add(peer netio.Address, now time.Duration) bool {
	slot := &t[binary.BigEndian.Uint32(peer.IP[:])*0x9e3779b1>>(32-observationSlotBits)]
	observed := observation{peer, uint32(now / observationInterval)}
	if *slot == observed {
		return false
	}
	*slot = observed
	return true
}

// An Observer tells a Monitor about one worker's traffic, and takes its lock about once per peer and observationInterval.
// It is not safe for concurrent use.
type Observer struct {
	monitor        *Monitor
	sent, received observationTable
}

// NewObserver returns the Observer for one worker.
func (m *Monitor) NewObserver() *Observer { return &Observer{monitor: m} }

// NoteSent records a packet for peer. now is from any monotonic clock.
func (o *Observer) NoteSent(peer netio.Address, now time.Duration) {
	if o.sent.add(peer, now) {
		o.monitor.recordSent(peer)
	}
}

// NoteReceived records a packet of the switch at sourceIP.
func (o *Observer) NoteReceived(sourceIP [4]byte, now time.Duration) {
	if o.received.add(netio.Address{IP: sourceIP}, now) {
		o.monitor.recordReceived(sourceIP)
	}
}

func (m *Monitor) recordSent(address netio.Address) {
	m.mutex.Lock()
	defer m.unlock()
	p, now := m.findPeer(address), m.readClock()
	if p == nil && !m.config.MonitorsTunnels {
		return
	}
	if p == nil {
		p = m.getPeer(address)
		p.heardAt, p.answeredAt = now-1, now-1 // The reply to this packet usually makes a check unnecessary.
	}
	p.sentAt = now
	m.scheduleTimer(p)
	if p.isGateway {
		m.gatewaySentAt = now
		for _, gateway := range m.gateways {
			if !gateway.isLiveGateway() {
				m.scheduleTimer(gateway)
			}
		}
	}
}

func (m *Monitor) recordReceived(sourceIP [4]byte) {
	m.mutex.Lock()
	defer m.unlock()
	// A packet does not show which of several switches with one address sent it.
	if peers := m.peers[sourceIP]; len(peers) == 1 {
		peers[0].heardAt = m.readClock()
	}
}
