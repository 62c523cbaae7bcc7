package consensus

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const forwardingTimeoutTicks = int(2 * time.Second / tickInterval)

// maxProposalMessageSize is the size in bytes from which a message takes no further proposal.
const maxProposalMessageSize = maxCommandSize / 2

// A proposal waits for its entry to be applied locally.
type proposal struct {
	sequence uint64
	entry    *raftpb.Entry
	// term is the only term whose leader may append the entry, or 0 if no leader can have it.
	term   uint64
	done   chan struct{}
	result any
	err    error
	// The tick of the next retransmission, and the delay before it.
	retransmissionTick  uint64
	retransmissionTicks int
}

type proposalQueue struct {
	proposals       map[uint64]*proposal // All that are waiting, by sequence number.
	unsentProposals []*proposal
	// isForwardingPaused is set, until the next tick, when the transport cannot reach the leader.
	isForwardingPaused bool
	ticksPaused        int // Consecutive ticks that ended a pause.
	// lastSequence is atomic so that an entry is encoded outside the mutex.
	lastSequence atomic.Uint64
}

type proposalObserverKey struct{}

// WithProposalObserver returns a context with which Propose calls observeProposal once it has queued its command. A command that
// is proposed on the same replica after that call follows it in the log, unless a message is lost or the leader changes.
func WithProposalObserver(ctx context.Context, observeProposal func()) context.Context {
	return context.WithValue(ctx, proposalObserverKey{}, observeProposal)
}

// Propose commits command and returns the result of applying it on this replica. An error wraps
// ErrRefused or ErrUnknownOutcome.
func (n *Node) Propose(ctx context.Context, command []byte) (result any, err error) {
	if len(command) > maxCommandSize {
		return nil, fmt.Errorf("%w: command has %d bytes, expected at most %d", ErrRefused, len(command), maxCommandSize)
	}
	e, err := n.waitForEngine(ctx)
	if err := cmp.Or(err, n.CheckCompletion(ctx)); err != nil {
		return nil, err
	}
	defer observeDuration(n.metrics.proposalDuration, time.Now())
	return e.proposeEntry(ctx, raftpb.EntryNormal, command)
}

func (e *engine) proposeEntry(ctx context.Context, entryType raftpb.EntryType, body []byte) (result any, err error) {
	p := &proposal{sequence: e.lastSequence.Add(1), done: make(chan struct{})}
	p.entry, err = encodeEntry(entryType, entryContent{e.nonce, p.sequence, body})
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	e.enqueueRequest(func() { e.intake.proposals = append(e.intake.proposals, p) })
	if observeProposal, _ := ctx.Value(proposalObserverKey{}).(func()); observeProposal != nil {
		observeProposal()
	}
	select {
	case <-p.done:
	case <-ctx.Done():
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.admitRequests()
		e.failProposal(p, ctx.Err())
	}
	return p.result, p.err
}

// submitProposals hands the unsent proposals to the leader of the current term.
func (e *engine) submitProposals() {
	if len(e.unsentProposals) == 0 || e.leaderID == raft.None || e.isForwardingPaused {
		return
	}
	var entries []*raftpb.Entry
	size := 0
	for len(e.unsentProposals) > 0 && size < maxProposalMessageSize {
		if p := e.unsentProposals[0]; e.proposals[p.sequence] != nil {
			p.term = e.state.Term
			e.scheduleRetransmission(p)
			entries, size = append(entries, p.entry), size+len(p.entry.Data)
		}
		e.unsentProposals[0], e.unsentProposals = nil, e.unsentProposals[1:]
	}
	if len(entries) > 0 {
		e.sendMessage(e.newProposalMessage(entries))
	}
}

func (e *engine) newProposalMessage(entries []*raftpb.Entry) *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &e.id, To: new(e.leaderID), Term: new(e.state.Term), Entries: entries}
}

// tickForwarding ends the pause of forwarding. If the leader has stayed unreachable for proposals although its
// heartbeats arrive, it fails them, so that their clients try another replica.
func (e *engine) tickForwarding() {
	e.ticksPaused++
	if !e.isForwardingPaused {
		e.ticksPaused = 0
	}
	e.isForwardingPaused = false
	if e.ticksPaused > forwardingTimeoutTicks {
		e.failProposals(errLeaderUnreachable)
	}
}

func (e *engine) failProposals(cause error) {
	for _, p := range e.proposals {
		e.failProposal(p, cause)
	}
	e.unsentProposals = nil
}

// markProposalsUnsent queues again the proposals of a message that the transport did not accept.
func (e *engine) markProposalsUnsent(message *raftpb.Message) {
	if message.GetType() != raftpb.MsgProp {
		return
	}
	e.isForwardingPaused = true
	for _, entry := range message.Entries {
		if content, err := decodeEntry(entry); err == nil {
			e.requeueProposal(e.proposals[content.sequence])
		}
	}
}

// requeueLostProposals is called after an entry of appliedTerm was applied. Terms never decrease
// along the log, so a waiting proposal of an earlier term can no longer commit.
func (e *engine) requeueLostProposals(appliedTerm uint64) {
	for _, sequence := range slices.Sorted(maps.Keys(e.proposals)) {
		if p := e.proposals[sequence]; p.term != 0 && p.term < appliedTerm {
			e.requeueProposal(p)
		}
	}
}

// repeatMembershipChanges is needed because Raft silently drops a membership change while another
// is in progress. The changes are idempotent.
func (e *engine) repeatMembershipChanges() {
	for _, p := range e.proposals {
		if e.isOutdatedChange(p.entry) {
			e.completeProposal(p.sequence, nil, errMembershipChanged)
		} else if p.term != 0 && isMembershipChange(p.entry) {
			e.requeueProposal(p)
		}
	}
}

func (e *engine) requeueProposal(p *proposal) {
	p.term, p.retransmissionTicks = 0, 0
	e.unsentProposals = append(e.unsentProposals, p)
}

func (e *engine) failProposal(p *proposal, cause error) {
	outcome := ErrUnknownOutcome
	// An earlier copy of a membership change can still be in flight.
	if p.term == 0 && p.entry.GetType() == raftpb.EntryNormal {
		outcome = ErrRefused
	}
	e.completeProposal(p.sequence, nil, fmt.Errorf("%w: %w", outcome, cause))
}

func (e *engine) completeProposal(sequence uint64, result any, err error) {
	if p := e.proposals[sequence]; p != nil {
		delete(e.proposals, sequence)
		p.result, p.err = result, err
		close(p.done)
	}
}
