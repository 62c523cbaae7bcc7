package consensus

import (
	"net"
	"net/netip"
	"sync/atomic"
	"time"
)

// A transfer is one read or write on a connection between two replicas.
type transfer struct {
	sourceIndex, destinationIndex, size int
	isResponse                          bool // From the replica that accepted the connection.
}

// blockTransfers stalls each connection from its first transfer for which isBlocked returns true, as packet loss does.
func (c *testCluster) blockTransfers(isBlocked func(transfer) bool) { c.isBlocked.Store(&isBlocked) }

func (c *testCluster) unblockTransfers() { c.isBlocked.Store(nil) }

// discardTransfers ends every accepted connection without delivering its remaining bytes.
func (c *testCluster) discardTransfers() { c.discardCount.Add(1) }

type filteredListener struct {
	net.Listener
	cluster *testCluster
	index   int
}

func (l filteredListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	connection := &filteredConnection{Conn: socket, listener: l, discardCount: l.cluster.discardCount.Load()}
	for index := range l.cluster.replicas {
		if netip.MustParseAddrPort(l.cluster.peers.GetAddress(index)).Addr() == netip.MustParseAddrPort(socket.RemoteAddr().String()).Addr() {
			connection.remoteIndex = index
		}
	}
	return connection, nil
}

type filteredConnection struct {
	net.Conn
	listener    filteredListener
	remoteIndex int
	isClosed    atomic.Bool
	// discardCount is that of the cluster when the connection was accepted.
	discardCount int64
}

func (c *filteredConnection) waitWhileBlocked(t transfer) error {
	for !c.isClosed.Load() && c.discardCount == c.listener.cluster.discardCount.Load() {
		if isBlocked := c.listener.cluster.isBlocked.Load(); isBlocked == nil || !(*isBlocked)(t) {
			return nil
		}
		time.Sleep(pollInterval)
	}
	return net.ErrClosed
}

func (c *filteredConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if err := c.waitWhileBlocked(transfer{c.remoteIndex, c.listener.index, size, false}); err != nil {
		return 0, err
	}
	return size, err
}

func (c *filteredConnection) Write(data []byte) (int, error) {
	if err := c.waitWhileBlocked(transfer{c.listener.index, c.remoteIndex, len(data), true}); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}

func (c *filteredConnection) Close() error {
	c.isClosed.Store(true)
	return c.Conn.Close()
}
