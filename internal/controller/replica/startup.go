package replica

import (
	"time"

	"norvale.example/fabric/internal/wire/protocol"
)

const (
	maxConfirmationAge    = 15 * time.Second
	completeReportTimeout = 10 * time.Second
)

// isStarting reports whether the replica has never been current, and either has a leader or still expects one soon.
// A voter's start lasts longer while relays run. While all replicas load their states, none would serve a switch sooner, and
// handshakes that waited would compete with the first commits.
func (r *Replica) isStarting() bool {
	if r.awaitsRelays() {
		return true
	}
	if !r.node.GetConfirmedTime().IsZero() || r.reconciler.IsClusterLagging() {
		return false
	}
	select {
	case <-r.node.StartupDone():
		return r.node.GetStatus().Leader != ""
	default:
		return true
	}
}

// hasQuorum reports whether a quorum has confirmed the state recently, or has done so and is still heard. A confirmation is
// at least one round trip old, which can exceed protocol.StalenessLimit.
func (r *Replica) hasQuorum() bool {
	age := time.Since(r.node.GetConfirmedTime())
	return age < protocol.StalenessLimit || age < maxConfirmationAge && time.Since(r.node.GetQuorumContactTime()) < protocol.StalenessLimit
}

// HasCompleteReports awaits no unreachable replica. A current replica hears at least the leader or a majority. Any other replica
// counts as unreachable after completeReportTimeout, because its link may lose only large packets. It is not safe for concurrent use.
func (s targetSource) HasCompleteReports() bool {
	hasQuorum, leader, voters := s.hasQuorum(), s.node.GetStatus().Leader, s.node.GetMembership().ListVoters()
	var hasLeaderReport, isReportMissing bool
	voterReportCount := 0
	for _, member := range s.node.GetMembers() {
		if !s.tracker.HasCompleteReport(member.Name) {
			isReportMissing = isReportMissing || s.transport.IsResponsive(member.Name)
		} else if member.Voter {
			voterReportCount++
			hasLeaderReport = hasLeaderReport || member.Name == leader && leader != s.transport.Name()
		}
	}
	if !hasQuorum || !hasLeaderReport && voterReportCount <= len(voters)/2 {
		s.quorumReportTime = time.Time{}
		return hasQuorum && !isReportMissing
	}
	if s.quorumReportTime.IsZero() {
		s.quorumReportTime = time.Now()
	}
	return !isReportMissing || time.Since(s.quorumReportTime) > completeReportTimeout
}
