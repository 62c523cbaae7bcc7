package liveness

import (
	"sync"
	"sync/atomic"
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

const (
	// Above maxRequestRate requests per second, a switch tells its peers to lengthen their intervals, up to maxInterval.
	// At 8 µs of CPU time in BenchmarkProbe, that rate takes 5% of a core.
	maxRequestRate = 6_000
	maxInterval    = 10 * time.Second
	loadWindow     = time.Second

	// A subscription lasts for subscriptionFactor of its requester's intervals.
	subscriptionFactor = 4
	maxSubscriberCount = 1 << 16
	// A subscriber is notified until it has fetched the new value, at most notificationCount times.
	notificationCount    = 5
	notificationInterval = 100 * time.Millisecond
	// withdrawalTime outlasts the checks that received traffic has postponed.
	withdrawalTime = maxPostponementFactor * gatewayInterval
)

type subscription struct {
	expiresAt                  time.Duration
	remainingNotificationCount int
}

type publishedItem struct {
	value       uint32
	subscribers map[netio.Address]subscription
}

// responder is the part of a Monitor that answers requests.
type responder struct {
	isServingGateway bool
	// While isWithdrawing, notifiedUsers has the time of each host's last notification since withdrawnAt.
	isWithdrawing atomic.Bool
	notifiedUsers map[netio.Address]time.Duration
	withdrawnAt   time.Duration

	published map[packet.ItemKey]*publishedItem
	// changedItems have subscribers to notify. sendNotifications is scheduled while it is not nil.
	changedItems map[*publishedItem]bool
	notifiedAt   time.Duration
	// notificationMutex is held while notifications are sent. It precedes Monitor.mutex.
	notificationMutex sync.Mutex

	// intervalSum is the sum of the intervals of the requests since windowStart.
	windowStart, intervalSum time.Duration
	requesterCount           float64
}

// SetServingGateway sets whether the replies say that this switch forwards as a gateway.
func (m *Monitor) SetServingGateway(isServing bool) {
	m.mutex.Lock()
	defer m.unlock()
	if isServing {
		m.notifiedUsers = nil
	} else if m.isServingGateway {
		m.notifiedUsers, m.withdrawnAt = make(map[netio.Address]time.Duration), m.readClock()
	}
	m.isServingGateway = isServing
	m.isWithdrawing.Store(m.notifiedUsers != nil)
}

// PublishValue sets the value with which requests for key are answered, and notifies those who have recently asked.
func (m *Monitor) PublishValue(key packet.ItemKey, value uint32) {
	m.mutex.Lock()
	defer m.unlock()
	if m.published[key] == nil {
		m.published[key] = &publishedItem{subscribers: make(map[netio.Address]subscription)}
	}
	m.setPublishedValue(m.published[key], value)
}

// WithdrawValue is PublishValue with 0, and also ends the subscriptions.
func (m *Monitor) WithdrawValue(key packet.ItemKey) {
	m.mutex.Lock()
	defer m.unlock()
	if item := m.published[key]; item != nil {
		m.setPublishedValue(item, 0)
		delete(m.published, key)
	}
}

func (m *Monitor) setPublishedValue(item *publishedItem, value uint32) {
	if item.value == value {
		return
	}
	item.value = value
	now := m.readClock()
	for address, subscribed := range item.subscribers {
		if subscribed.expiresAt < now {
			delete(item.subscribers, address)
		} else {
			item.subscribers[address] = subscription{subscribed.expiresAt, notificationCount}
		}
	}
	if m.changedItems == nil {
		m.changedItems = make(map[*publishedItem]bool)
		time.AfterFunc(m.notifiedAt+notificationInterval-now, m.sendNotifications)
	}
	m.changedItems[item] = true
}

func (m *Monitor) sendNotifications() {
	m.notificationMutex.Lock()
	defer m.notificationMutex.Unlock()
	for address := range m.takeNotifications() {
		m.sendNotification(address)
	}
}

func (m *Monitor) sendNotification(address netio.Address) {
	m.config.Send(address, packet.Probe{
		IsReply: true, Length: packet.MinProbeLength, ReplyPort: m.config.TunnelPort,
		Status: &packet.ProbeStatus{IsNotification: true, ClusterTag: m.config.ClusterTag},
	})
}

// NoteGatewayUser takes the host of a packet for the outside. For withdrawalTime after this gateway has stopped serving, the host is
// told to check at once. Its own schedule would add 0.7 s to the outage, or 10 s while it receives traffic from here.
func (m *Monitor) NoteGatewayUser(address netio.Address) {
	if m.isWithdrawing.Load() && m.recordUser(address) {
		m.sendNotification(address)
	}
}

// recordUser reports whether a notification of address is due.
func (m *Monitor) recordUser(address netio.Address) bool {
	m.mutex.Lock()
	defer m.unlock()
	now := m.readClock()
	if m.isClosed || m.notifiedUsers == nil || now > m.withdrawnAt+withdrawalTime {
		m.notifiedUsers = nil
		m.isWithdrawing.Store(false)
		return false
	}
	isDue := now >= m.notifiedUsers[address]+notificationInterval
	if isDue {
		m.notifiedUsers[address] = now
	}
	return isDue
}

// takeNotifications returns the subscribers that lack a new value, and schedules the next round if there are any.
func (m *Monitor) takeNotifications() map[netio.Address]bool {
	m.mutex.Lock()
	defer m.unlock()
	if m.isClosed {
		return nil
	}
	addresses := make(map[netio.Address]bool)
	for item := range m.changedItems {
		delete(m.changedItems, item)
		for address, subscribed := range item.subscribers {
			if subscribed.remainingNotificationCount > 0 {
				item.subscribers[address] = subscription{subscribed.expiresAt, subscribed.remainingNotificationCount - 1}
				addresses[address], m.changedItems[item] = true, true
			}
		}
	}
	if len(addresses) == 0 {
		m.changedItems = nil
	} else {
		m.notifiedAt = m.readClock()
		time.AfterFunc(notificationInterval, m.sendNotifications)
	}
	return addresses
}

// AnswerRequest returns the status for the reply to requester. It is nil for another cluster. Only a request with
// isFromSwitch subscribes and counts as load, so that a guest cannot delay a failover.
func (m *Monitor) AnswerRequest(requester netio.Address, request *packet.ProbeStatus, isFromSwitch bool) *packet.ProbeStatus {
	if request.ClusterTag != m.config.ClusterTag {
		return nil
	}
	m.mutex.Lock()
	defer m.unlock()
	now, interval := m.readClock(), min(request.Interval, 2*maxInterval)
	reply := &packet.ProbeStatus{ClusterTag: request.ClusterTag, IsServingGateway: m.isServingGateway}
	for _, requested := range request.Items {
		answered := packet.ProbeItem{ItemKey: requested.ItemKey}
		if item := m.published[requested.ItemKey]; item != nil {
			answered.Value = item.value
			if _, exists := item.subscribers[requester]; isFromSwitch && (exists || len(item.subscribers) < maxSubscriberCount) {
				item.subscribers[requester] = subscription{expiresAt: now + subscriptionFactor*interval}
			}
		}
		reply.Items = append(reply.Items, answered)
	}
	if isFromSwitch {
		m.addLoad(interval, now)
	}
	reply.Interval = time.Duration(m.requesterCount / maxRequestRate * float64(time.Second))
	return reply
}

// addLoad estimates the number of requesters without state for each: by Little's law, it is the rate of requests times their interval.
func (m *Monitor) addLoad(interval, now time.Duration) {
	if elapsed := now - m.windowStart; elapsed >= loadWindow {
		// The average spans two intervals. A shorter one follows the bursts of synchronized requesters, and sustains them.
		weight := min(elapsed.Seconds()/(2*max(loadWindow.Seconds(), m.requesterCount/maxRequestRate)), 1)
		m.requesterCount += weight * (m.intervalSum.Seconds()/elapsed.Seconds() - m.requesterCount)
		m.windowStart, m.intervalSum = now, 0
	}
	m.intervalSum += interval
}
