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
	t.mutex.Lock()
	defer t.unlockAndSendAnswers()
	if history.GetHash(t.history.Version()) != t.history.GetLastHash() {
		t.forgetAppliedVersions(max(history.Version(), t.history.Version()))
	}
	t.history = history
	t.deferred = slices.DeleteFunc(t.deferred, t.mergeVersions)
}

// forgetAppliedVersions is for a snapshot that is not known to continue the previous history.
func (t *Tracker) forgetAppliedVersions(floorVersion uint64) {
	for _, h := range t.hosts {
		h.appliedVersion = 0
	}
	t.unsent.HostIds, t.unsent.Versions = nil, nil
	if t.floor != nil {
		t.floor = &Floor{MembershipIndex: t.floor.MembershipIndex, Version: floorVersion}
	}
}

// setAnchor names the history to which the versions of report belong. It prefers the lowest version that
// covers them, so that the receiver does not wait for later ones.
func (t *Tracker) setAnchor(report *Report) {
	report.AnchorVersion = report.getHighestVersion()
	if report.AnchorVersion != 0 && report.AnchorVersion+maxAnchorAge < t.history.Version() {
		report.AnchorVersion = t.history.Version()
	}
	report.AnchorHash = uint64(t.history.GetHash(report.AnchorVersion))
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
	report := received.report
	// The previous release sends no anchor, and runs only at the feature level whose hashes are 0.
	anchorVersion := report.AnchorVersion
	if anchorVersion == 0 {
		anchorVersion = report.getHighestVersion()
	}
	if anchorVersion > t.history.Version() {
		return false
	}
	if uint64(t.history.GetHash(anchorVersion)) != report.AnchorHash {
		return true
	}
	hasAdvanced := false
	for i, hostID := range report.HostIds {
		if version := report.Versions[i]; version > t.getAppliedVersion(hostID) {
			t.advanceHost(t.getOrAddHost(hostID), version)
			t.relayVersion(hostID, version)
			hasAdvanced = true
		}
	}
	if hasAdvanced {
		t.streams[streamSource{replicaName: received.replicaName}].lastAdvanceTime = time.Now()
	}
	t.handleQueryFields(received)
	return true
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
