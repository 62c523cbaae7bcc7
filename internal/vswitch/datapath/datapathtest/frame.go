// Package datapathtest builds frames and tables for the tests of the packet path.
// Frames are built by gopacket, independently of package packet.
package datapathtest

import (
	"net/netip"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"norvale.example/fabric/internal/wire/flowtable"
)

// A Flow has the addresses of the frames that its methods build.
type Flow struct {
	SourceMAC, DestinationMAC flowtable.MAC
	SourceIP, DestinationIP   netip.Addr
	ID                        uint16
	Flags                     layers.IPv4Flag
}

// NewFlow returns the flow between the primary addresses of two ports. Its destination MAC is zero.
func NewFlow(source, destination flowtable.Port) Flow {
	return Flow{SourceMAC: source.MAC, SourceIP: source.Addresses[0], DestinationIP: destination.Addresses[0]}
}

// BuildUDP returns a UDP frame.
func (f Flow) BuildUDP(sourcePort, destinationPort layers.UDPPort, payload []byte) []byte {
	return f.BuildIPv4(layers.IPProtocolUDP, &layers.UDP{SrcPort: sourcePort, DstPort: destinationPort}, payload)
}

// BuildTCP returns a TCP frame.
func (f Flow) BuildTCP(header layers.TCP, payload []byte) []byte {
	return f.BuildIPv4(layers.IPProtocolTCP, &header, payload)
}

// BuildICMP returns an ICMP frame with code 0.
func (f Flow) BuildICMP(icmpType uint8, identifier uint16, payload []byte) []byte {
	return f.BuildIPv4(layers.IPProtocolICMPv4, &layers.ICMPv4{TypeCode: layers.CreateICMPv4TypeCode(icmpType, 0), Id: identifier}, payload)
}

// BuildIPv4 returns a frame of any IP protocol.
func (f Flow) BuildIPv4(protocol layers.IPProtocol, transport gopacket.SerializableLayer, payload []byte) []byte {
	ip := &layers.IPv4{
		Version: 4, TTL: 64, Id: f.ID, Flags: f.Flags, Protocol: protocol, SrcIP: f.SourceIP.AsSlice(), DstIP: f.DestinationIP.AsSlice(),
	}
	if checksummed, ok := transport.(interface {
		SetNetworkLayerForChecksum(gopacket.NetworkLayer) error
	}); ok {
		panicOnError(checksummed.SetNetworkLayerForChecksum(ip))
	}
	return f.serialize(layers.EthernetTypeIPv4, ip, transport, gopacket.Payload(payload))
}

// BuildARPRequest returns the request for DestinationIP.
func (f Flow) BuildARPRequest() []byte {
	return f.serialize(layers.EthernetTypeARP, &layers.ARP{
		AddrType: layers.LinkTypeEthernet, Protocol: layers.EthernetTypeIPv4, Operation: layers.ARPRequest,
		SourceHwAddress: f.SourceMAC[:], SourceProtAddress: f.SourceIP.AsSlice(),
		DstHwAddress: make([]byte, 6), DstProtAddress: f.DestinationIP.AsSlice(),
	})
}

// BuildEmptyFrame returns a frame of etherType that has only padding.
func (f Flow) BuildEmptyFrame(etherType layers.EthernetType) []byte {
	return f.serialize(etherType)
}

// Decode decodes an Ethernet frame.
func Decode(frame []byte) gopacket.Packet {
	return gopacket.NewPacket(frame, layers.LayerTypeEthernet, gopacket.Default)
}

// GetLayer returns the first layer of type T in frame, or nil.
func GetLayer[T gopacket.Layer](frame []byte) (found T) {
	for _, layer := range Decode(frame).Layers() {
		if found, ok := layer.(T); ok {
			return found
		}
	}
	return found
}

func (f Flow) serialize(etherType layers.EthernetType, upperLayers ...gopacket.SerializableLayer) []byte {
	ethernet := &layers.Ethernet{SrcMAC: f.SourceMAC[:], DstMAC: f.DestinationMAC[:], EthernetType: etherType}
	buffer := gopacket.NewSerializeBuffer()
	options := gopacket.SerializeOptions{FixLengths: true, ComputeChecksums: true}
	panicOnError(gopacket.SerializeLayers(buffer, options, append([]gopacket.SerializableLayer{ethernet}, upperLayers...)...))
	return buffer.Bytes()
}

func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}
