package migration

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
)

const (
	retransmissionTimeout = 10 * time.Millisecond
	// fullTransferInterval refreshes expiry times, and recovers from a queue overflow or a restarted peer.
	fullTransferInterval    = 10 * time.Second
	changeQueueSize         = 4096
	acknowledgmentQueueSize = 16
	// A session acknowledges startSequence when it starts. A peer that started earlier then retransmits at once.
	startSequence = 0
)

// A session sends one port's entries to its other host.
type session struct {
	replicator      *Replicator
	portID          uint64
	peer            netio.Address
	changes         chan conntrack.Entry
	acknowledgments chan uint64
	sequence        uint64
	cancel          context.CancelFunc
	// isEnding is set during the grace period, and guarded by Replicator.mutex.
	isEnding bool
}

func newSession(replicator *Replicator, portID uint64, peer netio.Address, cancel context.CancelFunc) *session {
	return &session{
		replicator: replicator, portID: portID, peer: peer, cancel: cancel,
		changes:         make(chan conntrack.Entry, changeQueueSize),
		acknowledgments: make(chan uint64, acknowledgmentQueueSize),
		sequence:        rand.Uint64(), // A late acknowledgment of an earlier session must not match.
	}
}

func (s *session) run(ctx context.Context) {
	s.replicator.send(s.peer, s.portID, appendMessage(nil, startSequence, nil))
	fullTransfer := time.NewTimer(0)
	for {
		select {
		case <-ctx.Done():
			return
		case <-fullTransfer.C:
			s.transferEntries(ctx, slices.Collect(s.replicator.connections.Scan(s.portID, s.replicator.getTime())))
			fullTransfer.Reset(fullTransferInterval)
		case entry := <-s.changes:
			entries := []conntrack.Entry{entry}
			for range len(s.changes) {
				entries = append(entries, <-s.changes)
			}
			s.transferEntries(ctx, entries)
		}
	}
}

// transferEntries returns when the peer has acknowledged all entries or ctx ends. One message is in flight at a time.
func (s *session) transferEntries(ctx context.Context, entries []conntrack.Entry) {
	for chunk := range slices.Chunk(entries, maxEntryCount) {
		s.sequence++
		message := appendMessage(nil, s.sequence, chunk)
		for isAcknowledged := false; !isAcknowledged; isAcknowledged = s.waitForAcknowledgment() {
			if ctx.Err() != nil {
				return
			}
			s.replicator.send(s.peer, s.portID, message)
		}
	}
}

func (s *session) waitForAcknowledgment() bool {
	timeout := time.After(retransmissionTimeout)
	for {
		select {
		case sequence := <-s.acknowledgments:
			if sequence == s.sequence || sequence == startSequence {
				return sequence == s.sequence
			}
		case <-timeout:
			return false
		}
	}
}
