package enforcement

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	reportFormatVersion = 1
	// maxReportDelay is how long an acknowledgment waits for the other local switches of its
	// change, so that a change normally costs one report from each replica.
	maxReportDelay    = 10 * time.Millisecond
	keepaliveInterval = 500 * time.Millisecond
	reportTimeout     = 4 * keepaliveInterval
)

// Transport sends messages to the trackers of other replicas without blocking. Messages to one
// replica arrive in order, and a loss is followed by a call to ResendState.
type Transport interface {
	Send(replicaName string, payload []byte)
	Broadcast(payload []byte)
}

func (r *Report) addVersion(hostID, version uint64) {
	r.HostIds, r.Versions = append(r.HostIds, hostID), append(r.Versions, version)
}

func (r *Report) encode() []byte {
	r.FormatVersion = reportFormatVersion
	payload, err := r.MarshalVT()
	if err != nil {
		panic(err) // The generated code has no failing path for these field types.
	}
	return payload
}

// Run sends reports to the other replicas and samples the latency, until ctx ends.
func (t *Tracker) Run(ctx context.Context) {
	keepaliveTicks, sampleTicks := time.Tick(keepaliveInterval), time.Tick(sampleInterval)
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.flushSignal:
		case <-t.flushTimer.C:
		case <-keepaliveTicks:
			t.suspendSilentReplicas()
		case <-sampleTicks:
			t.takeLatencySample()
			continue
		}
		t.transport.Broadcast(t.takeUnsentReport())
	}
}

// ResendState makes the next report carry everything that this tracker knows.
func (t *Tracker) ResendState() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.unsent.Complete = true
	t.flushNow()
}

func (t *Tracker) flushNow() {
	select {
	case t.flushSignal <- struct{}{}:
	default:
	}
}

func (t *Tracker) flushAfterDelay() {
	if !t.isTimerSet {
		t.isTimerSet = true
		t.flushTimer.Reset(maxReportDelay)
	}
}

func (t *Tracker) takeUnsentReport() []byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isTimerSet = false
	t.flushTimer.Stop()
	report := &t.unsent
	if report.Complete {
		report.Streams = slices.Collect(maps.Values(t.streams[LocalReplica].byHostID))
		for hostID, h := range t.hosts {
			report.addVersion(hostID, h.appliedVersion)
		}
	}
	payload := report.encode()
	report.HostIds, report.Versions, report.Streams, report.Complete = report.HostIds[:0], report.Versions[:0], nil, false
	return payload
}

// HandleReport merges a message from another replica's tracker.
func (t *Tracker) HandleReport(replicaName string, payload []byte) error {
	report := new(Report)
	if err := report.UnmarshalVT(payload); err != nil {
		return fmt.Errorf("decode enforcement report: %w", err)
	}
	if report.FormatVersion != reportFormatVersion {
		return fmt.Errorf("enforcement report has format_version=%d, expected %d", report.FormatVersion, reportFormatVersion)
	}
	if len(report.HostIds) != len(report.Versions) {
		return fmt.Errorf("enforcement report has %d host ids and %d versions", len(report.HostIds), len(report.Versions))
	}
	if answer := t.mergeReport(replicaName, report); answer != nil {
		t.transport.Send(replicaName, answer.encode())
	}
	return nil
}

func (t *Tracker) mergeReport(replicaName string, report *Report) (answer *Report) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for i, hostID := range report.HostIds {
		if h := t.getHost(hostID); report.Versions[i] > h.appliedVersion {
			t.advanceHost(h, report.Versions[i])
		}
	}
	t.mergeStreams(replicaName, report)
	select {
	case t.queries[report.ReplyId] <- reply{replicaName, report}:
	default: // Not a reply, or its query has ended.
	}
	if report.QueryId == 0 {
		return nil
	}
	answer = t.reportVersions(report.HostIds)
	answer.ReplyId = report.QueryId
	return answer
}

func (t *Tracker) reportVersions(hostIDs []uint64) *Report {
	report := &Report{HostIds: hostIDs, Versions: make([]uint64, len(hostIDs)), Floor: t.floor}
	for i, hostID := range hostIDs {
		report.Versions[i] = t.getHost(hostID).appliedVersion
	}
	return report
}
