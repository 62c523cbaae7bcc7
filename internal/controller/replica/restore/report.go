// Package restore reports how a restored state differs from the tables by which the switches still forward.
package restore

import (
	"cmp"
	"context"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/replica"
	"norvale.example/fabric/internal/controller/replica/diagnostics"
	"norvale.example/fabric/internal/wire/pki"
)

// A Reporter compares a replica's state with the switches' tables. It is safe for concurrent use.
type Reporter struct {
	replica     *replica.Replica
	tracker     *enforcement.Tracker
	switches    *diagnostics.Client
	credentials *pki.Credentials
	tables      tableCollector
}

// NewReporter returns a reporter that answers only while Run runs. credentials verify the former certificates of enrolling machines.
func NewReporter(source *replica.Replica, switches *diagnostics.Client, credentials *pki.Credentials) *Reporter {
	return &Reporter{
		replica: source, tracker: source.Tracker(), switches: switches, credentials: credentials,
		tables: tableCollector{replica: source, switches: switches, requests: make(chan chan<- collectedTables)},
	}
}

// Run collects the switches' tables until ctx ends.
func (r *Reporter) Run(ctx context.Context) { r.tables.run(ctx) }

// hostTables holds the tables of one machine, and the origin of the installed one.
type hostTables struct {
	diagnostics.HostTables
	origin intent.TableOrigin
}

// A namedMachine is a host's machine or an unregistered one.
type namedMachine struct {
	intent.Machine
	name           string
	isUnregistered bool
}

// GetRestoreImpact returns the hosts and the ports of CompareRestore.
func (r *Reporter) GetRestoreImpact(ctx context.Context) ([]client.HostImpact, []client.DisconnectedPort, error) {
	var report client.RestoreReport
	err := r.CompareRestore(ctx, &report)
	return report.Hosts, report.DisconnectedPorts, err
}

// CompareRestore adds to report what the state differs in from the table of every known machine. While the restore is
// held, it first commits a machine fault for each unregistered machine that those tables name.
func (r *Reporter) CompareRestore(ctx context.Context, report *client.RestoreReport) error {
	if err := r.replica.Consensus().CheckCompletion(ctx); err != nil { // No unregistered machine is evaluated until then.
		return err
	}
	// A release declares stopped the unregistered machines that have not dialed, so the running ones get time for that.
	if err := r.replica.WaitForMachines(ctx); err != nil {
		return err
	}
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
			return cmp.Or(r.recordAffectedHosts(ctx, report, machines, sourceIDs), r.addRuleChanges(report, tables), r.comparePublicIPs(ctx, report, tables))
		}
		if err := r.replica.CommitMachineFaults(ctx, faults); err != nil {
			return err
		}
	}
}

// compareMachines sets report.Hosts except for their rules. That list and both results have the same order.
func (r *Reporter) compareMachines(ctx context.Context, report *client.RestoreReport) (machines []namedMachine, _ []hostTables, _ error) {
	if err := r.replica.CheckReady(ctx); err != nil {
		return nil, nil, err
	}
	machines = listMachines(r.replica)
	collected, err := r.tables.getTables(ctx)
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
		tables[i].HostTables = r.switches.ReadTarget(machine.HostID)
		stream, _ := r.tracker.GetStream(machine.HostID)
		isRunning := stream.IsConnected() || stream.GetState() == enforcement.StreamState_REJECTED
		impact.BlocksRelease = !machine.isUnregistered && table.version == 0 && table.err != nil && isRunning
		if table.segments == nil {
			continue
		}
		if err := r.switches.CompareInstalled(&tables[i].HostTables, table.version, table.segments); err != nil {
			return nil, nil, err
		}
		tables[i].origin = r.findTableOrigin(table)
		if !machine.isUnregistered { // A release leaves an unregistered machine's table as it is.
			impact.AddedEntryCount, impact.RemovedEntryCount = len(tables[i].Difference.Missing), len(tables[i].Difference.Unexpected)
		}
	}
	return machines, tables, nil
}

// listMachines copies and sorts the hosts without the state's lock.
func listMachines(source *replica.Replica) (machines []namedMachine) {
	var hosts *intent.HostSet
	var unregistered []namedMachine
	source.ReadLocal(func(state *intent.State) {
		hosts = state.CaptureHosts()
		for _, fault := range state.ListMachineFaults() {
			if !state.IsRegistered(fault.Machine) && fault.Reason == intent.ReasonUnregistered {
				unregistered = append(unregistered, namedMachine{Machine: fault.Machine, name: fault.HostName, isUnregistered: true})
			}
		}
	})
	for _, host := range hosts.ListByName() {
		machines = append(machines, namedMachine{Machine: host.GetMachine(), name: host.Name})
	}
	machines = append(machines, unregistered...)
	slices.SortStableFunc(machines, func(a, b namedMachine) int { return cmp.Compare(a.name, b.name) })
	return machines
}
