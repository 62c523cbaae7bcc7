package packet

const (
	// GenevePort is the registered UDP port of Geneve.
	GenevePort = 6081
	// TunnelHeaderSize is the size of the Geneve header with the port id option.
	TunnelHeaderSize = 28
	// GeneveOverhead is the underlay MTU minus the MTU that guests can use.
	GeneveOverhead = IPv4HeaderSize + UDPHeaderSize + TunnelHeaderSize + EthernetHeaderSize
)

const (
	geneveBaseSize         = 8
	geneveOptionHeaderSize = 4
	geneveWordSize         = 4

	// Version 0, 5 words of options, "critical options present", protocol Ethernet.
	geneveFirstWord              = 0x05_40_6558
	geneveControlBit             = 0x00_80_0000
	geneveVersionAndProtocolMask = 0xc0_00_ffff
	geneveOptionsLengthMask      = 0x3f

	// Experimental class 0xff00, critical type 1, 4 words of data. The type is the format version.
	geneveOptionHeader       = 0xff00_81_04
	geneveOptionCriticalBit  = 0x0000_80_00
	geneveOptionReservedBits = 0x0000_00_e0
	geneveOptionLengthMask   = 0x0000_00_1f

	// The Direction is in the reserved byte that follows the VNI.
	geneveDirectionMask = 0x03
)

// A Direction is what the sender's connection table knows about a packet of another protocol than TCP.
// A TCP segment has DirectionReply only if it is a reset that the sender's table denies and that has no entry there.
type Direction uint8

// The directions. Any other value means DirectionUnknown.
const (
	DirectionUnknown Direction = iota
	DirectionRequest           // The source is certainly the initiator.
	DirectionReply             // The destination is the initiator.
)

// A TunnelHeader is a Geneve header (RFC 8926) with the option that
// has both port ids. They imply the networks, so the network identifier (VNI) is free for ClusterTag.
type TunnelHeader struct {
	SourcePortID, DestinationPortID uint64
	// IsControl marks a message between switches. Its payload is not a frame.
	IsControl bool
	// ClusterTag is the sender's NewClusterTag. It is 0 in a Probe.
	ClusterTag uint32
	Direction  Direction
}

// NewClusterTag reduces a cluster id to 24 bits that are not all zero.
func NewClusterTag(clusterID uint64) uint32 { return uint32(clusterID%(1<<24-1)) + 1 }

// Encode writes the header to buffer[:TunnelHeaderSize].
func (h TunnelHeader) Encode(buffer []byte) {
	firstWord := uint64(geneveFirstWord)
	if h.IsControl {
		firstWord |= geneveControlBit
	}
	byteOrder.PutUint64(buffer, firstWord<<32|uint64(h.ClusterTag<<8)|uint64(h.Direction))
	byteOrder.PutUint32(buffer[8:], geneveOptionHeader)
	byteOrder.PutUint64(buffer[12:], h.SourcePortID)
	byteOrder.PutUint64(buffer[20:], h.DestinationPortID)
}

// ParseTunnelHeader splits datagram into header and payload. It ignores reserved bits and unknown options that are
// not critical. Another version or protocol, an unknown critical option, option lengths that do not add up, and a
// missing or repeated port id option are ErrMalformed.
func ParseTunnelHeader(datagram []byte) (TunnelHeader, []byte, error) {
	if len(datagram) < TunnelHeaderSize {
		return TunnelHeader{}, nil, ErrMalformed
	}
	firstWord := byteOrder.Uint32(datagram)
	portIDs, size := datagram[geneveBaseSize+geneveOptionHeaderSize:], TunnelHeaderSize
	optionHeader := byteOrder.Uint32(datagram[geneveBaseSize:]) &^ geneveOptionReservedBits
	if firstWord&^geneveControlBit != geneveFirstWord || optionHeader != geneveOptionHeader {
		size = geneveBaseSize + int(datagram[0]&geneveOptionsLengthMask)*geneveWordSize
		if (firstWord^geneveFirstWord)&geneveVersionAndProtocolMask != 0 || size > len(datagram) {
			return TunnelHeader{}, nil, ErrMalformed
		}
		portIDs = findPortIDs(datagram[geneveBaseSize:size])
		if portIDs == nil {
			return TunnelHeader{}, nil, ErrMalformed
		}
	}
	return TunnelHeader{
		SourcePortID:      byteOrder.Uint64(portIDs),
		DestinationPortID: byteOrder.Uint64(portIDs[8:]),
		IsControl:         firstWord&geneveControlBit != 0,
		Direction:         Direction(datagram[7] & geneveDirectionMask),
		ClusterTag:        byteOrder.Uint32(datagram[4:]) >> 8,
	}, datagram[size:], nil
}

// findPortIDs returns the data of the port id option, or nil if the packet must be dropped. len(options) is a multiple of 4.
func findPortIDs(options []byte) (portIDs []byte) {
	for len(options) > 0 {
		header := byteOrder.Uint32(options) &^ geneveOptionReservedBits
		size := geneveOptionHeaderSize + int(header&geneveOptionLengthMask)*geneveWordSize
		switch {
		case size > len(options):
			return nil
		case header == geneveOptionHeader && portIDs == nil:
			portIDs = options[geneveOptionHeaderSize:size]
		case header&geneveOptionCriticalBit != 0:
			return nil
		}
		options = options[size:]
	}
	return portIDs
}
