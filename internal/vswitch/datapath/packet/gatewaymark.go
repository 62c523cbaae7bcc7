package packet

// A FragmentStage says how far a fragment for a shared address has come. Only a datagram's first fragment has the port that selects
// the block, and a gateway has no state. So all fragments first visit one host of the address, which tells a gateway their port.
type FragmentStage uint8

// The stages. Any other packet has the zero value.
const (
	// StageUnlocated is from a gateway to the host that collects the datagram's fragments.
	StageUnlocated FragmentStage = iota + 1
	// StageLocated is from that host to a gateway.
	StageLocated
)

// A GatewayMark replaces the destination MAC of the frames between a host and a gateway, which has no other use there.
type GatewayMark struct {
	Stage FragmentStage
	// BlockPort is the first port of the sender's block of a shared address, or 0.
	BlockPort uint16
	// DestinationPort is that of the datagram, in StageLocated.
	DestinationPort uint16
	// IsCopy is set on the packets for the second host of a migrating port, which must not count them as usage.
	IsCopy bool
}

// copyFlag is the bit of a locally administered address.
const copyFlag = 0x02

// Encode returns the destination MAC.
func (m GatewayMark) Encode() (mac [6]byte) {
	if m.IsCopy {
		mac[0] = copyFlag
	}
	mac[1] = byte(m.Stage)
	byteOrder.PutUint16(mac[2:], m.BlockPort)
	byteOrder.PutUint16(mac[4:], m.DestinationPort)
	return mac
}

// GetGatewayMark requires an Ethernet header in frame.
func GetGatewayMark(frame []byte) GatewayMark {
	return GatewayMark{FragmentStage(frame[1]), byteOrder.Uint16(frame[2:]), byteOrder.Uint16(frame[4:]), frame[0]&copyFlag != 0}
}

// SetIPv4EthernetHeader overwrites the start of frame.
func SetIPv4EthernetHeader(frame []byte, sourceMAC, destinationMAC [6]byte) {
	appendEthernetHeader(frame[:0], sourceMAC, destinationMAC, etherTypeIPv4)
}
