package schedule

import (
	"context"
	"math"
	"slices"
	"time"

	"norvale.example/fabric/internal/lab/cluster/deployment"
	"norvale.example/fabric/internal/lab/cluster/injection"
)

// injectFault starts a fault that lasts until endFaults or the next checkpoint.
func (r *run) injectFault() {
	drawChoice(r.random, []choice[func()]{
		{6, func() { r.cutOffMachine(r.pickMachine()) }},
		{4, r.impairReplicaLinks},
		{1, func() { r.impairLinks(r.pickNode(), r.listNodes()) }},
		{2, func() { r.stopReplicas(1) }},
		{2, func() { r.stopReplicas(len(r.listMembers()) - 1) }},
		{1, func() { r.stopNodes(r.drawStopMethod(), r.pickMachine().node) }},
		{2, r.pauseNode},
		{1, r.fillDisk},
		{1, r.stopReading},
		{1, r.jumpClock},
	})()
}

func (r *run) planTransientFault() procedure {
	return procedure{r.injectFault, r.makeChange, r.injectFault, r.makeChange, r.endFaults, r.makeChange}
}

func (r *run) pickNode() *node { return pickItem(r.random, r.listNodes()) }

// stopReplicas stops members until count of them are stopped.
func (r *run) stopReplicas(count int) {
	members := r.listMembers()
	running := filterItems(members, func(member *replica) bool { return member.IsRunning() })
	for _, member := range shuffleItems(r.random, running)[:max(0, count-len(members)+len(running))] {
		r.stopNodes(r.drawStopMethod(), member.node)
	}
}

// cutOffMachine drops all packets between m and the replicas. Its tunnels keep working.
func (r *run) cutOffMachine(m *machine) {
	r.logAction("cut off", "%s", m)
	for _, replica := range r.listControllers() {
		r.losses = append(r.losses, deployment.Loss{Source: m.IP, Destination: replica.IP, Percent: 100})
		r.losses = append(r.losses, deployment.Loss{Source: replica.IP, Destination: m.IP, Percent: 100})
	}
	r.requireSuccess(r.deployment.SetLosses(r.ctx, r.losses))
}

func (r *run) impairReplicaLinks() {
	members := r.listMembers()
	target := pickItem(r.random, members)
	var peers []*node
	prefersLeader := r.drawChance(0.6)
	for _, member := range members {
		peers = append(peers, member.node)
		if prefersLeader && member.isResponsive() && r.isLeader(member) {
			target = member
		}
	}
	r.impairLinks(target.node, peers)
}

func (r *run) isLeader(member *replica) bool {
	ctx, cancel := context.WithTimeout(r.ctx, requestTimeout)
	defer cancel()
	status, err := member.Client.GetLocalStatus(ctx)
	return err == nil && status.Leader == member.Name
}

// impairLinks drops all, a share or the large ones of the packets between n and some of peers, in one or both directions.
func (r *run) impairLinks(n *node, peers []*node) {
	peers = shuffleItems(r.random, slices.DeleteFunc(peers, func(peer *node) bool { return peer.server.IP == n.server.IP }))
	if len(peers) > 0 && r.drawChance(0.4) {
		peers = peers[:1+r.random.IntN(len(peers))]
	}
	kind, loss := "total", deployment.Loss{Percent: 100}
	switch r.random.IntN(3) {
	case 0:
		kind, loss.Percent = "partial", 5+r.random.IntN(60)
	case 1:
		kind, loss.MaxSize = "size-dependent", pickItem(r.random, []int{300, 576, 1400, 1400})
	}
	direction := pickItem(r.random, []string{"two-way", "two-way", "inbound", "outbound"})
	var names []string
	for _, peer := range peers {
		names = append(names, peer.server.Name)
		if direction != "inbound" {
			loss.Source, loss.Destination = n.server.IP, peer.server.IP
			r.losses = append(r.losses, loss)
		}
		if direction != "outbound" {
			loss.Source, loss.Destination = peer.server.IP, n.server.IP
			r.losses = append(r.losses, loss)
		}
	}
	r.logAction(kind+" "+direction+" loss", "%s with %v, %d%% above %d bytes", n.server.Name, names, loss.Percent, loss.MaxSize)
	r.requireSuccess(r.deployment.SetLosses(r.ctx, r.losses))
}

func (r *run) pauseNode() {
	if n := r.pickNode(); n.isResponsive() {
		r.logAction("pause", "%s", n.server.Name)
		n.isPaused = true
		r.requireSuccess(n.server.Pause())
	}
}

func (r *run) fillDisk() {
	n := pickItem(r.random, r.listMembers()).node
	if r.drawChance(0.5) {
		m := r.pickMachine()
		m.forgetTable(r.stepIndex) // A switch deletes a store that it cannot write.
		n = m.node
	}
	r.logAction("fill disk", "%s", n.server.Name)
	n.isDiskFull = true
	r.requireSuccess(n.server.LimitFileSize(0))
}

func (r *run) stopReading() {
	if m := r.pickMachine(); m.IsRunning() {
		r.logAction("stop reading", "%s", m)
		m.isNotReading = true
		r.requireSuccess(injection.SetReading(m.Directory, false))
	}
}

// jumpClock never sets a clock ahead of real time, because a restore refuses a backup from the future.
func (r *run) jumpClock() {
	n, offset := r.pickNode(), -time.Duration(r.random.IntN(30))*time.Minute
	r.logAction("clock jump", "%s by %s", n.server.Name, offset)
	r.requireSuccess(injection.SetClockOffset(n.server.Directory, offset))
}

// endFaults ends all packet loss and starts every member and machine. It repairs no file.
func (r *run) endFaults() {
	r.logAction("end faults", "%d losses", len(r.losses))
	r.losses, r.ledger.isUnavailable = nil, false
	r.requireSuccess(r.deployment.SetLosses(r.ctx, nil))
	for _, replica := range r.listControllers() {
		r.repairNode(replica.node)
		if replica.isMember {
			r.startNode(replica.node)
		}
	}
	for _, m := range r.machines {
		r.repairNode(m.node)
		r.startNode(m.node)
	}
}

func (r *run) repairNode(n *node) {
	n.isPaused, n.isDiskFull, n.isNotReading = false, false, false
	r.requireSuccess(n.server.LimitFileSize(math.MaxUint64))
	r.requireSuccess(injection.SetReading(n.server.Directory, true))
	r.requireSuccess(n.server.Resume())
}
