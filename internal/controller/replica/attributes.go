package replica

import (
	"context"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/reconciler"
	"norvale.example/fabric/internal/platform/wallclock"
)

const (
	// maxAttributeUpdateCount bounds the hosts in one transaction, which recompiles all of their ports.
	maxAttributeUpdateCount = 16
	// A reported MTU outside these bounds is ignored, so that it cannot make the other hosts' updates fail.
	minTunnelMTU, maxTunnelMTU = 68, 65535
)

// commitAttributes makes the hosts' committed attributes equal to those that their switches report. It stops at
// maxAttributeUpdateCount hosts.
func (m *machineMonitor) commitAttributes(ctx context.Context, switches []reconciler.SwitchAttributes) (isIncomplete bool) {
	var operations []client.Operation
	m.replica.ReadLocal(func(state *intent.State) {
		for _, reported := range switches {
			if len(operations) == maxAttributeUpdateCount {
				return
			}
			if operation, isNeeded := buildAttributeUpdate(state, reported); isNeeded && !m.hasCompetingProcess(reported) {
				operations = append(operations, operation)
			}
		}
	})
	if len(operations) > 0 {
		m.replica.TryCommit(ctx, intent.Command{Actor: intent.SystemActor, Time: wallclock.Now(), Operations: operations})
	}
	return len(operations) == maxAttributeUpdateCount
}

func buildAttributeUpdate(state *intent.State, reported reconciler.SwitchAttributes) (operation client.Operation, isNeeded bool) {
	host := state.GetHostByID(reported.HostID)
	if host == nil || host.GetMachine() != reported.Machine {
		return operation, false
	}
	if host.HasPrivilegedTunnelPort != reported.HasPrivilegedTunnelPort {
		operation.PrivilegedTunnelPort = new(reported.HasPrivilegedTunnelPort)
	}
	if mtu := int(reported.TunnelMTU); mtu != int(host.TunnelMTU) && mtu >= minTunnelMTU && mtu <= maxTunnelMTU {
		operation.TunnelMTU = mtu
	}
	if operation.PrivilegedTunnelPort == nil && operation.TunnelMTU == 0 {
		return operation, false
	}
	operation.Type, operation.Name = client.OperationHostUpdate, host.Name
	operation.ExpectedID, operation.ExpectedVersion = new(host.ID), new(host.Version)
	return operation, true
}

// hasCompetingProcess keeps two replicas from committing the reports of two processes alternately.
func (m *machineMonitor) hasCompetingProcess(reported reconciler.SwitchAttributes) bool {
	for _, stream := range m.replica.tracker.ListStreams(reported.HostID) {
		if stream.IsConnected() && stream.ProcessId != reported.ProcessID {
			return true
		}
	}
	return false
}
