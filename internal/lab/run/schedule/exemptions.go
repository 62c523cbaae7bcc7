package schedule

import (
	"context"
	"fmt"
	"slices"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/run/schedule/oracle"
)

// silenceDuration is how long a machine must leak nothing to count as having stopped.
const silenceDuration = 5 * probeInterval

// checkExemptionsEnd checks each exempt machine that the cluster is now able to correct or to report.
// The schedule stands still meanwhile, so the result does not depend on the machine's speed.
func (r *run) checkExemptionsEnd() {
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
		case m.exemptions.IsOpen(oracle.ExemptionDeclaredStopped), m.exemptions.IsOpen(oracle.ExemptionForgottenMachine):
			r.checkMachineStopsOrIsPending(m)
		case m.exemptions.IsOpen(oracle.ExemptionTableRollback):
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
	if m.exemptions.ListedTime != 0 || len(members) == 0 || m.original == nil && !r.recovery.isForgotten(m) {
		return
	}
	_ = r.callWithTimeout(enforcementWait, func(ctx context.Context) error {
		hosts, err := members[0].Client.ListHosts(ctx)
		if reason := m.findStatus(hosts).Reason; reason == reasonUnregistered || reason == reasonDuplicate && m.original != nil {
			m.exemptions.ListedTime = clock.Now()
		}
		return err
	})
}

// findRecentLeak returns the latest exempt leak of m, if that is recent and of its running process.
func (r *run) findRecentLeak(m *machine) (l leak, isLeaking bool) {
	l, exists := r.observations.exemptLeaks[m]
	return l, exists && l.sendTime > max(m.startTime, clock.Now()-silenceDuration) && slices.Contains(r.observations.revocations, l.revocation)
}

// waitForSilence waits until m leaks nothing, or until isAcceptable returns true for its leak.
func (r *run) waitForSilence(m *machine, situation string, isAcceptable func(leak) bool) {
	r.waitUntil(checkRevokedPackets, func(context.Context) error {
		r.evaluateDeliveries()
		if l, isLeaking := r.findRecentLeak(m); isLeaking && !isAcceptable(l) {
			return fmt.Errorf("%s %s: %s", m.Name, situation, l)
		}
		return nil
	})
}

// listQuorumContacts returns the members that are connected to m and must have a quorum: each belongs to a connected majority
// with intact disks, and loses no packets to any member that could lead.
func (r *run) listQuorumContacts(m *machine) []*replica {
	healthy := filterItems(r.listMembers(), (*replica).isHealthy)
	return filterItems(healthy, func(member *replica) bool {
		isPartitioned := slices.ContainsFunc(healthy, func(peer *replica) bool { return peer != member && !r.areConnected(member.node, peer.node) })
		return member.isIntact && r.areConnected(m.node, member.node) && !isPartitioned && r.hasConnectedMajority()
	})
}

// listClusterContacts returns the members through which m reaches the cluster: those of listQuorumContacts, and any other that is
// connected to m and answers a read that needs a quorum.
func (r *run) listClusterContacts(m *machine) []*replica {
	quorumContacts := r.listQuorumContacts(m)
	return filterItems(r.listMembers(), func(member *replica) bool {
		readWithQuorum := func(ctx context.Context) error {
			_, err := member.Client.ListTenants(ctx)
			return err
		}
		return slices.Contains(quorumContacts, member) ||
			r.areConnected(m.node, member.node) && r.callWithTimeout(2*enforcementWait, readWithQuorum) == nil
	})
}

// canLearnDeclaration reports whether m reaches a member that has applied its declaration, or must apply it. That needs no quorum.
func (r *run) canLearnDeclaration(m *machine) bool {
	return len(r.listClusterContacts(m)) > 0 || slices.ContainsFunc(r.listMembers(), func(member *replica) bool {
		return r.areConnected(m.node, member.node) && member.isIntact && r.readOwnStatus(member).Version >= m.declaration.version
	})
}

func (r *run) checkDeclaredMachineStops(m *machine) {
	r.waitForSilence(m, "was declared stopped and reaches a replica that knows it", func(leak) bool { return !r.canLearnDeclaration(m) })
	// Once the machine has stored its empty table, only further damage can exempt it.
	if m.exemptions.IsOpen(oracle.ExemptionDeclaredStopped) && r.readMetrics(m.node)["fabric_switch_applied_version"] >= float64(m.declaration.version) {
		m.exemptions.End(oracle.ExemptionDeclaredStopped, clock.Now())
	}
}

func (r *run) checkMachineStopsOrIsPending(m *machine) {
	r.waitForSilence(m, "may count as stopped and reaches the cluster", func(l leak) bool {
		isEnforced := func(member *replica) bool { return r.isReportedEnforced(member, l.revocation.write.version, "") }
		return !slices.ContainsFunc(r.listClusterContacts(m), isEnforced)
	})
}

func (r *run) checkOutdatedMachineStops(m *machine) {
	r.waitForSilence(m, "has an old table and reaches a replica that has the revocation", func(l leak) bool {
		return r.recovery.isHeld || !slices.ContainsFunc(r.listMembers(), func(member *replica) bool {
			return member.isIntact && r.areConnected(m.node, member.node) && r.isReportedEnforced(member, l.revocation.write.version, m.HostName)
		})
	})
	if r.callWithTimeout(time.Second, m.CheckReady) == nil {
		m.exemptions.End(oracle.ExemptionTableRollback, clock.Now())
	}
}

// checkCloneIsReported requires a reason or a detail for a host whose two machines both reach the cluster.
func (r *run) checkCloneIsReported(clone *machine) {
	original := clone.original
	isRegistered := !original.isRetired && original.hostID == clone.hostID && !r.recovery.isForgotten(original)
	contacts := r.listQuorumContacts(original)
	if r.observations.reportedClones[clone] || !isRegistered || len(contacts) == 0 {
		return
	}
	r.report.Counts["clone_reports"]++
	r.observations.reportedClones[clone] = r.waitUntil(checkReporting, func(ctx context.Context) error {
		for _, member := range contacts {
			if host, _ := member.Client.GetHost(ctx, clone.HostName); host.Detail != "" || host.Reason == reasonDuplicate {
				return nil
			}
		}
		return fmt.Errorf("%s is a clone of %s and both reach the cluster, but the host has no detail", clone, original)
	})
}
