package consensus

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"norvale.example/fabric/internal/controller/consensus/transport"
)

// On the wire, a Raft message follows the id of the sender's cluster. Calls are JSON. The format
// version of the peer connection covers both.
const clusterIDSize = 8

// maxProbingAppendSize limits, in bytes, an append message to a follower whose log end is unknown.
const maxProbingAppendSize = 1 << 10

// updateRoutes makes the replicas of e.members and of the latest known membership reachable. A
// replica that has missed changes must answer a leader that its own log does not list yet.
func (e *engine) updateRoutes(known Membership) {
	if known.Index > e.latestMembers.Index {
		e.forgetReplacedPeers(known)
		e.latestMembers = known
	}
	e.routes = map[uint64]Member{}
	addresses := map[string]string{}
	var relayNames []string
	for _, member := range slices.Concat(e.members.Members, e.latestMembers.Members) {
		e.routes[member.ID], addresses[member.Name] = member, member.PeerAddress
		if member.Relay {
			relayNames = append(relayNames, member.Name)
		}
		if member.Relay && e.node.config.IsRelay { // The messages must not grow with the square of the relays.
			delete(addresses, member.Name)
		}
	}
	delete(e.routes, raft.None)
	delete(addresses, e.transport.Name())
	e.transport.SetRelays(relayNames)
	e.transport.SetPeers(addresses)
}

// forgetReplacedPeers keeps a new data directory from inheriting what is known about its predecessor of the same name.
func (e *engine) forgetReplacedPeers(next Membership) {
	for _, member := range e.latestMembers.Members {
		if member.ID != raft.None && next.IsRetired(member.ID) {
			delete(e.checkedPeers, member.Name)
			delete(e.divergedPeers, member.Name)
			delete(e.links, member.Name)
			delete(e.peerLogs, member.Name)
		}
	}
}

func (e *engine) sendMessage(message *raftpb.Message) {
	if message.GetTo() == e.id {
		e.stepRaft(message)
		return
	}
	if e.isOutdatedCandidacy(message) || e.isDelayedCandidacy(message) || e.isRepeatedResponse(message) {
		return
	}
	if message.GetType() == raftpb.MsgSnap {
		// The message only tells the follower to fetch a snapshot. Reporting a failure makes Raft
		// repeat it after each heartbeat, until the follower acknowledges a later index.
		e.raft.ReportSnapshot(message.GetTo(), raft.SnapshotFailure)
	}
	if recipient := e.routes[message.GetTo()]; recipient.Relay {
		e.queueRelayMessage(recipient.Name, message)
		return
	}
	if message.GetType() == raftpb.MsgApp && e.getProgress(message.GetTo()).State == tracker.StateProbe &&
		proto.Size(message) > maxProbingAppendSize {
		// Raft repeats this message after each heartbeat response. An empty one finds the log end as well.
		message.Entries = nil
	}
	if !e.transmitMessage(message, transport.KindRaft) {
		e.raft.ReportUnreachable(message.GetTo())
		e.markProposalsUnsent(message)
	}
}

// transmitMessage returns false if the transport dropped message.
func (e *engine) transmitMessage(message *raftpb.Message, kind transport.Kind) bool {
	send := e.transport.Send
	if message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgProp {
		send = e.transport.SendBulk
	}
	payload, err := proto.MarshalOptions{}.MarshalAppend(binary.BigEndian.AppendUint64(e.sendBuffer[:0], e.clusterID), message)
	return err == nil && send(e.routes[message.GetTo()].Name, kind, payload)
}

// isRepeatedResponse reports whether message repeats an append response of this tick. Raft answers
// every announcement of the commit index with one, which would wake the leader for nothing.
func (e *engine) isRepeatedResponse(message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgAppResp || message.GetReject() {
		return false
	}
	previous := e.lastResponse
	e.lastResponse = appendResponse{message.GetTo(), message.GetTerm(), message.GetIndex(), e.tickCount}
	return e.lastResponse == previous
}

type appendResponse struct{ recipientID, term, index, tickCount uint64 }

func (n *Node) newRaftReceiver(handle func(*engine, *raftpb.Message)) func(from string, payload []byte) {
	return func(from string, payload []byte) { n.receiveRaftMessage(from, payload, handle) }
}

func (n *Node) receiveRaftMessage(from string, payload []byte, handle func(*engine, *raftpb.Message)) {
	e := n.engine.Load()
	if e == nil || len(payload) < clusterIDSize || binary.BigEndian.Uint64(payload) != e.clusterID {
		return
	}
	message := &raftpb.Message{}
	if err := proto.Unmarshal(payload[clusterIDSize:], message); err != nil {
		e.logger.Warn("malformed Raft message", "peer", from, "error", err)
		return
	}
	e.update(func() {
		if e.isVerified && e.checkedPeers[from] && message.GetTo() == e.id {
			handle(e, message)
		}
	})
}

func (e *engine) handleMessage(message *raftpb.Message) {
	if err := e.checkLeaderMessage(message); err != nil {
		e.stop(err)
		return
	}
	e.recordSenderLog(message)
	if !e.isAdmissible(message) {
		return
	}
	if message.GetType() == raftpb.MsgSnap && message.GetSnapshot().GetMetadata().GetIndex() > e.state.Commit {
		e.handleSnapshotMessage(message)
		return
	}
	if !e.routes[message.GetFrom()].Relay { // No commit depends on what a relay has stored.
		e.recordAcknowledgment(message)
	}
	e.recordResponse(message)
	if message.GetFrom() == e.leaderID {
		e.health.RecordContact()
	}
	if message.GetType() == raftpb.MsgPreVote {
		e.handlePreVote(message)
	} else {
		e.stepRaft(message)
	}
}

func (e *engine) isAdmissible(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgReadIndex:
		return e.canServeReadIndex()
	case raftpb.MsgAppResp:
		// Only a replica with a diverged history acknowledges more than the leader has.
		return message.GetTerm() != e.state.Term || message.GetIndex() <= e.log.getLastIndex()
	default:
		return !e.isOutdatedCandidacy(message)
	}
}
