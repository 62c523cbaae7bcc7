package packet

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// fragmentWithOptions fragments a datagram that has the IP options, checks the fragments, and returns the options of each.
func fragmentWithOptions(t *testing.T, options []byte) (fragmentOptions [][]byte) {
	const optionsOffset, mtu = EthernetHeaderSize + IPv4HeaderSize, 200
	plain := new(Addresses).AppendUDP(nil, 1, 2, generatePayload(450))
	frame := slices.Insert(slices.Clone(plain), optionsOffset, options...)
	frame[EthernetHeaderSize] += byte(len(options) / 4)
	setIPv4Length(frame[EthernetHeaderSize:optionsOffset+len(options)], len(plain)-optionsOffset)

	var fragments frameList
	var payload []byte
	Fragment(frame, parseFrame(t, frame), mtu, fragments.reserve)
	for index, fragment := range fragments {
		header := parseFrame(t, fragment)
		require.LessOrEqual(t, len(fragment), EthernetHeaderSize+mtu)
		require.Equal(t, len(payload), header.FragmentOffset)
		require.Equal(t, index < len(fragments)-1, header.MoreFragments)
		require.EqualValues(t, 0xffff, sumWords(fragment[EthernetHeaderSize:header.TransportOffset], 0))
		payload = append(payload, fragment[header.TransportOffset:header.End]...)
		fragmentOptions = append(fragmentOptions, fragment[optionsOffset:header.TransportOffset])
	}
	require.Equal(t, plain[optionsOffset:], payload)
	return fragmentOptions
}

func TestLaterFragmentsHaveOnlyCopiedOptions(t *testing.T) {
	recordRoute, looseSourceRoute := []byte{7, 7, 4, 0, 0, 0, 0}, []byte{131, 7, 4, 10, 0, 0, 1}
	options := slices.Concat(recordRoute, []byte{ipOptionNoOperation}, looseSourceRoute, []byte{ipOptionEnd})
	copied := slices.Concat(looseSourceRoute, []byte{ipOptionEnd})
	require.Equal(t, [][]byte{options, copied, copied}, fragmentWithOptions(t, options))
}

func FuzzFragmentOptions(f *testing.F) {
	f.Add([]byte{148, 4, 0, 0, 131, 0, 1, 1})
	f.Add([]byte{1, 1, 131, 200})
	f.Fuzz(func(t *testing.T, options []byte) {
		options = options[:min(len(options)&^3, maxIPv4HeaderSize-IPv4HeaderSize)]
		require.LessOrEqual(t, len(fragmentWithOptions(t, options)[1]), len(options))
	})
}
