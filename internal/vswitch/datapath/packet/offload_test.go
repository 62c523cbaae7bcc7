package packet

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/gopacket/gopacket/ip4defrag"
	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
)

type frameList [][]byte

func (l *frameList) reserve(length int) []byte {
	*l = append(*l, make([]byte, length))
	return (*l)[len(*l)-1]
}

func generatePayload(length int) []byte {
	payload := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
	return payload
}

// buildSegments returns unpadded frames. The sequence number wraps around.
func buildSegments(payload []byte, segmentSize int) (segments frameList) {
	flow, sequence := testFlow, uint32(0xffffff00)
	for start := 0; start < len(payload); start += segmentSize {
		end := min(start+segmentSize, len(payload))
		header := layers.TCP{SrcPort: 1000, DstPort: 80, Seq: sequence + uint32(start), Ack: 5, Window: 100, ACK: true, PSH: end == len(payload)}
		segments = append(segments, flow.BuildTCP(header, payload[start:end])[:EthernetHeaderSize+IPv4HeaderSize+TCPHeaderSize+end-start])
		flow.ID++
	}
	return segments
}

func TestSegmentAndCoalesceAreInverse(t *testing.T) {
	testutil.CheckProperty(t, func(t *rapid.T) {
		segmentSize := rapid.IntRange(minSegmentSize, 1460).Draw(t, "segmentSize")
		payload := generatePayload(rapid.IntRange(segmentSize+1, min(65000, maxCoalescedSegmentCount*segmentSize)).Draw(t, "length"))
		segments := buildSegments(payload, segmentSize)
		var coalescer Coalescer
		require.True(t, coalescer.Start(segments[0], parseFrame(t, segments[0])))
		for _, segment := range segments[1:] {
			require.True(t, coalescer.Append(segment, parseFrame(t, segment)))
		}
		frame, actualSize, ok := StripVirtioHeader(slices.Concat(coalescer.Finish()...))
		require.True(t, ok)
		tso, ok := NewTSOFrame(frame, parseFrame(t, frame), actualSize)
		require.True(t, ok)
		var actual frameList
		tso.Segment(actual.reserve)
		require.Equal(t, buildSegments(payload, segmentSize), actual)
	})
}

func TestCoalescerRejectsAnyCorruptedByte(t *testing.T) {
	for index := range 2 {
		for offset := range buildSegments(generatePayload(200), 100)[index] {
			segments := buildSegments(generatePayload(200), 100)
			segments[index][offset] ^= 1
			var first, second Header
			var coalescer Coalescer
			isJoined := first.Parse(segments[0]) == nil && second.Parse(segments[1]) == nil &&
				coalescer.Start(segments[0], &first) && coalescer.Append(segments[1], &second)
			require.False(t, isJoined, "segment %d, offset %d", index, offset)
		}
	}
}

func TestCoalescerRejectsOtherSegments(t *testing.T) {
	first := testFlow.BuildTCP(layers.TCP{ACK: true}, make([]byte, 100))
	var coalescer Coalescer
	require.True(t, coalescer.Start(slices.Clone(first), parseFrame(t, first)))
	for name, header := range map[string]layers.TCP{
		"sequence gap":         {ACK: true, Seq: 101},
		"other port":           {ACK: true, Seq: 100, DstPort: 1},
		"other acknowledgment": {ACK: true, Seq: 100, Ack: 1},
		"other window":         {ACK: true, Seq: 100, Window: 1},
		"FIN":                  {ACK: true, Seq: 100, FIN: true},
	} {
		next := testFlow.BuildTCP(header, make([]byte, 100))
		require.False(t, coalescer.Append(next, parseFrame(t, next)), name)
	}
	require.Equal(t, [][]byte{make([]byte, VirtioHeaderSize), first}, coalescer.Finish())
}

func TestFragmentsReassemble(t *testing.T) {
	flow := testFlow
	flow.Flags = 0
	frame := flow.BuildUDP(1, 2, generatePayload(5001))
	var fragments frameList
	Fragment(frame, parseFrame(t, frame), 1430, fragments.reserve)
	require.Len(t, fragments, 4)

	defragmenter := ip4defrag.NewIPv4Defragmenter()
	var actual *layers.IPv4
	for _, fragment := range fragments {
		ip := datapathtest.GetLayer[*layers.IPv4](fragment)
		require.LessOrEqual(t, int(ip.Length), 1430)
		err, checksum := ip.VerifyChecksum()
		require.NoError(t, err)
		require.True(t, checksum.Valid)
		actual, err = defragmenter.DefragIPv4(ip)
		require.NoError(t, err)
	}
	require.Equal(t, frame[EthernetHeaderSize+IPv4HeaderSize:], actual.Payload)
}

func TestStripVirtioHeaderCompletesChecksum(t *testing.T) {
	const transportOffset = EthernetHeaderSize + IPv4HeaderSize
	expected := testFlow.BuildUDP(1, 2, generatePayload(101))
	data := slices.Concat([]byte{virtioNeedsChecksum, VirtioHeaderSize - 1: 0}, expected)
	binary.NativeEndian.PutUint16(data[6:], transportOffset)
	binary.NativeEndian.PutUint16(data[8:], udpChecksumOffset)
	byteOrder.PutUint16(data[VirtioHeaderSize+transportOffset+udpChecksumOffset:], sumPseudoHeader(expected[EthernetHeaderSize:], 109))
	actual, segmentSize, ok := StripVirtioHeader(data)
	require.True(t, ok)
	require.Zero(t, segmentSize)
	require.Equal(t, expected, actual)

	binary.NativeEndian.PutUint16(data[8:], 108)
	_, _, ok = StripVirtioHeader(data)
	require.False(t, ok)
}

// FuzzOffload checks that segmentation and fragmentation keep the fields that policy has checked.
func FuzzOffload(f *testing.F) {
	var virtioHeader [VirtioHeaderSize]byte
	f.Add(slices.Concat(virtioHeader[:], testFlow.BuildUDP(1, 2, generatePayload(300))))
	encodeTSOHeader(&virtioHeader, 34, 54, 100)
	f.Add(slices.Concat(virtioHeader[:], buildSegments(generatePayload(300), 300)[0]))
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, segmentSize, ok := StripVirtioHeader(data)
		var header Header
		if !ok || header.Parse(frame) != nil {
			return
		}
		var outputs frameList
		if segmentSize == 0 {
			Fragment(frame, &header, 128, outputs.reserve)
		} else if tso, ok := NewTSOFrame(frame, &header, segmentSize); ok {
			tso.Segment(outputs.reserve)
		}
		var coalescer Coalescer
		isStarted := false
		for _, output := range outputs {
			actual := parseFrame(t, output)
			if actual.FragmentOffset == 0 {
				require.Equal(t, header.Tuple, actual.Tuple)
			}
			isStarted = isStarted && coalescer.Append(output, actual) || coalescer.Start(output, actual)
		}
	})
}
