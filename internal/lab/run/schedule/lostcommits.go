package schedule

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/run/schedule/oracle"
)

// checkSavedWrites compares the ledger with the cluster's history, and evaluates the deferred leaks.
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
		isBlocked = len(lost) > 0 && clock.Now()-start > r.config.Timeout/2 && r.isElectionBlockedByLostCommit()
		if isBlocked {
			r.report.Exemptions[oracle.ExemptionBlockedElection]++
			return nil
		}
		return err
	})
	for _, w := range lost {
		w.isLost = true
	}
	if len(lost) > 0 {
		r.evaluateLostWrites(lost)
	}
	r.evaluateDeferredLeaks(lost)
	if len(lost) == 0 {
		r.recovery.endRollback()
		return
	}
	r.runUntilFailure(r.checkLossIsReported)
	if !isBlocked {
		r.runUntilFailure(func() { r.reuseLostVersions(lost) }, r.revokeAny, r.queryPendingVersions, r.evaluateDeliveries)
	}
	r.evaluateDeferredLeaks(lost)
}

func (r *run) isElectionBlockedByLostCommit() bool {
	var statuses []client.ReplicaStatus
	var isDamaged, isDiverged []bool
	for _, member := range r.listMembers() {
		statuses, isDamaged = append(statuses, r.readOwnStatus(member)), append(isDamaged, member.isDamaged)
		isDiverged = append(isDiverged, r.reportsDivergence(member))
	}
	if oracle.IsElectionBlockedByProof(statuses) || oracle.IsMajorityLostToDivergence(statuses, isDamaged) {
		return true
	}
	for index, member := range r.listMembers() {
		if statuses[index].Role == "" && r.isJoining(member) {
			statuses[index].Role = "joining"
		}
	}
	return oracle.IsMajorityLostToFork(statuses, isDamaged, isDiverged)
}

func (r *run) reportsDivergence(member *replica) bool {
	return r.readMetrics(member.node)["fabric_consensus_diverged_witnesses_total"] > 0
}

// isJoining is for a replica without a log, which lacks the token that its status needs.
func (r *run) isJoining(member *replica) bool {
	err := r.callWithTimeout(requestTimeout, func(ctx context.Context) error {
		_, err := member.Client.GetLocalStatus(ctx)
		return err
	})
	return err != nil && strings.Contains(err.Error(), "is in state joining")
}

// listWitnesses returns the machines whose stores hold a lost version, and have held it since startTime.
func (r *run) listWitnesses(startTime time.Duration) (witnesses []*machine) {
	for _, c := range r.recovery.observedCommits {
		if c.write.isLost && c.time <= startTime && c.holder.canary != nil {
			witnesses = append(witnesses, c.holder)
		}
	}
	for _, v := range r.observations.revocations {
		if v.write.isLost {
			witnesses = append(witnesses, filterItems(v.holders, func(m *machine) bool {
				return m.tableLossStep < v.enforcedStep && m.canary != nil
			})...)
		}
	}
	return witnesses
}

// evaluateLostWrites exempts only the undetectable case of docs/recovery.md: the rollback of a log with its
// end mark, while every other replica and every switch that had the change were unreachable.
func (r *run) evaluateLostWrites(lost []*write) {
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
		r.logDetail("exempt: %s", description)
		r.report.Exemptions[oracle.ExemptionReplicaRollback] += len(versions)
		r.recovery.hasLostCommit = true
	}
}

// evaluateDeferredLeaks exempts a leak only if the cluster cannot know of it after a lost commit: the
// revocation itself or a placement of its flow is lost, and the machine never had the revocation.
func (r *run) evaluateDeferredLeaks(lost []*write) {
	for s, l := range r.observations.deferredLeaks {
		switch {
		case s.holdsVersion:
			r.reportViolation(checkRevokedPackets, "%s gave up a version after a replica's rollback: %s", s.machine.Name, l)
		case s.revocation.write.isLost || r.isLeakHidden(l, s.machine, lost):
			r.report.Exemptions[oracle.ExemptionReplicaRollback]++
		default:
			r.reportViolation(checkRevokedPackets, "after a replica's rollback (lost_commit=%t): %s", r.recovery.hasLostCommit, l)
		}
	}
	clear(r.observations.deferredLeaks)
}

// isLeakHidden reports whether the history without lost can omit m, a machine of l, from the hosts that the revocation awaits.
func (r *run) isLeakHidden(l leak, m *machine, lost []*write) bool {
	v := l.revocation
	var lostPlacements []client.Operation
	for _, w := range lost {
		if w.requestTime < v.write.time { // A table with a later write has the revocation too.
			lostPlacements = append(lostPlacements, w.placements...)
		}
	}
	retained := oracle.History{Entries: r.recovery.history, Placements: map[uint64][]client.Operation{}}
	for _, w := range filterItems(r.ledger.listWrites(), func(w *write) bool { return !w.isLost }) {
		retained.Placements[w.version] = append(retained.Placements[w.version], w.placements...)
	}
	describe := func(m *machine) oracle.Machine {
		return oracle.Machine{Name: m.Name, HostName: m.HostName, IP: m.IP.String()}
	}
	described := oracle.Leak{Flow: &l.flow.Flow, Scope: v.Scope, Sender: describe(l.sender), Receiver: describe(l.receiver)}
	return described.IsHiddenBy(lostPlacements, describe(m), retained.AwaitsHost(m.HostName, v.Scope, v.write.version))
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
	r.observations.revocations, r.observations.revokedTokens = nil, nil
	for _, x := range r.policy.resources {
		x.CreatedStep = 0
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
