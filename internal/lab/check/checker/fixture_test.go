package checker

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/model"
	"norvale.example/fabric/internal/lab/workload"
)

// The fixture's hosts.
const (
	clientHost = iota
	serverHost
	idleHost
)

// The ids of the fixture's ports. Tenants red and blue have equal addresses.
const (
	redClient = iota + 1
	redServer
	blueClient
	blueServer
)

const runMilliseconds = 60_000

var allowRule = client.Rule{Name: "allow", Network: "net", Direction: "ingress", Priority: 10, Action: "allow", TargetGroup: "server"}

var (
	revoke = client.Operation{Type: client.OperationRuleDelete, Tenant: "red", Name: "allow"}
	grant  = client.Operation{Type: client.OperationRulePut, Tenant: "red", Rule: &allowRule}
)

// A fixture builds a history. Version 1 loads two tenants, in each of which the client may connect to
// the server. Its methods take times in milliseconds.
type fixture struct {
	*history.History
	model   *model.Model
	version uint64
}

func toDuration(milliseconds int) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

func newInterval(start, end int) history.Interval {
	return history.Interval{Start: toDuration(start), End: toDuration(end)}
}

func newFixture(t *testing.T) *fixture {
	w := &workload.Workload{Traffic: workload.Traffic{Duration: runMilliseconds}}
	w.Topology.Hosts = []workload.Host{{Name: "client-host"}, {Name: "server-host"}, {Name: "idle-host"}}
	f := &fixture{
		History: &history.History{Workload: w, Manifest: history.Manifest{ReplicaCount: 3, ShardCount: 1, End: toDuration(runMilliseconds)}},
		model:   model.New(w.Topology.ListHostNames()),
		version: 1,
	}
	for _, name := range []string{"red", "blue"} {
		tenant := workload.Tenant{Name: name, Networks: []client.Network{{Name: "net", CIDR: "10.0.0.0/24"}}, Rules: []client.Rule{allowRule}, Ports: []client.Port{
			{Name: "client", Network: "net", Host: "client-host", IP: "10.0.0.2", MAC: "02:00:00:00:00:02"},
			{Name: "server", Network: "net", Host: "server-host", IP: "10.0.0.3", MAC: "02:00:00:00:00:03", Groups: []string{"server"}},
		}}
		w.Topology.Tenants = append(w.Topology.Tenants, tenant)
		for _, port := range tenant.Ports {
			f.PortIdentities = append(f.PortIdentities, history.PortIdentity{Version: 1, Tenant: name, Name: port.Name, ID: uint64(len(f.PortIdentities) + 1)})
		}
	}
	operations := w.Topology.ListOperations()
	_, err := f.model.Apply(1, operations, f.PortIdentities)
	require.NoError(t, err)
	f.Transactions = []history.Transaction{{EventIndex: history.NoEvent, Operations: operations, Attempts: []history.Attempt{
		{Interval: newInterval(-100, -90), Outcome: history.OutcomeCommitted, Version: 1},
	}}}
	f.addApplied(-80, 1, history.AppliedSynchronized, clientHost, serverHost, idleHost)
	return f
}

func (f *fixture) addApplied(at int, version uint64, kind history.AppliedKind, hosts ...uint32) {
	for _, host := range hosts {
		f.Applied = append(f.Applied, history.Applied{At: toDuration(at), Version: version, Host: host, Kind: kind})
	}
}

func (f *fixture) addTransaction(event workload.Event, attempts ...history.Attempt) *history.Transaction {
	event.At, event.Label = workload.ToMilliseconds(attempts[0].Start), event.Type
	f.Transactions = append(f.Transactions, history.Transaction{EventIndex: len(f.Workload.Events), Operations: event.ListOperations(), Attempts: attempts})
	f.Workload.Events = append(f.Workload.Events, event)
	return &f.Transactions[len(f.Transactions)-1]
}

// addCommit adds a change that replica 0 commits in 2 ms, and that hosts apply after 3 ms.
func (f *fixture) addCommit(at int, operation client.Operation, hosts ...uint32) *history.Transaction {
	f.version++
	_, _ = f.model.Apply(f.version, []client.Operation{operation}, f.PortIdentities) // Some tests commit invalid operations.
	f.addApplied(at+3, f.version, history.AppliedDelta, hosts...)
	return f.addTransaction(workload.Event{Operation: operation}, history.Attempt{Interval: newInterval(at, at+2), Outcome: history.OutcomeCommitted, Version: f.version})
}

func (f *fixture) addEnforcedCommit(at int, operation client.Operation) *history.Transaction {
	return f.addCommit(at, operation, clientHost, serverHost, idleHost)
}

