package enforcement

import (
	"slices"
	"time"

	"norvale.example/fabric/internal/controller/intent/hashchain"
)

const (
	// maxAnchorAge keeps a report's anchor among the hashes that its receiver retains. It counts versions.
	maxAnchorAge = 1024
	// maxDeferredVersionCount bounds the deferred reports of a lagging replica. The next resend replaces dropped ones.
	maxDeferredVersionCount = 1 << 17
	maxDeferredReportCount  = 1024
)

// A peerReport is a report and the name of the replica that sent or will receive it.
type peerReport struct {
	replicaName string
	report      *Report
}

// SetHistory tells the tracker which versions this replica has applied. It precedes their acknowledgments.
func (t *Tracker) SetHistory(history hashchain.Chain) {
	if previous := t.history.Load(); history.GetHash(previous.Version()) != previous.GetLastHash() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.resetAppliedVersions(max(history.Version(), previous.Version()))
	}
	t.history.Store(&history)
	if t.hasDeferred.Load() {
		sendSignal(t.historySignal)
	}
}

// resetAppliedVersions is for a snapshot that is not known to continue the previous history.
func (t *Tracker) resetAppliedVersions(floorVersion uint64) {
	t.index.ResetAppliedVersions()
	t.unsentVersions.moveVersions(&t.unsent)
	t.unsent.HostIds, t.unsent.Versions = nil, nil
	clear(t.relayVersions)
	if floor := t.floor.Load(); floor != nil {
		t.floor.Store(&Floor{MembershipIndex: floor.MembershipIndex, Version: floorVersion})
	}
}

// setAnchor names the history to which the versions of report belong. It prefers the lowest version that
// covers them, so that the receiver does not wait for later ones.
func (t *Tracker) setAnchor(report *Report) {
	history := t.history.Load()
	report.AnchorVersion = report.getHighestVersion()
	if report.AnchorVersion != 0 && report.AnchorVersion+maxAnchorAge < history.Version() {
		report.AnchorVersion = history.Version()
	}
	report.AnchorHash = uint64(history.GetHash(report.AnchorVersion))
}

func (r *Report) getHighestVersion() (highest uint64) {
	for _, version := range r.Versions {
		highest = max(highest, version)
	}
	return highest
}

// mergeVersions stores the versions of a report of this replica's history, and discards any other report.
// It returns false, and does nothing, if this replica has yet to apply the report's anchor.
func (t *Tracker) mergeVersions(received peerReport) (isConsumed bool) {
	report, history := received.report, t.history.Load()
	anchorVersion := report.AnchorVersion
	if anchorVersion > history.Version() {
		return false
	}
	if uint64(history.GetHash(anchorVersion)) != report.AnchorHash {
		return true
	}
	hasAdvanced := false
	for i, hostID := range report.HostIds {
		if version := report.Versions[i]; t.index.RaiseAppliedVersion(hostID, version) {
			t.forwardVersion(hostID, version)
			hasAdvanced = true
		}
	}
	if hasAdvanced {
		t.streams[streamSource{replicaName: received.replicaName}].lastAdvanceTime = time.Now()
	}
	t.handleQueryFields(received)
	return true
}

// mergeOrDefer sets hasDeferred before it reads the history, so that a concurrent SetHistory either precedes the read or signals.
func (t *Tracker) mergeOrDefer(received peerReport) {
	t.hasDeferred.Store(true)
	if !t.mergeVersions(received) {
		t.deferReport(received)
	}
	t.hasDeferred.Store(len(t.deferred) > 0)
}

func (t *Tracker) mergeDeferredReports() {
	t.deferred = slices.DeleteFunc(t.deferred, t.mergeVersions)
	t.hasDeferred.Store(len(t.deferred) > 0)
}

func (t *Tracker) deferReport(received peerReport) {
	t.deferred = append(t.deferred, received)
	versionCount := 0
	for index, deferred := range slices.Backward(t.deferred) {
		versionCount += len(deferred.report.Versions)
		if versionCount > maxDeferredVersionCount || len(t.deferred)-index > maxDeferredReportCount {
			t.deferred = slices.Delete(t.deferred, 0, index+1)
			return
		}
	}
}
