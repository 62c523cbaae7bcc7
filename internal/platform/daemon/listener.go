package daemon

import (
	"errors"
	"net"
)

// RetryAccepts makes an http.Server retry every failed Accept until listener is closed. By itself it exits on errors such as ENOMEM.
func RetryAccepts(listener net.Listener) net.Listener { return retryingListener{listener} }

type retryingListener struct{ net.Listener }

func (l retryingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil && !errors.Is(err, net.ErrClosed) {
		return nil, temporaryError{err}
	}
	return connection, err
}

// A temporaryError is a net.Error after which an http.Server logs, backs off and accepts again.
type temporaryError struct{ error }

func (temporaryError) Temporary() bool { return true }
func (temporaryError) Timeout() bool   { return false }
