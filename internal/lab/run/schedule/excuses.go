package schedule

import (
	"context"
	"fmt"
	"slices"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/clock"
)

// silenceDuration is how long a machine must leak nothing to count as having stopped.
const silenceDuration = 5 * probeInterval

// checkExcusesEnd checks each excused machine that the cluster is now able to correct or to report.
// The schedule stands still meanwhile, so the result does not depend on the machine's speed.
func (r *run) checkExcusesEnd() {
	if r.recovery.rollbackStep != 0 {
		return // The checkpoint repeats these checks once it knows that no commit was lost.
	}
	for _, m := range filterItems(r.machines, (*machine).isHealthy) {
		if m.original != nil {
			r.checkCloneIsReported(m)
		}
		switch {
		case m.declaration != nil:
			r.checkDeclaredMachineStops(m)
		case m.hasExcuse(excuseDeclaredStopped), m.hasExcuse(excuseForgottenMachine):
			r.checkMachineStopsOrIsPending(m)
		case m.hasExcuse(excuseTableRollback):
			r.checkOutdatedMachineStops(m)
		}
		r.recordVerdict(m)
	}
}

// findStatus returns the entry of hosts for the certificate and address of m, or the zero value.
func (m *machine) findStatus(hosts []client.HostStatus) client.HostStatus {
	for _, host := range hosts {
		if host.ID == m.hostID && host.TunnelAddress == m.GetTunnelAddress().String() {
			return host
		}
	}
	return client.HostStatus{}
}

// recordVerdict sets the listedTime of a clone or a forgotten machine once a member shows its verdict.
func (r *run) recordVerdict(m *machine) {
	members := filterItems(r.listMembers(), (*replica).isHealthy)
	if m.listedTime != 0 || len(members) == 0 || m.original == nil && !r.recovery.isForgotten(m) {
		return
	}
	_ = r.callWithTimeout(enforcementWait, func(ctx context.Context) error {
		hosts, err := members[0].Client.ListHosts(ctx)
		if reason := m.findStatus(hosts).Reason; reason == reasonUnregistered || reason == reasonDuplicate && m.original != nil {
			m.listedTime = clock.Now()
		}
		return err
	})
}

// findRecentLeak returns the latest excused leak of m, if that is recent and of its running process.
func (r *run) findRecentLeak(m *machine) (l leak, isLeaking bool) {
	l, exists := r.oracle.excusedLeaks[m]
	return l, exists && l.sendTime > max(m.startTime, clock.Now()-silenceDuration) && slices.Contains(r.oracle.revocations, l.revocation)
}

// waitForSilence waits until m leaks nothing, or until isAcceptable returns true for its leak.
func (r *run) waitForSilence(m *machine, situation string, isAcceptable func(leak) bool) {
	r.waitUntil(checkRevokedPackets, func(context.Context) error {
		r.judgeDeliveries()
		if l, isLeaking := r.findRecentLeak(m); isLeaking && !isAcceptable(l) {
			return fmt.Errorf("%s %s: %s", m.Name, situation, l)
		}
		return nil
	})
}

// canReachCluster reports whether all members are intact and connected to each other and to m.
func (r *run) canReachCluster(m *machine) bool {
	members := r.listMembers()
	reachable := filterItems(members, func(member *replica) bool { return member.isIntact && r.areConnected(m.node, member.node) })
	return !r.recovery.isHeld && r.containsClique(reachable, len(members))
}

func (r *run) checkDeclaredMachineStops(m *machine) {
	if r.canReachCluster(m) {
		r.waitForSilence(m, "was declared stopped and reaches the cluster", func(leak) bool { return false })
	}
	// Once the machine has stored its empty table, only further damage can excuse it.
	if m.hasExcuse(excuseDeclaredStopped) && r.readMetrics(m.node)["fabric_switch_applied_version"] >= float64(m.declaration.version) {
		m.endExcuse(excuseDeclaredStopped)
	}
}

func (r *run) checkMachineStopsOrIsPending(m *machine) {
	if !r.canReachCluster(m) {
		return
	}
	r.waitForSilence(m, "may count as stopped and reaches the cluster", func(l leak) bool {
		isEnforced := func(member *replica) bool { return r.isReportedEnforced(member, l.revocation.write.version, "") }
		return !slices.ContainsFunc(r.listMembers(), isEnforced)
	})
}

func (r *run) checkOutdatedMachineStops(m *machine) {
	r.waitForSilence(m, "has an old table and reaches a replica that has the revocation", func(l leak) bool {
		return r.recovery.isHeld || !slices.ContainsFunc(r.listMembers(), func(member *replica) bool {
			return member.isIntact && r.areConnected(m.node, member.node) && r.isReportedEnforced(member, l.revocation.write.version, m.HostName)
		})
	})
	if r.callWithTimeout(time.Second, m.CheckReady) == nil {
		m.endExcuse(excuseTableRollback)
	}
}

// checkCloneIsReported requires a reason or a detail for a host whose two machines both reach the cluster.
func (r *run) checkCloneIsReported(clone *machine) {
	original := clone.original
	isRegistered := !original.isRetired && original.hostID == clone.hostID && !r.recovery.isForgotten(original)
	if r.oracle.reportedClones[clone] || !isRegistered || !r.canReachCluster(original) {
		return
	}
	r.report.Counts["clone_reports"]++
	r.oracle.reportedClones[clone] = r.waitUntil(checkReporting, func(ctx context.Context) error {
		for _, member := range r.listMembers() {
			if host, _ := member.Client.GetHost(ctx, clone.HostName); host.Detail != "" || host.Reason == reasonDuplicate {
				return nil
			}
		}
		return fmt.Errorf("%s is a clone of %s and both reach the cluster, but the host has no detail", clone, original)
	})
}
