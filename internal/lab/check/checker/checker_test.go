package checker

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/assert"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/model"
	"norvale.example/fabric/internal/lab/check/report"
	"norvale.example/fabric/internal/lab/workload"
)

// A historyCase is a history and the exact set of checks that it fails.
type historyCase struct {
	name       string
	violated   []string
	incomplete []string
	build      func(f *fixture)
}

func checkFixture(t *testing.T, build func(f *fixture)) *report.Report {
	f := newFixture(t)
	build(f)
	if f.Tables == nil {
		f.setTables(model.Latest)
	}
	return Check(f.History)
}

func runCases(t *testing.T, cases []historyCase) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			actual := checkFixture(t, c.build)
			names, messages := map[report.Status][]string{}, []string{}
			for _, check := range actual.Checks {
				names[check.Status], messages = append(names[check.Status], check.Name), append(messages, check.Messages...)
			}
			assert.ElementsMatch(t, c.violated, names[report.StatusViolated], "%q", messages)
			assert.ElementsMatch(t, c.incomplete, names[report.StatusCouldNotRun], "%q", messages)
			assert.Equal(t, len(c.violated)+len(c.incomplete) == 0, actual.Passed)
		})
	}
}

func TestDurableOrderedCommits(t *testing.T) {
	prependAttempt := func(transaction *history.Transaction, outcome history.Outcome, start int) {
		transaction.Attempts = append([]history.Attempt{{Interval: newInterval(start, start+1), Replica: 1, Outcome: outcome}}, transaction.Attempts...)
	}
	isolation := history.Fault{IsReplica: true, Condition: history.ConditionPartitioned}
	runCases(t, []historyCase{
		{name: "reads during a write return either value", build: func(f *fixture) {
			f.addEnforcedCommit(100, revoke)
			f.addRuleRead(99, 101, nil)
			f.addRuleRead(100, 105, &allowRule)
			f.addRuleRead(110, 111, nil)
		}},
		{name: "a read misses a saved change", violated: []string{CheckLinearizability}, build: func(f *fixture) {
			f.addEnforcedCommit(100, revoke)
			f.addRuleRead(110, 111, &allowRule)
		}},
		{name: "a read returns a port's old host", violated: []string{CheckLinearizability}, build: func(f *fixture) {
			f.addEnforcedCommit(100, client.Operation{Type: client.OperationPortMove, Tenant: "red", Name: "client", Host: "idle-host"})
			port := f.Workload.Topology.Tenants[0].Ports[0]
			port.ID = redClient
			f.Reads = []history.Read{{Interval: newInterval(110, 111), Kind: history.KindPort, Tenant: "red", Name: "client", Port: &port}}
		}},
		{name: "a version is returned twice", violated: []string{CheckVersionOrder}, build: func(f *fixture) {
			f.addEnforcedCommit(100, revoke)
			f.version--
			f.addEnforcedCommit(200, grant)
		}},
		{name: "a later transaction gets an earlier version", violated: []string{CheckVersionOrder}, build: func(f *fixture) {
			f.addEnforcedCommit(200, grant)
			f.addEnforcedCommit(100, grant)
		}},
		{name: "an attempt with an unknown outcome was applied", build: func(f *fixture) {
			prependAttempt(f.addEnforcedCommit(200, grant), history.OutcomeUnknown, 50)
			f.addEnforcedCommit(100, grant)
		}},
		{name: "a refused attempt was applied", violated: []string{CheckVersionOrder}, build: func(f *fixture) {
			prependAttempt(f.addEnforcedCommit(200, grant), history.OutcomeRefused, 50)
			f.addEnforcedCommit(100, grant)
		}},
		{name: "a retry after a timeout is applied again", violated: []string{CheckSingleApplication}, build: func(f *fixture) {
			f.version++
			prependAttempt(f.addEnforcedCommit(200, grant), history.OutcomeUnknown, 50)
		}},
		{name: "an unrecorded commit fills a gap", build: func(f *fixture) {
			f.version++
			f.UnrecordedCommits = []history.UnrecordedCommits{{Interval: newInterval(50, 60), Count: 1, HighestVersion: f.version}}
			f.addEnforcedCommit(200, grant)
		}},
		{name: "a later unrecorded commit fills no gap", violated: []string{CheckSingleApplication}, build: func(f *fixture) {
			f.version++
			f.addEnforcedCommit(200, grant)
			f.UnrecordedCommits = []history.UnrecordedCommits{{Interval: newInterval(300, 310), Count: 1, HighestVersion: f.version + 1}}
		}},
		{name: "a retry returns another version", violated: []string{CheckSingleApplication}, build: func(f *fixture) {
			transaction := f.addEnforcedCommit(100, grant)
			transaction.Attempts = append(transaction.Attempts, history.Attempt{Interval: newInterval(110, 112), Outcome: history.OutcomeCommitted, Version: 3})
		}},
		{name: "an outcome stays unknown", incomplete: []string{CheckSingleApplication}, build: func(f *fixture) {
			f.addTransaction(workload.Event{Operation: grant}, history.Attempt{Interval: newInterval(100, 200), Outcome: history.OutcomeUnknown})
		}},
		{name: "a read may have seen a write with an unknown outcome", incomplete: []string{CheckSingleApplication, CheckLinearizability}, build: func(f *fixture) {
			f.addTransaction(workload.Event{Operation: revoke}, history.Attempt{Interval: newInterval(100, 200), Outcome: history.OutcomeUnknown})
			f.addRuleRead(300, 301, nil)
		}},
		{name: "a rule is deleted twice", violated: []string{CheckValidCommits}, build: func(f *fixture) {
			f.addEnforcedCommit(100, revoke)
			f.addEnforcedCommit(200, revoke)
		}},
		{name: "an isolated replica commits", violated: []string{CheckMinorityRefusal}, build: func(f *fixture) {
			f.addOutage(50, 500, isolation)
			f.addEnforcedCommit(100, revoke)
		}},
		{name: "an isolated replica answers a retry", build: func(f *fixture) {
			f.addOutage(50, 500, isolation)
			prependAttempt(f.addEnforcedCommit(100, revoke), history.OutcomeUnknown, 10)
		}},
		{name: "a partition leaks while a replica starts", build: func(f *fixture) {
			f.addOutage(50, 5000, isolation)
			f.addReplicaDowntime(10, 90, 1, workload.DiskKept)
			f.addEnforcedCommit(100, revoke)
		}},
		{name: "an isolated replica commits after a leak", violated: []string{CheckMinorityRefusal}, build: func(f *fixture) {
			f.addOutage(50, 5000, isolation)
			f.addReplicaDowntime(10, 90, 1, workload.DiskKept)
			f.addEnforcedCommit(2000, revoke)
		}},
		{name: "two intact replicas commit", build: func(f *fixture) {
			f.addReplicaDowntime(10, 500, 2, workload.DiskKept)
			f.addReplicaDowntime(10, 50, 1, workload.DiskKept)
			f.addEnforcedCommit(100, revoke)
		}},
		{name: "an erased replica completes a quorum", violated: []string{CheckMinorityRefusal}, build: func(f *fixture) {
			f.addReplicaDowntime(10, 500, 2, workload.DiskKept)
			f.addReplicaDowntime(10, 50, 1, workload.DiskErased)
			f.addEnforcedCommit(100, revoke)
		}},
		{name: "a recovered replica completes a quorum", build: func(f *fixture) {
			f.addReplicaDowntime(10, 50, 1, workload.DiskErased)
			f.addReplicaDowntime(90, 500, 2, workload.DiskKept)
			f.addEnforcedCommit(100, revoke)
		}},
	})
}

