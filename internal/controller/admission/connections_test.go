package admission

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type fakeSocket struct{ isClosed bool }

func (s *fakeSocket) Close() error {
	s.isClosed = true
	return nil
}

func TestFullConnectionPoolClosesConnectionsOfLargestOwner(t *testing.T) {
	for _, floodOwner := range []uint64{OwnerAnonymous, 2} {
		for isIdle, expectedCount := range map[bool]int{false: 10, true: 6} {
			pool := NewConnectionPool(10, 5)
			var sockets [100]fakeSocket
			var connections []*Connection
			for index := range sockets {
				connection := pool.Add(&sockets[index])
				connections = append(connections, connection)
				if index == 0 {
					connection.SetOwner(1)
				} else {
					connection.SetOwner(floodOwner)
				}
				connection.SetIdle(isIdle || index == 0)
			}
			require.Equal(t, expectedCount, pool.count)
			for index, socket := range sockets {
				require.Equal(t, index > 0 && index <= len(sockets)-expectedCount, socket.isClosed, "socket %d", index)
				connections[index].Remove()
			}
			require.Zero(t, pool.count)
			require.Empty(t, pool.groups)
		}
	}
}
