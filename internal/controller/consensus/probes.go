package consensus

import (
	"time"

	"go.etcd.io/raft/v3"

	"norvale.example/fabric/internal/controller/consensus/transport"
)

const probeIntervalTicks = uint64(250 * time.Millisecond / tickInterval)

// probePayload fills a packet of any Ethernet MTU.
var probePayload [10 << 10]byte

// A linkProber lets the leader test its bulk streams in both directions. Without it, a leader that receives
// heartbeat responses but no proposals would look idle.
type linkProber struct {
	// echoTicks has the tick of the last echo, by name. It lacks peers of the previous release, which send none.
	echoTicks map[string]uint64
	// probeStartTick counts as an echo from every peer.
	probeStartTick uint64
}

func (n *Node) handleProbe(from string, payload []byte) {
	n.config.Transport.SendBulk(from, transport.KindProbeEcho, payload)
}

func (n *Node) handleProbeEcho(from string, _ []byte) {
	if e := n.engine.Load(); e != nil {
		e.update(func() { e.echoTicks[from] = e.tickCount })
	}
}

func (e *engine) setEchoesProbes(name string, echoesProbes bool) {
	if !echoesProbes {
		delete(e.echoTicks, name)
	} else if _, isKnown := e.echoTicks[name]; !isKnown {
		e.echoTicks[name] = e.tickCount
	}
}

func (e *engine) tickLinkProber() {
	// A probe waits behind a large entry, for which the commit watchdog is responsible.
	if e.role != raft.StateLeader || countTransferTicks(e.log.getEntry(e.state.Commit+1)) > int(probeIntervalTicks) {
		e.probeStartTick = e.tickCount
		return
	}
	voters, silentCount := e.members.ListVoters(), 0
	for _, member := range e.members.Members {
		echoTick, echoesProbes := e.echoTicks[member.Name]
		if echoesProbes && e.tickCount%probeIntervalTicks == 0 {
			e.transport.SendBulk(member.Name, transport.KindProbe, probePayload[:])
		}
		if echoesProbes && member.Voter && e.tickCount-max(echoTick, e.probeStartTick) > uint64(commitTimeoutTicks) {
			silentCount++
		}
	}
	if 2*silentCount >= len(voters) {
		e.resignLeadership("no majority echoes its probes")
	}
}
