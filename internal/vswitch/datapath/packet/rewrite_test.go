package packet

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
)

var remoteIP = netip.MustParseAddr("198.51.100.7")

// buildTranslatable returns a frame between remoteIP and local, which is the given end.
func buildTranslatable(protocol uint8, end End, local netip.AddrPort, payload []byte) []byte {
	flow, sourcePort, destinationPort := datapathtest.Flow{SourceIP: local.Addr(), DestinationIP: remoteIP}, local.Port(), uint16(443)
	if end == DestinationEnd {
		flow.SourceIP, flow.DestinationIP, sourcePort, destinationPort = remoteIP, local.Addr(), destinationPort, sourcePort
	}
	switch protocol {
	case ProtocolTCP:
		return flow.BuildTCP(layers.TCP{SrcPort: layers.TCPPort(sourcePort), DstPort: layers.TCPPort(destinationPort), ACK: true}, payload)
	case ProtocolUDP:
		return flow.BuildUDP(layers.UDPPort(sourcePort), layers.UDPPort(destinationPort), payload)
	default:
		return flow.BuildICMP(ICMPEchoRequest, local.Port(), payload)
	}
}

// buildError returns the ICMP error for a frame of the opposite direction, with quotedSize bytes of its IP packet.
func buildError(protocol uint8, end End, local netip.AddrPort, quotedSize int) []byte {
	flow := datapathtest.Flow{SourceIP: local.Addr(), DestinationIP: remoteIP}
	if end == DestinationEnd {
		flow.SourceIP, flow.DestinationIP = netip.MustParseAddr("192.0.2.9"), local.Addr()
	}
	quoted := buildTranslatable(protocol, SourceEnd+DestinationEnd-end, local, generatePayload(40))[EthernetHeaderSize:]
	return flow.BuildICMP(ICMPDestinationUnreachable, 0, quoted[:quotedSize])
}

func drawAddressAndPort(t *rapid.T) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(rapid.SliceOfN(rapid.Byte(), 4, 4).Draw(t, "address"))), rapid.Uint16().Draw(t, "port"))
}

func TestRewriteEqualsAFrameBuiltWithTheNewEnd(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		protocol := rapid.SampledFrom([]uint8{ProtocolTCP, ProtocolUDP, ProtocolICMP}).Draw(t, "protocol")
		end := rapid.SampledFrom([]End{SourceEnd, DestinationEnd}).Draw(t, "end")
		before, after, payload := drawAddressAndPort(t), drawAddressAndPort(t), rapid.SliceOf(rapid.Byte()).Draw(t, "payload")
		rewrite := Rewrite{End: end, Address: after.Addr().As4(), Port: after.Port(), HasPort: rapid.Bool().Draw(t, "hasPort")}
		if !rewrite.HasPort {
			after = netip.AddrPortFrom(after.Addr(), before.Port())
		}
		actual, expected := buildTranslatable(protocol, end, before, payload), buildTranslatable(protocol, end, after, payload)
		if rapid.Bool().Draw(t, "isError") {
			quotedSize := rapid.IntRange(IPv4HeaderSize+quotedPayloadSize, 60).Filter(func(size int) bool {
				return size != IPv4HeaderSize+tcpChecksumOffset+1 // Half a checksum is not updated.
			}).Draw(t, "quotedSize")
			actual, expected = buildError(protocol, end, before, quotedSize), buildError(protocol, end, after, quotedSize)
		}
		rewrite.Apply(actual, parseFrame(t, actual))
		require.Equal(t, expected, actual)
	})
}

func TestRewriteOfFragmentsEqualsThatOfTheDatagram(t *testing.T) {
	before, after := netip.MustParseAddrPort("10.0.0.2:5000"), netip.MustParseAddrPort("203.0.113.5:1030")
	var actual, expected frameList
	for list, local := range map[*frameList]netip.AddrPort{&actual: before, &expected: after} {
		frame := buildTranslatable(ProtocolUDP, SourceEnd, local, generatePayload(1000))
		Fragment(frame, parseFrame(t, frame), 300, list.reserve)
	}
	for _, fragment := range actual {
		(&Rewrite{End: SourceEnd, Address: after.Addr().As4(), HasPort: true, Port: after.Port()}).Apply(fragment, parseFrame(t, fragment))
	}
	require.Equal(t, expected, actual)
}

func TestRewriteKeepsAnAbsentUDPChecksum(t *testing.T) {
	frame := buildTranslatable(ProtocolUDP, SourceEnd, netip.MustParseAddrPort("10.0.0.2:5000"), nil)
	checksum := frame[EthernetHeaderSize+IPv4HeaderSize+udpChecksumOffset:][:2]
	clear(checksum)
	(&Rewrite{End: SourceEnd, Address: [4]byte{203, 0, 113, 5}}).Apply(frame, parseFrame(t, frame))
	require.Equal(t, []byte{0, 0}, checksum)
}

func TestRewriteClampsTheMaximumSegmentSize(t *testing.T) {
	flow := datapathtest.Flow{SourceIP: netip.MustParseAddr("10.0.0.2"), DestinationIP: remoteIP}
	buildSYN := func(paddingCount int, size uint16) []byte {
		options := slices.Repeat([]layers.TCPOption{{OptionType: layers.TCPOptionKindNop}}, paddingCount)
		options = append(options, layers.TCPOption{OptionType: layers.TCPOptionKindMSS, OptionData: byteOrder.AppendUint16(nil, size)})
		return flow.BuildTCP(layers.TCP{SYN: true, Options: options}, nil)
	}
	for paddingCount := range 2 {
		for announced, expected := range map[uint16]uint16{1460: 1390, 1200: 1200} {
			actual := buildSYN(paddingCount, announced)
			(&Rewrite{End: SourceEnd, Address: flow.SourceIP.As4(), MTU: 1430}).Apply(actual, parseFrame(t, actual))
			require.Equal(t, buildSYN(paddingCount, expected), actual)
		}
	}
}

// FuzzRewrite checks that any frame stays parsable, and keeps its lengths and the validity of its checksums.
func FuzzRewrite(f *testing.F) {
	local := netip.MustParseAddrPort("10.0.0.2:5000")
	for _, protocol := range []uint8{ProtocolTCP, ProtocolUDP, ProtocolICMP} {
		f.Add(buildTranslatable(protocol, SourceEnd, local, []byte("data")), true, true)
		f.Add(buildError(protocol, DestinationEnd, local, 48), false, true)
	}
	f.Fuzz(func(t *testing.T, original []byte, isSource, hasPort bool) {
		var header Header
		if header.Parse(original) != nil {
			return
		}
		frame, rewrite := slices.Clone(original), Rewrite{End: DestinationEnd, Address: [4]byte{203, 0, 113, 5}, HasPort: hasPort, Port: 1030, MTU: 576}
		if isSource {
			rewrite.End = SourceEnd
		}
		rewrite.Apply(frame, &header)
		actual := parseFrame(t, frame)
		require.Equal(t, [...]int{header.TransportOffset, header.End}, [...]int{actual.TransportOffset, actual.End})
		require.Equal(t, original[header.End:], frame[header.End:])
		sumHeader := func(frame []byte) uint16 { return sumWords(frame[EthernetHeaderSize:header.TransportOffset], 0) }
		require.Equal(t, sumHeader(original), sumHeader(frame))
		if !header.IsFragment() && header.Protocol != ProtocolUDP && NewDatagramSum(original, &header).IsValid() {
			require.True(t, NewDatagramSum(frame, actual).IsValid())
		}
	})
}