func TestNoAmbiguousRules(t *testing.T) {
	denyRule := allowRule
	denyRule.Name, denyRule.Action, denyRule.TargetGroup = "deny", "deny", "other"
	deny := client.Operation{Type: client.OperationRulePut, Tenant: "red", Rule: &denyRule}
	addRejection := func(f *fixture, conflictsWith string) {
		f.addTransaction(workload.Event{Operation: deny, Expect: workload.ExpectConflict},
			history.Attempt{Interval: newInterval(200, 202), Outcome: history.OutcomeRejected, ConflictsWith: conflictsWith})
	}
	violated := []string{CheckConflicts}
	runCases(t, []historyCase{
		{name: "a conflict is rejected by name", build: func(f *fixture) { addRejection(f, "allow") }},
		{name: "a conflict is committed", violated: violated, build: func(f *fixture) { f.addEnforcedCommit(100, deny) }},
		{name: "a rejection names no rule", violated: violated, build: func(f *fixture) { addRejection(f, "") }},
		{name: "the expected rule does not conflict", violated: violated, build: func(f *fixture) {
			addRejection(f, "allow")
			f.Workload.Events[0].ConflictsWith = "other"
		}},
		{name: "a rejection names a deleted rule", violated: violated, build: func(f *fixture) {
			f.addEnforcedCommit(100, revoke)
			addRejection(f, "allow")
		}},
	})
}

