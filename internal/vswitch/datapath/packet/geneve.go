package packet

const (
	// GenevePort is the registered UDP port of Geneve.
	GenevePort = 6081
	// TunnelHeaderSize is the size of the Geneve header with the port id option.
	TunnelHeaderSize = 28
	// TunnelOverhead is the underlay MTU minus the MTU that guests can use.
	TunnelOverhead = IPv4HeaderSize + UDPHeaderSize + TunnelHeaderSize + EthernetHeaderSize
)

const (
	// Version 0, 5 words of options, "critical options present", protocol Ethernet.
	geneveFirstWord  = 0x05_40_6558
	geneveControlBit = 0x00_80_0000
	// Experimental class 0xff00, critical type 1, 4 words of data. The type is the format version.
	geneveOptionHeader = 0xff00_81_04
)

// A TunnelHeader is a Geneve header (RFC 8926) with exactly one option, which
// has both port ids. They imply the networks, so the network identifier is zero.
type TunnelHeader struct {
	SourcePortID, DestinationPortID uint64
	// IsControl marks a message between switches. Its payload is not a frame.
	IsControl bool
}

// Encode writes the header to buffer[:TunnelHeaderSize].
func (h TunnelHeader) Encode(buffer []byte) {
	firstWord := uint64(geneveFirstWord)
	if h.IsControl {
		firstWord |= geneveControlBit
	}
	byteOrder.PutUint64(buffer, firstWord<<32)
	byteOrder.PutUint32(buffer[8:], geneveOptionHeader)
	byteOrder.PutUint64(buffer[12:], h.SourcePortID)
	byteOrder.PutUint64(buffer[20:], h.DestinationPortID)
}

// ParseTunnelHeader splits datagram into header and payload. Any other Geneve
// version, protocol or set of options is ErrMalformed.
func ParseTunnelHeader(datagram []byte) (TunnelHeader, []byte, error) {
	if len(datagram) < TunnelHeaderSize {
		return TunnelHeader{}, nil, ErrMalformed
	}
	firstWord := byteOrder.Uint32(datagram)
	if firstWord&^geneveControlBit != geneveFirstWord || byteOrder.Uint32(datagram[8:]) != geneveOptionHeader {
		return TunnelHeader{}, nil, ErrMalformed
	}
	return TunnelHeader{
		SourcePortID:      byteOrder.Uint64(datagram[12:]),
		DestinationPortID: byteOrder.Uint64(datagram[20:]),
		IsControl:         firstWord&geneveControlBit != 0,
	}, datagram[TunnelHeaderSize:], nil
}
