package replica

import (
	"context"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/reconciler"
	"norvale.example/fabric/internal/platform/wallclock"
)

const (
	// A transaction compiles the ports of its hosts again. It takes hosts until they and their ports are maxAttributeWriteCount records.
	maxAttributeWriteCount = 512
	// A reported MTU outside these bounds is ignored, so that it cannot make the other hosts' updates fail.
	minTunnelMTU, maxTunnelMTU = 68, 65535
)

// commitAttributes makes the hosts' committed attributes equal to those that their switches report. It commits one transaction,
// and reports whether hosts remain. A host waits while one of its networks is congested.
func (m *machineMonitor) commitAttributes(ctx context.Context, switches []reconciler.SwitchAttributes) (isIncomplete bool) {
	var needed, operations []client.Operation
	hosts := m.replica.CaptureHosts()
	for _, reported := range switches {
		if operation, isNeeded := buildAttributeUpdate(hosts.FindMachine(reported.Machine), reported); isNeeded && !m.hasCompetingProcess(reported) {
			if needed = append(needed, operation); len(needed) > maxAttributeWriteCount {
				break
			}
		}
	}
	m.replica.ReadLocal(func(state *intent.State) {
		writeCount := 0
		for index := 0; index < len(needed) && writeCount < maxAttributeWriteCount; index++ {
			hostID := *needed[index].ExpectedID
			writeCount += 1 + state.CountHostPorts(hostID)
			if !slices.ContainsFunc(slices.Collect(state.HostNetworks(hostID)), m.replica.IsCongested) {
				operations = append(operations, needed[index])
			}
		}
	})
	if len(operations) > 0 {
		m.replica.TryCommit(ctx, intent.Command{Actor: intent.SystemActor, Time: wallclock.Now(), Operations: operations})
	}
	return len(operations) < len(needed)
}

// buildAttributeUpdate takes a nil host for a machine that is not registered.
func buildAttributeUpdate(host *intent.Host, reported reconciler.SwitchAttributes) (operation client.Operation, isNeeded bool) {
	if host == nil {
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
