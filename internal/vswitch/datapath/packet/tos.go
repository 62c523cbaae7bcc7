package packet

// ECNMask selects the ECN field of a TOS byte. The other bits are the DSCP.
const ECNMask = 0b11

// ECN codepoints (RFC 3168).
const (
	ecnNotCapable            = 0b00
	ecnCapable1              = 0b01
	ecnCapable0              = 0b10
	ecnCongestionExperienced = 0b11
)

const tosOffset = EthernetHeaderSize + 1

// GetTOS returns the DSCP and ECN fields of a frame that Header.Parse has accepted.
func GetTOS(frame []byte) uint8 { return frame[tosOffset] }

// DecapsulateECN merges the ECN field of outerTOS into frame, which need not be valid (RFC 6040, section 4.2).
// It returns false if the frame must be dropped, because it met congestion and its transport does not support ECN.
func DecapsulateECN(frame []byte, outerTOS uint8) bool {
	// Only ecnCapable1 and ecnCongestionExperienced, which share the low bit, affect the inner header.
	return outerTOS&ecnCapable1 == 0 || mergeECN(frame, outerTOS&ECNMask)
}

func mergeECN(frame []byte, outer uint8) bool {
	if len(frame) < EthernetHeaderSize+IPv4HeaderSize || checkEtherType(frame) != nil {
		return true // Header.Parse rejects it.
	}
	inner := frame[tosOffset] & ECNMask
	if inner == ecnNotCapable {
		return outer != ecnCongestionExperienced
	}
	if inner == ecnCapable0 || outer == ecnCongestionExperienced {
		ip := frame[EthernetHeaderSize:]
		// An incremental update (RFC 1624) leaves a wrong checksum wrong.
		change := [4]byte{0xff, ^inner, 0, outer}
		byteOrder.PutUint16(ip[ipChecksumOffset:], ^sumWords(change[:], ^byteOrder.Uint16(ip[ipChecksumOffset:])))
		frame[tosOffset] = frame[tosOffset]&^ECNMask | outer
	}
	return true
}
