package status

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"norvale.example/fabric/internal/controller/intent"
)

func (r *Reader) registerHostMetrics(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fabric_disconnected_hosts_with_ports", Help: "Unfenced hosts that have ports and whose switch answers no replica.",
	}, func() float64 { return float64(len(r.listDisconnectedHostsWithPorts())) })
	var timer disconnectionTimer
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fabric_longest_host_disconnection_seconds",
		Help: "Longest time for which every scrape has had a quorum and counted the same host in fabric_disconnected_hosts_with_ports.",
	}, func() float64 {
		var hostIDs []uint64
		if r.replica.Consensus().GetStatus().HasQuorum { // An isolated replica does not know the other replicas' streams.
			hostIDs = r.listDisconnectedHostsWithPorts()
		}
		return timer.recordHosts(hostIDs, time.Now()).Seconds()
	})
}

// listDisconnectedHostsWithPorts looks up disconnected hosts only, one host at a time, because the applier waits.
func (r *Reader) listDisconnectedHostsWithPorts() (hostIDs []uint64) {
	var hosts []*intent.Host
	r.replica.ReadLocal(func(state *intent.State) { hosts = slices.Collect(state.Hosts()) })
	for _, host := range hosts {
		if stream, _ := r.tracker.GetStream(host.ID); host.Fenced || stream.IsConnected() {
			continue
		}
		r.replica.ReadLocal(func(state *intent.State) {
			if state.HasPortOnHost(host.ID) {
				hostIDs = append(hostIDs, host.ID)
			}
		})
	}
	return hostIDs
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
