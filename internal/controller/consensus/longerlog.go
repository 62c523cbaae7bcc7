package consensus

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// longerLogWaitTicks bounds the wait for a voter with a longer log, which may be unable to reach a majority.
const longerLogWaitTicks = uint64(10 * time.Second / tickInterval)

// A peerLog is what the last call to or from a peer has shown of its log.
type peerLog struct {
	// end is zero if the peer is unreachable or runs no engine.
	end                   Position
	isIdle, isReadingDisk bool
	// waitEndTick is set once, so that a peer whose connection comes and goes cannot prolong the wait.
	waitEndTick uint64
}

func (e *engine) recordPeerLog(name string, remote evidence) {
	next := peerLog{remote.LogEnd, remote.IsIdle, remote.IsReadingDisk, e.peerLogs[name].waitEndTick}
	if next.waitEndTick == 0 && next.end.Index != 0 {
		next.waitEndTick = e.tickCount + longerLogWaitTicks
	}
	e.peerLogs[name] = next
}

// awaitsLongerLog reports whether the first election after a restart must wait for a reachable replica that may have
// more of the log than the candidate in message. This replica's disk may be rolled back, and its vote would then discard
// an entry that it helped to commit. The other log is no commit proof, because its end may never have committed.
func (e *engine) awaitsLongerLog(message *raftpb.Message) bool {
	if e.leaderTerm != 0 {
		return false
	}
	// The wait starts anew with each peer's first answer, because only that peer may complete a majority.
	var waitEndTick uint64
	for name, peer := range e.peerLogs {
		// Only a known peer is called again, so the last answer of a removed one would never expire.
		if peer.isReadingDisk && e.transport.ListKnownPeers()[name] != "" {
			return true
		}
		waitEndTick = max(waitEndTick, peer.waitEndTick)
	}
	hasLongerLog := false
	for _, voter := range e.latestMembers.ListVoters() {
		end := e.peerLogs[voter.Name].end
		if cmp.Or(cmp.Compare(end.Term, message.GetLogTerm()), cmp.Compare(end.Index, message.GetIndex())) <= 0 {
			continue
		}
		if voter.ID == message.GetTo() {
			return false // That voter rejects the request, and campaigns at once.
		}
		hasLongerLog = true
	}
	return hasLongerLog && e.tickCount < waitEndTick
}
