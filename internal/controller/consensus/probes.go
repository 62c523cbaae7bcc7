package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"norvale.example/fabric/internal/controller/consensus/transport"
)

const probeIntervalTicks = uint64(250 * time.Millisecond / tickInterval)

// A linkProber lets the leader test whether its bulk streams deliver anything. A linkMonitor tests large packets.
type linkProber struct {
	// echoTicks has the tick of the last echo, by name. It lacks unchecked peers.
	echoTicks map[string]uint64
	// probeStartTick counts as an echo from every peer.
	probeStartTick uint64
	echoTimeout    watchdogTimeout
	// longestSilence is that of a majority, in ticks, during the current period of echoTimeout.
	longestSilence int
}

// handleProbe answers on the priority stream, where no forwarded proposal delays the echo.
func (n *Node) handleProbe(from string, _ []byte) {
	n.config.Transport.Send(from, transport.KindProbeEcho, nil)
}

func (n *Node) handleProbeEcho(from string, _ []byte) {
	if e := n.engine.Load(); e != nil {
		e.update(func() {
			member, _ := e.members.FindByName(from)
			e.echoTicks[from], e.getFollower(member.ID).probeIndex = e.tickCount, 0
		})
	}
}

// recordProbeProgress counts the first acknowledgment of index as an echo if a probe waits behind that entry.
func (e *engine) recordProbeProgress(id, index uint64) {
	if index <= e.getFollower(id).probeIndex && index > e.getProgress(id).Match {
		e.echoTicks[e.routes[id].Name] = e.tickCount
	}
}

// hasEchoingMajority reports whether a majority is active and has echoed a probe within the last second.
func (e *engine) hasEchoingMajority() bool {
	voters, count := e.members.ListVoters(), 0
	for _, voter := range voters {
		echoTick, isChecked := e.echoTicks[voter.Name]
		if voter.ID == e.id || (isChecked && e.tickCount-echoTick <= 4*probeIntervalTicks && e.isActive(voter.ID)) {
			count++
		}
	}
	return 2*count > len(voters)
}

func (e *engine) tickLinkProber() {
	if e.role != raft.StateLeader {
		e.probeStartTick = e.tickCount
		return
	}
	// A probe waits behind a large entry, for which the commit watchdog is responsible.
	if countTransferTicks(e.log.getEntry(e.state.Commit+1)) > int(probeIntervalTicks) {
		e.probeStartTick = e.tickCount
	}
	var silences []int
	for _, member := range e.members.ListNonRelays() {
		if silentTicks := e.probeMember(member); member.Voter {
			silences = append(silences, silentTicks)
		}
	}
	slices.Sort(silences)
	majoritySilence := silences[len(silences)/2]
	e.longestSilence = max(e.longestSilence, majoritySilence)
	switch timeoutTicks := e.echoTimeout.getTicks(); {
	case majoritySilence > timeoutTicks:
		e.echoTimeout.recordExpiry()
		e.resignLeadership("no majority echoes its probes")
	case (e.tickCount-e.probeStartTick+1)%uint64(timeoutTicks) == 0:
		e.echoTimeout.recordDuration(e.longestSilence)
		e.longestSilence = 0
	}
}

// probeMember sends a probe if one is due. It returns for how many ticks the member's bulk streams have shown no progress.
func (e *engine) probeMember(member Member) (silentTicks int) {
	follower := e.getFollower(member.ID)
	follower.backlogTime = e.transport.SampleBacklogProgress(member.Name)
	if _, isChecked := e.echoTicks[member.Name]; !isChecked || member.ID == e.id {
		return 0
	}
	if e.tickCount%probeIntervalTicks == 0 && e.probeStartTick != e.tickCount && follower.getIdleDuration() > time.Second {
		// The probe is empty, because a lost large one would delay the small entries behind it.
		e.transport.SendBulk(member.Name, transport.KindProbe, nil)
		follower.probeIndex = cmp.Or(follower.probeIndex, e.log.getLastIndex())
	}
	return e.countSilentTicks(member)
}

func (e *engine) countSilentTicks(member Member) int {
	// A probe or its echo waits behind these bytes, or shares the link with them.
	idleDuration := min(e.getFollower(member.ID).getIdleDuration(), time.Since(e.transport.GetBulkReceiveTime(member.Name)))
	return min(int(e.tickCount-max(e.echoTicks[member.Name], e.probeStartTick)), int(idleDuration/tickInterval))
}
