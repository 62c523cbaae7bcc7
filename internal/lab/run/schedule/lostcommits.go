package schedule

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/clock"
)

// witnessDetail is in the status of a replica that supports no candidate without a certain committed entry.
const witnessDetail = "which a witness saw committed"

// checkSavedWrites compares the ledger with the cluster's history, and judges the deferred leaks.
func (r *run) checkSavedWrites() {
	var lost []*write
	isBlocked, start := false, clock.Now()
	r.waitUntil(checkWritesResume, func(ctx context.Context) error {
		r.restartMembers()
		member, err := r.commitMarker(getAttemptTimeout(start))
		if err == nil {
			return r.callWithTimeout(r.config.Timeout, func(ctx context.Context) (err error) {
				if r.recovery.history, err = readHistory(ctx, member); err == nil {
					lost = r.listLostWrites(r.recovery.history)
				}
				return err
			})
		}
		lost, r.recovery.history = r.listOverwrittenCommits(), nil
		isBlocked = len(lost) > 0 && clock.Now()-start > r.config.Timeout/2 && isElectionBlockedByWitness(r.readOwnStatuses())
		if isBlocked {
			r.report.Excuses[excuseBlockedElection]++
			return nil
		}
		return err
	})
	for _, w := range lost {
		w.isLost = true
	}
	if len(lost) > 0 {
		r.judgeLostWrites(lost)
	}
	r.judgeDeferredLeaks(lost)
	if len(lost) == 0 {
		r.recovery.endRollback()
		return
	}
	r.runUntilFailure(r.checkLossIsReported)
	if !isBlocked {
		r.runUntilFailure(func() { r.reuseLostVersions(lost) }, r.revokeAny, r.queryPendingVersions, r.judgeDeliveries)
	}
	r.judgeDeferredLeaks(lost)
}

// readOwnStatuses returns the result of readOwnStatus for each member.
func (r *run) readOwnStatuses() (statuses []client.ReplicaStatus) {
	for _, member := range r.listMembers() {
		statuses = append(statuses, r.readOwnStatus(member))
	}
	return statuses
}

// isElectionBlockedByWitness reports whether a majority of the members could vote, and lacks a leader only because some of them
// await an entry that a switch or a peer has proved committed.
func isElectionBlockedByWitness(statuses []client.ReplicaStatus) bool {
	var voterCount, activeCount, waitingCount int
	for _, status := range statuses {
		switch status.Role {
		case "leader":
			return false
		case "learner":
			continue
		case "follower", "candidate":
			activeCount++
			if strings.Contains(status.Detail, witnessDetail) {
				waitingCount++
			}
		}
		voterCount++
	}
	return activeCount > voterCount/2 && activeCount-waitingCount <= voterCount/2
}

// listWitnesses returns the machines whose stores hold a lost version, and have held it since startTime.
func (r *run) listWitnesses(startTime time.Duration) (witnesses []*machine) {
	for _, c := range r.recovery.observedCommits {
		if c.write.isLost && c.time <= startTime && c.holder.canary != nil {
			witnesses = append(witnesses, c.holder)
		}
	}
	for _, v := range r.oracle.revocations {
		if v.write.isLost {
			witnesses = append(witnesses, filterItems(v.holders, func(m *machine) bool {
				return m.tableLossStep < v.enforcedStep && m.canary != nil
			})...)
		}
	}
	return witnesses
}

// judgeLostWrites excuses only the undetectable case of docs/recovery.md: the rollback of a log with its
// end mark, while every other replica and every switch that had the change were unreachable.
func (r *run) judgeLostWrites(lost []*write) {
	r.recordFaultState()
	versions := map[uint64]bool{} // Several switches and a client can have seen one commit.
	for _, w := range lost {
		versions[w.version] = true
	}
	description := fmt.Sprintf("the history lacks %d commits, such as %s", len(versions), lost[0])
	if index := slices.IndexFunc(lost, func(w *write) bool { return !r.isLossUndetectable(w) }); index >= 0 {
		r.reportViolation(checkSavedChanges, "%s, and no rolled-back replica ran with a majority that reached no holder of version %d",
			description, lost[index].version)
	} else {
		r.logDetail("excused: %s", description)
		r.report.Excuses[excuseReplicaRollback] += len(versions)
		r.recovery.hasLostCommit = true
	}
}