func TestOneVersionPerPacket(t *testing.T) {
	runCases(t, []historyCase{
		{name: "packets during a revocation have either outcome", build: func(f *fixture) {
			f.addEnforcedCommit(100, revoke)
			f.addPacket(99, redClient)
			f.addDeliveredPacket(102, redClient, redServer, 1)
			f.addPacket(110, redClient)
		}},
		{name: "a cached verdict outlives its rule", violated: []string{CheckPacketVerdicts}, build: func(f *fixture) {
			f.addEnforcedCommit(100, revoke)
			f.addDeliveredPacket(110, redClient, redServer, 2)
		}},
		{name: "an old table forwards after the report", violated: []string{CheckPacketVersions}, build: func(f *fixture) {
			f.addEnforcedCommit(100, grant)
			f.addDeliveredPacket(110, redClient, redServer, 1)
		}},
		{name: "the order of report and packet is within the clock error", build: func(f *fixture) {
			f.ClockError = toDuration(20)
			f.addEnforcedCommit(100, grant)
			f.addDeliveredPacket(110, redClient, redServer, 1)
		}},
		{name: "an uncommitted version forwards", violated: []string{CheckPacketVersions}, build: func(f *fixture) {
			f.addDeliveredPacket(10, redClient, redServer, 2)
		}},
		{name: "a reply follows its request", build: func(f *fixture) {
			f.addDeliveredPacket(10, redClient, redServer, 1)
			f.addDeliveredPacket(20, redServer, redClient, 1)
		}},
		{name: "a reply follows a request that overflowed the lab's socket", build: func(f *fixture) {
			f.addOverflow(serverHost, 1, 100)
			f.addPacket(10, redClient)
			f.addDeliveredPacket(20, redServer, redClient, 1)
		}},
		{name: "merged shards list deliveries out of order", build: func(f *fixture) {
			f.addDeliveredPacket(30, redClient, redServer, 1)
			f.addDeliveredPacket(10, redClient, redServer, 1)
			f.Injections[1].Flow = 0
			f.addDeliveredPacket(20, redServer, redClient, 1)
		}},
		{name: "a reply uses another tenant's connection", violated: []string{CheckPacketVerdicts}, build: func(f *fixture) {
			f.addDeliveredPacket(10, blueClient, blueServer, 1)
			f.addDeliveredPacket(20, redServer, redClient, 1)
		}},
		{name: "a reply outlives a revocation", violated: []string{CheckPacketVerdicts}, build: func(f *fixture) {
			f.addDeliveredPacket(10, redClient, redServer, 1)
			f.addEnforcedCommit(100, revoke)
			f.addDeliveredPacket(110, redServer, redClient, 2)
		}},
		{name: "a restarted switch falls back to an older version", violated: []string{CheckAppliedVersions}, build: func(f *fixture) {
			f.addEnforcedCommit(100, revoke)
			f.addOutage(110, 120, history.Fault{Node: serverHost, Condition: history.ConditionDown})
			f.addApplied(130, 1, history.AppliedRestored, serverHost)
			f.addApplied(140, 2, history.AppliedSynchronized, serverHost)
		}},
		{name: "concurrent answers differ", build: func(f *fixture) {
			f.addEnforcedCommit(100, revoke)
			f.addHostList(110, 120, 2)
			f.addHostList(115, 130, 1)
		}},
		{name: "a later answer has a lower version", violated: []string{CheckAppliedVersions}, build: func(f *fixture) {
			f.addEnforcedCommit(100, revoke)
			f.addHostList(110, 120, 2)
			f.addHostList(125, 130, 1)
		}},
		{name: "an answer is ahead of the switch", violated: []string{CheckAppliedVersions}, build: func(f *fixture) {
			f.addPartition(50, runMilliseconds, serverHost)
			f.addCommit(100, revoke, clientHost)
			f.addHostList(110, 120, 2)
		}},
	})
}

