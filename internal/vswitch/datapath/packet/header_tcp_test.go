package packet

import (
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"
)

// FuzzParseTCP compares every field with what gopacket decodes.
func FuzzParseTCP(f *testing.F) {
	for _, options := range [][]layers.TCPOption{
		nil,
		{
			{OptionType: tcpOptionWindowScale, OptionData: []byte{15}},
			{OptionType: tcpOptionNoOperation},
			{OptionType: tcpOptionSACKPermitted},
		},
		{{OptionType: tcpOptionSACK, OptionData: []byte{0, 0, 0, 8, 0, 0, 0, 9, 0, 0, 0, 5, 0, 0, 0, 6}}},
	} {
		f.Add(testFlow.BuildTCP(layers.TCP{Seq: 1, Ack: 2, Window: 3, SYN: true, Options: options}, []byte("payload")))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		var header Header
		if header.Parse(frame) != nil || header.Protocol != ProtocolTCP || header.FragmentOffset > 0 {
			return
		}
		var actual TCPSegment
		header.ParseTCP(frame, &actual)
		actualOptions, actualSACKEnd := actual.GetSYNOptions(), actual.GetSACKEnd()
		var tcp layers.TCP
		if tcp.DecodeFromBytes(frame[header.TransportOffset:header.End], gopacket.NilDecodeFeedback) != nil {
			return
		}
		require.Equal(t, []uint32{tcp.Seq, tcp.Ack, uint32(tcp.Window), uint32(len(tcp.Payload))},
			[]uint32{actual.Sequence, actual.Acknowledgment, uint32(actual.Window), actual.PayloadLength})
		expectedOptions, expectedSACKEnd := decodeOptions(&tcp)
		require.Equal(t, expectedOptions, actualOptions)
		require.Equal(t, expectedSACKEnd, actualSACKEnd)
	})
}

func decodeOptions(tcp *layers.TCP) (options SYNOptions, sackEnd uint32) {
	var blocks []byte
	for _, option := range tcp.Options {
		switch kind, data := option.OptionType, option.OptionData; {
		case kind == layers.TCPOptionKindWindowScale && len(data) == 1:
			options.WindowScale, options.HasWindowScale = min(data[0], 14), true
		case kind == layers.TCPOptionKindSACKPermitted && len(data) == 0:
			options.IsSACKPermitted = true
		case kind == layers.TCPOptionKindSACK && len(data)%8 == 0 && len(blocks) == 0:
			blocks = data
		}
	}
	for sackEnd = tcp.Ack; len(blocks) > 0; blocks = blocks[8:] {
		if edge := byteOrder.Uint32(blocks[4:]); sackEnd-edge >= 1<<31 {
			sackEnd = edge
		}
	}
	return options, sackEnd
}
