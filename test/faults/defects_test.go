package faults

import (
	"fmt"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/checker"
	"norvale.example/fabric/internal/lab/workload"
)

var defects = []defect{
	{
		name: "idempotency keys are ignored", directory: "internal/controller/intent/idempotency", function: "FindResult", code: "return nil",
		profile: "reuse", sendsOneAtATime: true, expectedCheck: checker.CheckSingleApplication,
	},
	{
		name: "a stale batch is applied", directory: "internal/controller/intent", function: "applyBatch",
		code: `stored := s.sessions.FindSession(entry.Batch.SessionID)
			if stored != nil && entry.Batch.Sequence < stored.Sequence { stored.Sequence = 0 }`,
		profile: "atomicity", expectedCheck: checker.CheckTenantOrder,
	},
	{
		name: "a duplicate batch is applied", directory: "internal/controller/intent", function: "applyBatch",
		code: `stored := s.sessions.FindSession(entry.Batch.SessionID)
			if stored != nil && entry.Batch.Sequence == stored.Sequence { stored.Sequence-- }`,
		profile: "atomicity", expectedCheck: checker.CheckSingleApplication,
	},
	{
		name: "the queue reorders its submissions", directory: "client", function: "takeBatch", code: "slices.Reverse(b.ready)",
		profile: "stale-cache", addEvents: addSimultaneousRules, expectedCheck: checker.CheckTenantOrder,
	},
	{
		name: "no conflict check", directory: "internal/controller/intent", function: "checkRuleConflicts", code: "return nil",
		profile: "reuse", addEvents: addConflict, expectedCheck: checker.CheckConflicts,
	},
	{
		name: "no revision check on a cache hit", directory: "internal/wire/flowtable", function: "IsCurrent", code: "return true",
		profile: "stale-cache", expectedCheck: checker.CheckPacketVerdicts,
	},
	{
		name: "the receiver ignores the source port id", directory: "internal/wire/flowtable", function: "checkTunnelSource",
		code: `destination, _ := t.GetLocalEndpoint(flow.DestinationPortID)
			owner, _ := t.FindEndpoint(destination.NetworkID, flow.SourceIP)
			altered := *flow
			altered.SourcePortID, flow = owner.ID, &altered`,
		profile: "reuse", expectedCheck: checker.CheckIsolation,
	},
	{
		name: "any port may send from a routed address", directory: "internal/wire/flowtable", function: "isRoutedSource",
		code: "return t.IsOutsideAddress(source.NetworkID, address)", profile: "routes", expectedCheck: checker.CheckIsolation,
	},
	{
		name: "a routed address has the groups of its next hop", directory: "internal/wire/flowtable", function: "newPolicyEnd",
		code: "isRouted = false", profile: "routes", expectedCheck: checker.CheckPacketVerdicts,
	},
	{
		name: "any port is a candidate", directory: "internal/wire/flowtable", function: "hasCandidate",
		code: "return portID != 0 && v.id != 0", profile: "routes", expectedCheck: checker.CheckIsolation,
	},
	{
		name: "a tenant's suspension has no effect", directory: "internal/controller/intent", function: "IsPortSuspended",
		code: "return port.IsSuspended", profile: "suspensions", expectedCheck: checker.CheckIsolation,
	},
	{
		name: "no switch is ever pending", directory: "internal/controller/enforcement/pending", function: "isPending", code: "return false",
		profile: "reuse", expectedCheck: checker.CheckEnforcementStatus,
	},
	{
		name: "no quarantine", directory: "internal/controller/intent", function: "isQuarantined", code: "return false",
		profile: "address-handover", expectedCheck: checker.CheckAddressOwners,
	},
	{
		name: "the gateway accepts any sender", directory: "internal/vswitch/datapath", function: "checkSender",
		code: `altered := *origin
			if m != nil { altered.DestinationPortID, altered.SourcePortID, altered.TunnelSource, origin = m.outsideID, m.portID, m.hosts[0].Remote.IP, &altered }`,
		profile: "address-handover", expectedCheck: checker.CheckIsolation,
	},
	{
		name: "wipe on reconnect", directory: "internal/vswitch/agent", function: "exchangeMessages",
		code: `a.mutex.Lock()
			hostID, version := a.state.Table.HostID(), a.state.Table.Version()
			if a.isPublished {
				a.config.Forwarder.Publish(flowtable.BuildTable(hostID, version),
					appliedreport.Report{Event: appliedreport.Applied, Durable: true, HostID: hostID, Version: version})
			}
			a.mutex.Unlock()`,
		profile: "reuse", expectedCheck: checker.CheckAllowedTraffic,
	},
	{
		name: "no fsync of the Raft log", directory: "internal/controller/consensus/recordlog", function: "Append",
		code:    "if l.wal != nil { l.wal.SetUnsafeNoFsync() }",
		profile: "atomicity", addEvents: addPowerLossOfReplicas, expectedCheck: checker.CheckCompleteness, stopsCluster: true,
	},
	{
		name: "no fsync of the table store", directory: "internal/vswitch/tablestore", function: "appendRecord",
		code:    "return writeRecord(s.file, &s.ring, next, s.deltaBuffer)",
		profile: "stale-cache", addEvents: addPowerLossWhileCutOff, expectedCheck: checker.CheckAppliedVersions,
	},
	{
		name: "the switch stores nothing", directory: "internal/vswitch/tablestore", function: "writeState", code: "return nil",
		profile: "reference", expectedCheck: checker.CheckCompleteness,
	},
	{
		name: "the switch fails to store a delta", directory: "internal/vswitch/tablestore", function: "appendRecord",
		code:    "return os.ErrInvalid",
		profile: "reference", expectedCheck: checker.CheckStoredTables,
	},
	{
		name: "a tiny receive buffer", directory: "internal/vswitch/datapath/netio", function: "setBufferSize",
		code:    "if option == unix.SO_RCVBUF { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, option, 0) }",
		profile: "miss-storm", expectedCheck: checker.CheckAllowedTraffic,
	},
	{
		name: "no source MAC check", directory: "internal/wire/flowtable", function: "checkLocalSource",
		code: `source, _ := t.GetLocalEndpoint(flow.SourcePortID)
			altered := *flow
			altered.SourceMAC, flow = source.MAC, &altered`,
		profile: "reference", expectedCheck: checker.CheckIsolation,
	},
	{
		name: "no source IP check", directory: "internal/wire/flowtable", function: "HasAddress", code: "return true",
		profile: "reference", expectedCheck: checker.CheckIsolation,
	},
	{
		name: "a port range starts one too low", directory: "internal/wire/flowtable", function: "GetBounds",
		code:    "if r.PortMin > 0 { r.PortMin-- }",
		profile: "reference", expectedCheck: checker.CheckPacketVerdicts,
	},
	{
		name: "a port range ends one too high", directory: "internal/wire/flowtable", function: "GetBounds",
		code:    "if r.PortMax > 0 { r.PortMax++ }",
		profile: "reference", expectedCheck: checker.CheckPacketVerdicts,
	},
	{
		name: "remote_network is ignored", directory: "internal/controller/compiler", function: "encodeRule",
		code:    "altered := *rule; altered.RemoteNetworkID, rule = 0, &altered",
		profile: "atomicity", expectedCheck: checker.CheckPacketVerdicts,
	},
	{
		name: "a restarted switch resyncs after 1.5 s", directory: "internal/vswitch/agent", function: "applyDelta",
		code:    "if !a.isPublished { time.Sleep(1500 * time.Millisecond) }",
		profile: "reference", addEvents: addSwitchRestart, minLatencyWithRejoins: 1000,
	},
}

