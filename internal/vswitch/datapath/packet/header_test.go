package packet

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
)

var testFlow = datapathtest.Flow{
	SourceMAC: [6]byte{2, 0, 0, 0, 0, 1}, DestinationMAC: [6]byte{2, 0, 0, 0, 0, 2},
	SourceIP: netip.MustParseAddr("10.0.0.2"), DestinationIP: netip.MustParseAddr("10.0.0.3"),
	ID: 0xfffe, Flags: layers.IPv4DontFragment,
}

func parseFrame(t require.TestingT, frame []byte) *Header {
	var header Header
	require.NoError(t, header.Parse(frame))
	return &header
}

func replaceBytes(frame []byte, offset int, values ...byte) []byte {
	frame = slices.Clone(frame)
	copy(frame[offset:], values)
	return frame
}

func TestParseRejectsInvalidFrames(t *testing.T) {
	const ip = EthernetHeaderSize
	valid := testFlow.BuildTCP(layers.TCP{}, make([]byte, 20))
	for name, test := range map[string]struct {
		frame    []byte
		expected error
	}{
		"short Ethernet header":     {valid[:13], ErrMalformed},
		"truncated packet":          {valid[:len(valid)-1], ErrMalformed},
		"IP version 5":              {replaceBytes(valid, ip, 0x55), ErrMalformed},
		"IP header length 16":       {replaceBytes(valid, ip, 0x44), ErrMalformed},
		"total length below header": {replaceBytes(valid, ip+ipLengthOffset, 0, 19), ErrMalformed},
		"partial TCP header":        {replaceBytes(valid, ip+ipLengthOffset, 0, 28), ErrMalformed},
		"fragment over TCP flags":   {replaceBytes(valid, ip+ipFragmentOffset, 0, 1), ErrMalformed},
		"fragment beyond 64 KiB":    {replaceBytes(valid, ip+ipFragmentOffset, 0x1f, 0xff), ErrMalformed},
		"ARP":                       {testFlow.BuildARPRequest(), ErrARP},
		"IPv6":                      {testFlow.BuildEmptyFrame(layers.EthernetTypeIPv6), ErrIPv6},
		"VLAN":                      {testFlow.BuildEmptyFrame(layers.EthernetTypeDot1Q), ErrVLAN},
		"LLDP":                      {testFlow.BuildEmptyFrame(layers.EthernetTypeLinkLayerDiscovery), ErrEtherType},
	} {
		require.Equal(t, test.expected, new(Header).Parse(test.frame), name)
	}
}

func TestParseQuoted(t *testing.T) {
	original := testFlow.BuildTCP(layers.TCP{SrcPort: 1000, DstPort: 80}, nil)
	quoted := original[EthernetHeaderSize:][:IPv4HeaderSize+quotedPayloadSize]
	frame := testFlow.BuildICMP(ICMPDestinationUnreachable, 0, quoted)
	actual, ok := parseFrame(t, frame).ParseQuoted(frame)
	require.True(t, ok)
	require.Equal(t, parseFrame(t, original).Tuple, actual.Tuple)

	frame = testFlow.BuildICMP(ICMPDestinationUnreachable, 0, quoted[:len(quoted)-1])
	_, ok = parseFrame(t, frame).ParseQuoted(frame)
	require.False(t, ok)
}

