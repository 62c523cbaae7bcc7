package loopback

import (
	"net/netip"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlockIsExclusiveAndHasDistinctAddresses(t *testing.T) {
	block, err := Reserve()
	require.NoError(t, err)
	defer block.Close()

	_, err = ReserveIndex(block.Index())
	require.ErrorIs(t, err, syscall.EADDRINUSE)

	prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{127, byte(block.Index())}), 16)
	addresses := map[netip.Addr]bool{}
	for n := range AddressCount {
		if address := block.GetAddress(n); prefix.Contains(address) {
			addresses[address] = true
		}
	}
	require.Equal(t, AddressCount, len(addresses))
}
