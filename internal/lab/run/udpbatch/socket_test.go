package udpbatch

import (
	"net/netip"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/testutil"
)

func TestDatagramsKeepTheirBoundariesAndDestinations(t *testing.T) {
	var sockets [3]*Socket
	for index := range sockets {
		socket, err := Listen(netip.MustParseAddrPort("127.0.0.1:0"))
		require.NoError(t, err)
		t.Cleanup(func() { socket.Close() })
		sockets[index] = socket
	}
	sender, receivers := sockets[0], sockets[1:]
	var expected [2][]string
	for number := range batchSize + 50 {
		index, text := number/7%2, strconv.Itoa(number)
		expected[index] = append(expected[index], text)
		require.NoError(t, sender.Queue([]byte(text), receivers[index].Address))
	}
	require.NoError(t, sender.Flush())

	for index, receiver := range receivers {
		var actual []string
		testutil.WaitUntil(t, "all datagrams have arrived", func() bool {
			require.NoError(t, receiver.Drain(func(data []byte, source netip.AddrPort, arrival time.Duration) {
				actual = append(actual, string(data))
				require.Equal(t, sender.Address, source)
				require.LessOrEqual(t, arrival, clock.Now())
			}))
			return len(actual) >= len(expected[index])
		})
		require.ElementsMatch(t, expected[index], actual)
	}
}
