package intent

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/storedpb"
	"norvale.example/fabric/internal/controller/intent/syntax"
	"norvale.example/fabric/internal/testutil/fixtures"
)

const (
	format2SnapshotPath = "testdata/format-2.snapshot"
	format2MeaningPath  = "testdata/format-2.json"
)

var writesFormat2 = flag.Bool("write-format-2", false, "rewrite the fixture of snapshot format 2; never after its release")

// buildFormat2State returns a raised and restored state that uses every section.
func buildFormat2State(t *testing.T) *State {
	f := newFixtureAtLevel(t, Level1)
	f.commitWithKey("level 1", putAllowRule)
	f.commit(raiseLevel)
	f.AdvanceForRestore(testTime)
	f.commit(`type: restore_release`)
	f.createActor("join", `role: join, host: h1, expires_at: "2030-01-01T00:00:00.5Z"`).commit(`type: host_enroll, name: h1, rack: r1`)
	acme := f.createTenantActor("acme")
	f.commit(
		`type: host_update, name: h2, tunnel_address: "192.0.2.9:7", former_machine_stopped: true, privileged_tunnel_port: true`,
		`type: host_update, name: h3, tunnel_mtu: 1430`,
		`type: tenant_update, tenant: acme, `+
			`quota: {max_networks: 11, max_ports: 12, max_rules: 13, max_peerings: 14, changes_per_second: 15, max_table_bytes: 16000}`,
		`type: network_update, tenant: acme, network: {name: web, mtu: 1500, dns_servers: [192.0.2.53]}`,
		`type: port_update, tenant: acme, name: p1, additional_ips: [10.0.0.9], disabled: true, `+
			`limits: {bits_per_second: 1, packets_per_second: 2, new_connections_per_second: 3, concurrent_connections: 4}`,
		`type: port_move, tenant: acme, name: p1, host: h2`,
		`type: migration_begin, tenant: acme, name: p1, host: h3`,
		formatRulePut("group", "allow", "target_group: app, remote_group: replicas")+", remote_network_name: db",
		`type: rule_put, tenant: acme, rule: {name: r, network: db, direction: egress, priority: 7, action: deny, `+
			`remote_cidr: 10.0.0.0/25, protocol: udp, port_min: 53, port_max: 54}`,
		globexToAcme+"peering_create",
		formatRulePut("peer", "allow", "protocol: icmp")+", remote_network_name: globex/web",
	)
	_, _ = f.Apply(&Command{Reservation: &Reservation{TenantID: acme.actor.TenantID, Count: 5}})
	acme.openSession() // It has no batch.
	acme.commitBatch(acme.newFormat2Batch(acme.openSession()))
	f.commit(`type: host_fence, name: h1`, `type: tenant_delete, tenant: initech`)
	_, _ = f.Apply(acme.newCommand("rejected", regroupPort, formatRulePut("conflict", "deny", "protocol: tcp")))
	_, _ = f.Apply(&Command{Observation: &Observation{
		MachineFaults: []MachineFault{{Machine: f.GetHostByID(3).GetMachine(), HostName: "h3",
			Reason: ReasonDiverged, Version: 2, InstalledVersion: 3}},
		Takeovers: map[uint64]uint64{4: 5},
	}})
	windowSize, _ := f.history.GetSizes()
	f.setHistoryLimits(windowSize-1, 500)
	acme.commitWithKey("accepted", regroupPort)
	return f.State
}

// newFormat2Batch returns a batch with an accepted, a rejected and a refused transaction.
func (f *fixture) newFormat2Batch(sessionID string) Command {
	entry := f.newBatch(sessionID, 7, regroupPort, `type: rule_delete, tenant: acme, name: absent`)
	entry.Batch.Transactions = append(entry.Batch.Transactions, BatchTransaction{Refusal: syntax.NewError(CodeRateLimited, "", "refused")})
	return entry
}

// describeSessions returns the ids of the sessions, and the answers to a stale and to a repeated batch of the last.
func (f *fixture) describeSessions() string {
	sessionIDs := f.sessions.ListIDs()
	entry := f.newFormat2Batch(sessionIDs[len(sessionIDs)-1])
	outcomes := collection.MapSlice(f.commitBatch(entry), func(outcome Outcome) string { return fmt.Sprint(outcome.Version, outcome.Rejection) })
	entry.Batch.Sequence--
	return fmt.Sprint(sessionIDs, outcomes, f.expectBatchRejection(CodeStaleSequence, entry).Message)
}

