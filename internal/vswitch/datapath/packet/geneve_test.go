package packet

import (
	"slices"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"
)

var (
	portIDOption      = []byte{0xff, 0, 0x81, 4, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 2}
	nonCriticalOption = []byte{0x01, 0x02, 0x7f, 1, 9, 9, 9, 9}
)

func buildGeneve(options ...[]byte) []byte {
	joined := slices.Concat(options...)
	return slices.Concat([]byte{byte(len(joined) / 4), 0x40, 0x65, 0x58, 0, 0, 0, 0}, joined, []byte("the payload of the tunnel packet"))
}

func listValidGeneve() map[string][]byte {
	plain := buildGeneve(portIDOption)
	return map[string][]byte{
		"plain":                       plain,
		"reserved flags":              replaceBytes(plain, 1, 0x7f),
		"reserved byte":               replaceBytes(plain, 7, 0xfc),
		"reserved bits of the option": replaceBytes(plain, 11, 0xe4),
		"unknown option first":        buildGeneve(nonCriticalOption, portIDOption),
		"unknown options last":        buildGeneve(portIDOption, nonCriticalOption, []byte{0xff, 0, 0x01, 0}),
	}
}

func TestGeneveIgnoresReservedBitsAndNonCriticalOptions(t *testing.T) {
	for name, datagram := range listValidGeneve() {
		header, payload, err := ParseTunnelHeader(datagram)
		require.NoError(t, err, name)
		require.Equal(t, TunnelHeader{SourcePortID: 1, DestinationPortID: 2}, header, name)
		require.Equal(t, "the payload of the tunnel packet", string(payload), name)
	}
}

func TestGeneveRejectsWhatItCannotInterpret(t *testing.T) {
	plain := buildGeneve(portIDOption)
	for name, datagram := range map[string][]byte{
		"version 1":                replaceBytes(plain, 0, 0x45),
		"IPv4 payload":             replaceBytes(plain, 2, 0x08, 0),
		"options beyond the end":   replaceBytes(plain, 0, 0x3f),
		"option beyond the header": replaceBytes(plain, 0, 4),
		"no port ids":              buildGeneve(nonCriticalOption),
		"short port ids":           buildGeneve([]byte{0xff, 0, 0x81, 1, 0, 0, 0, 1}),
		"repeated port ids":        buildGeneve(portIDOption, portIDOption),
		"unknown critical option":  buildGeneve(portIDOption, []byte{0x01, 0x02, 0x80, 0}),
	} {
		_, _, err := ParseTunnelHeader(datagram)
		require.ErrorIs(t, err, ErrMalformed, name)
	}
}

func FuzzParseTunnelHeader(f *testing.F) {
	for _, datagram := range listValidGeneve() {
		f.Add(datagram)
	}
	f.Fuzz(func(t *testing.T, datagram []byte) {
		actual, payload, err := ParseTunnelHeader(datagram)
		if err != nil {
			return
		}
		var geneve layers.Geneve
		require.NoError(t, geneve.DecodeFromBytes(datagram, gopacket.NilDecodeFeedback))
		require.Equal(t, layers.EthernetTypeTransparentEthernetBridging, geneve.Protocol)
		critical := slices.DeleteFunc(geneve.Options, func(option *layers.GeneveOption) bool { return option.Type < 0x80 })
		require.Len(t, critical, 1)
		ids := critical[0].Data
		require.Equal(t, TunnelHeader{
			SourcePortID: byteOrder.Uint64(ids), DestinationPortID: byteOrder.Uint64(ids[8:]),
			IsControl: geneve.OAMPacket, ClusterTag: geneve.VNI, Direction: Direction(datagram[7] & 3),
		}, actual)
		require.Equal(t, geneve.Payload, payload)
	})
}

func TestProbeFormat(t *testing.T) {
	probe := Probe{Length: 1500, ID: 0x0102030405060708, ReplyPort: GenevePort}
	require.Len(t, probe.Encode(), 1472)
	probe.IsReply = true
	header, message, err := ParseTunnelHeader(probe.Encode())
	require.NoError(t, err)
	require.True(t, header.IsProbe())
	require.Equal(t, []byte{1, 1, 0x05, 0xdc, 1, 2, 3, 4, 5, 6, 7, 8, 0x17, 0xc1}, message)
}

func FuzzParseProbe(f *testing.F) {
	f.Add(Probe{Length: 100, ID: 7, ReplyPort: GenevePort}.Encode()[TunnelHeaderSize:])
	status := &ProbeStatus{IsServingGateway: true, ClusterTag: 9, Interval: time.Second, Items: []ProbeItem{{ItemKey{1, 2}, 3}}}
	f.Add(Probe{IsReply: true, Length: MinProbeLength, ID: 7, Status: status}.Encode()[TunnelHeaderSize:])
	f.Fuzz(func(t *testing.T, message []byte) {
		if probe, ok := ParseProbe(message); ok {
			reparsed, _ := ParseProbe(probe.Encode()[TunnelHeaderSize:])
			require.Equal(t, probe, reparsed)
			reply := probe
			reply.IsReply = true
			require.LessOrEqual(t, len(reply.Encode()), TunnelHeaderSize+len(message))
			require.Equal(t, message[:probeSize], probe.Encode()[TunnelHeaderSize:][:probeSize])
		}
	})
}
