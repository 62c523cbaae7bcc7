package intent

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent/record"
)

// Release 0.2.0 ran these scenarios to record testdata/level2-trace.txt, which never changes.

var level2TraceTemplates = slices.Concat(traceTemplates, strings.Split(
	`"type":"host_update","name":"$H"<|,"tunnel_address":"$U","former_machine_stopped":true><|,"tunnel_mtu":<1430|8930>>
"type":"host_update","name":"$H","privileged_tunnel_port":<true|false>
"type":"port_update",$T,"name":"$P","limits":{<|"packets_per_second":<5|5000>>}
"type":"rule_put",$T,"rule":{$R},"remote_network_name":"<|a/|b/>$N"
"type":"tenant_update",$T,"quota":{"max_table_bytes":<300|100000>}
"type":"network_update",$T,"network":{"name":"$N","mtu":1400,"effective_mtu":1400}
"type":"token_create","token":{"name":"$P","secret_hash":"$Z<7|8>","role":"join","expires_at":"<2020|2099>-01-01T00:00:00Z"<|,"host":"$H">}
"type":"restore_release"<|,"disconnect_ports":true>
"type":"port_create","tenant":"a","port":{"name":"q","network":"m"}},{"type":"port_create","tenant":"a","port":{"name":"r","network":"m"}},`+
		`{"type":"port_update","tenant":"a","name":"r","ip":"$I"},{"type":"port_delete","tenant":"a","name":"q"
"type":"port_delete","tenant":"a","name":"r"`, "\n"))

// A level2Trace applies log entries of command format 2 and hashes all that they return and store.
type level2Trace struct {
	t                *testing.T
	state            *State
	random           *rand.Rand
	digest           hash.Hash
	unixMilliseconds uint64
	sessionIDs       map[uint64]string // By token id.
	templates        []string
	// extendHeader, if set, converts a header of format 2 to a later format.
	extendHeader func(header []byte, key string) []byte
}

func (l *level2Trace) applyEntry(tokenID uint64, key, body string) any {
	entry := record.AppendString(binary.AppendUvarint([]byte{2}, tokenID), "administrator")
	entry = record.AppendString(binary.AppendUvarint(entry, l.unixMilliseconds), key)
	if l.extendHeader != nil {
		entry = l.extendHeader(entry, key)
	}
	command, err := DecodeCommand(append(entry, body...))
	require.NoError(l.t, err)
	outcome := l.state.ApplyEntry(command, func(command *Command) (Result, error) {
		result, err := l.state.Apply(command)
		fmt.Fprintln(l.digest, result.Version, formatTraceError(err), l.state.HashChain().GetLastHash())
		if change := result.Change; change != nil {
			traceChange(l.digest, change)
		}
		return result, err
	})
	if _, isBatch := outcome.([]Outcome); !isBatch {
		fmt.Fprintln(l.digest, outcome)
	}
	return outcome
}

func (l *level2Trace) generateTransaction(templates []string) string {
	operations := make([]string, max(1, l.random.IntN(8)-4))
	for index := range operations {
		operations[index] = expandRandomTemplate(l.random, templates)
	}
	return `{"operations":[` + strings.Join(operations, ",") + `]}`
}

func (l *level2Trace) generateObservation() string {
	hostID, address := l.random.Uint64N(l.state.metadata.LastID+1), fmt.Sprintf("192.0.2.%d:6081", 1+l.random.IntN(6))
	if hosts := l.state.shared.hosts.Values(); len(hosts) > 0 && l.random.IntN(2) == 0 {
		host := hosts[l.random.IntN(len(hosts))]
		hostID, address = host.ID, host.TunnelAddress.String()
	}
	machine := fmt.Sprintf(`"host_id":%d,"tunnel_address":%q`, hostID, address)
	verdict := fmt.Sprintf(`{%s,"host_name":"h%d","reason":%q,"version":%d,"installed_version":%d}`, machine, 1+l.random.IntN(4),
		[]string{ReasonDiverged, ReasonDuplicate, ReasonUnregistered}[l.random.IntN(3)],
		l.state.Version(), l.random.Uint64N(2*l.state.Version()+1))
	return `{"observation":{` + []string{
		`"verdicts":[` + verdict + `]`, `"synchronized":[{` + machine + `}]`, fmt.Sprintf(`"takeovers":{"%d":7}`, hostID),
	}[l.random.IntN(3)] + `}}`
}