// judgeDeferredLeaks excuses a leak only if the cluster cannot know of it after a lost commit: the
// revocation itself or a placement of its flow is lost, and the machine never had the revocation.
func (r *run) judgeDeferredLeaks(lost []*write) {
	for s, l := range r.oracle.deferredLeaks {
		switch {
		case s.holdsVersion:
			r.reportViolation(checkRevokedPackets, "%s gave up a version after a replica's rollback: %s", s.machine.Name, l)
		case s.revocation.write.isLost || l.isHiddenBy(lost, s.machine, r.isAwaitedByHistory(s.machine.HostName, s.revocation)):
			r.report.Excuses[excuseReplicaRollback]++
		default:
			r.reportViolation(checkRevokedPackets, "after a replica's rollback (lost_commit=%t): %s", r.recovery.hasLostCommit, l)
		}
	}
	clear(r.oracle.deferredLeaks)
}

// isHiddenBy reports whether a history without lost can omit m, a machine of l, from the hosts that the revocation awaits.
// isHostAwaited means that it awaits the host of m, so that only a lost change of address can hide m.
func (l leak) isHiddenBy(lost []*write, m *machine, isHostAwaited bool) bool {
	var placements []client.Operation
	for _, w := range lost {
		if w.requestTime < l.revocation.write.time { // A table with a later write has the revocation too.
			placements = append(placements, w.placements...)
		}
	}
	if isHostAwaited && !slices.ContainsFunc(placements, func(o client.Operation) bool { return o.TunnelAddress == m.IP.String() }) {
		return false
	}
	isBindingLost := func(port *resource, holder *machine) bool {
		return slices.ContainsFunc(placements, func(o client.Operation) bool {
			if o.Port != nil {
				o.Name, o.Host = o.Port.Name, o.Port.Host
			}
			return o.Name == port.deletion.Name && o.Host == holder.HostName || o.TunnelAddress == holder.IP.String()
		})
	}
	isPeeringLost := l.flow.peering != nil && slices.ContainsFunc(placements, func(o client.Operation) bool {
		return o.A == l.flow.peering.deletion.A && o.B == l.flow.peering.deletion.B
	})
	isPortHidden := func(port *resource) bool {
		isOwnNetworkChanged := slices.ContainsFunc(l.revocation.resources, func(x *resource) bool {
			return x.belongsTo(port.parents[0]) || port.belongsTo(x)
		})
		return isBindingLost(port, m) || isPeeringLost && !isOwnNetworkChanged
	}
	if l.revocation.fencedHostName != "" && isBindingLost(l.flow.source, l.sender) {
		return true // A fence affects only the networks that its host is known to hold.
	}
	return (m != l.sender || isPortHidden(l.flow.source)) && (m != l.receiver || isPortHidden(l.flow.destination))
}

// checkLossIsReported waits for a metric of the alert FabricCommittedChangeLost, if a switch can prove the loss.
func (r *run) checkLossIsReported() {
	witnesses := filterItems(r.listWitnesses(clock.Now()), (*machine).isHealthy)
	if len(witnesses) == 0 {
		return
	}
	r.report.Counts["loss_reports"]++
	r.waitUntil(checkReporting, func(context.Context) error {
		r.restartMembers()
		for _, member := range r.listMembers() {
			metrics := r.readMetrics(member.node)
			if metrics["fabric_consensus_diverged_witnesses_total"]+metrics[`fabric_unverified_machines{reason="diverged"}`] > 0 {
				return nil
			}
		}
		return fmt.Errorf("%s had a lost version, but no replica's metrics show the loss", witnesses[0])
	})
}

// reuseLostVersions commits until the new history is longer than the lost one, and lets the switches dial again.
func (r *run) reuseLostVersions(lost []*write) {
	for range lost {
		r.restartMembers()
		r.findWritableReplica()
	}
	r.sleepFor(bootDuration)
}

// recoverFromLostCommit does what the manual prescribes: it saves a backup and restores it.
func (r *run) recoverFromLostCommit() {
	if !r.recovery.hasLostCommit {
		return
	}
	r.oracle.revocations, r.oracle.revokedTokens = nil, nil
	for _, x := range r.policy.resources {
		x.createdStep = 0
	}
	for _, m := range r.machines {
		m.declaration = nil
	}
	isSaved := r.waitUntil(checkWritesResume, func(context.Context) error {
		r.restartMembers()
		if r.saveBackup() == nil {
			return nil
		}
		// The backup of a replica without a quorum can hold either history.
		r.ledger.discardWrites(r.recovery.rollbackTime)
		member := pickItem(r.random, r.listMembers())
		r.logAction("snapshot save --stale", "%s", member.Name)
		return r.saveBackupFrom(r.ctx, member, "--stale", "--data-directory", member.DataDirectory)
	})
	if isSaved {
		r.restoreBackup()
		r.recovery.endRollback()
	}
}
