package status

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

var (
	pendingHostsMetric      = prometheus.NewDesc("fabric_pending_hosts", "Hosts on which a version is pending.", nil, nil)
	oldestPendingMetric     = prometheus.NewDesc("fabric_oldest_pending_seconds", "Age of the oldest version that is pending on some host.", nil, nil)
	disconnectedHostsMetric = prometheus.NewDesc("fabric_disconnected_hosts_with_ports",
		"Unfenced hosts that have ports and whose switch answers no replica.", nil, nil)
	blockedTunnelsMetric       = prometheus.NewDesc("fabric_blocked_tunnels", "Pairs of connected hosts whose first gets no answer to its probes.", nil, nil)
	longestDisconnectionMetric = prometheus.NewDesc("fabric_longest_host_disconnection_seconds",
		"Longest time for which every scrape has had a quorum and counted the same host in fabric_disconnected_hosts_with_ports.", nil, nil)
)

// A hostCollector implements prometheus.Collector with one pass over the hosts for all its metrics.
type hostCollector struct {
	reader *Reader
	timer  disconnectionTimer
}

func (*hostCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{
		pendingHostsMetric, oldestPendingMetric, disconnectedHostsMetric, longestDisconnectionMetric, blockedTunnelsMetric,
	} {
		descriptions <- description
	}
}

func (c *hostCollector) Collect(metrics chan<- prometheus.Metric) {
	sendGauge := func(description *prometheus.Desc, value float64) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value)
	}
	summary, _ := c.reader.SummarizeHosts(context.Background()) // That context never ends.
	node := c.reader.replica.Consensus()
	if node.GetConfirmedTime().IsZero() { // A starting replica has no acknowledgments yet, and would raise an alert.
		summary.oldestPendingAge = 0
	}
	sendGauge(pendingHostsMetric, float64(summary.PendingCount))
	sendGauge(blockedTunnelsMetric, float64(len(summary.BlockedTunnels)))
	sendGauge(oldestPendingMetric, summary.oldestPendingAge.Seconds())
	sendGauge(disconnectedHostsMetric, float64(len(summary.disconnectedIDs)))
	if !node.HasQuorum() { // An isolated replica does not know the other replicas' streams.
		summary.disconnectedIDs = nil
	}
	sendGauge(longestDisconnectionMetric, c.timer.recordHosts(summary.disconnectedIDs, time.Now()).Seconds())
}

// A disconnectionTimer tells one long disconnection from short ones of several hosts that overlap.
type disconnectionTimer struct {
	mutex      sync.Mutex
	startTimes map[uint64]time.Time
}

// recordHosts returns the longest time for which one of hostIDs has been in every call.
func (t *disconnectionTimer) recordHosts(hostIDs []uint64, now time.Time) (longest time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	startTimes := make(map[uint64]time.Time, len(hostIDs))
	for _, hostID := range hostIDs {
		startTimes[hostID] = cmp.Or(t.startTimes[hostID], now)
		longest = max(longest, now.Sub(startTimes[hostID]))
	}
	t.startTimes = startTimes
	return longest
}
