package consensus

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"norvale.example/fabric/internal/controller/consensus/transport"
)

const (
	paddingIntervalTicks = 2 * probeIntervalTicks
	// A direction of a link loses large packets if it has delivered none for linkTimeout.
	linkTimeout = 1500 * time.Millisecond
	// rankTimeoutDecayTicks is the interval at which a replica with rankExchanges halves a doubled rankTimeout.
	rankTimeoutDecayTicks = uint64(30 * time.Second / tickInterval)
)

// paddingPayload fills a packet of any Ethernet MTU.
var paddingPayload [10 << 10]byte

// A linkRank says how well a replica could lead. The values are part of the wire format.
type linkRank uint8

const (
	// rankIsolated means that its large packets reach no majority.
	rankIsolated linkRank = iota
	// rankSends means that they reach a majority, so that it can commit any entry.
	rankSends
	// rankExchanges means that this majority can also forward large proposals to it.
	rankExchanges
)

// A linkMonitor keeps the leadership at a voter of the highest linkRank. Every replica sends padding to every other, and
// reports its rank and whether the recipient's large packets arrive. A leader resigns for a voter of a higher rank, and
// a candidate waits for one. See journal/replica-link-faults.md.
type linkMonitor struct {
	// links is keyed by name. It lacks unchecked peers.
	links map[string]*linkState
	// outrankedTicks is for how long this leader has had a follower of a higher rank.
	outrankedTicks int
	rankTimeout    watchdogTimeout
}

// A linkState is the last report of a peer. On the wire, that is one byte each for rank and receivesLargePackets,
// and two for lastWriteTicks.
type linkState struct {
	rank                 linkRank
	receivesLargePackets bool
	expiryTick           uint64
	lastWriteTicks       int
}

// startLinkTests includes the peer with name in the tests of the linkProber and the linkMonitor, unless either end is a relay.
func (e *engine) startLinkTests(name string) {
	if e.links[name] == nil && !e.node.config.IsRelay && !e.isRelay(name) {
		e.links[name], e.echoTicks[name] = &linkState{}, e.tickCount
	}
}

func (n *Node) handleLinkReport(from string, payload []byte) {
	if e := n.engine.Load(); e != nil && len(payload) >= 4 {
		e.update(func() {
			if link := e.links[from]; link != nil {
				expiryTick := e.tickCount + uint64(linkTimeout/tickInterval)
				*link = linkState{linkRank(payload[0]), payload[1] != 0, expiryTick, int(binary.BigEndian.Uint16(payload[2:]))}
			}
		})
	}
}

// getLinkReport returns the zero value unless the peer with name has reported recently and is still connected.
func (e *engine) getLinkReport(name string) linkState {
	if link := e.links[name]; link != nil && e.tickCount < link.expiryTick && e.transport.IsResponsive(name) {
		return *link
	}
	return linkState{}
}

// receivesLargePackets also counts the bulk stream, which can starve the padding on a slow link.
func (e *engine) receivesLargePackets(name string) bool {
	return min(time.Since(e.transport.GetPaddingReceiveTime(name)), time.Since(e.transport.GetBulkReceiveTime(name))) < linkTimeout
}

func (e *engine) getLinkRank() linkRank {
	voters, sendCount, exchangeCount := e.members.ListVoters(), 0, 0
	for _, voter := range voters {
		// A voter that fetches a snapshot receives large packets, although the transfer can starve the padding.
		isAssumedIntact := voter.ID == e.id || time.Since(e.getFollower(voter.ID).snapshotTime) < linkTimeout
		if isAssumedIntact || e.getLinkReport(voter.Name).receivesLargePackets {
			sendCount++
			if isAssumedIntact || e.receivesLargePackets(voter.Name) {
				exchangeCount++
			}
		}
	}
	switch {
	case 2*exchangeCount > len(voters):
		return rankExchanges
	case 2*sendCount > len(voters):
		return rankSends
	default:
		return rankIsolated
	}
}

func (e *engine) listBetterLinkedVoters() []Member {
	rank := e.getLinkRank()
	return slices.DeleteFunc(e.members.ListVoters(), func(voter Member) bool { return e.getLinkReport(voter.Name).rank <= rank })
}

func (e *engine) tickLinkMonitor() {
	if e.tickCount%probeIntervalTicks == 0 {
		e.sendLinkReports()
	}
	if e.tickCount%rankTimeoutDecayTicks == 0 && e.getLinkRank() == rankExchanges {
		e.rankTimeout.recordDuration(0)
	}
	if e.role != raft.StateLeader || !slices.ContainsFunc(e.listBetterLinkedVoters(), func(voter Member) bool { return e.isReplicating(voter.ID) }) {
		e.outrankedTicks = 0
		return
	}
	// The two ends of a link notice its fault at different times. With linkTimeout, this wait makes up commitTimeoutTicks.
	if e.outrankedTicks++; e.outrankedTicks > e.rankTimeout.getTicks()-int(linkTimeout/tickInterval) {
		e.rankTimeout.recordExpiry()
		e.resignLeadership("its links lose large packets, and another voter has better ones")
	}
}

func (e *engine) sendLinkReports() {
	rank := e.getLinkRank()
	for _, member := range e.members.Members {
		if e.links[member.Name] == nil {
			continue
		}
		if rank == rankIsolated && e.role == raft.StateLeader && e.hasResignedRecently() {
			e.transport.LimitSegmentSize(member.Name) // No other voter could win, possibly for lack of this one's last entries.
		}
		report := binary.BigEndian.AppendUint16([]byte{byte(rank), 0}, uint16(e.lastWriteTicks))
		if e.isWriteOverdue(time.Second) {
			report[0] = byte(rankIsolated) // No replica may resign or wait for one that cannot store a vote.
		}
		if e.receivesLargePackets(member.Name) {
			report[1] = 1
		}
		e.transport.Send(member.Name, transport.KindLinkReport, report)
		if e.tickCount%paddingIntervalTicks == 0 {
			e.transport.SendPadding(member.Name, paddingPayload[:])
		}
	}
}
