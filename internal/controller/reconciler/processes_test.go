package reconciler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/protocol"
)

func TestOnlyOverlappingProcessesAreDuplicates(t *testing.T) {
	type reply struct {
		processID                uint64
		requestTime, arrivalTime int64
	}
	for name, test := range map[string]struct {
		replies  []reply
		expected bool
	}{
		"restart":                           {[]reply{{1, 0, 1}, {1, 2, 3}, {2, 4, 5}, {2, 6, 7}, {3, 8, 9}}, false},
		"delayed reply of the predecessor":  {[]reply{{1, 0, 1}, {2, 3, 4}, {1, 2, 5}, {2, 6, 7}}, false},
		"predecessor's first reply is late": {[]reply{{2, 3, 4}, {1, 0, 5}, {2, 6, 7}}, false},
		"upgrade and downgrade":             {[]reply{{0, 0, 1}, {1, 2, 3}, {0, 4, 5}}, false},
		"clone":                             {[]reply{{1, 0, 1}, {2, 2, 3}, {1, 4, 5}}, true},
		"two clones":                        {[]reply{{1, 0, 1}, {2, 2, 3}, {3, 4, 5}, {1, 6, 7}}, true},
	} {
		var history processHistory
		actual := false
		for _, r := range test.replies {
			actual = history.addReply(r.processID, time.Unix(r.requestTime, 0), time.Unix(r.arrivalTime, 0)) || actual
		}
		require.Equal(t, test.expected, actual, name)
	}
}

func TestProbeSkipsTheMachineAtAnotherAddress(t *testing.T) {
	testutil.Simulate(t, testProbeSkipsTheMachineAtAnotherAddress)
}

func testProbeSkipsTheMachineAtAnotherAddress(t *testing.T) {
	f := newFixture(t)
	f.startSwitch(1)
	request := &protocol.DiagnosticRequest{Kind: protocol.DiagnosticKind_DIAGNOSTIC_KIND_PROCESS, TunnelAddress: "127.0.0.2:6081"}
	_, err := f.reconciler.QuerySwitch(t.Context(), 1, request)
	require.Equal(t, ErrNotConnected, err)
}
