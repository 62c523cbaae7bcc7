package reconciler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/protocol"
)

func TestOnlyARepeatedSequenceNumberProvesAMemoryClone(t *testing.T) {
	previous := processResponse{processID: 1, sequenceNumber: 5, arrivalTime: time.Unix(10, 0)}
	for name, test := range map[string]struct {
		processID, sequenceNumber uint64
		requestTime               int64
		expected                  bool
	}{
		"next response":     {1, 6, 11, false},
		"delayed response":  {1, 4, 9, false},
		"restart":           {2, 1, 11, false},
		"no counter":        {1, 0, 11, false},
		"clone":             {1, 5, 11, true},
		"clone that lagged": {1, 2, 11, true},
	} {
		state, response := memoryCloneState{lastResponse: previous}, processResponse{test.processID, test.sequenceNumber, time.Unix(12, 0)}
		require.Equal(t, test.expected, state.addResponse(response, time.Unix(test.requestTime, 0)), name)
	}
}

// The fixture fails the test on any machine fault.
func TestProcessThatReplacesItsOwnStreamIsNoMemoryClone(t *testing.T) {
	testutil.Simulate(t, testProcessThatReplacesItsOwnStreamIsNoMemoryClone)
}

func testProcessThatReplacesItsOwnStreamIsNoMemoryClone(t *testing.T) {
	f := newFixture(t)
	s := f.newSwitch(1)
	s.ProcessID = 1
	s.Connect(f.address)
	s.Synchronize(1)
	testutil.WaitUntil(t, "the third response is recorded", func() bool {
		s.Connect(f.address)
		s.ReceiveUntil(func(message *protocol.ReplicaMessage) bool { return message.DiagnosticRequest != nil })
		d := f.reconciler.getShard(1)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		return d.processes[1].lastResponse.sequenceNumber >= 3
	})
}
