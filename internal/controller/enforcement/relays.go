package enforcement

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// A relay reports to the voters like a voter. It answers no query, so the voters send it only one report per keepalive. From the
// leader's it learns the other relays' streams and loads. So the messages grow linearly with the relays. See journal/relays.md.

const (
	// relayVersionInterval limits the applied versions that a voter sends to all relays together: one per interval, on average.
	relayVersionInterval = 4 * time.Microsecond
	// maxRelayReportRate is the most reports per second that all relays together send to a voter.
	maxRelayReportRate = 3 * maxReportRate
)

func getReportRate(replicaName string, relayNames []string) rate.Limit {
	if !slices.Contains(relayNames, replicaName) {
		return maxReportRate
	}
	return min(maxReportRate, maxRelayReportRate/rate.Limit(len(relayNames)))
}

// A relayExchange collects a voter's next report to the relays. Tracker.mutex guards it.
type relayExchange struct {
	// relayNames includes this replica, if that is a relay. Only writers need the mutex.
	relayNames  atomic.Pointer[[]string]
	relayReport Report
	// relayVersions is keyed by host id. It was last sent at relayVersionTime.
	relayVersions    map[uint64]uint64
	relayVersionTime time.Time
}

func (x *relayExchange) listRelays() []string {
	if names := x.relayNames.Load(); names != nil {
		return *names
	}
	return nil
}

// IsRelay takes a name that this package returns.
func (t *Tracker) IsRelay(replicaName string) bool {
	if replicaName == LocalReplica {
		replicaName = t.replicaName
	}
	return slices.Contains(t.listRelays(), replicaName)
}

func (t *Tracker) reportsToRelays() bool { return len(t.listRelays()) > 0 && !t.IsRelay(LocalReplica) }

// setRelays resends to a new relay, which has missed the reports to relays since its connection.
func (t *Tracker) setRelays(names []string) {
	previousNames := t.listRelays()
	t.relayNames.Store(&names)
	for _, name := range names {
		if !slices.Contains(previousNames, name) {
			t.planResend(name)
		}
	}
}

// broadcastToVoters also reaches the replicas that will vote once they have caught up.
func (t *Tracker) broadcastToVoters(payload []byte) { t.transport.Broadcast(payload, t.listRelays()) }

// collectForRelays takes the changes of a report to the voters.
func (t *Tracker) collectForRelays(report *Report) {
	if !t.reportsToRelays() {
		return
	}
	t.relayReport.Streams = append(t.relayReport.Streams, report.Streams...)
	t.relayReport.Forwarded = append(t.relayReport.Forwarded, report.Forwarded...)
	t.relayReport.Refutations = append(t.relayReport.Refutations, report.Refutations...)
	for index, hostID := range report.HostIds {
		t.relayVersions[hostID] = max(t.relayVersions[hostID], report.Versions[index])
	}
}

func (t *Tracker) sendRelayReport() {
	if payload := t.takeRelayReport(); payload != nil {
		for _, name := range t.listRelays() {
			t.transport.Send(name, payload)
		}
	}
}

// takeRelayReport returns nil unless this replica reports to relays.
func (t *Tracker) takeRelayReport() []byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	report := &t.relayReport
	defer report.Reset()
	if !t.reportsToRelays() {
		return nil
	}
	if time.Since(t.relayVersionTime) >= time.Duration(len(t.relayVersions)*len(t.listRelays()))*relayVersionInterval {
		for hostID, version := range t.relayVersions {
			report.addVersion(hostID, version)
		}
		clear(t.relayVersions)
		t.relayVersionTime = time.Now()
	}
	return t.encodeBroadcast(report)
}

// FindCongestedNetworks returns the networks that most of the reporting relays with switches call congested. They have similar
// shares of each span, so one that differs is merely slow, and must not delay the commits.
func (t *Tracker) FindCongestedNetworks() (isCongested map[uint64]bool) {
	relayCount, reportCounts := 0, map[uint64]int{}
	for load := range maps.Values(t.ListLoads(time.Now().Add(-reportTimeout))) {
		if load.IsRelay && load.StreamCount > 0 {
			relayCount++
			for _, networkID := range load.CongestedNetworkIDs {
				reportCounts[networkID]++
			}
		}
	}
	isCongested = map[uint64]bool{}
	for networkID, count := range reportCounts {
		if 2*count > relayCount {
			isCongested[networkID] = true
		}
	}
	return isCongested
}
