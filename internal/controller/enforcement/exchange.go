package enforcement

import (
	"context"
	"fmt"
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
	Broadcast(payload []byte, excludedNames []string)
	// ListRelays returns the names of the cluster's relays.
	ListRelays() []string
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

func (t *Tracker) sendReports(ctx context.Context) {
	keepaliveTicks, resendTicks := time.Tick(keepaliveInterval), time.Tick(resendInterval)
	limiter := rate.NewLimiter(maxReportRate, maxReportBurst)
	for {
		isKeepalive := false
		select {
		case <-ctx.Done():
			return
		case <-t.flushSignal:
		case <-t.flushTimer.C:
		case <-keepaliveTicks:
			relayNames := t.transport.ListRelays()
			t.prepareKeepalive(relayNames)
			limiter.SetLimit(getReportRate(t.replicaName, relayNames))
			isKeepalive = true
		case <-resendTicks:
			t.mutex.Lock()
			t.addAllVersions(&t.unsent)
			t.mutex.Unlock()
		case <-t.historySignal:
			t.mutex.Lock()
			t.mergeDeferredReports()
			t.unlockAndSendAnswers()
			continue
		}
		if limiter.Wait(ctx) == nil {
			t.broadcastToVoters(t.takeUnsentReport())
		}
		if isKeepalive {
			t.sendRelayReport()
		}
		t.sendResends()
	}
}

func sendSignal(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (t *Tracker) flushNow() { sendSignal(t.flushSignal) }

func (t *Tracker) flushAcknowledgments() {
	if t.unsentVersions.hasData.Load() {
		t.flushNow()
	}
}

func (t *Tracker) flushAfterDelay() {
	if !t.isTimerSet.Load() && !t.isTimerSet.Swap(true) {
		t.flushTimer.Reset(maxReportDelay)
	}
}

func (t *Tracker) prepareKeepalive(relayNames []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.setRelays(relayNames)
	now := time.Now()
	if now.Sub(t.keepaliveTime) > stallTimeout {
		t.stallEndTime = now
	}
	t.keepaliveTime = now
	t.suspendSilentSources()
	if t.isForwarding {
		t.unsent.Forwarded = t.appendForwardedStatuses(t.unsent.Forwarded)
	}
}

func (t *Tracker) addAllVersions(report *Report) {
	for hostID, version := range t.index.IterateAppliedVersions() {
		report.addVersion(hostID, version)
	}
}

func (t *Tracker) takeUnsentReport() []byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.flushTimer.Stop()
	t.isTimerSet.Store(false)
	report := &t.unsent
	t.unsentVersions.moveVersions(report)
	t.collectForRelays(report)
	payload := t.encodeBroadcast(report)
	*report = Report{HostIds: report.HostIds[:0], Versions: report.Versions[:0]}
	return payload
}

func (t *Tracker) encodeBroadcast(report *Report) []byte {
	condition := t.streams[localSource].Condition
	report.IsLagging, report.StreamCapacity = condition.IsLagging, uint32(condition.StreamCapacity)
	report.IsStopping, report.DeliveryDelayMicroseconds = condition.IsStopping, uint32(condition.DeliveryDelay.Microseconds())
	report.CongestedNetworkIds, report.AreRelaysLagging = condition.CongestedNetworkIDs, condition.AreRelaysLagging
	t.setAnchor(report)
	return report.encode()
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
	if highest := report.getHighestVersion(); highest > report.AnchorVersion {
		return fmt.Errorf("enforcement report has version %d above its anchor_version=%d", highest, report.AnchorVersion)
	}
	t.mutex.Lock()
	defer t.unlockAndSendAnswers()
	t.mergeDirectStreams(replicaName, report)
	for _, forwarded := range report.Forwarded {
		t.mergeForwardedStreams(forwarded)
	}
	t.adoptUnclosedStreams(report.UnclosedStreams)
	t.adoptRefutations(report.Refutations...)
	report.Streams, report.Forwarded, report.UnclosedStreams, report.Refutations = nil, nil, nil, nil
	t.mergeOrDefer(peerReport{replicaName, report})
	return nil
}

// handleQueryFields delivers a reply, or answers a query, whose versions this tracker has stored.
func (t *Tracker) handleQueryFields(received peerReport) {
	select {
	case t.queries[received.report.ReplyId] <- received:
	default: // Not a reply, or its query has ended.
	}
	if received.report.MissingVersion != 0 || received.report.Page != nil {
		select {
		case t.pageReports <- received:
		default: // The next request repeats it.
		}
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
	report := &Report{HostIds: hostIDs, Versions: make([]uint64, len(hostIDs)), Floor: t.floor.Load()}
	for i, hostID := range hostIDs {
		report.Versions[i] = t.GetAppliedVersion(hostID)
	}
	t.setAnchor(report)
	return report
}
