package consensus

import (
	"cmp"
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"

	"norvale.example/fabric/internal/controller/consensus/health"
	"norvale.example/fabric/internal/controller/consensus/transport"
)

// The replicas measure their links for package health (journal/replica-link-faults.md). Each sends padding to every other, and reports
// its rank and whether the recipient's large packets arrive. The leader also probes whether its bulk streams deliver anything.

const (
	probeIntervalTicks   = uint64(health.ProbeIntervalTicks)
	paddingIntervalTicks = 2 * probeIntervalTicks
)

// paddingPayload fills a packet of any Ethernet MTU.
var paddingPayload [10 << 10]byte

// A linkState is what a replica has received from a checked peer.
type linkState struct {
	linkReport
	reportExpiryTick, echoTick uint64
}

// A linkReport is one byte each for rank and receivesLargePackets on the wire, and two for lastWriteTicks.
type linkReport struct {
	rank                 health.Rank
	receivesLargePackets bool
	lastWriteTicks       int
}

// startLinkTests has no effect if either end is a relay.
func (e *engine) startLinkTests(name string) {
	if e.links[name] == nil && !e.node.config.IsRelay && !e.isRelay(name) {
		e.links[name] = &linkState{echoTick: e.tickCount}
	}
}

// updateLink runs change if the peer with name is tested.
func (n *Node) updateLink(name string, change func(*engine, *linkState)) {
	if e := n.engine.Load(); e != nil {
		e.update(func() {
			if link := e.links[name]; link != nil {
				change(e, link)
			}
		})
	}
}

func (n *Node) handleLinkReport(from string, payload []byte) {
	if len(payload) >= 4 {
		n.updateLink(from, func(e *engine, link *linkState) {
			link.linkReport = linkReport{health.Rank(payload[0]), payload[1] != 0, int(binary.BigEndian.Uint16(payload[2:]))}
			link.reportExpiryTick = e.tickCount + uint64(health.LinkTimeoutTicks)
		})
	}
}

// getLinkReport returns the zero value unless the peer with name has reported recently and is still connected.
func (e *engine) getLinkReport(name string) linkReport {
	if link := e.links[name]; link != nil && e.tickCount < link.reportExpiryTick && e.transport.IsResponsive(name) {
		return link.linkReport
	}
	return linkReport{}
}

// receivesLargePackets also counts the bulk stream, which can starve the padding on a slow link.
func (e *engine) receivesLargePackets(name string) bool {
	return min(countTicksSince(e.transport.GetPaddingReceiveTime(name)), countTicksSince(e.transport.GetBulkReceiveTime(name))) < health.LinkTimeoutTicks
}

func (e *engine) sendLinkReports() {
	rank := e.observeVoters().GetRank()
	for _, member := range e.members.Members {
		if e.links[member.Name] == nil {
			continue
		}
		if rank == health.RankIsolated && e.role == raft.StateLeader && e.health.HasResignedRecently() {
			e.transport.LimitSegmentSize(member.Name) // No other voter could win, possibly for lack of this one's last entries.
		}
		report := binary.BigEndian.AppendUint16([]byte{byte(rank), 0}, uint16(e.lastWriteTicks))
		if e.isWriteOverdue(time.Second) {
			report[0] = byte(health.RankIsolated) // No replica may resign or wait for one that cannot store a vote.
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

func (e *engine) sampleBacklogs() {
	for _, member := range e.members.ListNonRelays() {
		e.getFollower(member.ID).backlogTime = e.transport.SampleBacklogProgress(member.Name)
	}
}

// sendProbes sends empty probes, because a lost large one would delay the small entries behind it.
func (e *engine) sendProbes() {
	for _, member := range e.members.Members {
		if follower := e.getFollower(member.ID); e.links[member.Name] != nil && follower.getIdleDuration() > time.Second {
			e.transport.SendBulk(member.Name, transport.KindProbe, nil)
			follower.probeIndex = cmp.Or(follower.probeIndex, e.log.getLastIndex())
		}
	}
}

// handleProbe answers on the priority stream, where no forwarded proposal delays the echo.
func (n *Node) handleProbe(from string, _ []byte) {
	n.config.Transport.Send(from, transport.KindProbeEcho, nil)
}

func (n *Node) handleProbeEcho(from string, _ []byte) {
	n.updateLink(from, func(e *engine, link *linkState) {
		member, _ := e.members.FindByName(from)
		link.echoTick, e.getFollower(member.ID).probeIndex = e.tickCount, 0
	})
}

// recordProbeProgress counts the first acknowledgment of index as an echo if a probe waits behind that entry.
func (e *engine) recordProbeProgress(id, index uint64) {
	if link := e.links[e.routes[id].Name]; link != nil && index <= e.getFollower(id).probeIndex && index > e.getProgress(id).Match {
		link.echoTick = e.tickCount
	}
}
