package replica

import (
	"net"
	"slices"
	"time"

	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/wire/protocol"
)

// During its recovery a replica accepts startupBurstCount switches at once, and then one per startupAcceptInterval. Every
// connected switch is at most a few seconds behind, so this sample still exposes a rollback of all replicas.
const (
	startupBurstCount     = 32
	startupAcceptInterval = 5 * time.Millisecond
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

// HasCompleteReports awaits no unreachable replica. A current replica hears at least the leader or a majority.
func (s targetSource) HasCompleteReports() bool {
	return time.Since(s.node.GetConfirmedTime()) < protocol.StalenessLimit &&
		!slices.ContainsFunc(s.node.GetMembers(), func(member consensus.Member) bool {
			return s.transport.IsResponsive(member.Name) && !s.tracker.HasCompleteReport(member.Name)
		})
}
