package intent

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/gob"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/history"
	"norvale.example/fabric/internal/controller/intent/idempotency"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/wire/flowtable"
)

// Release 0.1.0 ran these scenarios to record testdata/level1-trace.txt, which never changes.

var traceOutputPath = flag.String("trace-output", "", "write the trace of the selected test to this file")

// In these templates, <a|b> chooses one alternative, and $X stands for an entry of traceMacros.
var traceTemplates = strings.Split(`"type":"host_<create|enroll|enroll|update>","name":"$H","tunnel_address":"$U"<|,"rack":"r">
"type":"host_<fence|unfence|decommission>","name":"$H"<|||,"tunnel_address":"$U">
"type":"tenant_create",$T,"networks":[{"name":"m","cidr":"$C"},{"name":"n","cidr":"$C"}]
"type":"tenant_<check|check|check|check|check|delete>",$T
"type":"tenant_update",$T,"quota":{"max_<ports|rules|networks|peerings>":<1|2|9|-1>}
"type":"network_<create|update>",$T,"network":{"name":"$N"<|,"cidr":"$C"><|,"mtu":<9|9000>><|,"dns_servers":["<0.0.0.0|$I>"]>}
"type":"<network|rule|rule|port>_delete",$T,"name":"$N"
"type":"port_create",$T,"port":{"name":"$P","network":"$N"<|,"host":"$H"><||,"mac":"$M"><|||,"ip":"$I">}
"type":"port_create",$T,"port":{"name":"$P","network":"$N","host":"$H"<|,"groups":["g","g"]>}
"type":"port_update",$T,"name":"$P"<|,"mac":"$M"><|,"ip":"$I"><||,"additional_ips":[<|"$I">]><|,"disabled":true>
"type":"port_regroup",$T,"name":"$P"<|,"groups":[<|"g"|"">]>
"type":"<port_move|migration_begin>",$T,"name":"$P","host":"$H"
"type":"<port_unbind|port_delete|migration_complete|migration_abort>",$T,"name":"$P"
"type":"rule_put",$T,"rule":{$R<||,"remote_group":"g"><||,"remote_cidr":"$C"><|,"remote_network":<|1|2><2|3|4|5|6|7|8|9>>}
"type":"rule_put",$T,"rule":{$R,"protocol":"<tcp|udp|icmp>"<|,"port_min":<0|80>><|,"port_max":<0|443|443>>}
"type":"peering_<create|request|request|accept|delete>","tenant":"a","a":"a/$N","b":"<a|b|b|c>/$N"
"type":"peering_<create|request|request|accept|delete>","tenant":"b","a":"b/$N","b":"<a|a|b|c>/$N"
"type":"token_create","token":{"name":"$P","secret_hash":"$Z<1|2|3|4|5|6>","role":<"tenant",$T|"tenant",$T|"administrator"|"read-only">}
"type":"<token_delete|restore_confirm|unknown>"<|,"name":"$P">
"type":"feature_level_set","feature_level":<1|-1|3>`, "\n")

var traceMacros = strings.NewReplacer(
	"$T", `"tenant":"<a|a|b|b|c>"`, "$H", "h<1|2|3|4>", "$N", `<m|m|m|m|n|n|n|n|\u00e9|\ud83e\udee9>`, "$P", "<m|n|o|p>",
	"$U", "<192.0.2.<1|2|3|4|5|6><|:07>|255.255.255.255>", "$C", "<10.0.0.0/29|10.0.0.0/28|10.<1|2|3>.0.0/29|127.0.0.0/8>",
	"$I", "10.0.0.<1|2|2|3|3|4|05>", "$M", "<06:fa:b1:00:00:01|0200.0000.0001|020000000002|01-00-00-00-00-01>",
	"$R", `"name":"<m|n|o>","network":"<m|n>","direction":"ingress","priority":<1|2>,"action":"<allow|deny>"`,
	"$Z", strings.Repeat("0", 63),
)

var traceChoice = regexp.MustCompile(`<[^<>]*>`)

func generateTraceOperation(random *rand.Rand) string {
	return expandRandomTemplate(random, traceTemplates)
}

func expandRandomTemplate(random *rand.Rand, templates []string) string {
	text := traceMacros.Replace(templates[random.IntN(len(templates))])
	if random.IntN(20) == 0 {
		text += `,"expected_<id|version>":<0|3>`
	}
	for strings.Contains(text, "<") {
		text = traceChoice.ReplaceAllStringFunc(text, func(choice string) string {
			alternatives := strings.Split(choice[1:len(choice)-1], "|")
			return alternatives[random.IntN(len(alternatives))]
		})
	}
	return "{" + text + "}"
}

