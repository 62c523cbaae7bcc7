package packet_test

import (
	"bytes"
	"testing"

	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

func TestSplitKeepsEverySegment(t *testing.T) {
	flow := datapathtest.NewFlow(datapathtest.NewPort(1, "10.0.0.2"), datapathtest.NewPort(2, "10.0.0.3"))
	testutil.CheckProperty(t, func(t *rapid.T) {
		segmentSize, maxSegmentCount := rapid.IntRange(8, 1400).Draw(t, "segmentSize"), rapid.IntRange(1, 128).Draw(t, "maxSegmentCount")
		listSegments := func(frame []byte) (tso packet.TSOFrame, segments [][]byte) {
			var header packet.Header
			require.NoError(t, header.Parse(frame))
			tso, isValid := packet.NewTSOFrame(frame, &header, segmentSize)
			require.True(t, isValid)
			tso.Segment(func(length int) []byte {
				segments = append(segments, make([]byte, length))
				return segments[len(segments)-1]
			})
			require.Len(t, segments, tso.GetSegmentCount())
			require.Len(t, bytes.Join(segments, nil), tso.GetSegmentedSize())
			return tso, segments
		}
		payload := bytes.Repeat([]byte("payload"), rapid.IntRange(1, 9000).Draw(t, "repeatCount"))
		frame := flow.BuildTCP(layers.TCP{Seq: 1<<32 - 100, ACK: true, CWR: true, PSH: true, FIN: true}, payload)
		tso, expected := listSegments(frame)
		var actual [][]byte
		tso.Split(maxSegmentCount, make([]byte, len(frame)), func(part []byte) {
			_, segments := listSegments(part)
			require.LessOrEqual(t, len(segments), maxSegmentCount)
			actual = append(actual, segments...)
		})
		require.Equal(t, expected, actual)
	})
}
