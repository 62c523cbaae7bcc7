package packet

import (
	"net"
	"slices"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
)

// FuzzParseAdvertisement compares the fields with what gopacket decodes. It knows only version 2, whose layout version 3 shares.
func FuzzParseAdvertisement(f *testing.F) {
	for _, version := range []byte{0x21, 0x31, 0x41, 0x22} {
		f.Add([]byte{version, 51, 100, 2, 0, 1, 0, 0, 10, 0, 0, 100, 10, 0, 0, 101})
		f.Add([]byte{version, 51, 0, 3, 0, 1, 0, 0, 10, 0, 0, 100})
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		frame := testFlow.BuildIPv4(layers.IPProtocolVRRP, gopacket.Payload(message[:min(len(message), 1400)]), nil)
		var header Header
		require.NoError(t, header.Parse(frame))
		actual, isValid := header.ParseAdvertisement(frame)
		isComplete := len(message) >= 8 && len(message) >= 8+4*int(message[3])
		require.Equal(t, isComplete && (message[0] == 0x21 || message[0] == 0x31), isValid)
		if expected := datapathtest.GetLayer[*layers.VRRPv2](frame); isValid && expected != nil {
			require.Equal(t, expected.Priority, actual.Priority)
			require.True(t, slices.EqualFunc(expected.IPAddress, slices.Collect(actual.Addresses), func(a net.IP, b [4]byte) bool { return a.Equal(b[:]) }))
		}
	})
}

func FuzzParseARP(f *testing.F) {
	f.Add(testFlow.BuildARPRequest()[EthernetHeaderSize:])
	f.Add(ARP{IsReply: true, SenderIP: [4]byte{1, 2, 3, 4}}.AppendFrame(nil, [6]byte{2})[EthernetHeaderSize:])
	f.Fuzz(func(t *testing.T, message []byte) {
		frame := slices.Concat(testFlow.BuildARPRequest()[:EthernetHeaderSize], message)
		if actual, isValid := ParseARP(frame); isValid {
			expected := datapathtest.GetLayer[*layers.ARP](frame)
			require.Equal(t, ARP{
				expected.Operation == layers.ARPReply, [6]byte(expected.SourceHwAddress), [4]byte(expected.SourceProtAddress), [4]byte(expected.DstProtAddress),
			}, actual)
			require.Equal(t, message[:arpSize], actual.AppendFrame(nil, [6]byte(expected.DstHwAddress))[EthernetHeaderSize:])
		}
	})
}