// applyTraceEntry writes the result of a log entry of command format 1 to trace.
func applyTraceEntry(t *testing.T, trace io.Writer, state *State, tokenID uint64, key, body string) {
	entry := record.AppendString(binary.AppendUvarint([]byte{1}, tokenID), "administrator")
	entry = record.AppendString(binary.AppendUvarint(entry, 1_800_000_000_000+state.Version()), key)
	command, err := DecodeCommand(append(entry, body...))
	require.NoError(t, err)
	result, err := state.Apply(command)
	fmt.Fprintln(trace, result.Version, formatTraceError(err))
	if change := result.Change; change != nil {
		traceChange(trace, change)
	}
}

// formatTraceError returns the Go syntax that err had in the releases.
func formatTraceError(err error) string {
	return strings.Replace(fmt.Sprintf("%#v", err), "&syntax.", "&intent.", 1)
}

// traceChange writes change with the fields that it had in the releases.
func traceChange(trace io.Writer, change *Change) {
	fmt.Fprintln(trace, collection.MapSlice(change.Networks, func(c NetworkChange) string {
		return fmt.Sprintf("{%v %v %v %v %v %v %v}", c.NetworkID, c.Affected, c.listEntryIDs(flowtable.KindPort),
			c.listEntryIDs(flowtable.KindRule), c.listEntryIDs(flowtable.KindPeer), c.JoinedHostIDs, c.LeftHostIDs)
	}), change.HostIDs)
}

// writeWithSortedFields makes the trace depend on the names of stored fields, but not on their order.
func writeWithSortedFields(t *testing.T, trace io.Writer, value any) {
	encoded, err := json.Marshal(value)
	require.NoError(t, err)
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.UseNumber()
	var tree any
	require.NoError(t, decoder.Decode(&tree))
	fmt.Fprintln(trace, tree)
}

// traceTenant has no JSON tags, unlike the type that the release stores.
type traceTenant struct {
	ID, Version uint64
	Name        string
	Quota       struct{ MaxNetworks, MaxPorts, MaxRules, MaxPeerings, ChangesPerSecond int }
}

func traceSection[T any](t *testing.T, trace io.Writer, decoder *gob.Decoder) {
	for {
		var batch []T
		require.NoError(t, decoder.Decode(&batch))
		if len(batch) == 0 {
			return
		}
		writeWithSortedFields(t, trace, batch)
	}
}

// traceSnapshot writes everything that the state's snapshot stores to trace, and returns the reloaded state.
func traceSnapshot(t *testing.T, trace io.Writer, state *State) *State {
	decoder := gob.NewDecoder(bytes.NewReader(encodeSnapshot(t, state.Snapshot())[len(snapshotMagic)+1:]))
	var header format1Header
	require.NoError(t, decoder.Decode(&header))
	writeWithSortedFields(t, trace, header)
	for _, traceNextSection := range []func(*testing.T, io.Writer, *gob.Decoder){
		traceSection[format1Host], traceSection[traceTenant], traceSection[format1Network], traceSection[format1Port],
		traceSection[format1Rule], traceSection[format1Peering], traceSection[format1Token], traceSection[format1SpanInterval],
		traceSection[format1SpanInterval], traceSection[history.Format1Chunk], traceSection[idempotency.Format1KeyChunk],
	} {
		traceNextSection(t, trace, decoder)
	}
	return reloadState(t, state)
}

func TestLevel1ResultsAndSnapshotsEqualThoseOfItsRelease(t *testing.T) {
	var actual strings.Builder
	for seed := range uint64(20) {
		state, random, trace := NewStateAtLevel(Level1), rand.New(rand.NewPCG(seed, 0)), sha256.New()
		for index := range 2000 {
			operations := make([]string, max(1, random.IntN(8)-4))
			for operationIndex := range operations {
				operations[operationIndex] = generateTraceOperation(random)
			}
			tokenID := SystemActor.TokenID
			if tokens := state.shared.tokens.Values(); len(tokens) > 0 && random.IntN(2) == 0 {
				tokenID = tokens[random.IntN(len(tokens))].ID
			}
			key := fmt.Sprint(random.IntN(20_000))
			for range 1 + random.IntN(10)/9 {
				applyTraceEntry(t, trace, state, tokenID, key, `{"operations":[`+strings.Join(operations, ",")+`]}`)
			}
			if index%400 == 399 {
				applyTraceEntry(t, trace, state, 0, "", fmt.Sprintf(`{"prune":{"floor_version":%d}}`, state.Version()*9/10))
				state = traceSnapshot(t, trace, state)
			}
		}
		fmt.Fprintf(&actual, "seed=%d version=%d sha256=%x\n", seed, state.Version(), trace.Sum(nil))
	}
	requireRecordedTrace(t, "testdata/level1-trace.txt", actual.String())
}

func requireRecordedTrace(t *testing.T, path, actual string) {
	if *traceOutputPath != "" {
		require.NoError(t, os.WriteFile(*traceOutputPath, []byte(actual), 0o644))
		return
	}
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, string(expected), actual)
}
