package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"norvale.example/fabric/internal/platform/tcp"
)

const responsivenessTimeout = 2 * time.Second

// A receiver is one incoming stream.
type receiver struct {
	connection *connection
	address    string // The peer address that the dialer announced.
	done       chan struct{}
	startTime  time.Time
	// lastMessageOffset is the time.Duration from startTime to the last message.
	lastMessageOffset atomic.Int64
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
				if err := t.serveConnection(ctx, socket, tlsConfig); err != nil && ctx.Err() == nil {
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

func (t *Transport) serveConnection(ctx context.Context, socket net.Conn, tlsConfig *tls.Config) (err error) {
	if _, isKernelSocket := socket.(*net.TCPConn); isKernelSocket {
		if socket, err = tcp.Wrap(socket); err != nil {
			return err
		}
	}
	// Only the dialer sees the progress of the response, and it closes the connection if that stalls.
	timedSocket := &handshakeSocket{Conn: socket, idleTimeout: maxHandshakeDuration}
	connection, err := t.authenticatePeer(ctx, tls.Server(timedSocket, tlsConfig), timedSocket)
	if err != nil {
		return err
	}
	defer connection.abort()
	kind, address, err := connection.readHeader()
	if err != nil {
		return err
	}
	if kind > bulkStream && kind != probeStream {
		return t.serveCall(ctx, connection, kind)
	}
	r := &receiver{connection: connection, address: address, done: make(chan struct{}), startTime: time.Now()}
	t.serveStream(streamKey{connection.peerName, kind}, r)
	return nil
}

func (t *Transport) serveStream(key streamKey, r *receiver) {
	t.mutex.Lock()
	previous := t.receivers[key]
	// A replaced replica that still runs has its successor's name. Its stream is accepted only while that of the member
	// is absent, in case the peer set is outdated.
	if expected := t.addresses[key.name]; previous != nil && previous.address == expected && r.address != expected {
		t.mutex.Unlock()
		return
	}
	defer t.removeReceiver(key, r)
	t.receivers[key] = r
	if s := t.senders[key]; s != nil && previous == nil {
		sendSignal(s.redial) // The peer may just have started.
	}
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
		r.lastMessageOffset.Store(int64(time.Since(r.startTime)))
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
