package synthetic

import (
	"net/netip"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"
)

func buildExamples() []Datagram {
	icmp := Packet{
		SourceMAC: [6]byte{2, 0, 0, 0, 0, 1}, DestinationMAC: [6]byte{2, 0, 0, 0, 0, 2},
		SourceIP: netip.MustParseAddr("10.0.0.2"), DestinationIP: netip.MustParseAddr("10.0.0.3"),
		Protocol: ICMP, SourcePort: 40000, Payload: []byte("odd"),
	}
	udp, tcp := icmp, icmp
	udp.Protocol, udp.DestinationPort = UDP, 9000
	tcp.Protocol, tcp.DestinationPort, tcp.TCPFlags = TCP, 9001, FlagSYN
	var examples []Datagram
	for _, packet := range []Packet{icmp, udp, tcp} {
		examples = append(examples, Datagram{PortID: 7, Packet: packet}, Datagram{PortID: 8, Version: 9, Packet: packet.BuildReply()})
	}
	return examples
}

func TestParseInvertsAppend(t *testing.T) {
	for _, expected := range buildExamples() {
		encoded := expected.Append(nil)
		actual, err := Parse(encoded)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		for length := range encoded {
			_, err := Parse(encoded[:length])
			require.ErrorIs(t, err, ErrMalformed)
		}
	}
}

func TestGopacketAcceptsFramesAndChecksums(t *testing.T) {
	for _, example := range buildExamples() {
		decoded := gopacket.NewPacket(example.Append(nil)[prefixSize:], layers.LayerTypeEthernet, gopacket.Default)
		require.Nil(t, decoded.ErrorLayer())
		require.Equal(t, example.Payload, decoded.ApplicationLayer().Payload())
		if transport, ok := decoded.TransportLayer().(interface {
			SetNetworkLayerForChecksum(gopacket.NetworkLayer) error
		}); ok {
			require.NoError(t, transport.SetNetworkLayerForChecksum(decoded.NetworkLayer()))
		}
		err, mismatches := decoded.VerifyChecksums()
		require.NoError(t, err)
		require.Empty(t, mismatches)
	}
}

func FuzzParse(f *testing.F) {
	for _, example := range buildExamples() {
		f.Add(example.Append(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, err := Parse(data)
		if err != nil {
			return
		}
		actual, err := Parse(expected.Append(nil))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}