func TestIsolationAndRevocation(t *testing.T) {
	isolation := []string{CheckIsolation}
	addLateSwitch := func(f *fixture) {
		f.addCommit(100, revoke, clientHost)
		f.addApplied(9000, 2, history.AppliedDelta, serverHost)
	}
	addStaleSender := func(f *fixture, shardCount int) {
		f.Manifest.ShardCount = shardCount
		f.addPartition(50, runMilliseconds, clientHost)
		f.addCommit(100, client.Operation{Type: client.OperationPortMove, Tenant: "red", Name: "client", Host: "idle-host"}, serverHost, idleHost)
		f.addDeliveredPacket(110, redClient, redServer, 2)
	}
	runCases(t, []historyCase{
		{name: "a port's former host sends for it", violated: isolation, build: func(f *fixture) { addStaleSender(f, 1) }},
		{name: "the former host is on another machine", violated: isolation, build: func(f *fixture) { addStaleSender(f, 3) }},
		{name: "the former host has the new host's IP address", build: func(f *fixture) { addStaleSender(f, 2) }},
		{name: "a packet crosses tenants", violated: isolation, build: func(f *fixture) { f.addDeliveredPacket(10, redClient, blueServer, 1) }},
		{name: "a packet is altered", violated: isolation, build: func(f *fixture) { f.addDeliveredPacket(10, redClient, redServer, 1).IsCorrupt = true }},
		{name: "a packet arrives on another host", violated: isolation, build: func(f *fixture) { f.addDeliveredPacket(10, redClient, redServer, 1).Host = idleHost }},
		{name: "a spoofed packet is delivered", violated: isolation, build: func(f *fixture) {
			f.addDeliveredPacket(10, redClient, redServer, 1)
			f.Flows[0].SourceIP[3] = 9
		}},
		{name: "a fenced host's packet is delivered", violated: isolation, build: func(f *fixture) {
			f.addEnforcedCommit(100, client.Operation{Type: client.OperationHostFence, Name: "client-host"})
			f.addDeliveredPacket(110, redClient, redServer, 2)
		}},
		{name: "a cut-off receiver does not know of a fence", build: func(f *fixture) {
			f.addPartition(50, runMilliseconds, serverHost)
			f.addCommit(100, client.Operation{Type: client.OperationHostFence, Name: "client-host"}, clientHost)
			f.addDeliveredPacket(110, redClient, redServer, 1)
		}},
		{name: "a stale sender reaches an address's new owner", violated: isolation, build: func(f *fixture) {
			f.addPartition(50, runMilliseconds, clientHost)
			f.addCommit(100, client.Operation{Type: client.OperationPortDelete, Tenant: "red", Name: "server"}, serverHost)
			creation := client.Operation{Type: client.OperationPortCreate, Tenant: "red", Port: &f.Workload.Topology.Tenants[0].Ports[1]}
			f.PortIdentities = append(f.PortIdentities, history.PortIdentity{Version: 3, Tenant: "red", Name: "server", ID: 9})
			f.addCommit(110, creation, serverHost)
			f.addDeliveredPacket(120, redClient, 9, 3)
		}},
		{name: "a cut-off switch is pending", build: func(f *fixture) {
			f.addPartition(50, runMilliseconds, serverHost)
			f.addCommit(100, revoke, clientHost)
			f.addEnforcement(110, 2, serverHost)
		}},
		{name: "cut-off switches forward against an enforced version", violated: []string{CheckEnforcementStatus, CheckEnforcedVersions}, build: func(f *fixture) {
			f.addPartition(50, runMilliseconds, clientHost, serverHost)
			f.addCommit(100, revoke)
			f.addEnforcement(110, 2)
			f.addDeliveredPacket(120, redClient, redServer, 1)
		}},
		{name: "a cut-off switch that left the span is not pending", violated: []string{CheckEnforcementStatus}, build: func(f *fixture) {
			f.addPartition(50, runMilliseconds, serverHost)
			f.addCommit(100, client.Operation{Type: client.OperationPortMove, Tenant: "red", Name: "server", Host: "client-host"}, clientHost)
			f.addCommit(110, revoke, clientHost)
			f.addEnforcement(120, 3)
		}},
		{name: "a switch with a full disk is not pending", violated: []string{CheckEnforcementStatus}, build: func(f *fixture) {
			f.addOutage(50, 500, history.Fault{Node: serverHost, Condition: history.ConditionDiskFull})
			f.addEnforcedCommit(100, revoke)
			f.addEnforcement(110, 2)
		}},
		{name: "a late switch is pending", build: func(f *fixture) {
			addLateSwitch(f)
			f.addEnforcement(2100, 2, serverHost)
		}},
		{name: "a late switch is not pending", violated: []string{CheckEnforcementStatus}, build: func(f *fixture) {
			addLateSwitch(f)
			f.addEnforcement(2100, 2)
		}},
		{name: "a late switch exceeds the workload's bound", violated: []string{CheckPropagation}, build: func(f *fixture) {
			addLateSwitch(f)
			f.Workload.Criteria.MaxPropagation = 2000
		}},
		{name: "a reachable switch never applies a change", violated: []string{CheckPropagation}, build: func(f *fixture) { f.addCommit(100, revoke, clientHost) }},
	})
}

