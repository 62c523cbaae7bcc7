package schedule

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/run/schedule/oracle"
)

// A backup describes the latest backup file. It holds every change that was saved before its step and time.
type backup struct {
	step int
	time time.Duration
}

// recoveryState describes the events that can discard saved changes.
type recoveryState struct {
	backup backup
	// restoreMutex keeps the background writer out of a restore, and guards replica.isFormer.
	restoreMutex sync.RWMutex
	// restoreStep is that of the episode's last restore, or 0. The restore discarded the steps after restoredStep.
	restoreStep, restoredStep int
	isHeld                    bool
	// discarded holds the resources whose creation the unreleased restore has discarded.
	discarded []*oracle.Resource
	// imageTime is when the nodes' images were taken.
	imageTime time.Duration
	// rollbackStep is the episode's first step that rolled back both a log and its end mark, or 0.
	// oracle.ExemptionReplicaRollback then covers the loss of changes that were saved after rollbackTime.
	rollbackStep int
	rollbackTime time.Duration
	// rollbacks holds those since rollbackStep.
	rollbacks   []diskRollback
	faultStates []faultState
	// observedCommits holds the switches' versions since rollbackStep.
	observedCommits []observedCommit
	// history is the cluster's at the last checkpoint, in ascending order. It is nil if no leader could be elected.
	history []client.HistoryEntry
	// minQuorumSize is a lower bound on the replicas that stored each change since rollbackTime.
	minQuorumSize int
	hasLostCommit bool
}

// isForgotten reports whether a restore of this episode has discarded the registration of m.
func (state *recoveryState) isForgotten(m *machine) bool {
	return state.restoredStep < m.registeredStep && m.registeredStep < state.restoreStep
}

// endRollback follows the judgment of all losses that the rollbacks can have caused.
func (state *recoveryState) endRollback() { state.rollbackStep, state.observedCommits = 0, nil }

// planRestore saves a backup, runs another procedure, and restores the backup.
func (r *run) planRestore() procedure {
	saveBackup := func() { _ = r.saveBackup() }
	discardedSteps := pickItem(r.random, []func() procedure{
		r.planChanges, r.planHostAddition, r.planHostAddition, r.planHostRetirement, r.planMachineReplacement, r.planMigration,
	})()
	restoreBackup := func() {
		// After a lost commit, the steps before a backup would not describe its content.
		if r.recovery.backup.step != 0 && r.recovery.rollbackStep == 0 {
			r.restoreBackup()
		}
	}
	fenceFormerReplicas := func() {
		_ = r.callWritable("snapshot fence", "", func(ctx context.Context, member *replica) error {
			_, err := member.RunCLI(ctx, nil, "snapshot", "fence")
			return err
		})
	}
	return slices.Concat(procedure{saveBackup}, discardedSteps, procedure{
		restoreBackup, fenceFormerReplicas, r.addReplica, r.addReplica, r.makeChange, func() { _ = r.releaseRestore() }, r.revokeAny,
	})
}

func (r *run) getBackupFile() string { return filepath.Join(r.config.Directory, "backup") }

func (r *run) saveBackup() error {
	return r.callWritable("snapshot save", "", func(ctx context.Context, member *replica) error {
		return r.saveBackupFrom(ctx, member)
	})
}

func (r *run) saveBackupFrom(ctx context.Context, member *replica, flags ...string) error {
	start, newFile := clock.Now(), r.getBackupFile()+".new"
	if _, err := member.RunCLI(ctx, nil, append([]string{"snapshot", "save", newFile}, flags...)...); err != nil {
		return err
	}
	r.recovery.backup = backup{step: r.stepIndex, time: start}
	return os.Rename(newFile, r.getBackupFile())
}

// restoreBackup replaces the cluster by one replica with the backup. One former replica may be left running.
func (r *run) restoreBackup() {
	r.recovery.restoreMutex.Lock()
	defer r.recovery.restoreMutex.Unlock()
	members := shuffleItems(r.random, r.listMembers())
	restored, survivor := members[0], members[len(members)-1]
	// A former replica that could be a majority by itself would keep the former cluster alive.
	intactCount := len(filterItems(members, func(member *replica) bool { return member.isIntact }))
	hasSurvivor := intactCount >= initialReplicaCount && r.drawChance(0.4)
	for _, former := range r.replicas {
		former.isFormer = hasSurvivor && former == survivor
		if !former.isFormer {
			r.eraseNode(former.node)
		}
		former.isMember, former.isIntact = false, false
	}
	r.abandonRelays()
	r.logAction("restore", "the backup of step %d on %s", r.recovery.backup.step, restored.Name)
	r.discardSteps(r.recovery.backup)
	r.requireSuccess(restored.Restore(r.ctx, r.getBackupFile()))
	restored.isInstalled, restored.isMember, restored.isIntact, restored.isDamaged = true, true, true, false
	r.startNode(restored.node)
}

