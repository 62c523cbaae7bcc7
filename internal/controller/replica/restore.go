package replica

import (
	"cmp"
	"context"
	"slices"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/intent"
)

const (
	maxConcurrentQueries = 64
	// dialGracePeriod exceeds the time in which a running switch leaves a stopped replica and reaches a running one.
	dialGracePeriod = 2 * time.Second
)

// SupersedeFormerReplicas permanently stops the replicas of the cluster whose backup was restored, under the conditions of
// consensus.Node.SupersedeFormerMembers.
func (r *Replica) SupersedeFormerReplicas(ctx context.Context, isForced bool, preconditions ...func() error) (
	consensus.SupersessionResult, error,
) {
	defer r.machines.restartGracePeriod()
	return r.node.SupersedeFormerMembers(ctx, consensus.SupersessionOptions{
		IsForced: isForced, HasSwitchContact: r.hasFormerSwitchContact, Preconditions: preconditions,
	})
}

// hasFormerSwitchContact reports whether a machine of the backup has dialed this replica, or is connected to any.
func (r *Replica) hasFormerSwitchContact() bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for host := range r.state.Hosts() {
		earlyMachine, _ := r.earlyMachines.Load(host.ID)
		if isHostFromBackup(r.state, host) && (earlyMachine == host.GetMachine() || r.isConnected(host.ID)) {
			return true
		}
	}
	return r.hasFormerSwitchDialed.Load()
}

// isHostFromBackup is false for a host that has enrolled since the last restore, as in a rehearsal with its own switches.
func isHostFromBackup(state *intent.State, host *intent.Host) bool {
	restore, _ := state.GetLastRestore()
	return max(host.CreatedVersion, host.EnrolledVersion) < restore.Version
}

func (m *machineMonitor) restartGracePeriod() {
	m.graceEndTime.Store(new(time.Now().Add(dialGracePeriod)))
}

// A namedMachine is a host's machine or an unregistered one.
type namedMachine struct {
	intent.Machine
	name           string
	isUnregistered bool
}

// GetRestoreImpact returns the hosts and the ports of CompareRestore.
func (r *Replica) GetRestoreImpact(ctx context.Context) ([]client.HostImpact, []client.DisconnectedPort, error) {
	var report client.RestoreReport
	err := r.CompareRestore(ctx, &report)
	return report.Hosts, report.DisconnectedPorts, err
}

// CompareRestore adds to report what the state differs in from the table of every known machine. While the restore is
// held, it first commits a machine fault for each unregistered machine that those tables name.
func (r *Replica) CompareRestore(ctx context.Context, report *client.RestoreReport) error {
	if err := r.node.CheckCompletion(ctx); err != nil { // No unregistered machine is judged until then.
		return err
	}
	// A release declares stopped the unregistered machines that have not dialed, so the running ones get time for that.
	select {
	case <-time.After(time.Until(*r.machines.graceEndTime.Load())):
	case <-ctx.Done():
		return ctx.Err()
	}
	r.machines.commitObservation(ctx, intent.Observation{Synchronized: r.machines.listSuccessors()})
	for {
		machines, tables, err := r.compareMachines(ctx, report)
		if err != nil {
			return err
		}
		faults := r.listUndialedMachines(machines, tables)
		if len(faults) == 0 {
			var sourceIDs map[uint64]bool
			report.DisconnectedPorts, sourceIDs = r.listDisconnectedPorts(machines, report.Hosts, tables)
			report.RevivedPorts = r.listRevivedPorts(machines, tables, report.DisconnectedPorts)
			return cmp.Or(r.recordAffectedHosts(ctx, report, machines, sourceIDs), r.addRuleChanges(report, tables))
		}
		if err := r.machines.commitMachineFaults(ctx, faults); err != nil {
			return err
		}
	}
}

// compareMachines sets report.Hosts except for their rules. That list and both results have the same order.
func (r *Replica) compareMachines(ctx context.Context, report *client.RestoreReport) (machines []namedMachine, _ []hostTables, _ error) {
	err := r.Read(ctx, func(state *intent.State) error {
		machines = listMachines(state)
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	collected, err := r.machines.tables.getTables(ctx)
	if err != nil {
		return nil, nil, err
	}
	report.Hosts = make([]client.HostImpact, len(machines))
	tables := make([]hostTables, len(machines))
	for i, machine := range machines {
		table, impact := collected[machine.Machine], &report.Hosts[i]
		impact.Host, impact.Unregistered, impact.InstalledVersion = machine.name, machine.isUnregistered, table.version
		if table.err != nil {
			impact.Error = table.err.Error()
		}
		tables[i] = r.readTarget(machine.HostID)
		stream, _ := r.tracker.GetStream(machine.HostID)
		isRunning := stream.IsConnected() || stream.GetState() == enforcement.StreamState_REJECTED
		impact.BlocksRelease = !machine.isUnregistered && table.version == 0 && table.err != nil && isRunning
		if table.segments == nil {
			continue
		}
		if err := r.compareInstalled(&tables[i], table.version, table.segments); err != nil {
			return nil, nil, err
		}
		tables[i].origin = r.findTableOrigin(table)
		if !machine.isUnregistered { // A release leaves an unregistered machine's table as it is.
			impact.AddedEntryCount, impact.RemovedEntryCount = len(tables[i].difference.Missing), len(tables[i].difference.Unexpected)
		}
	}
	return machines, tables, nil
}

func listMachines(state *intent.State) (machines []namedMachine) {
	for host := range state.Hosts() {
		machines = append(machines, namedMachine{Machine: host.GetMachine(), name: host.Name})
	}
	for _, fault := range state.ListMachineFaults() {
		if !state.IsRegistered(fault.Machine) && fault.Reason == intent.ReasonUnregistered {
			machines = append(machines, namedMachine{Machine: fault.Machine, name: fault.HostName, isUnregistered: true})
		}
	}
	slices.SortStableFunc(machines, func(a, b namedMachine) int { return cmp.Compare(a.name, b.name) })
	return machines
}
