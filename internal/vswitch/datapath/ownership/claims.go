package ownership

import (
	"math"
	"net/netip"

	"norvale.example/fabric/internal/platform/daemon"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

// A claim ends when its guest has ignored maxMissedPollCount polls. A guest drops an address without any message.
const maxMissedPollCount = 3

// An Evidence is what a guest's packet says about an address.
type Evidence uint8

// The kinds of evidence.
const (
	// Announcement is a gratuitous ARP, or a VRRP advertisement. It takes the address from any other candidate.
	Announcement Evidence = iota
	// PollReply shows that the guest has the address, but not since when. It yields to an announcement.
	PollReply
	// Resignation is a VRRP advertisement with priority 0.
	Resignation
)

// A localClaim is that of a candidate on this host.
type localClaim struct {
	// counter is 0 without a claim.
	counter         uint32
	missedPollCount int
	wasPolled       bool
}

// RecordEvidence takes a packet about address from the local port source, and reports whether that may claim the address.
func (t *Tracker) RecordEvidence(table *flowtable.Table, source *flowtable.Endpoint, address netip.Addr, evidence Evidence) (isCandidate bool) {
	virtualIPID, isCandidate := table.FindVirtualIP(source, address)
	if !isCandidate {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	s := t.getSubject(table, virtualIPID, netip.Addr{})
	claim := s.localClaims[source.ID]
	if claim == nil || s.candidates.Address != address {
		return false
	}
	previous := claim.counter
	switch {
	case evidence == Resignation:
		claim.counter = 0
	case evidence == PollReply:
		claim.counter = max(claim.counter, 1)
	case s.highest.PortID != source.ID || claim.counter == 0:
		claim.counter = min(s.highest.Value, math.MaxUint32-1) + 1
	}
	if claim.missedPollCount = 0; claim.counter != previous {
		t.selectOwner(s)
		daemon.SendSignal(t.changed)
	}
	return true
}

// updateClaims publishes the claims of s, and appends their due polls. A new candidate is polled at once.
func (t *Tracker) updateClaims(s *subject, isPollDue bool, polls []Poll) []Poll {
	for portID, claim := range s.localClaims {
		if isPollDue && claim.missedPollCount >= maxMissedPollCount && claim.counter > 0 {
			claim.counter = 0
			t.selectOwner(s)
		}
		if isPollDue || !claim.wasPolled {
			claim.missedPollCount, claim.wasPolled = claim.missedPollCount+1, true
			polls = append(polls, Poll{portID, s.candidates.Address})
		}
		t.config.Monitor.PublishValue(packet.ItemKey{SubjectID: s.id, PortID: portID}, claim.counter)
	}
	return polls
}
