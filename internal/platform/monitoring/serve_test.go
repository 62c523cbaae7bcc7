package monitoring

import (
	"context"
	"net"
	"net/http"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// A failingListener fails its first Accept with ENOMEM, and calls onRetry at the next.
type failingListener struct {
	net.Listener
	hasFailed bool
	onRetry   func()
}

func (l *failingListener) Accept() (net.Conn, error) {
	if !l.hasFailed {
		l.hasFailed = true
		return nil, &net.OpError{Op: "accept", Err: syscall.ENOMEM}
	}
	l.onRetry()
	return l.Listener.Accept()
}

func TestServeRetriesFailedAccept(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	require.NoError(t, Serve(ctx, &failingListener{Listener: listener, onRetry: cancel}, http.NotFoundHandler()))
}