func TestFailStatic(t *testing.T) {
	lost := []string{CheckAllowedTraffic}
	addRejoin := func(f *fixture, caughtUp int) {
		f.addPartition(50, 1000, serverHost)
		f.addCommit(100, revoke, clientHost)
		f.addApplied(caughtUp, 2, history.AppliedSynchronized, serverHost)
	}
	runCases(t, []historyCase{
		{name: "an allowed packet is lost", violated: lost, build: func(f *fixture) { f.addPacket(10, redClient) }},
		{name: "a packet that both versions allow is lost", violated: lost, build: func(f *fixture) {
			f.addEnforcedCommit(100, grant)
			f.addPacket(101, redClient)
		}},
		{name: "cut-off switches stop forwarding", violated: lost, build: func(f *fixture) {
			f.addPartition(50, runMilliseconds, clientHost, serverHost)
			f.addCommit(100, revoke)
			f.addPacket(200, redClient)
		}},
		{name: "a reply is lost", violated: lost, build: func(f *fixture) {
			f.addDeliveredPacket(10, redClient, redServer, 1)
			f.addPacket(20, redServer)
		}},
		{name: "a restart loses packets and connections", build: func(f *fixture) {
			f.addDeliveredPacket(10, redClient, redServer, 1)
			f.addOutage(50, 100, history.Fault{Node: serverHost, Condition: history.ConditionDown})
			f.addPacket(110, redClient)
			f.addApplied(120, 1, history.AppliedSynchronized, serverHost)
			f.addPacket(130, redServer)
		}},
		{name: "a packet is lost after a restart", violated: lost, build: func(f *fixture) {
			f.addOutage(50, 100, history.Fault{Node: serverHost, Condition: history.ConditionDown})
			f.addApplied(120, 1, history.AppliedSynchronized, serverHost)
			f.addPacket(130, redClient)
		}},
		{name: "another host's socket overflows", violated: lost, build: func(f *fixture) {
			f.addOverflow(idleHost, 1, 100)
			f.addPacket(10, redClient)
		}},
		{name: "an overflow explains the segments of one datagram", build: func(f *fixture) { addOverflowLosses(f, 1, packetsPerDrop) }},
		{name: "more packets are lost than counted", violated: lost, build: func(f *fixture) { addOverflowLosses(f, 1, packetsPerDrop+1) }},
		{name: "overflows lose 2% of the packets", violated: lost, build: func(f *fixture) { addOverflowLosses(f, 200, 200) }},
		{name: "a switch does not store a version", violated: []string{CheckStoredTables}, build: func(f *fixture) {
			f.Applied[0].IsVolatile = true
		}},
		{name: "a switch catches up in time", build: func(f *fixture) { addRejoin(f, 5900) }},
		{name: "a switch catches up late", violated: []string{CheckCatchUp}, build: func(f *fixture) { addRejoin(f, 6100) }},
		{name: "the time bound factor extends the bound", build: func(f *fixture) {
			f.Manifest.TimeBoundFactor = 2
			addRejoin(f, 6100)
		}},
		{name: "a switch waits for a quorum", build: func(f *fixture) {
			f.addReplicaDowntime(500, 3000, 0, workload.DiskKept)
			f.addReplicaDowntime(500, 3000, 1, workload.DiskKept)
			addRejoin(f, 6100)
		}},
		{name: "one dead replica does not extend the bound", violated: []string{CheckCatchUp}, build: func(f *fixture) {
			f.addReplicaDowntime(500, 3000, 0, workload.DiskKept)
			addRejoin(f, 6100)
		}},
		{name: "a deleted rule stays installed", violated: []string{CheckFinalTables}, build: func(f *fixture) {
			f.addEnforcedCommit(100, revoke)
			f.setTables(1)
		}},
		{name: "a deleted tenant's segment stays installed", violated: []string{CheckFinalTables}, build: func(f *fixture) {
			f.addEnforcedCommit(100, client.Operation{Type: client.OperationTenantDelete, Tenant: "blue"})
			f.setTables(1)
		}},
		{name: "the tables are missing", incomplete: []string{CheckFinalTables}, build: func(f *fixture) { f.Tables = []history.Table{} }},
	})
}

