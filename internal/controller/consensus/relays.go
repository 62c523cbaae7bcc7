package consensus

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"norvale.example/fabric/internal/controller/consensus/membership"
	"norvale.example/fabric/internal/controller/consensus/transport"
)

// A relay is a Raft learner that is never promoted. Raft would treat it like a follower, so that each relay added to the latency of
// a commit. This file has what differs in replication. See journal/relays.md.

const (
	// Beyond maxRelayMessageRate per second to all relays together, several commits share a message. The leader's packets would
	// otherwise delay those to the voters.
	maxRelayMessageRate  = 4000
	maxRelayMessageBurst = 2 * membership.MaxRelayCount
)

// A relayQueue holds the leader's messages to relays. A worker encodes and writes them without the engine's mutex.
type relayQueue struct {
	relayWake     chan struct{}
	relayMessages []relayMessage
}

type relayMessage struct {
	name    string
	message *raftpb.Message
}

// A relayState is the part of a followerState that only a relay has.
type relayState struct {
	// nextHeartbeatTick limits heartbeats to one per tick. Raft broadcasts one for each read of each member.
	nextHeartbeatTick uint64
	// acceptedTerm is the term of the last append response, or 0 after a rejected or lost append. It saves a lookup of the progress.
	acceptedTerm uint64
	// heldAppends have no entry up to queuedCommit, which is the commit index of the last queued append.
	heldAppends  []relayMessage
	queuedCommit uint64
}

// isRelay reports whether the replica with name is a relay in the latest known membership.
func (e *engine) isRelay(name string) bool {
	member, _ := e.latestMembers.FindByName(name)
	return member.Relay
}

// queueRelayMessage holds back an append until the commit index advances. The relay could not apply it earlier, and so gets the
// entries and their commit in one message.
func (e *engine) queueRelayMessage(name string, message *raftpb.Message) {
	relay := &e.getFollower(message.GetTo()).relayState
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		if e.tickCount < relay.nextHeartbeatTick {
			return
		}
		relay.nextHeartbeatTick = e.tickCount + 1
	case raftpb.MsgApp:
		if relay.acceptedTerm != message.GetTerm() && e.getProgress(message.GetTo()).State == tracker.StateProbe {
			message.Entries = nil // An empty probe finds the log end as well.
		}
		if len(message.Entries) > 0 && message.GetIndex() >= message.GetCommit() && message.GetCommit() <= relay.queuedCommit {
			relay.heldAppends = append(relay.heldAppends, relayMessage{name, message})
			return
		}
		e.relayMessages = append(e.relayMessages, relay.heldAppends...)
		relay.heldAppends, relay.queuedCommit = nil, message.GetCommit()
	}
	e.relayMessages = append(e.relayMessages, relayMessage{name, message})
	wakeWorker(e.relayWake)
}

func (e *engine) runRelaySender() {
	var batch []relayMessage
	var payload []byte
	limiter := rate.NewLimiter(maxRelayMessageRate, maxRelayMessageBurst)
	for e.waitForWork(e.relayWake) {
		e.mutex.Lock()
		batch, e.relayMessages = e.relayMessages, batch[:0]
		e.mutex.Unlock()
		merged := mergeAppends(batch)
		for _, queued := range merged {
			send := e.transport.Send
			if queued.message.GetType() == raftpb.MsgApp {
				send = e.transport.SendBulk
			}
			var err error
			payload, err = proto.MarshalOptions{}.MarshalAppend(binary.BigEndian.AppendUint64(payload[:0], e.clusterID), queued.message)
			if err != nil || !send(queued.name, transport.KindRaft, payload) {
				e.update(func() {
					e.getFollower(queued.message.GetTo()).acceptedTerm = 0
					e.raft.ReportUnreachable(queued.message.GetTo())
				})
			}
		}
		clear(batch)
		if cap(payload) > 2*maxMessageSize {
			payload = nil
		}
		_ = limiter.WaitN(e.ctx, min(len(merged), membership.MaxRelayCount)) // It fails only when the engine stops.
	}
}

// mergeAppends joins consecutive appends to one relay, up to maxMessageSize. It modifies batch and its messages.
func mergeAppends(batch []relayMessage) []relayMessage {
	merged, lastAppends := batch[:0], map[uint64]*raftpb.Message{}
	for _, queued := range batch {
		next := queued.message
		if next.GetType() == raftpb.MsgApp {
			if last := lastAppends[next.GetTo()]; last != nil && canMergeAppends(last, next) {
				last.Entries, last.Commit = append(slices.Clip(last.Entries), next.Entries...), next.Commit
				continue
			}
			lastAppends[next.GetTo()] = next
		}
		merged = append(merged, queued)
	}
	return merged
}

func canMergeAppends(first, next *raftpb.Message) bool {
	isConsecutive := first.GetTerm() == next.GetTerm() && first.GetIndex()+uint64(len(first.Entries)) == next.GetIndex()
	return isConsecutive && (len(next.Entries) == 0 || sumEntrySizes(first.Entries)+sumEntrySizes(next.Entries) <= maxMessageSize)
}

func sumEntrySizes(entries []*raftpb.Entry) (size int) {
	for _, entry := range entries {
		size += len(entry.Data)
	}
	return size
}

// selectSnapshotSource returns leader, except on a relay. That spares the leader, unless its last fetch has failed or was too old.
func (e *engine) selectSnapshotSource(leader Member) Member {
	sources := slices.DeleteFunc(e.latestMembers.ListVoters(), func(voter Member) bool {
		return !e.checkedPeers[voter.Name] || !e.transport.IsResponsive(voter.Name) || voter.ID == leader.ID && !e.hasFetchFailed
	})
	if !e.node.config.IsRelay || len(sources) == 0 {
		return leader
	}
	return sources[rand.N(len(sources))]
}

// requireEntryWrite is requireWrite for appended entries. No commit waits for a relay's disk, so it writes once per tick.
func (e *engine) requireEntryWrite() {
	e.nextWrite.isRequired = true
	if !e.node.config.IsRelay || e.ticksSinceWrite > 0 {
		wakeWorker(e.writerWake)
	}
}

// isSupersededResponse reports whether next makes message, which precedes it, redundant.
func isSupersededResponse(message, next *raftpb.Message) bool {
	isAcceptance := func(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgAppResp && !m.GetReject() }
	return isAcceptance(message) && isAcceptance(next) && message.GetTo() == next.GetTo() && message.GetTerm() == next.GetTerm() &&
		message.GetIndex() <= next.GetIndex()
}
