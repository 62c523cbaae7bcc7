package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"norvale.example/fabric/internal/wire/framing"
	"norvale.example/fabric/internal/wire/pki"
)

const (
	formatVersion = 1
	maxFrameSize  = 128 << 20

	dialTimeout = time.Second
	// handshakeTimeout bounds the wait for the first byte, and on the dialer for each further one.
	handshakeTimeout     = 5 * time.Second
	maxHandshakeDuration = 30 * time.Second
	retryInterval        = 100 * time.Millisecond
	probeInterval        = time.Second
	// After a partition, reconnecting is faster than waiting for TCP's retransmission backoff.
	retransmissionTimeout = 1500 * time.Millisecond
)

// A connection is an authenticated stream of frames, each a one-byte tag and a body. The first frame
// is the header: its tag is the format version, its body a Kind and the dialer's peer address.
type connection struct {
	*tls.Conn
	input    *progressReader
	reader   *framing.Reader
	peerName string
	socket   *outgoingSocket // nil for an accepted connection.
	// abort closes the socket without TLS's closing write, which could block.
	abort            context.CancelFunc
	hasSmallSegments bool
}

func appendFrame(buffer []byte, tag byte, body []byte) []byte {
	return append(append(framing.AppendHeader(buffer, 1+len(body)), tag), body...)
}

func (c *connection) writeFrame(tag byte, body []byte) error {
	_, err := c.Write(appendFrame(nil, tag, body))
	return err
}

func (c *connection) readFrame() (tag byte, body []byte, err error) {
	frame, err := c.reader.ReadFrame()
	if err != nil {
		return 0, nil, err
	}
	if len(frame) == 0 {
		return 0, nil, errors.New("frame has no tag")
	}
	return frame[0], frame[1:], nil
}

// A handshakeSocket restarts idleTimer with idleTimeout whenever it receives bytes.
type handshakeSocket struct {
	net.Conn
	idleTimer   *time.Timer // nil after the handshake.
	idleTimeout time.Duration
}

func (s *handshakeSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	if count > 0 && s.idleTimer != nil {
		s.idleTimer.Reset(s.idleTimeout)
	}
	return count, err
}

// authenticatePeer completes the handshake of stream on socket. The connection closes when ctx ends, when the peer's CA is retired,
// and on failure.
func (t *Transport) authenticatePeer(ctx context.Context, stream *tls.Conn, socket *handshakeSocket) (*connection, error) {
	ctx, abort := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { socket.Close() })
	defer time.AfterFunc(maxHandshakeDuration, abort).Stop()
	socket.idleTimer = time.AfterFunc(handshakeTimeout, abort)
	defer socket.idleTimer.Stop()
	var identity pki.Identity
	err := stream.Handshake()
	socket.idleTimer = nil
	if err == nil {
		identity, err = pki.GetPeerIdentity(stream.ConnectionState())
	}
	if err == nil && identity.Role != pki.RoleReplica {
		err = fmt.Errorf("peer %q has role %q, expected %q", identity.Name, identity.Role, pki.RoleReplica)
	}
	if err != nil {
		abort()
		return nil, err
	}
	stopHook := t.config.Credentials.AfterRetirement(stream.ConnectionState().PeerCertificates[0], abort)
	context.AfterFunc(ctx, func() { stopHook() })
	input := &progressReader{source: stream}
	return &connection{Conn: stream, input: input, reader: framing.NewReader(input, maxFrameSize), peerName: identity.Name, abort: abort}, nil
}

// dialPeer connects to address and sends the header. An empty expectedName accepts any replica.
func (t *Transport) dialPeer(ctx context.Context, expectedName, address string, kind Kind) (*connection, error) {
	maxSegmentSize := 0
	if s := t.getSender(streamKey{expectedName, kind}); s != nil {
		maxSegmentSize = int(s.maxSegmentSize.Load())
	}
	socket, err := t.dialSocket(ctx, address, maxSegmentSize)
	if err != nil {
		return nil, err
	}
	startTime := time.Now()
	timedSocket := &handshakeSocket{Conn: socket, idleTimeout: handshakeTimeout}
	connection, err := t.authenticatePeer(ctx, tls.Client(timedSocket, t.config.Credentials.NewClientConfig()), timedSocket)
	if err != nil {
		return nil, err
	}
	t.latencies.recordHandshake(address, time.Since(startTime))
	connection.socket, connection.hasSmallSegments = socket, maxSegmentSize != 0
	// The handshake has the same segments as that of a call, so a peer that no call can reach does not look responsive.
	if kind == priorityStream && !t.isRelay(expectedName) {
		socket.LimitSegments(prioritySegmentSize)
	}
	if expectedName != "" && connection.peerName != expectedName {
		err = fmt.Errorf("replica at %s has name %q, expected %q", address, connection.peerName, expectedName)
		for _, callback := range t.mismatchCallbacks {
			callback(ctx, address)
		}
	} else {
		err = connection.writeFrame(formatVersion, append([]byte{byte(kind)}, t.config.Address...))
	}
	if err != nil {
		connection.abort()
		return nil, err
	}
	return connection, nil
}

func (c *connection) readHeader() (kind Kind, address string, err error) {
	version, header, err := c.readFrame()
	if err != nil {
		return 0, "", err
	}
	if version != formatVersion || len(header) == 0 {
		return 0, "", fmt.Errorf("header of replica %q has format version %d and size %d, expected version %d",
			c.peerName, version, len(header), formatVersion)
	}
	return Kind(header[0]), string(header[1:]), nil
}
