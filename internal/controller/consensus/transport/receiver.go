package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"golang.org/x/time/rate"
)

// A receiver is one incoming stream.
type receiver struct {
	connection *connection
	address    string // The peer address that the dialer announced.
	done       chan struct{}
}

func (t *Transport) acceptConnections(ctx context.Context) error {
	tlsConfig := t.config.Credentials.NewServerConfig(tls.RequireAndVerifyClientCert)
	logLimiter := rate.Sometimes{Interval: 10 * time.Second}
	logFailure := func(err error) {
		logLimiter.Do(func() { t.config.Logger.Warn("incoming peer connection failed", "error", err) })
	}
	for {
		socket, err := t.config.Listener.Accept()
		switch {
		case err == nil:
			t.workers.Go(func() {
				if err := t.serveConnection(ctx, tls.Server(socket, tlsConfig)); err != nil && ctx.Err() == nil {
					logFailure(err)
				}
			})
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default: // For example, the process is out of file descriptors.
			logFailure(err)
			time.Sleep(retryInterval)
		}
	}
}

func (t *Transport) serveConnection(ctx context.Context, stream *tls.Conn) error {
	connection, err := authenticatePeer(ctx, stream)
	if err != nil {
		return err
	}
	defer connection.abort()
	kind, address, err := connection.readHeader()
	if err != nil {
		return err
	}
	if kind > bulkStream {
		return t.serveCall(ctx, connection, kind)
	}
	t.serveStream(streamKey{connection.peerName, kind}, &receiver{connection, address, make(chan struct{})})
	return nil
}

func (t *Transport) serveStream(key streamKey, r *receiver) {
	defer t.removeReceiver(key, r)
	t.mutex.Lock()
	previous := t.receivers[key]
	t.receivers[key] = r
	t.mutex.Unlock()
	if previous != nil {
		previous.connection.abort()
		<-previous.done
	}
	for {
		kind, payload, err := r.connection.readFrame()
		if err != nil {
			return
		}
		// A kind without a handler comes from a later release.
		if handler := t.messageHandlers[Kind(kind)]; handler != nil {
			handler(key.name, payload)
		}
	}
}

func (t *Transport) removeReceiver(key streamKey, r *receiver) {
	defer close(r.done)
	if key.stream == priorityStream {
		for _, callback := range t.disconnectCallbacks {
			callback(key.name)
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.receivers[key] == r {
		delete(t.receivers, key)
	}
}
