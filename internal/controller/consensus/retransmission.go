package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"norvale.example/fabric/internal/controller/consensus/transport"
)

// firstRetransmissionTicks is the delay before a proposal that is not in the log is sent again. It doubles each time.
const firstRetransmissionTicks = 4

// A retransmission is a MsgProp with one engine's commands, in order of sequence number. Its Index is that engine's
// applied index, so the commands can be only in later entries. It has a transport.Kind of its own.

func (e *engine) scheduleRetransmission(p *proposal) {
	p.retransmissionTicks = max(2*p.retransmissionTicks, firstRetransmissionTicks+countTransferTicks(p.entry))
	p.retransmissionTick = e.tickCount + uint64(p.retransmissionTicks)
}

// retransmitProposals repeats the commands that a connection or the leader of this term may have dropped.
func (e *engine) retransmitProposals() {
	var overdue []*proposal
	for _, p := range e.proposals {
		if p.term == e.state.Term && p.retransmissionTick <= e.tickCount && p.entry.GetType() == raftpb.EntryNormal {
			overdue = append(overdue, p)
		}
	}
	// While a slow link works off its backlog, the first copy is probably still in it.
	if len(e.proposals) == 0 || time.Since(e.transport.SampleBacklogProgress(e.routes[e.leaderID].Name)) < time.Second {
		return
	}
	if len(overdue) == 0 || e.leaderID == raft.None {
		return
	}
	slices.SortFunc(overdue, func(a, b *proposal) int { return cmp.Compare(a.sequence, b.sequence) })
	var entries []*raftpb.Entry
	for index, size := 0, 0; index < len(overdue) && size < maxProposalMessageSize; index++ {
		e.scheduleRetransmission(overdue[index])
		entries = append(entries, overdue[index].entry)
		size += len(overdue[index].entry.Data)
	}
	message := e.newProposalMessage(e.omitKnownEntries(entries, e.applied.Index))
	message.Index = new(e.applied.Index)
	if e.leaderID == e.id {
		e.batchRetransmission(message)
	} else if len(message.Entries) > 0 {
		e.transmitMessage(message, transport.KindRetransmission)
	}
}

// batchRetransmission accepts those commands of message that the leader does not have yet.
func (e *engine) batchRetransmission(message *raftpb.Message) {
	if len(message.Entries) == 0 || !e.prepareBatch(message) {
		return
	}
	last := getProposalID(message.Entries[len(message.Entries)-1])
	e.retransmittedSequences[last.nonce] = max(e.retransmittedSequences[last.nonce], last.sequence)
	e.addToBatch(e.omitKnownEntries(message.Entries, message.GetIndex()))
}

// isOvertakenCommand reports whether a first transmission arrives after a retransmission that may have contained it.
// If that did not contain it, a later one will.
func (e *engine) isOvertakenCommand(entry *raftpb.Entry) bool {
	id := getProposalID(entry)
	return id.sequence != 0 && id.sequence <= e.retransmittedSequences[id.nonce]
}

// omitKnownEntries removes the commands that are batched, or that may be in the log after index.
func (e *engine) omitKnownEntries(entries []*raftpb.Entry, index uint64) []*raftpb.Entry {
	logged, isComplete := e.log.listEntriesAfter(index)
	if !isComplete {
		return nil
	}
	missing := map[proposalID]bool{}
	for _, entry := range entries {
		missing[getProposalID(entry)] = true
	}
	for _, entry := range slices.Concat(logged, e.batchedEntries) {
		delete(missing, getProposalID(entry))
	}
	return slices.DeleteFunc(entries, func(entry *raftpb.Entry) bool { return !missing[getProposalID(entry)] })
}

type proposalID struct{ nonce, sequence uint64 }

// getProposalID returns the zero value unless entry is a command.
func getProposalID(entry *raftpb.Entry) proposalID {
	if entry.GetType() != raftpb.EntryNormal {
		return proposalID{}
	}
	content, _ := decodeEntry(entry)
	return proposalID{content.nonce, content.sequence}
}