func addConflict(w *workload.Workload) {
	tenant := w.Topology.Tenants[len(w.Topology.Tenants)-1]
	rule := tenant.Rules[0]
	rule.Name, rule.Action = "conflicting", client.ActionDeny
	operation := client.Operation{Type: client.OperationRulePut, Tenant: tenant.Name, Rule: &rule}
	w.Events = slices.Insert(w.Events, 0, workload.Event{Operation: operation, Expect: workload.ExpectConflict})
}

// addSimultaneousRules adds changes that are valid in any order, so that only their versions show a reordering.
func addSimultaneousRules(w *workload.Workload) {
	tenant := w.Topology.Tenants[len(w.Topology.Tenants)-1]
	for index := range 100 {
		rule := tenant.Rules[0]
		rule.Name = fmt.Sprint("copy-", index)
		w.Events = slices.Insert(w.Events, 0, workload.Event{
			Operation: client.Operation{Type: client.OperationRulePut, Tenant: tenant.Name, Rule: &rule},
		})
	}
}

// addPowerLossWhileCutOff makes a switch forward by the table that it stored.
func addPowerLossWhileCutOff(w *workload.Workload) {
	for _, eventType := range []string{workload.EventHostPartition, workload.EventHostRestart} {
		operation := client.Operation{Type: eventType, Host: w.Topology.Hosts[0].Name}
		w.Events = append(w.Events, workload.Event{At: w.Traffic.Duration / 4, Operation: operation, Disk: workload.DiskUnsyncedLost})
	}
}

func addPowerLossOfReplicas(w *workload.Workload) {
	operation := client.Operation{Type: workload.EventRestartAll}
	w.Events = append(w.Events, workload.Event{At: w.Traffic.Duration / 2, Operation: operation, Downtime: 100, Disk: workload.DiskUnsyncedLost})
}

func addSwitchRestart(w *workload.Workload) {
	operation := client.Operation{Type: workload.EventHostRestart, Host: w.Topology.Hosts[0].Name}
	w.Events = append(w.Events, workload.Event{At: w.Traffic.Duration / 10, Operation: operation, Disk: workload.DiskKept})
}
