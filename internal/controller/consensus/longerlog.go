package consensus

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// longerLogWaitTicks bounds the wait for a voter with a longer log, which may be unable to reach a majority.
const longerLogWaitTicks = uint64(10 * time.Second / tickInterval)

// A peerLog is what the last call or Raft message has shown of a peer's log.
type peerLog struct {
	// end is zero if the peer is unreachable or runs no engine.
	end                   Position
	isIdle, isReadingDisk bool
	// isUnanswered means that the peer's messages arrive, but that no call has returned its log state.
	isUnanswered, isCollectingProofs bool
	// waitEndTick moves only while the peer leads, so that one whose connection comes and goes cannot prolong the wait.
	waitEndTick uint64
}

func (e *engine) recordPeerLog(name string, remote peerLogState) {
	next := peerLog{
		end: remote.LogEnd, isIdle: remote.IsIdle, isReadingDisk: remote.IsReadingDisk, isCollectingProofs: remote.IsCollectingProofs,
		waitEndTick: e.peerLogs[name].waitEndTick,
	}
	if next.waitEndTick == 0 && next.end.Index != 0 {
		next.waitEndTick = e.tickCount + longerLogWaitTicks
	}
	e.peerLogs[name] = next
}

// recordFailedCall keeps the log end of a peer whose messages still arrive. A call needs a TLS handshake, so it fails first
// on a bad link or a busy machine.
func (e *engine) recordFailedCall(name string) {
	var next peerLog
	if e.transport.IsResponsive(name) {
		next.end, next.isUnanswered = e.peerLogs[name].end, !e.checkedPeers[name]
	}
	next.waitEndTick = e.peerLogs[name].waitEndTick
	e.peerLogs[name] = next
}

// recordSenderLog records the log end that message shows of its sender.
func (e *engine) recordSenderLog(message *raftpb.Message) {
	if e.isLogComplete() {
		return
	}
	name := e.routes[message.GetFrom()].Name
	switch message.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		e.recordPeerLog(name, peerLogState{LogEnd: Position{e.epoch, message.GetLogTerm(), message.GetIndex()}})
	case raftpb.MsgHeartbeat, raftpb.MsgApp:
		// A leader has an entry of its term. It has also shown that it can win an election, so the wait starts anew.
		end := e.peerLogs[name].end
		if end.Term < message.GetTerm() {
			end = Position{Epoch: e.epoch, Term: message.GetTerm()}
		}
		e.peerLogs[name] = peerLog{end: end, waitEndTick: e.tickCount + longerLogWaitTicks}
	}
}

// isLogComplete reports whether the log has every committed entry that this replica acknowledged before its restart. An
// entry of firstLeaderTerm or a later one follows all commits of earlier terms. For the acknowledgments in firstLeaderTerm,
// that term's leader has compared its record with this log.
func (e *engine) isLogComplete() bool {
	return e.firstLeaderTerm != 0 && e.log.getTerm(e.log.getLastIndex()) >= e.firstLeaderTerm
}

// awaitsLongerLog reports whether an election after a restart must wait for a reachable replica that may have
// more of the log than the candidate in message. This replica's disk may be rolled back, and its vote would then discard
// an entry that it helped to commit. The other log is no commit proof, because its end may never have committed.
func (e *engine) awaitsLongerLog(message *raftpb.Message) bool {
	if e.isLogComplete() {
		return false
	}
	// The wait starts anew with each peer's first answer, because only that peer may complete a majority.
	var waitEndTick uint64
	for name, peer := range e.peerLogs {
		if e.isRelay(name) {
			continue
		}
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
