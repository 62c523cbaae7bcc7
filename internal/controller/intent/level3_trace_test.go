package intent

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent/idempotency"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// Release 0.3.0 ran these scenarios to record testdata/level3-trace.txt, which never changes.

var level3TraceTemplates = slices.Concat(level2TraceTemplates, strings.Split(
	`"type":"tenant_update",$T,"quota":{"max_ports":<2|9>},"update_fields":[<|"max_ports"|"max_ports"|"max_rules"|"unknown">]
"type":"network_update",$T,"network":{"name":"$N","mtu":1300},"update_fields":["<mtu|dns_servers|cidr>"]
"type":"port_update",$T,"name":"$P"<|,"limits":{"bits_per_second":80000}>,"update_fields":["<bits|packets>_per_second"]
"type":"port_move",$T,"name":"$P","host":"$H"},{"type":"port_move",$T,"name":"$P","host":"$H"`, "\n"))

// A level3Trace is a level2Trace with command format 3.
type level3Trace struct{ *level2Trace }

func (l level3Trace) convertHeader(header []byte, key string) []byte {
	header[0] = 3
	if key != "" {
		header = binary.AppendUvarint(header, l.random.Uint64N(2)*l.state.GetNextKeySequence())
		header = record.AppendString(header, []string{"", "", "first", "second"}[l.random.IntN(4)])
	}
	for range 4 {
		header = binary.AppendUvarint(header, l.random.Uint64N(20)/19*l.random.Uint64N(4000))
	}
	return header
}

// applyLevel3Entry applies an entry whose body no earlier level has.
func (l level3Trace) applyLevel3Entry() {
	hostID := l.random.Uint64N(l.state.metadata.LastID + 1)
	if hosts := l.state.shared.hosts.Values(); len(hosts) > 0 && l.random.IntN(4) > 0 {
		hostID = hosts[l.random.IntN(len(hosts))].ID
	}
	switch l.random.IntN(3) {
	case 0:
		l.applyEntry(0, "", fmt.Sprintf(`{"observation":{"installations":{"%d":{"id":%d,"version":%d}}}}`,
			hostID, l.random.IntN(3), l.random.Uint64N(l.state.Version()+1)))
	case 1:
		l.applyEntry(0, "", fmt.Sprintf(`{"observation":{"affected_host_ids":[%d]}}`, hostID))
	default:
		rejection, err := json.Marshal(idempotency.EncodeOptionalRejection(syntax.NewError(CodeStateConflict, "name", "refused by the proposer")))
		require.NoError(l.t, err)
		key, body := strconv.Itoa(l.random.IntN(20_000)), l.generateTransaction(l.templates)
		l.applyEntry(0, key, fmt.Sprintf(`%s,"refusal":{"body_hash":%d,"rejection":%s}}`, body[:len(body)-1], hashBytes([]byte(body)), rejection))
		l.applyEntry(0, key, body)
	}
}

func (l level3Trace) applyMixedEntries() {
	l.applyRandomEntries()
	for index := range 600 {
		l.applyRandomEntry(2000 + index)
		l.applyLevel3Entry()
	}
	l.reloadSnapshot()
}

// applyEntriesAfterRaise returns a scenario that starts with entries of the formats up to level.
func applyEntriesAfterRaise(level int) func(level3Trace) {
	return func(l level3Trace) {
		l.state, l.extendHeader, l.templates = NewStateAtLevel(Level1), nil, level2TraceTemplates
		for range 500 {
			applyTraceEntry(l.t, l.digest, l.state, 0, strconv.Itoa(l.random.IntN(20_000)), l.generateTransaction(traceTemplates))
		}
		if level == Level2 {
			l.applyEntry(0, "raise to 2", `{"operations":[{"type":"feature_level_set","feature_level":2}]}`)
			for index := range 500 {
				l.applyRandomEntry(index)
			}
		}
		l.extendHeader, l.templates = l.convertHeader, level3TraceTemplates
		l.applyEntry(0, "raise to 3", `{"operations":[{"type":"feature_level_set","feature_level":3}]}`)
		require.Equal(l.t, Level3, l.state.FeatureLevel())
		l.applyMixedEntries()
	}
}

// applyCostlyBatches sends a tenant's batches whose estimated cost exceeds the budget of one batch.
func (l level3Trace) applyCostlyBatches() {
	commit := func(operations ...string) {
		require.IsType(l.t, uint64(0), l.applyEntry(0, "", `{"operations":[`+strings.Join(operations, ",")+`]}`))
	}
	commit(`{"type":"tenant_create","tenant":"a","networks":[{"name":"m","cidr":"10.0.0.0/16"},{"name":"n","cidr":"10.1.0.0/16"}]}`,
		`{"type":"token_create","token":{"name":"a","role":"tenant","tenant":"a","secret_hash":"`+strings.Repeat("1", 64)+`"}}`)
	for index := range 3000 {
		if index < 100 {
			commit(fmt.Sprintf(`{"type":"host_create","name":"h%d","tunnel_address":"192.0.2.%d"}`, index, 1+index))
		}
		commit(fmt.Sprintf(`{"type":"port_create","tenant":"a","port":{"name":"p%d","network":"m","host":"h%d"}}`, index, index%100))
	}
	templates := []string{
		`"type":"network_update","tenant":"a","network":{"name":"m","mtu":<1300|1400>}`,
		`"type":"peering_<create|delete>","tenant":"a","a":"a/m","b":"a/n"`,
		`"type":"port_regroup","tenant":"a","name":"p<1|2|3>","groups":["<g|h>"]`,
	}
	tokenID, refusalCount := l.state.shared.tokens.Values()[0].ID, 0
	sessionID := l.applyEntry(tokenID, "", `{"session_nonce":"nonce"}`)
	for sequence := 1; sequence <= 4; sequence++ {
		transactions := make([]string, 500)
		for index := range transactions {
			transactions[index] = l.generateTransaction(templates)
		}
		body := fmt.Sprintf(`{"batch":{"session":%q,"sequence":%d,"transactions":[%s]}}`, sessionID, sequence, strings.Join(transactions, ","))
		for _, outcome := range l.applyEntry(tokenID, "", body).([]Outcome) {
			if outcome.Rejection != nil && outcome.Rejection.Code == CodeRateLimited {
				refusalCount++
			}
		}
		l.reloadSnapshot()
	}
	require.Positive(l.t, refusalCount)
}

func TestLevel3ResultsHashesAndSnapshotsEqualThoseOfItsRelease(t *testing.T) {
	scenarios := slices.Repeat([]func(level3Trace){level3Trace.applyMixedEntries, applyEntriesAfterRaise(Level1), applyEntriesAfterRaise(Level2)}, 10)
	var actual strings.Builder
	for seed, runScenario := range append(scenarios, level3Trace.applyCostlyBatches, level3Trace.applyExpiringKeys) {
		trace := level3Trace{&level2Trace{
			t: t, state: NewStateAtLevel(Level3), random: rand.New(rand.NewPCG(uint64(seed), 3)), digest: sha256.New(),
			unixMilliseconds: 1_800_000_000_000, sessionIDs: map[uint64]string{}, templates: level3TraceTemplates,
		}}
		trace.extendHeader = trace.convertHeader
		runScenario(trace)
		fmt.Fprintf(&actual, "seed=%d version=%d sha256=%x\n", seed, trace.state.Version(), trace.digest.Sum(nil))
	}
	requireRecordedTrace(t, "testdata/level3-trace.txt", actual.String())
}
