package packet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const benchmarkSegmentSize = 1378

// newBenchmarkFrame returns a TSO frame of 46 segments with TCP timestamps.
func newBenchmarkFrame(b *testing.B) TSOFrame {
	const tcpHeaderSize = TCPHeaderSize + alignedTimestampSize
	frame := make([]byte, EthernetHeaderSize+IPv4HeaderSize+tcpHeaderSize+46*benchmarkSegmentSize)
	ip, tcp := frame[EthernetHeaderSize:][:IPv4HeaderSize], frame[EthernetHeaderSize+IPv4HeaderSize:]
	for index := range tcp {
		tcp[index] = byte(index * index >> 3)
	}
	byteOrder.PutUint16(frame[etherTypeOffset:], etherTypeIPv4)
	byteOrder.PutUint16(ip[ipFragmentOffset:], ipDontFragment)
	ip[0], ip[ipProtocolOffset] = 0x45, ProtocolTCP
	tcp[tcpHeaderLengthOffset], tcp[tcpFlagsOffset] = tcpHeaderSize/4<<4, FlagACK
	setIPv4Length(ip, len(tcp))
	var header Header
	require.NoError(b, header.Parse(frame))
	tso, isValid := NewTSOFrame(frame, &header, benchmarkSegmentSize)
	require.True(b, isValid)
	b.SetBytes(int64(len(frame)))
	return tso
}

func BenchmarkSegment(b *testing.B) {
	tso, buffer := newBenchmarkFrame(b), make([]byte, 2*benchmarkSegmentSize)
	for b.Loop() {
		tso.Segment(func(length int) []byte { return buffer[:length] })
	}
}

func BenchmarkCoalesce(b *testing.B) {
	var segments [][]byte
	tso := newBenchmarkFrame(b)
	tso.Segment(func(length int) []byte {
		segments = append(segments, make([]byte, length))
		return segments[len(segments)-1]
	})
	var coalescer Coalescer
	var header Header
	for b.Loop() {
		for index, segment := range segments {
			isAccepted := header.Parse(segment) == nil && (index == 0 && coalescer.Start(segment, &header) || coalescer.Append(segment, &header))
			if !isAccepted {
				b.Fatalf("segment %d was rejected", index)
			}
		}
	}
}
