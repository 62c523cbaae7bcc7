package replica

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/intent"
)

const (
	maxConcurrentQueries = 64
	// dialGracePeriod exceeds the time in which a running switch leaves a stopped replica and reaches a running one.
	dialGracePeriod = 2 * time.Second
)

// SupersedeFormerReplicas permanently stops the replicas of the cluster whose backup was restored. It returns those
// that did not confirm it. Unless isForced, it fails with consensus.ErrFormerQuorum if that cluster still works.
func (r *Replica) SupersedeFormerReplicas(ctx context.Context, isForced bool) (unreachable []consensus.Member, _ error) {
	defer r.machines.restartGracePeriod()
	return r.node.SupersedeFormerMembers(ctx, isForced)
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

// GetRestoreImpact returns, for every known machine, what the state differs in from its switch's table. It first gives
// the running switches time to dial, because a release declares the unregistered ones that have not dialed stopped.
func (r *Replica) GetRestoreImpact(ctx context.Context) ([]client.HostImpact, []client.DisconnectedPort, error) {
	select {
	case <-time.After(time.Until(*r.machines.graceEndTime.Load())):
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
	var machines []namedMachine
	err := r.Read(ctx, func(state *intent.State) error {
		machines = listMachines(state)
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	impacts, tables := make([]client.HostImpact, len(machines)), make([]hostTables, len(machines))
	var group errgroup.Group
	group.SetLimit(maxConcurrentQueries)
	for i, machine := range machines {
		group.Go(func() error {
			impacts[i], tables[i] = r.fetchImpact(ctx, machine)
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	isInstalled := map[uint64]bool{}
	for i := range tables {
		for networkID := range tables[i].installed {
			isInstalled[networkID] = isInstalled[networkID] || !machines[i].isUnregistered
		}
	}
	for i := range impacts {
		if impacts[i].Error != "" || impacts[i].Unregistered {
			continue
		}
		impacts[i].AddedRules, impacts[i].RemovedRules, err = r.listRuleChanges(tables[i], isInstalled)
		if err != nil {
			return nil, nil, err
		}
	}
	return impacts, r.listDisconnectedPorts(machines, impacts, tables), nil
}

func listMachines(state *intent.State) (machines []namedMachine) {
	for host := range state.Hosts() {
		machines = append(machines, namedMachine{Machine: host.GetMachine(), name: host.Name})
	}
	for _, verdict := range state.ListVerdicts() {
		if !state.IsRegistered(verdict.Machine) && verdict.Reason == intent.ReasonUnregistered {
			machines = append(machines, namedMachine{Machine: verdict.Machine, name: verdict.HostName, isUnregistered: true})
		}
	}
	slices.SortStableFunc(machines, func(a, b namedMachine) int { return cmp.Compare(a.name, b.name) })
	return machines
}

// fetchImpact sets all fields but the rules.
func (r *Replica) fetchImpact(ctx context.Context, machine namedMachine) (client.HostImpact, hostTables) {
	impact := client.HostImpact{Host: machine.name, Unregistered: machine.isUnregistered}
	var unregisteredAddress string
	if machine.isUnregistered {
		unregisteredAddress = machine.TunnelAddress.String()
	}
	tables, err := r.fetchTables(ctx, machine.HostID, unregisteredAddress)
	if err != nil {
		impact.Error = err.Error()
		return impact, hostTables{}
	}
	impact.InstalledVersion = tables.difference.InstalledVersion
	if !machine.isUnregistered { // A release leaves an unregistered machine's table as it is.
		impact.AddedEntryCount, impact.RemovedEntryCount = len(tables.difference.Missing), len(tables.difference.Unexpected)
	}
	return impact, tables
}
