package reconciler

import (
	"crypto/tls"
	"net"
	"runtime"
)

// A handshakeLimiter is a semaphore for the computation of TLS handshakes. Without it, a reconnect
// storm puts hundreds of goroutines ahead of Raft's in the run queue. The replica then loses its
// quorum and becomes stale, which makes more switches reconnect.
type handshakeLimiter chan struct{}

func newHandshakeLimiter() handshakeLimiter {
	return make(handshakeLimiter, (runtime.GOMAXPROCS(0)+1)/2)
}

// acceptTLS completes the server's handshake. The connection's Write must not block.
func (l handshakeLimiter) acceptTLS(connection net.Conn, config *tls.Config) (*tls.Conn, error) {
	limited := &limitedConnection{Conn: connection, limiter: l}
	server := tls.Server(limited, config)
	err := server.Handshake()
	limited.releasePermit()
	limited.limiter = nil
	return server, err
}

// A limitedConnection holds a permit from the end of each Read to the start of the next, so a slow
// or silent client holds none.
type limitedConnection struct {
	net.Conn
	limiter   handshakeLimiter // Nil after the handshake.
	hasPermit bool
}

func (c *limitedConnection) Read(buffer []byte) (int, error) {
	c.releasePermit()
	count, err := c.Conn.Read(buffer)
	if c.limiter != nil && err == nil {
		c.limiter <- struct{}{}
		c.hasPermit = true
	}
	return count, err
}

func (c *limitedConnection) releasePermit() {
	if c.hasPermit {
		<-c.limiter
		c.hasPermit = false
	}
}
