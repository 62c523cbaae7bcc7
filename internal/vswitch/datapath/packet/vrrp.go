package packet

// ProtocolVRRP is the IP protocol number of RFC 3768 and RFC 5798.
const ProtocolVRRP = 112

const (
	vrrpHeaderSize        = 8
	vrrpTypeAdvertisement = 1
)

// An Advertisement is a VRRP message of version 2 or 3, which have the same layout up to the last address.
type Advertisement struct {
	// Priority 0 means that the sender gives up the addresses.
	Priority uint8
	// addresses refers to the frame.
	addresses []byte
}

// ParseAdvertisement returns false unless the frame that h describes is a whole advertisement. It verifies no checksum.
func (h *Header) ParseAdvertisement(frame []byte) (Advertisement, bool) {
	message := frame[h.TransportOffset:h.End]
	if h.Protocol != ProtocolVRRP || h.IsFragment() || len(message) < vrrpHeaderSize {
		return Advertisement{}, false
	}
	version, messageType, end := message[0]>>4, message[0]&0x0f, vrrpHeaderSize+4*int(message[3])
	if version != 2 && version != 3 || messageType != vrrpTypeAdvertisement || len(message) < end {
		return Advertisement{}, false
	}
	return Advertisement{Priority: message[2], addresses: message[vrrpHeaderSize:end]}, true
}

// Addresses iterates over the advertised addresses.
func (a Advertisement) Addresses(yield func([4]byte) bool) {
	for rest := a.addresses; len(rest) > 0 && yield([4]byte(rest)); rest = rest[4:] {
	}
}
