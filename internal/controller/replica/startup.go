package replica

import (
	"net"
	"time"

	"norvale.example/fabric/internal/wire/protocol"
)

// During its recovery a replica accepts startupBurstCount switches at once, and then one per startupAcceptInterval. Every
// connected switch is at most a few seconds behind, so this sample still exposes a rollback of all replicas.
const (
	startupBurstCount     = 32
	startupAcceptInterval = 5 * time.Millisecond
)

const (
	maxConfirmationAge    = 15 * time.Second
	completeReportTimeout = 10 * time.Second
)

// A startupListener limits the rate of new connections until startupDone is closed. Accept is not safe for concurrent use.
type startupListener struct {
	net.Listener
	startupDone   <-chan struct{}
	acceptedCount int
}

func (l *startupListener) Accept() (net.Conn, error) {
	if l.acceptedCount < startupBurstCount {
		l.acceptedCount++
	} else {
		select {
		case <-l.startupDone:
		case <-time.After(startupAcceptInterval):
		}
	}
	return l.Listener.Accept()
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
