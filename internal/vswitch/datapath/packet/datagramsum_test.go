package packet

import (
	"bytes"
	"testing"

	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"norvale.example/fabric/internal/testutil"
)

func isValidInFragments(t require.TestingT, frame []byte, mtu int) bool {
	var header Header
	require.NoError(t, header.Parse(frame))
	var fragments [][]byte
	Fragment(frame, &header, mtu, func(length int) []byte {
		fragments = append(fragments, make([]byte, length))
		return fragments[len(fragments)-1]
	})
	require.NoError(t, header.Parse(fragments[0]))
	sum := NewDatagramSum(fragments[0], &header)
	for index := len(fragments) - 1; index > 0; index-- {
		require.NoError(t, header.Parse(fragments[index]))
		sum = sum.Add(fragments[index], &header)
	}
	return sum.IsValid()
}

func TestDatagramSumDetectsAChangedByte(t *testing.T) {
	testutil.CheckProperty(t, func(t *rapid.T) {
		payload, mtu := rapid.SliceOfN(rapid.Byte(), 200, 600).Draw(t, "payload"), rapid.IntRange(68, 200).Draw(t, "mtu")
		for _, frame := range [][]byte{
			testFlow.BuildUDP(1, 2, payload), testFlow.BuildTCP(layers.TCP{}, payload), testFlow.BuildICMP(ICMPEchoRequest, 1, payload),
		} {
			require.True(t, isValidInFragments(t, frame, mtu))
			frame[len(frame)-rapid.IntRange(1, len(payload)).Draw(t, "distance")]++
			require.False(t, isValidInFragments(t, frame, mtu))
		}
	})
}

func TestDatagramSumFollowsTheUDPLength(t *testing.T) {
	const transportOffset = EthernetHeaderSize + IPv4HeaderSize
	for sizeChange, expected := range map[int]bool{-1: false, 0: true, 101: true} {
		for _, hasChecksum := range []bool{false, true} {
			frame := testFlow.BuildUDP(1, 2, make([]byte, 301))
			frame = append(frame, bytes.Repeat([]byte{7}, 101)...)[:len(frame)+sizeChange]
			setIPv4Length(frame[EthernetHeaderSize:transportOffset], len(frame)-transportOffset)
			if !hasChecksum {
				clear(frame[transportOffset+udpChecksumOffset:][:2])
			}
			require.Equal(t, expected, isValidInFragments(t, frame, 100), "sizeChange=%d hasChecksum=%t", sizeChange, hasChecksum)
		}
	}
}