func TestRunChecks(t *testing.T) {
	addProbe := func(f *fixture, finalVerdict string) {
		f.Workload.Traffic.ProbeFlows = []workload.ProbeFlow{{
			End: 1000, Source: "red/client", DestinationIP: netip.MustParseAddr("10.0.0.3"), Protocol: "tcp", InitialVerdict: workload.VerdictDeliver, FinalVerdict: finalVerdict,
		}}
		f.addEnforcedCommit(100, revoke)
	}
	addLeaderDeath := func(f *fixture, resumed int) {
		f.Workload.Criteria.MaxWriteOutage = 1000
		f.addOutage(100, 5000, history.Fault{IsReplica: true, Node: 1, Condition: history.ConditionDown, WasLeader: true})
		f.addEnforcedCommit(110, grant).Attempts[0].End = toDuration(resumed)
	}
	criteria := []string{CheckCriteria}
	runCases(t, []historyCase{
		{name: "a probe has its verdicts", build: func(f *fixture) { addProbe(f, workload.VerdictDrop) }},
		{name: "a probe ends with another verdict", violated: []string{CheckProbeVerdicts}, build: func(f *fixture) { addProbe(f, workload.VerdictDeliver) }},
		{name: "a probe's verdict follows at_ms, not the commit time", violated: []string{CheckProbeVerdicts}, build: func(f *fixture) {
			addProbe(f, workload.VerdictDeliver)
			f.Transactions[1].Attempts[0].End = toDuration(3000)
		}},
		{name: "a partition is ineffective", violated: []string{CheckCompleteness}, build: func(f *fixture) {
			f.addPartition(50, 5000, serverHost)
			f.addEnforcedCommit(100, revoke)
		}},
		{name: "a switch reaches a replica that is starting", build: func(f *fixture) {
			f.addPartition(50, 5000, serverHost)
			f.addReplicaDowntime(10, 90, 1, workload.DiskKept)
			f.addEnforcedCommit(100, revoke)
		}},
		{name: "a daemon exits", violated: []string{CheckCompleteness}, build: func(f *fixture) { f.Failures = []history.Failure{{Message: "exit status 2"}} }},
		{name: "an event is not sent", incomplete: []string{CheckCompleteness}, build: func(f *fixture) { f.Workload.Events = []workload.Event{{Operation: grant}} }},
		{name: "writes resume in time", build: func(f *fixture) { addLeaderDeath(f, 1000) }},
		{name: "writes resume late", violated: criteria, build: func(f *fixture) { addLeaderDeath(f, 1200) }},
		{name: "no write reaches a minority", violated: criteria, build: func(f *fixture) { f.Workload.Criteria.MinMinorityAttemptCount = 1 }},
		{name: "first packets overflow a socket", violated: criteria, build: func(f *fixture) {
			f.Workload.Criteria.MinFirstPacketDeliveryShare = 0.999
			f.addDeliveredPacket(10, redClient, redServer, 1)
			f.addPacket(20, blueClient)
			f.Flows[0].Kind, f.Flows[1].Kind = history.FlowPhase, history.FlowPhase
			f.addOverflow(serverHost, 1, 100)
		}},
	})
}

