package reconciler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"norvale.example/fabric/internal/wire/protocol"
)

// Only the publication allocates, unless the race detector makes sync.Pool discard a quarter of its values.
func TestDeltaAndAcknowledgmentReuseTheirMemory(t *testing.T) {
	b := newBurst(t)
	d := b.reconciler.shards[0]
	var buffer messageBuffer
	frame, err := (&protocol.SwitchMessage{Acknowledgment: &protocol.Acknowledgment{Version: 1}}).MarshalVT()
	require.NoError(t, err)
	deltaCount := 0
	runRound := func() {
		b.publishRules(1)
		for outgoing := d.takeNextDelta(time.Now()); outgoing != nil; outgoing = d.takeNextDelta(time.Now()) {
			if err := buffer.decodeFrame(frame); err != nil {
				t.Fatal(err)
			}
			s := outgoing.session
			buffer.message.Acknowledgment.Version = s.sentVersion
			if err := d.recordAcknowledgment(s, buffer.message.Acknowledgment, time.Now()); err != nil {
				t.Fatal(err)
			}
			outgoing.cut.ListUpdates()
			outgoing.release()
			deltaCount++
		}
	}
	const roundCount = 20
	allocationCount := testing.AllocsPerRun(roundCount, runRound)
	require.Equal(t, (roundCount+1)*len(d.attached), deltaCount)
	require.Less(t, int(allocationCount), len(d.attached))
}

func TestReusedBufferKeepsNothingOfTheLastMessage(t *testing.T) {
	var buffer messageBuffer
	for _, expected := range []*protocol.SwitchMessage{
		{Acknowledgment: &protocol.Acknowledgment{Version: 1, StoreError: "disk full"}},
		{Acknowledgment: &protocol.Acknowledgment{Version: 2}},
		{},
		{PendingWrite: &protocol.PendingWrite{ElapsedMilliseconds: 1}},
	} {
		frame, err := expected.MarshalVT()
		require.NoError(t, err)
		require.NoError(t, buffer.decodeFrame(frame))
		require.True(t, proto.Equal(expected, &buffer.message), "expected=%v actual=%v", expected, &buffer.message)
	}
}
