package enforcement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

// A tracker resends what it knows after a reconnection, and what it forwards when it becomes the leader. That is about 150 bytes for
// each host and peer. Reports share their connection with Raft's heartbeats, so a new leader that sent it at once lost its majority
// (journal/relay-overload.md).

const (
	// maxResendRate and maxResendBurst are in bytes, for all peers together.
	maxResendRate  = 6 << 20
	maxResendBurst = 1 << 20
	// unclosedChunkSize is the most hosts whose unclosed streams are in one part.
	unclosedChunkSize = 2000
)

// A reportPart adds some of the tracker's state at the time of the call. The caller holds Tracker.mutex.
type reportPart func(*Report)

// A resend is what one peer has yet to get.
type resend struct {
	// needsOwnStreams is not paced, because the peer would meanwhile take the streams of an earlier process for current ones.
	needsOwnStreams bool
	// unclosedParts go first, because a restarted replica awaits them.
	unclosedParts, forwardedParts []reportPart
}

// A resendQueue has an entry for each peer that has ever been connected. Tracker.mutex guards it.
type resendQueue struct {
	resends       map[string]*resend
	resendLimiter *rate.Limiter
}

func newResendQueue() resendQueue {
	return resendQueue{resends: map[string]*resend{}, resendLimiter: rate.NewLimiter(maxResendRate, maxResendBurst)}
}

// ResendState makes the next reports to replicaName carry everything that this tracker knows.
func (t *Tracker) ResendState(replicaName string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.planResend(replicaName)
}

func (t *Tracker) planResend(replicaName string) {
	if t.IsRelay(LocalReplica) && t.IsRelay(replicaName) {
		return
	}
	var parts []reportPart
	for hostIDs := range slices.Chunk(slices.Collect(maps.Keys(t.unclosedStreams)), unclosedChunkSize) {
		parts = append(parts, func(report *Report) { t.addUnclosedStreams(report, hostIDs) })
	}
	parts = append(parts, func(report *Report) { report.EndsResend = true })
	t.resends[replicaName] = &resend{needsOwnStreams: true, unclosedParts: parts, forwardedParts: t.listForwardedParts()}
	t.flushNow()
}

// planForwardedResends follows the start of forwarding, because the former leader's last reports may have been lost.
func (t *Tracker) planForwardedResends() {
	for source := range t.streams {
		if source != localSource && !source.isForwarded && t.resends[source.replicaName] == nil {
			t.resends[source.replicaName] = new(resend)
		}
	}
	for _, pending := range t.resends {
		pending.forwardedParts = t.listForwardedParts()
	}
	t.flushNow()
}

// listForwardedParts has the applied versions, and on the leader the streams of each replica that has reported to it.
func (t *Tracker) listForwardedParts() []reportPart {
	parts := []reportPart{t.addAllVersions}
	for source := range t.streams {
		if t.isForwarding && source != localSource && !source.isForwarded {
			parts = append(parts, func(report *Report) { t.addForwardedTable(report, source) })
		}
	}
	return parts
}

// sendResends must follow the reports of all earlier changes, or be followed by them and by all later ones.
func (t *Tracker) sendResends() {
	t.mutex.Lock()
	payloads := map[string][]byte{}
	for _, name := range t.orderResends() {
		if report := t.takeResendReport(t.resends[name]); report != nil {
			payloads[name] = t.encodeBroadcast(report)
		}
	}
	t.mutex.Unlock()
	for name, payload := range payloads {
		t.transport.Send(name, payload)
	}
}

// orderResends returns the peers that await a part. Silent ones are last, and relays follow the voters.
func (t *Tracker) orderResends() (names []string) {
	ranks := map[string]int{}
	for name, pending := range t.resends {
		if len(pending.unclosedParts)+len(pending.forwardedParts) == 0 {
			continue
		}
		names = append(names, name)
		for _, isLater := range []bool{!t.isActive(streamSource{replicaName: name}), len(pending.unclosedParts) == 0, t.IsRelay(name)} {
			if ranks[name] *= 2; isLater {
				ranks[name]++
			}
		}
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(ranks[a]-ranks[b], cmp.Compare(a, b)) })
	return names
}

// takeResendReport returns nil if nothing of pending may be sent yet.
func (t *Tracker) takeResendReport(pending *resend) *Report {
	if !pending.needsOwnStreams && t.resendLimiter.Tokens() <= 0 {
		return nil
	}
	report, chargedSize := new(Report), 0
	if pending.needsOwnStreams {
		report.Complete, report.BeginsResend, report.Streams = true, true, slices.Collect(maps.Values(t.streams[localSource].byHostID))
		pending.needsOwnStreams = false
	}
	for _, parts := range []*[]reportPart{&pending.unclosedParts, &pending.forwardedParts} {
		for ; len(*parts) > 0 && t.resendLimiter.Tokens() > 0; *parts = (*parts)[1:] {
			(*parts)[0](report)
			size := report.SizeVT()
			t.resendLimiter.ReserveN(time.Now(), min(size-chargedSize, maxResendBurst))
			chargedSize = size
		}
	}
	return report
}