// discardSteps makes the schedule's records describe the backup.
func (r *run) discardSteps(b backup) {
	r.withdrawRevocations(func(v *revocation) bool { return v.write.time > b.time })
	r.observations.revokedTokens = slices.DeleteFunc(r.observations.revokedTokens, func(token revokedToken) bool { return token.write.time > b.time })
	r.ledger.discardWrites(b.time)
	if r.recovery.restoreStep == 0 {
		r.recovery.restoredStep = b.step
	}
	r.recovery.restoreStep, r.recovery.isHeld = r.stepIndex, true
	for _, x := range r.policy.resources {
		if x.CreatedStep > b.step {
			x.CreatedStep = 0
			r.recovery.discarded = append(r.recovery.discarded, x)
		}
		if x.DeletedStep > b.step {
			x.DeletedStep = 0
		}
	}
	for _, m := range r.machines {
		if m.declaration != nil && m.declaration.time > b.time {
			m.declaration = nil
			m.exemptions.End(oracle.ExemptionDeclaredStopped, clock.Now())
		}
		if m.exemptions.ListedTime > b.time {
			m.exemptions.ListedTime = 0
		}
		if m.original != nil && m.exemptions.ListedTime == 0 {
			m.exemptions.Begin(oracle.ExemptionForgottenMachine, clock.Now())
		}
		if m.canary != nil && m.canary.flow.Rule.CreatedStep > b.step {
			m.canary = nil
		}
	}
}

// exemptForgottenMachines precedes a release through member. A machine that a reachable table names gets no exemption.
func (r *run) exemptForgottenMachines(ctx context.Context, member *replica) {
	probeTime := clock.Now()
	r.prober.probeNow()
	hosts, _ := member.Client.ListHosts(ctx) // Without the list, no table is known to be reachable.
	r.evaluateDeliveries()
	for _, m := range filterItems(r.machines, r.recovery.isForgotten) {
		if !r.isNamedByReachableTable(m, hosts, probeTime) {
			m.exemptions.Begin(oracle.ExemptionForgottenMachine, clock.Now())
		}
	}
}

// isNamedByReachableTable reports whether a switch that hosts lists as connected has a binding of m in its store.
// A packet between the two since probeTime proves the same for a switch without a store.
func (r *run) isNamedByReachableTable(m *machine, hosts []client.HostStatus, probeTime time.Duration) bool {
	return slices.ContainsFunc(r.machines, func(peer *machine) bool {
		host := peer.findStatus(hosts)
		isCutOff := slices.ContainsFunc(r.listControllers(), func(member *replica) bool { return member.isMember && !r.areConnected(peer.node, member.node) })
		return host.Connected && !peer.wasCloned && !isCutOff && (m.exchangeTimes[peer] >= probeTime || m.isNamedBy(peer.readStoredTable()))
	})
}

// releaseRestore releases the restore, which revokes everything that it has discarded.
func (r *run) releaseRestore() error {
	if !r.recovery.isHeld {
		return nil
	}
	return r.callWritable("snapshot release", "", func(ctx context.Context, member *replica) error {
		r.exemptForgottenMachines(ctx, member)
		result, err := runWaitingCommand(ctx, member, nil, "snapshot", "release")
		if isRefused(err) {
			result, err = runWaitingCommand(ctx, member, nil, "snapshot", "release", "--disconnect-ports")
		}
		if err != nil {
			return err
		}
		v := newDeletion(r.recovery.discarded)
		v.description, v.Resources = "snapshot release", nil
		r.recovery.isHeld, r.recovery.discarded = false, nil
		r.addRevocation(v, &write{version: result.Version, time: clock.Now(), replica: member})
		if result.Enforcement.Enforced {
			r.recordEnforced("its wait", v)
		}
		return nil
	})
}