func (l *level2Trace) applyRandomEntry(index int) {
	tokenID := SystemActor.TokenID
	if tokens := l.state.shared.tokens.Values(); len(tokens) > 0 && l.random.IntN(2) == 0 {
		tokenID = tokens[l.random.IntN(len(tokens))].ID
	}
	switch l.random.IntN(20) {
	case 0:
		l.sessionIDs[tokenID] = fmt.Sprint(l.applyEntry(tokenID, "", `{"session_nonce":"nonce"}`))
	case 1, 2:
		l.applyEntry(tokenID, "", fmt.Sprintf(`{"batch":{"session":%q,"sequence":%d,"transactions":[%s,%s]}}`, l.sessionIDs[tokenID],
			index/20+l.random.IntN(2), l.generateTransaction(l.templates), l.generateTransaction(l.templates)))
	case 3:
		l.applyEntry(0, "", l.generateObservation())
	case 4:
		if tenant, exists := l.state.tenantsByName.Get("a"); exists {
			l.applyEntry(0, "", fmt.Sprintf(`{"reservation":{"tenant_id":%d,"count":3}}`, tenant.ID))
		}
	default:
		key, body := strconv.Itoa(l.random.IntN(20_000)), l.generateTransaction(l.templates)
		for range 1 + l.random.IntN(10)/9 {
			l.applyEntry(tokenID, key, body)
		}
	}
}

func (l *level2Trace) reloadSnapshot() {
	l.digest.Write(encodeSnapshot(l.t, l.state.Snapshot()))
	l.state = reloadState(l.t, l.state)
}

func (l *level2Trace) applyRandomEntries() {
	for index := range 2000 {
		l.unixMilliseconds += l.random.Uint64N(2000)
		l.applyRandomEntry(index)
		if index%400 == 399 {
			l.applyEntry(0, "", fmt.Sprintf(`{"prune":{"floor_version":%d}}`, l.state.Version()-l.state.Version()%50))
			l.reloadSnapshot()
		}
		if index == 1500 {
			l.state.AdvanceForRestore(time.UnixMilli(int64(l.unixMilliseconds)))
		}
	}
}

func (l *level2Trace) applyRandomEntriesAfterRaise() {
	l.state = NewStateAtLevel(Level1)
	for range 500 {
		applyTraceEntry(l.t, l.digest, l.state, 0, strconv.Itoa(l.random.IntN(20_000)), l.generateTransaction(traceTemplates))
	}
	l.applyEntry(0, "raise", `{"operations":[{"type":"feature_level_set","feature_level":2}]}`)
	l.applyRandomEntries()
}

// applyExpiringKeys stores enough rejections to shorten the retention of idempotency keys.
func (l *level2Trace) applyExpiringKeys() {
	body := `{"operations":[{"type":"tenant_delete","tenant":"` + strings.Repeat("x", 250) + `"}]}`
	for index := range 210_000 {
		l.unixMilliseconds++
		l.applyEntry(0, strconv.Itoa(index), body)
	}
	l.reloadSnapshot()
}

func TestLevel2ResultsHashesAndSnapshotsEqualThoseOfItsRelease(t *testing.T) {
	scenarios := slices.Repeat([]func(*level2Trace){(*level2Trace).applyRandomEntries, (*level2Trace).applyRandomEntriesAfterRaise}, 15)
	var actual strings.Builder
	for seed, runScenario := range append(scenarios, (*level2Trace).applyExpiringKeys) {
		trace := &level2Trace{
			t: t, state: NewStateAtLevel(Level2), random: rand.New(rand.NewPCG(uint64(seed), 0)), digest: sha256.New(),
			unixMilliseconds: 1_800_000_000_000, sessionIDs: map[uint64]string{}, templates: level2TraceTemplates,
		}
		runScenario(trace)
		fmt.Fprintf(&actual, "seed=%d version=%d sha256=%x\n", seed, trace.state.Version(), trace.digest.Sum(nil))
	}
	requireRecordedTrace(t, "testdata/level2-trace.txt", actual.String())
}
