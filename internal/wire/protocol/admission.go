package protocol

import (
	"bufio"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"net"
	"strings"
	"time"

	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/framing"
)

const (
	// MaxRetryDelay bounds the delay that a refusal asks for. It is below the 2 s for which a restarted replica awaits commit proofs.
	MaxRetryDelay = 1800 * time.Millisecond
	// DeferralTimeout is when a switch renews a request that the replica has deferred or queued.
	DeferralTimeout = 25 * time.Second

	// RefusalNoStall refuses an early request because no replica has stalled.
	RefusalNoStall = "no_stall"

	// An AdmissionRequest follows admissionPrefix in the name of an ALPN protocol, which no server selects. A replica of 0.3.0
	// ignores it, and a TCP proxy sees ordinary TLS.
	admissionPrefix = "fabric-admission-1 "
	// maxCommitProofSize keeps that name within its 255 bytes.
	maxCommitProofSize = 160
	maxStatusFrameSize = 64
)

// NewAdmissionRequest returns a request that describes table.
func NewAdmissionRequest(table *flowtable.Table, commitProof []byte, tunnelPort uint16) *AdmissionRequest {
	if len(commitProof) > maxCommitProofSize { // No replica has issued it.
		commitProof = nil
	}
	return &AdmissionRequest{
		HostId: table.HostID(), TunnelPort: uint32(tunnelPort), Version: table.Version(), DigestLow: table.Digest().Low, CommitProof: commitProof,
	}
}

// GetStaleness returns staleness_milliseconds.
func (r *AdmissionRequest) GetStaleness() time.Duration { return toDuration(r.StalenessMilliseconds) }

// IsFresh reports whether a message with the status's staleness would keep a switch at the replica.
func (s *AdmissionStatus) IsFresh() bool { return toDuration(s.StalenessMilliseconds) < StalenessLimit }

// GetRetryDelay returns retry_milliseconds, up to MaxRetryDelay.
func (s *AdmissionStatus) GetRetryDelay() time.Duration {
	return min(toDuration(s.RetryMilliseconds), MaxRetryDelay)
}

// GetReplicaID identifies the holder of a replica certificate. It does not use the name, which a restored cluster's replica can
// share with a former one.
func GetReplicaID(certificate *x509.Certificate) string {
	hash := sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
	return string(hash[:16])
}

// FindAdmissionRequest returns the request among the ALPN protocols of a ClientHello, or nil if none is well-formed.
func FindAdmissionRequest(protocols []string) *AdmissionRequest {
	for _, name := range protocols {
		if encoded, isRequest := strings.CutPrefix(name, admissionPrefix); isRequest {
			if request := new(AdmissionRequest); request.UnmarshalVT([]byte(encoded)) == nil {
				return request
			}
		}
	}
	return nil
}

// A RefusalError is a replica's refusal of an AdmissionRequest.
type RefusalError struct {
	Reason string
	// RetryDelay is at most MaxRetryDelay.
	RetryDelay time.Duration
}

func (e *RefusalError) Error() string {
	return fmt.Sprintf("the replica refused the connection: reason=%q", e.Reason)
}

// A Client is a switch's end of a TLS connection.
type Client struct {
	*tls.Conn
	config    *tls.Config
	transport *statusFilter
}

// NewClient returns a client that has not begun its handshake. It takes ownership of config.
func NewClient(transport net.Conn, config *tls.Config) *Client {
	filter := &statusFilter{Conn: transport, reader: bufio.NewReaderSize(transport, maxStatusFrameSize)}
	return &Client{Conn: tls.Client(filter, config), config: config, transport: filter}
}

// CompleteHandshake sends request, and passes each status but a refusal to handleStatus, whose error ends the handshake.
// The error of a refusal wraps a *RefusalError.
func (c *Client) CompleteHandshake(request *AdmissionRequest, handleStatus func(*AdmissionStatus) error) error {
	encoded, err := request.MarshalVT()
	if err != nil {
		return err
	}
	c.config.NextProtos, c.transport.handleStatus = []string{admissionPrefix + string(encoded)}, handleStatus
	return c.Handshake()
}

// GetReplicaID identifies the server. It follows the handshake.
func (c *Client) GetReplicaID() string { return GetReplicaID(c.ConnectionState().PeerCertificates[0]) }

// A statusFilter removes the frames of AdmissionStatus that precede the server's first TLS record. Such a frame starts with a zero
// byte, which is no type of record.
type statusFilter struct {
	net.Conn
	reader       *bufio.Reader
	handleStatus func(*AdmissionStatus) error // Nil after the first record.
}

func (f *statusFilter) Read(buffer []byte) (int, error) {
	for f.handleStatus != nil {
		header, err := f.reader.Peek(framing.HeaderSize)
		if err != nil {
			return 0, err
		}
		if header[0] != 0 {
			f.handleStatus = nil
		} else if err := f.readStatus(framing.HeaderSize + int(binary.BigEndian.Uint32(header))); err != nil {
			return 0, err
		}
	}
	if f.reader.Buffered() > 0 {
		return f.reader.Read(buffer)
	}
	return f.Conn.Read(buffer)
}

func (f *statusFilter) readStatus(frameSize int) error {
	frame, err := f.reader.Peek(frameSize)
	status := new(AdmissionStatus)
	if err == nil {
		err = status.UnmarshalVT(frame[framing.HeaderSize:])
	}
	if err != nil {
		return fmt.Errorf("read admission status of size=%d: %w", frameSize, err)
	}
	if status.Refusal != "" {
		return &RefusalError{status.Refusal, status.GetRetryDelay()}
	}
	if err := f.handleStatus(status); err != nil {
		return err
	}
	_, err = f.reader.Discard(frameSize)
	return err
}
