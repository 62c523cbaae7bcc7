package packet

import (
	"encoding/binary"
	"math/bits"
)

// sumWords returns the one's complement sum of initial and the big-endian 16-bit words of data.
// The sum is independent of byte order (RFC 1071), so it adds little-endian words and swaps once.
func sumWords(data []byte, initial uint16) uint16 {
	sum := uint64(bits.ReverseBytes16(initial))
	var carry uint64
	for ; len(data) >= 64; data = data[64:] {
		block := (*[64]byte)(data)
		// Blocks are summed independently, so the processor overlaps their carry chains.
		blockSum, blockCarry := bits.Add64(binary.LittleEndian.Uint64(block[0:]), binary.LittleEndian.Uint64(block[8:]), 0)
		blockSum, blockCarry = bits.Add64(blockSum, binary.LittleEndian.Uint64(block[16:]), blockCarry)
		blockSum, blockCarry = bits.Add64(blockSum, binary.LittleEndian.Uint64(block[24:]), blockCarry)
		blockSum, blockCarry = bits.Add64(blockSum, binary.LittleEndian.Uint64(block[32:]), blockCarry)
		blockSum, blockCarry = bits.Add64(blockSum, binary.LittleEndian.Uint64(block[40:]), blockCarry)
		blockSum, blockCarry = bits.Add64(blockSum, binary.LittleEndian.Uint64(block[48:]), blockCarry)
		blockSum, blockCarry = bits.Add64(blockSum, binary.LittleEndian.Uint64(block[56:]), blockCarry)
		sum, blockCarry = bits.Add64(sum, blockSum, blockCarry)
		carry, _ = bits.Add64(carry, 0, blockCarry)
	}
	sum = addHalves(sum) + carry
	for ; len(data) >= 16; data = data[16:] {
		sum += addHalves(binary.LittleEndian.Uint64(data)) + addHalves(binary.LittleEndian.Uint64(data[8:]))
	}
	for ; len(data) >= 4; data = data[4:] {
		sum += uint64(binary.LittleEndian.Uint32(data))
	}
	for index, value := range data {
		sum += uint64(value) << (8 * index)
	}
	return bits.ReverseBytes16(foldSum(sum))
}

func addHalves(value uint64) uint64 { return value>>32 + value&0xffffffff }

// foldSum returns the one's complement sum of the four words of sum. It has no branch, which would depend on the data.
// The upper half of a value plus its rotation is the sum of both halves with the end-around carry.
func foldSum(sum uint64) uint16 {
	half := uint32((sum + bits.RotateLeft64(sum, 32)) >> 32)
	return uint16((half + bits.RotateLeft32(half, 16)) >> 16)
}

// sumPseudoHeader returns the sum of the TCP or UDP pseudo-header for the IPv4 header at the start of ip.
func sumPseudoHeader(ip []byte, transportLength int) uint16 {
	addresses := byteOrder.Uint64(ip[ipSourceOffset:])
	return foldSum(addHalves(addresses) + uint64(transportLength) + uint64(ip[ipProtocolOffset]))
}

// setIPv4Length sets the total length of ipHeader, options included, and recomputes its checksum.
func setIPv4Length(ipHeader []byte, payloadLength int) {
	byteOrder.PutUint16(ipHeader[ipLengthOffset:], uint16(len(ipHeader)+payloadLength))
	setChecksum(ipHeader, ipChecksumOffset, 0)
}

// setChecksum stores the checksum of data and pseudoHeaderSum at data[offset:].
func setChecksum(data []byte, offset int, pseudoHeaderSum uint16) {
	byteOrder.PutUint16(data[offset:], 0)
	byteOrder.PutUint16(data[offset:], ^sumWords(data, pseudoHeaderSum))
}
