package enforcement

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

const (
	reportFormatVersion = 1
	// maxReportDelay is how long an acknowledgment waits for the other local switches of its
	// change, so that a change normally costs one report from each replica.
	maxReportDelay    = 10 * time.Millisecond
	keepaliveInterval = 50 * time.Millisecond
	reportTimeout     = 2 * time.Second
	// Beyond maxReportRate per second, the acknowledgments of several changes share a report.
	maxReportRate  = 1000
	maxReportBurst = 32
	// resendInterval bounds how long a replica lacks the versions of a report that it discarded.
	resendInterval = 5 * time.Second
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
	keepaliveTicks, resendTicks, sampleTicks := time.Tick(keepaliveInterval), time.Tick(resendInterval), time.Tick(sampleInterval)
	limiter := rate.NewLimiter(maxReportRate, maxReportBurst)
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.flushSignal:
		case <-t.flushTimer.C:
		case <-keepaliveTicks:
			t.prepareKeepalive()
		case <-resendTicks:
			t.mutex.Lock()
			t.addAllVersions()
			t.mutex.Unlock()
		case <-sampleTicks:
			t.takeLatencySample()
			continue
		}
		if limiter.Wait(ctx) == nil {
			t.transport.Broadcast(t.takeUnsentReport())
		}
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

func (t *Tracker) prepareKeepalive() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.suspendSilentSources()
	if t.isRelaying {
		t.unsent.Relayed = t.appendRelayedTables(t.unsent.Relayed, false)
	}
}

func (t *Tracker) addAllVersions() {
	for hostID, h := range t.hosts {
		if h.appliedVersion != 0 && !h.isRemoved {
			t.unsent.addVersion(hostID, h.appliedVersion)
		}
	}
}

func (t *Tracker) takeUnsentReport() []byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isTimerSet = false
	t.flushTimer.Stop()
	report := &t.unsent
	if report.Complete {
		report.Streams = slices.Collect(maps.Values(t.streams[localSource].byHostID))
		report.UnclosedStreams = t.listUnclosedStreams()
		t.addAllVersions()
		if t.isRelaying {
			report.Relayed = t.appendRelayedTables(report.Relayed, true)
		}
	}
	t.setAnchor(report)
	payload := report.encode()
	*report = Report{HostIds: report.HostIds[:0], Versions: report.Versions[:0]}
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
	t.mutex.Lock()
	defer t.unlockAndSendAnswers()
	t.mergeDirectStreams(replicaName, report)
	for _, relayed := range report.Relayed {
		t.mergeRelayedStreams(relayed)
	}
	t.adoptUnclosedStreams(report.UnclosedStreams)
	report.Streams, report.Relayed, report.UnclosedStreams = nil, nil, nil
	if received := (peerReport{replicaName, report}); !t.mergeVersions(received) {
		t.deferReport(received)
	}
	return nil
}

// handleQueryFields delivers a reply, or answers a query, whose versions this tracker has stored.
func (t *Tracker) handleQueryFields(received peerReport) {
	select {
	case t.queries[received.report.ReplyId] <- received:
	default: // Not a reply, or its query has ended.
	}
	if received.report.QueryId != 0 {
		answer := t.reportVersions(received.report.HostIds)
		answer.ReplyId = received.report.QueryId
		t.answers = append(t.answers, peerReport{received.replicaName, answer})
	}
}

func (t *Tracker) unlockAndSendAnswers() {
	answers := t.answers
	t.answers = nil
	t.mutex.Unlock()
	for _, answer := range answers {
		t.transport.Send(answer.replicaName, answer.report.encode())
	}
}

func (t *Tracker) reportVersions(hostIDs []uint64) *Report {
	report := &Report{HostIds: hostIDs, Versions: make([]uint64, len(hostIDs)), Floor: t.floor}
	for i, hostID := range hostIDs {
		report.Versions[i] = t.getAppliedVersion(hostID)
	}
	t.setAnchor(report)
	return report
}