// FuzzParse checks that every field that Parse accepts equals what gopacket decodes.
func FuzzParse(f *testing.F) {
	udp := testFlow.BuildUDP(53, 1024, []byte("payload"))
	f.Add(udp)
	f.Add(replaceBytes(udp, EthernetHeaderSize+ipFragmentOffset, 0x20, 9))
	f.Add(testFlow.BuildTCP(layers.TCP{SrcPort: 1, DstPort: 2, SYN: true}, nil))
	f.Add(testFlow.BuildICMP(ICMPEchoRequest, 7, nil))
	f.Add(testFlow.BuildICMP(ICMPDestinationUnreachable, 0, udp[EthernetHeaderSize:]))
	f.Fuzz(func(t *testing.T, frame []byte) {
		var actual Header
		if actual.Parse(frame) != nil {
			return
		}
		if actual.IsICMPError() {
			actual.ParseQuoted(frame)
		}
		var ip layers.IPv4
		if ip.DecodeFromBytes(frame[EthernetHeaderSize:], gopacket.NilDecodeFeedback) != nil {
			require.Greater(t, actual.TransportOffset, EthernetHeaderSize+IPv4HeaderSize, "only gopacket validates IP options")
			return
		}
		require.Equal(t, Header{
			Transport: actual.Transport, FragmentID: ip.Id, FragmentOffset: int(ip.FragOffset) * 8,
			DontFragment: ip.Flags&layers.IPv4DontFragment != 0, MoreFragments: ip.Flags&layers.IPv4MoreFragments != 0,
			TransportOffset: EthernetHeaderSize + int(ip.IHL)*4, End: EthernetHeaderSize + int(ip.Length),
		}, actual)
		if expected, ok := decodeTuple(&ip); ok {
			require.Equal(t, expected, actual.Tuple)
		}
	})
}

func decodeTuple(ip *layers.IPv4) (Tuple, bool) {
	tuple := Tuple{SourceIP: MapIPv4([4]byte(ip.SrcIP)), DestinationIP: MapIPv4([4]byte(ip.DstIP)), Protocol: uint8(ip.Protocol)}
	var err error
	switch {
	case ip.FragOffset > 0:
	case ip.Protocol == layers.IPProtocolTCP:
		var tcp layers.TCP
		err = tcp.DecodeFromBytes(ip.Payload, gopacket.NilDecodeFeedback)
		tuple.SourcePort, tuple.DestinationPort = uint16(tcp.SrcPort), uint16(tcp.DstPort)
	case ip.Protocol == layers.IPProtocolUDP:
		var udp layers.UDP
		err = udp.DecodeFromBytes(ip.Payload, gopacket.NilDecodeFeedback)
		tuple.SourcePort, tuple.DestinationPort = uint16(udp.SrcPort), uint16(udp.DstPort)
	case ip.Protocol == layers.IPProtocolSCTP || ip.Protocol == layers.IPProtocolUDPLite || ip.Protocol == 33:
		tuple.SourcePort, tuple.DestinationPort = byteOrder.Uint16(ip.Payload), byteOrder.Uint16(ip.Payload[2:])
	case ip.Protocol == layers.IPProtocolICMPv4:
		var icmp layers.ICMPv4
		err = icmp.DecodeFromBytes(ip.Payload, gopacket.NilDecodeFeedback)
		tuple.ICMPType, tuple.ICMPCode = icmp.TypeCode.Type(), icmp.TypeCode.Code()
		if icmpType := icmp.TypeCode.Type(); icmpType == layers.ICMPv4TypeEchoRequest || icmpType == layers.ICMPv4TypeEchoReply {
			tuple.SourcePort, tuple.DestinationPort = icmp.Id, icmp.Id
		}
	}
	return tuple, err == nil
}

func FuzzSumWords(f *testing.F) {
	f.Add([]byte{1, 2, 3}, uint16(0))
	f.Add(slices.Repeat([]byte{0xff}, 1501), uint16(0xffff))
	f.Add(slices.Repeat([]byte{0xfe, 0x01, 0x80}, 500), uint16(7))
	f.Fuzz(func(t *testing.T, data []byte, initial uint16) {
		data = data[:min(len(data), maxIPLength)]
		require.Equal(t, gopacket.FoldChecksum(gopacket.ComputeChecksum(data, uint32(initial))), ^sumWords(data, initial))
	})
}

func BenchmarkSumWords(b *testing.B) {
	data := make([]byte, 1410)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		sumWords(data, 0)
	}
}
