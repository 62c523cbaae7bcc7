package workload

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var validFiles = map[string]string{
	topologyFile: `{"hosts": [{"name": "h1", "rack": "r1"}], "peerings": [], "description": "an annotation",
		"tenants": [{"name": "red", "networks": [{"name": "net", "cidr": "10.0.0.0/24"}], "rules": [],
		"ports": [{"name": "p", "network": "net", "host":"h1", "groups": []}]}]}`,
	eventsFile: `{"at_ms": 0.5, "type": "rule_put", "label": "a", "tenant": "red", "rule": {"name": "r", "network": "net", "remote_group": "g"}}
		{"at_ms": 10, "type": "host_restart", "label": "b", "host": "h1", "disk": "erased"}
		{"at_ms": 20, "type": "rack_restart", "label": "b", "rack":"r1", "downtime_ms": 5}`,
	trafficFile: `{"seed": 18446744073709551615, "duration_ms": 1000, "protocol_shares": {"tcp": 1},
		"probe_flows": [{"start_ms": 5, "end_ms": 900, "source": "red/p", "destination_ip": "10.0.0.9", "protocol": "udp", "destination_port": 53}]}`,
}

// loadEdited loads validFiles after replacing oldText by newText and adding prefix to each file.
func loadEdited(t *testing.T, prefix, oldText, newText string) (*Workload, error) {
	directory := t.TempDir()
	for name, text := range validFiles {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(prefix+strings.ReplaceAll(text, oldText, newText)), 0o644))
	}
	return Load(directory)
}

func TestLoadAcceptsByteOrderMarkCRLFAndBlankLines(t *testing.T) {
	expected, err := loadEdited(t, "", "", "")
	require.NoError(t, err)
	require.Len(t, expected.Events, 3)
	assert.Equal(t, 500*time.Microsecond, expected.Events[0].At.Duration())
	assert.Equal(t, "g", expected.Events[0].ListOperations()[0].Rule.RemoteGroup)

	actual, err := loadEdited(t, "\ufeff", "\n", "\r\n\r\n")
	require.NoError(t, err)
	assert.Equal(t, expected, actual)
}

func TestLoadNamesTheInvalidField(t *testing.T) {
	for _, c := range []struct{ oldText, newText, expected string }{
		{`"remote_group"`, `"remote_grup"`, `remote_grup`},
		{`"at_ms": 10,`, `"at_ms": 10`, `events.jsonl: line 2`},
		{`"at_ms": 10,`, `"at_ms": -1,`, `at_ms=-1`},
		{`host_restart`, `host_reboot`, `type="host_reboot"`},
		{`rule_put`, `rule_add`, `type="rule_add"`},
		{`"host": "h1"`, `"host": "h2"`, `event 2 (host_restart at_ms=10): host="h2"`},
		{`"host":"h1"`, `"host":"h2"`, `port red/p: host="h2"`},
		{`"rack":"r1"`, `"rack":"r2"`, `rack="r2"`},
		{`erased`, `lost`, `disk="lost"`},
		{`"peerings"`, `"format_version": 2, "peerings"`, `format_version=2`},
		{`"tcp"`, `"sctp"`, `protocol_shares: key="sctp"`},
		{`"end_ms": 900`, `"end_ms": 4`, `probe_flows[0]: end_ms=4`},
		{`53`, `65536`, `destination_port`},
	} {
		_, err := loadEdited(t, "", c.oldText, c.newText)
		assert.ErrorContains(t, err, c.expected)
	}
}

func FuzzDecodeEvents(f *testing.F) {
	f.Add([]byte(validFiles[eventsFile]))
	f.Fuzz(func(t *testing.T, data []byte) {
		w := Workload{Topology: Topology{Hosts: []Host{{Name: "h1", Rack: "r1"}}}, Traffic: Traffic{Duration: 1}}
		if w.decodeEvents(data) == nil && w.Validate() == nil {
			for _, event := range w.Events {
				require.NotEmpty(t, event.Type)
				require.GreaterOrEqual(t, event.At.Duration(), time.Duration(0))
			}
		}
	})
}