// describeMeaning returns what a state answers. Its members do not depend on the Go names of stored fields.
func describeMeaning(t *testing.T, s *State) map[string]any {
	f := &fixture{s, t, SystemActor}
	actor, err := s.Authenticate("acme-token", testTime)
	require.NoError(t, err)
	acme := &fixture{s, t, actor}
	tenant, port := s.tenantsByID[actor.TenantID], f.findPortRecord("p1")
	meaning := map[string]any{
		"history": f.readHistory(HistoryQuery{Before: math.MaxUint64}), "verdicts": s.ListMachineFaults(),
		"hash": s.HashChain().GetLastHash().String(), "tenant requirements": fmt.Sprint(f.readTenantRequirements("acme")),
		"internal values": fmt.Sprint(s.metadata.LastID, s.metadata.LastLevel1Version, s.metadata.LastLevel1ID, s.metadata.Restores,
			s.GetHostByID(1).CreatedVersion, s.GetHostByID(1).EnrolledVersion, tenant.CreatedVersion, tenant.NotifiedVersion,
			port.PreviousHostID, tenant.rules.Find("r").MovedVersion, s.lastChanges.departures.Values(),
			tenant.rules.Find("peer").PeerCIDR),
	}
	meaning["hosts"] = collection.MapSlice(s.CaptureHosts().ListByName(), func(host *Host) apitypes.Host {
		formatted, _ := s.GetHost(SystemActor, host.Name)
		return formatted
	})
	meaning["tokens"], _, _ = s.ListTokens(SystemActor, Page{})
	meaning["policy"], _ = s.GetPolicy(SystemActor, "acme")
	meaning["fence requirements"] = fmt.Sprint(f.readRequirements(s.Version() - 1))
	before, after := decodeChange[apitypes.Port](t, acme.readChanges(s.Version())[0])
	meaning["value versions"] = fmt.Sprint(before.Version, after.Version)
	_, rejection := s.Apply(acme.newCommand("rejected", regroupPort, formatRulePut("conflict", "deny", "protocol: tcp")))
	meaning["retries"] = fmt.Sprint(f.commitWithKey("level 1", putAllowRule).Version, acme.commitWithKey("accepted", regroupPort).Version,
		requireCode(t, CodeRuleConflict, rejection))
	meaning["reserved ids"] = fmt.Sprint(s.getReservedIDs(tenant.ID))
	meaning["sessions"] = acme.describeSessions()
	schema := map[protoreflect.FullName]string{}
	describeSchema(new(storedpb.Snapshot).ProtoReflect().Descriptor(), schema)
	describeSchema(new(storedpb.HistoryEntry).ProtoReflect().Descriptor(), schema)
	meaning["schema"] = schema
	return meaning
}

func describeSchema(message protoreflect.MessageDescriptor, schema map[protoreflect.FullName]string) {
	for index := range message.Fields().Len() {
		field := message.Fields().Get(index)
		schema[field.FullName()] = fmt.Sprint(field.Number(), field.Cardinality(), field.Kind())
		if field.Message() != nil {
			describeSchema(field.Message(), schema)
		}
	}
}

func TestSnapshotOfFormat2KeepsItsMeaning(t *testing.T) {
	if *writesFormat2 {
		state := buildFormat2State(t)
		require.NoError(t, os.WriteFile(format2SnapshotPath, encodeSnapshot(t, state.Snapshot()), 0o644))
		meaning, err := json.MarshalIndent(describeMeaning(t, state), "", "\t")
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(format2MeaningPath, append(meaning, '\n'), 0o644))
	}
	snapshot, err := os.ReadFile(format2SnapshotPath)
	require.NoError(t, err)
	expected, err := os.ReadFile(format2MeaningPath)
	require.NoError(t, err)
	state, err := DecodeSnapshot(bytes.NewReader(snapshot))
	require.NoError(t, err)
	require.Equal(t, snapshot, encodeSnapshot(t, state.Snapshot()))
	fixtures.AssertIncludes(t, json.RawMessage(expected), describeMeaning(t, state), format2MeaningPath)

	var message storedpb.Snapshot
	require.NoError(t, proto.Unmarshal(snapshot[len(snapshotMagic)+1:], &message))
	require.Empty(t, message.ProtoReflect().GetUnknown())
	require.Equal(t, "p1", message.Ports[0].Name)
}

func TestSnapshotWithUnknownSectionOrFieldIsRefused(t *testing.T) {
	empty := encodeSnapshot(t, NewState().Snapshot())
	host := &storedpb.Host{Id: 1}
	host.ProtoReflect().SetUnknown([]byte{0xf8, 0x07, 0x01})
	for _, element := range [][]byte{appendElement(nil, 99, &storedpb.End{}), appendElement(nil, hostKind.codec.Section, host)} {
		_, err := DecodeSnapshot(bytes.NewReader(slices.Insert(slices.Clone(empty), len(snapshotMagic)+1, element...)))
		require.ErrorContains(t, err, "needs a later release")
	}
}
