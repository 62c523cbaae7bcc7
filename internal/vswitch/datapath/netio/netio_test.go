package netio

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

func openSocket(t *testing.T) (*Socket, Address) {
	address := netip.AddrPortFrom(testutil.ReserveLoopback(t).GetAddress(0), 6081)
	sockets, err := Listen(address, 1)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, sockets[0].Close()) })
	return sockets[0], NewAddress(address)
}

func TestSharedAddressIsExclusive(t *testing.T) {
	address := netip.AddrPortFrom(testutil.ReserveLoopback(t).GetAddress(0), 6081)
	sockets, err := Listen(address, 2)
	require.NoError(t, err)
	_, err = Listen(address, 2)
	require.ErrorContains(t, err, "address already in use")
	for _, socket := range sockets {
		require.NoError(t, socket.Close())
	}
}

func TestDatagramBoundariesAndTOSSurviveGSOAndGRO(t *testing.T) {
	socket, address := openSocket(t)
	failureCount := 0
	sender, receiver := NewSender([]*Socket{socket}, func(count int) { failureCount += count }), NewReceiver()
	defer sender.Close()
	defer receiver.Close()

	// The TOS changes within a run of equal lengths.
	getTOS := func(datagram []byte) uint8 { return 1 + datagram[0]/(maxSegmentCount+1) }
	var expected, actual [][]byte
	sender.Reserve(0, address, maxDatagramSize+1)
	for index, length := range append(slices.Repeat([]int{100}, maxSegmentCount+3), 40, 40, 100, 1, 30000, 30000, 30000) {
		expected = append(expected, bytes.Repeat([]byte{byte(index)}, length))
		copy(sender.ReserveWithTOS(0, address, getTOS(expected[index]), length), expected[index])
	}
	sender.Flush()
	require.Equal(t, 1, failureCount)
	testutil.WaitUntil(t, "all datagrams arrive", func() bool {
		receiver.Receive(socket)
		for source, datagram := range receiver.Datagrams() {
			require.Equal(t, address, source)
			require.Equal(t, getTOS(datagram), receiver.GetTOS())
			actual = append(actual, slices.Clone(datagram))
		}
		return len(actual) >= len(expected)
	})
	require.ElementsMatch(t, expected, actual)
}
