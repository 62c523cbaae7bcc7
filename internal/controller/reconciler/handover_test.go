package reconciler

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/protocol/protocoltest"
)

func TestHandoverRefusesNewStreamsAndClosesTheOthersInBatches(t *testing.T) {
	testutil.Simulate(t, testHandoverRefusesNewStreamsAndClosesTheOthersInBatches)
}

func testHandoverRefusesNewStreamsAndClosesTheOthersInBatches(t *testing.T) {
	f := newFixture(t)
	var switches []*protocoltest.Switch
	for hostID := range uint64(handoverBatchSize + 1) {
		switches = append(switches, f.startSwitch(1+hostID))
	}
	f.reconciler.HandOverSwitches(t.Context())
	switches[0].Synchronize(f.putRules(1, 1, 1)) // The only replica keeps its switches.
	refused, err := testutil.GetDialFunc(t)(t.Context(), "tcp", f.address)
	require.NoError(t, err)
	defer refused.Close()
	_, err = refused.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)

	require.True(t, f.reconciler.closeHandoverBatch())
	require.False(t, f.reconciler.closeHandoverBatch())
	for _, s := range switches {
		require.Equal(t, errStopping.Error(), s.ReceiveDisconnect().Reason)
	}
}
