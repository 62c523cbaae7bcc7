package packet

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDecapsulationFollowsRFC6040(t *testing.T) {
	const notECT, ect1, ect0, ce, drop = 0, 1, 2, 3, 0xff
	const innerDSCP, outerDSCP = 46 << 2, 10 << 2
	// Figure 4 of the RFC: a row for each inner codepoint, and a column for each outer one.
	codepoints := []uint8{notECT, ect0, ect1, ce}
	figure := [][]uint8{{notECT, notECT, notECT, drop}, {ect0, ect0, ect1, ce}, {ect1, ect1, ect1, ce}, {ce, ce, ce, ce}}
	template := new(Addresses).AppendUDP(nil, 1, 2, nil)
	buildFrame := func(id int, ecn uint8) []byte {
		frame := replaceBytes(template, tosOffset, innerDSCP|ecn)
		byteOrder.PutUint16(frame[EthernetHeaderSize+ipIDOffset:], uint16(id))
		setIPv4Length(frame[EthernetHeaderSize:][:IPv4HeaderSize], UDPHeaderSize)
		return frame
	}
	for row, inner := range codepoints {
		for column, outer := range codepoints {
			// The ids produce every checksum.
			for id := range 1 << 16 {
				actual, expected := buildFrame(id, inner), figure[row][column]
				passes := DecapsulateECN(actual, outerDSCP|outer)
				if passes != (expected != drop) || passes && !slices.Equal(buildFrame(id, expected), actual) {
					t.Fatalf("inner=%d outer=%d id=%d: passes=%t, frame is %x", inner, outer, id, passes, actual)
				}
			}
		}
	}
	for length := range EthernetHeaderSize + IPv4HeaderSize {
		require.True(t, DecapsulateECN(template[:length:length], ce), "a truncated frame is left to the parser")
	}
}