// addOutage adds a fault, which does not end if end is runMilliseconds.
func (f *fixture) addOutage(start, end int, fault history.Fault) {
	fault.Interval, fault.Active = newInterval(start, start+1), true
	f.Faults = append(f.Faults, fault)
	if end < runMilliseconds {
		fault.Interval, fault.Active = newInterval(end-1, end), false
		f.Faults = append(f.Faults, fault)
	}
}

func (f *fixture) addPartition(start, end int, hosts ...int) {
	for _, host := range hosts {
		f.addOutage(start, end, history.Fault{Node: host, Condition: history.ConditionPartitioned, Scope: workload.ScopeController})
	}
}

func (f *fixture) addReplicaDowntime(start, end, replica int, disk string) {
	f.addOutage(start, end, history.Fault{IsReplica: true, Node: replica, Condition: history.ConditionDown, Disk: disk})
}

// addPacket injects a TCP packet from a client to the server's address, or a reply from a server.
func (f *fixture) addPacket(at int, sourceID uint64) history.PacketID {
	source := f.model.GetPort(sourceID)
	flow := history.Flow{Host: clientHost, Header: history.Header{
		SourcePortID: sourceID, SourceMAC: source.MAC, SourceIP: source.IP.As4(), DestinationIP: netip.MustParseAddr("10.0.0.3").As4(),
		Protocol: history.ProtocolTCP, SourcePort: 5000, DestinationPort: 80,
	}}
	if source.Name == "server" {
		flow.Host, flow.IsReply, flow.DestinationIP[3], flow.SourcePort, flow.DestinationPort = serverHost, true, 2, 80, 5000
	}
	f.Flows = append(f.Flows, flow)
	f.Injections = append(f.Injections, history.Injection{At: toDuration(at), Flow: uint32(len(f.Flows) - 1)})
	return history.PacketID(len(f.Injections) - 1)
}

// addDeliveredPacket adds a packet that version delivers 1 ms later, on the receiver's initial host.
func (f *fixture) addDeliveredPacket(at int, sourceID, receiverID, version uint64) *history.Delivery {
	receiver := f.model.GetPort(receiverID)
	f.Deliveries = append(f.Deliveries, history.Delivery{
		At: toDuration(at + 1), Packet: f.addPacket(at, sourceID), PortID: receiverID, Version: version,
		Host: map[string]uint32{"client": clientHost, "server": serverHost}[receiver.Name], DestinationMAC: receiver.MAC,
	})
	return &f.Deliveries[len(f.Deliveries)-1]
}

func (f *fixture) addEnforcement(at int, version uint64, pendingHosts ...int) {
	answer := history.Enforcement{Interval: newInterval(at, at+1), Version: version, Enforced: len(pendingHosts) == 0}
	for _, host := range pendingHosts {
		answer.Pending = append(answer.Pending, history.HostVersion{Host: host})
	}
	f.Enforcements = append(f.Enforcements, answer)
}

func (f *fixture) addHostList(start, end int, serverVersion uint64) {
	f.HostLists = append(f.HostLists, history.HostList{Interval: newInterval(start, end), Hosts: []history.HostVersion{{Host: clientHost}, {Host: serverHost, Version: &serverVersion}}})
}

func (f *fixture) addRuleRead(start, end int, rule *client.Rule) {
	f.Reads = append(f.Reads, history.Read{Interval: newInterval(start, end), Kind: history.KindRule, Tenant: "red", Name: "allow", Rule: rule})
}

// setTables records that every switch holds the table of version.
func (f *fixture) setTables(version uint64) {
	f.Tables = []history.Table{{Host: clientHost}, {Host: serverHost}, {Host: idleHost}}
	for _, network := range append(f.model.ListNetworks(version), f.model.GatewayList, f.model.GatewayTable) {
		for _, host := range network.ListSpan(version) {
			f.Tables[host].Segments = append(f.Tables[host].Segments, f.model.BuildSegment(version, network).Summarize())
		}
	}
}

// addOverflow records drops on a socket of host, and deliveredCount packets that arrive.
func (f *fixture) addOverflow(host int, dropCount uint64, deliveredCount int) {
	f.SocketOverflows = []history.SocketOverflow{{Interval: newInterval(0, 1000), Host: host, DropCount: dropCount}}
	for range deliveredCount {
		f.addDeliveredPacket(5, blueClient, blueServer, 1)
	}
}

func addOverflowLosses(f *fixture, dropCount uint64, lostCount int) {
	f.addOverflow(serverHost, dropCount, 10_000)
	for range lostCount {
		f.addPacket(10, redClient)
	}
}
