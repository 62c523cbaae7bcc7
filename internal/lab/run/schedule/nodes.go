package schedule

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/cluster/deployment"
	"norvale.example/fabric/internal/lab/cluster/injection"
	"norvale.example/fabric/internal/lab/workload"
)

// Ways to stop a node, besides the power losses workload.DiskTorn and workload.DiskUnsyncedLost.
const (
	stopByKill      = "SIGKILL"
	stopByTerminate = "SIGTERM"
)

// A node holds what the schedule has done to a replica's or a switch's machine.
type node struct {
	server *deployment.Server
	// isInstalled means that the machine has credentials, which may be damaged.
	isInstalled                        bool
	isPaused, isDiskFull, isNotReading bool
	// hasDamagedConfiguration means that a file is damaged which only a reinstallation repairs.
	hasDamagedConfiguration bool
	startTime               time.Duration
	// downtimes holds the periods from each stop by the schedule until the next start.
	downtimes []downtime
	// firstStartTime is 0 until the first start, and outlasts an erasure.
	firstStartTime time.Duration
	// impairedStep is the last step during which some other node may have been unable to reach this one.
	impairedStep int
	// image is the disk at the start of the episode. It is nil if the machine was installed later.
	image deployment.DiskImage
}

type downtime struct{ startTime, endTime time.Duration }

// beginDowntime requires that the node's process has ended.
func (n *node) beginDowntime() {
	n.downtimes = append(n.downtimes, downtime{clock.Now(), math.MaxInt64})
}

// mayHaveStored reports whether the node ran at some time from the request of w until its response.
func (n *node) mayHaveStored(w *write) bool {
	return n.firstStartTime != 0 && n.firstStartTime <= w.time &&
		!slices.ContainsFunc(n.downtimes, func(d downtime) bool { return d.startTime <= w.requestTime && w.time <= d.endTime })
}

func (n *node) isResponsive() bool { return n.server.IsRunning() && !n.isPaused }

func (n *node) isHealthy() bool {
	return n.isResponsive() && !n.isDiskFull && !n.isNotReading && !n.hasDamagedConfiguration
}

func (r *run) listNodes() (nodes []*node) {
	for _, replica := range r.listControllers() {
		nodes = append(nodes, replica.node)
	}
	for _, m := range r.machines {
		nodes = append(nodes, m.node)
	}
	return filterItems(nodes, func(n *node) bool { return n.isInstalled })
}

// areConnected reports whether both nodes are healthy and lose no packets between them.
func (r *run) areConnected(a, b *node) bool {
	return a.isHealthy() && b.isHealthy() && !slices.ContainsFunc(filterItems(r.losses, a.isAffectedBy), b.isAffectedBy)
}

func (n *node) isAffectedBy(loss deployment.Loss) bool {
	return loss.Source == n.server.IP || loss.Destination == n.server.IP
}

func (r *run) recordImpairments() {
	r.recordFaultState()
	for _, n := range r.listNodes() {
		if slices.ContainsFunc(r.losses, n.isAffectedBy) || !n.isHealthy() {
			n.impairedStep = r.stepIndex + 1
		}
	}
}

func (r *run) startNode(n *node) {
	if !n.isInstalled || n.server.IsRunning() {
		return
	}
	r.checkExits()
	n.server.ProgramDirectory = pickItem(r.random, r.config.ProgramDirectories)
	n.startTime, n.isPaused = clock.Now(), false
	n.firstStartTime = cmp.Or(n.firstStartTime, n.startTime)
	for index := range n.downtimes {
		n.downtimes[index].endTime = min(n.downtimes[index].endTime, n.startTime)
	}
	r.logAction("start", "%s from %s", n.server.Name, n.server.ProgramDirectory)
	r.requireSuccess(n.server.Start())
	r.ledger.isUnavailable = false
}

func isPowerLoss(method string) bool { return method != stopByKill && method != stopByTerminate }

func (r *run) drawStopMethod() string {
	return pickItem(r.random, []string{stopByKill, stopByKill, stopByTerminate, workload.DiskTorn, workload.DiskUnsyncedLost})
}

// stopNodes stops the nodes at the same time.
func (r *run) stopNodes(method string, nodes ...*node) {
	r.checkExits()
	nodes = filterItems(nodes, func(n *node) bool { return n.server.IsRunning() })
	results, seed := make(chan error), r.random.Uint64()
	for _, n := range nodes {
		r.logAction("stop "+method, "%s", n.server.Name)
		go func() { results <- r.stopProcess(n, method, seed) }()
	}
	for range nodes {
		r.requireSuccess(<-results)
	}
	for _, n := range nodes {
		n.isPaused, n.impairedStep = false, r.stepIndex
		n.beginDowntime()
	}
}

func (r *run) stopProcess(n *node, method string, seed uint64) error {
	if method == stopByTerminate && !n.isPaused {
		// As under systemd, SIGKILL follows. A daemon that has just started does not handle the signal yet.
		_ = r.callWithTimeout(requestTimeout, n.server.Terminate)
		return nil
	}
	if !isPowerLoss(method) {
		return n.server.Kill()
	}
	if err := injection.KillNode(n.server.Directory, method, n.server.Kill); err != nil {
		return err
	}
	return injection.DamageDisk(n.server.Directory, n.server.DataDirectory, method, seed)
}

func (r *run) eraseNode(n *node) {
	r.checkExits()
	if n.isInstalled {
		r.logAction("erase", "%s", n.server.Name)
	}
	r.repairNode(n)
	*n = node{server: n.server, downtimes: n.downtimes, impairedStep: r.stepIndex, firstStartTime: n.firstStartTime}
	r.requireSuccess(n.server.Erase())
	n.beginDowntime()
}

// checkExits reports a panic of any daemon, and the exit of one that has no reason for it.
func (r *run) checkExits() {
	checkNode := func(n *node, mayExit bool) {
		err := n.server.CheckExit()
		isPanic := err != nil && strings.Contains(err.Error(), "unexpected exit: exit status 2")
		if isPanic || err != nil && !mayExit {
			r.reportViolation(checkNoExit, "%v", err)
		}
	}
	for _, replica := range r.listControllers() {
		checkNode(replica.node, !replica.isIntact || replica.isDiskFull || r.recovery.rollbackStep != 0)
	}
	for _, m := range r.machines {
		// Without its configuration and without a table, a switch has nothing to forward and no address to dial from.
		checkNode(m.node, m.hasDamagedConfiguration && m.canary == nil)
	}
}