func TestLatencyRunsFromScheduleToLastReachableSwitch(t *testing.T) {
	actual := checkFixture(t, func(f *fixture) {
		f.addCommit(100, revoke, clientHost)
		f.Workload.Events[0].At = 90
		f.addApplied(120, 2, history.AppliedDelta, serverHost)

		f.BackgroundWork = []history.BackgroundWork{{Interval: newInterval(80, 95), Kind: history.WorkCollection}}

		f.addPartition(150, 1000, serverHost)
		f.addCommit(200, grant, clientHost)
		f.addCommit(1100, grant, clientHost)
		f.addApplied(1400, 4, history.AppliedSynchronized, serverHost)

		missingPort := client.Operation{Type: client.OperationPortDelete, Tenant: "red", Name: "missing"}
		f.addTransaction(workload.Event{Operation: missingPort}, history.Attempt{Interval: newInterval(10_000, 10_001), Outcome: history.OutcomeRefused})
	})
	assert.True(t, actual.Passed)
	assert.Equal(t, []int{4, 1, 1}, []int{actual.ChangeCount, actual.FailedChangeCount, actual.MissedChangeCount})
	assert.EqualValues(t, 30, actual.LatencyByLabel["rule_delete"].Max)
	assert.EqualValues(t, 3, actual.LatencyByLabel["rule_put"].Max)
	assert.EqualValues(t, 300, actual.LatencyWithRejoins.Max)
	assert.EqualValues(t, 30, actual.LatencyByBackgroundWork[history.WorkCollection].Max)
	assert.Equal(t, 3, actual.LatencyByBackgroundWork[noBackgroundWork].Count)
	assert.EqualValues(t, runMilliseconds-10_000, actual.Latency.Max, "a refused change counts until the end of the run")
	assert.EqualValues(t, 401, actual.MaxCatchUp)
	assert.Equal(t, 1, actual.TrueDifferenceEntryCount)
}
