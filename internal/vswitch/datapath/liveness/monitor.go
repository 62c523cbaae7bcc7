// Package liveness finds which peer switches answer, and fetches the values that they publish about their ports. One probe
// carries the liveness of gateways, the health of tunnels and the claims of virtual IPs. See journal/switch-probe.md.
//
// A check is up to attemptCount requests with one random id. It ends with the first reply.
//
// Invariants:
//   - Only a reply with the id of the latest check changes what a Monitor believes about a peer. Received traffic only postpones checks.
//   - A switch that sends no traffic and watches no item sends no request.
//   - A reply is never larger than its request.
package liveness

import (
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

// Config configures a Monitor. Its functions must be safe for concurrent use.
type Config struct {
	ClusterTag uint32
	// TunnelPort receives the replies.
	TunnelPort uint16
	// MonitorsTunnels enables the checks of peers that get traffic, but are no gateways and have no watched item.
	MonitorsTunnels bool
	// Send sends a probe without blocking. It must not call the Monitor.
	Send func(peer netio.Address, probe packet.Probe)
	// OnChange is called, without a lock, after the result of ListValues has changed for a subject.
	OnChange func(subjectID uint64)
	Logger   *slog.Logger
}

// A Monitor is the state of one switch's probes. It is safe for concurrent use.
type Monitor struct {
	config       Config
	startTime    time.Time
	liveGateways atomic.Pointer[[]netio.Address]

	mutex    sync.Mutex
	isClosed bool
	// peers has the peers with each IP address. Only switches without privileged source ports can share one.
	peers            map[[4]byte][]*peer
	peerCount        int
	gateways         []*peer
	unreachablePeers []*peer
	// gatewaySentAt is when traffic was last sent to any gateway.
	gatewaySentAt time.Duration
	watcher
	responder
}

// NewMonitor starts no goroutine.
func NewMonitor(config Config) *Monitor {
	// The zero value of each time field is then more than any interval in the past.
	m := &Monitor{config: config, startTime: time.Now().Add(-2 * idleTimeout), peers: make(map[[4]byte][]*peer)}
	m.watches, m.published = make(map[uint64][]*watch), make(map[packet.ItemKey]*publishedItem)
	m.liveGateways.Store(new([]netio.Address))
	return m
}

// Close ends all checks. Config.Send is not called after it returns.
func (m *Monitor) Close() {
	m.notificationMutex.Lock()
	defer m.notificationMutex.Unlock()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isClosed = true
}

func (m *Monitor) readClock() time.Duration { return time.Since(m.startTime) }

// unlock releases the mutex, and then reports the changes that were made under it.
func (m *Monitor) unlock() {
	subjectIDs := m.changedSubjectIDs
	m.changedSubjectIDs = nil
	m.mutex.Unlock()
	for _, subjectID := range subjectIDs {
		m.config.OnChange(subjectID)
	}
}

// SetGateways replaces the list of gateways. A new one counts as live until a check shows otherwise.
func (m *Monitor) SetGateways(addresses []netio.Address) {
	m.mutex.Lock()
	defer m.unlock()
	if slices.EqualFunc(m.gateways, addresses, func(p *peer, address netio.Address) bool { return p.address == address }) {
		return
	}
	for _, former := range m.gateways {
		former.isGateway = false
	}
	m.gateways = nil
	for _, address := range addresses {
		added := m.getPeer(address)
		added.isGateway = true
		m.gateways = append(m.gateways, added)
	}
	m.updateLiveGateways()
}

// GetLiveGateways returns the gateways that forward, in the order of SetGateways. If none does, it returns those that answer, or else all.
// It takes no lock. The caller must not modify the result.
func (m *Monitor) GetLiveGateways() []netio.Address { return *m.liveGateways.Load() }

// CountGateways returns the number of gateways, and of those that did not forward at their last check.
// None counts as failed once the host has stopped sending to gateways, because its checks have ended too.
func (m *Monitor) CountGateways() (gatewayCount, failedCount int) {
	m.mutex.Lock()
	defer m.unlock()
	for _, gateway := range m.gateways {
		if _, isChecked := m.getNextAttemptTime(gateway, m.readClock()); isChecked && !gateway.isLiveGateway() {
			failedCount++
		}
	}
	return len(m.gateways), failedCount
}

func (m *Monitor) updateLiveGateways() {
	var addresses []netio.Address
	isAnswering := func(p *peer) bool { return p.failedCheckCount == 0 }
	for _, isUsable := range []func(*peer) bool{(*peer).isLiveGateway, isAnswering, func(*peer) bool { return true }} {
		for _, gateway := range m.gateways {
			if isUsable(gateway) {
				addresses = append(addresses, gateway.address)
			}
		}
		if len(addresses) > 0 {
			break
		}
	}
	if !slices.Equal(addresses, m.GetLiveGateways()) {
		m.liveGateways.Store(&addresses)
	}
}

// ListUnreachablePeers returns the peers in use that failed their last unreachableCheckCount checks, the latest first.
func (m *Monitor) ListUnreachablePeers() (addresses []netip.AddrPort) {
	m.mutex.Lock()
	defer m.unlock()
	for _, p := range slices.Backward(m.unreachablePeers) {
		addresses = append(addresses, p.getAddrPort())
	}
	return addresses
}

// CheckPeer reports whether address answers one of the next unreachableCheckCount checks, which follow each other at once.
func (m *Monitor) CheckPeer(ctx context.Context, address netio.Address) (isReachable bool, err error) {
	for range unreachableCheckCount {
		result := make(chan bool, 1)
		m.mutex.Lock()
		checked := m.getPeer(address)
		checked.waiters, checked.sentAt = append(checked.waiters, result), m.readClock()
		m.requestCheck(checked)
		m.unlock()
		select {
		case isReachable = <-result:
			if isReachable {
				return true, nil
			}
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
	return false, nil
}

// HandleReply takes a reply or a notification, and reports whether it answers a check. Only a program that sees a request can forge its reply.
// isFromSwitch means that the device and the source port are those of a peer's packets.
func (m *Monitor) HandleReply(sourceIP [4]byte, reply packet.Probe, isFromSwitch bool) (isExpected bool) {
	m.mutex.Lock()
	defer m.unlock()
	for _, p := range m.peers[sourceIP] {
		if reply.Status != nil && reply.Status.IsNotification {
			if isFromSwitch && p.address.Port == reply.ReplyPort && (len(p.watches) > 0 || p.isGateway && p.isLiveGateway()) {
				m.requestCheck(p)
			}
		} else if p.checkID != 0 && p.checkID == reply.ID {
			m.recordAnswer(p, reply.Status)
			return true
		}
	}
	return false
}
