// Package protocoltest provides a switch whose every step a test controls.
package protocoltest

import (
	"context"
	"crypto/tls"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/platform/tcp"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/framing"
	"norvale.example/fabric/internal/wire/pki"
	"norvale.example/fabric/internal/wire/protocol"
)

// A Switch has a table and at most one stream. Only the test's goroutine may use it.
type Switch struct {
	Table         *flowtable.Table
	CommitProof   []byte
	TunnelAddress netip.AddrPort
	ProcessID     uint64
	HasTAPDevices bool
	// IgnoresRequests keeps Receive from answering.
	IgnoresRequests bool

	t           testing.TB
	credentials *pki.Credentials
	connection  *tls.Conn
	reader      *framing.Reader
	assembler   chunkAssembler
	// processResponseCount is the sequence_number of the last response to a process request.
	processResponseCount uint64
}

// IssueCredentials returns credentials that authority has signed for identity.
func IssueCredentials(t testing.TB, authority *pki.Authority, identity pki.Identity) *pki.Credentials {
	return issueCredentials(t, authority, pki.Subject{Identity: identity})
}

// ReplaceCertificate gives the next connections a certificate that expires after lifetime, which may be negative.
func (s *Switch) ReplaceCertificate(authority *pki.Authority, lifetime time.Duration) {
	s.credentials = issueCredentials(s.t, authority, pki.Subject{Identity: s.credentials.Identity(), Lifetime: lifetime})
}

func issueCredentials(t testing.TB, authority *pki.Authority, subject pki.Subject) *pki.Credentials {
	bundle, err := authority.Issue(subject)
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, bundle.Save(directory))
	credentials, err := pki.LoadCredentials(directory)
	require.NoError(t, err)
	return credentials
}

// NewSwitch returns a switch with an empty table and no stream.
func NewSwitch(t testing.TB, authority *pki.Authority, identity pki.Identity, tunnelAddress netip.AddrPort) *Switch {
	return &Switch{
		Table: flowtable.NewTable(identity.ID), TunnelAddress: tunnelAddress, t: t, credentials: IssueCredentials(t, authority, identity),
	}
}

// Connect opens a stream and sends the Hello, after modifiers have changed it.
func (s *Switch) Connect(address string, modifiers ...func(*protocol.Hello)) {
	s.t.Helper()
	s.dialReplica(address)
	s.SendHello(modifiers...)
}

// OpenStandby returns once the replica has confirmed a standby connection.
func (s *Switch) OpenStandby(address string) {
	s.t.Helper()
	s.dialReplica(address)
	s.Send(&protocol.SwitchMessage{Standby: new(protocol.Standby)})
	s.ReceiveUntil(func(message *protocol.ReplicaMessage) bool { return message.StandbyStatus != nil })
}

func (s *Switch) dialReplica(address string) {
	s.t.Helper()
	socket, err := testutil.GetNetwork(s.t).Dial(context.Background(), address, tcp.DialOptions{LocalIP: s.TunnelAddress.Addr()})
	require.NoError(s.t, err)
	connection := tls.Client(socket, s.credentials.NewClientConfig())
	s.t.Cleanup(func() { connection.Close() })
	require.NoError(s.t, connection.Handshake())
	s.connection, s.reader = connection, framing.NewReader(connection, protocol.MaxMessageSize)
	s.assembler = chunkAssembler{}
}

// SendHello sends the Hello, after modifiers have changed it.
func (s *Switch) SendHello(modifiers ...func(*protocol.Hello)) {
	hello := protocol.NewHello(s.Table)
	hello.CommitProof, hello.TunnelPort = s.CommitProof, uint32(s.TunnelAddress.Port())
	hello.ProcessId = s.ProcessID
	for _, modify := range modifiers {
		modify(hello)
	}
	s.Send(&protocol.SwitchMessage{Hello: hello})
}

// Close ends the stream.
func (s *Switch) Close() { s.connection.Close() }

// CloseWrite ends the stream, but leaves the replica's remaining messages readable.
func (s *Switch) CloseWrite() { require.NoError(s.t, s.connection.CloseWrite()) }

// Reset ends the stream with a TCP reset, as a rebooted machine or a middlebox does.
func (s *Switch) Reset() {
	require.NoError(s.t, s.connection.NetConn().(tcp.Conn).Reset())
}

// Send writes one message. A write error shows in the next call to Receive.
func (s *Switch) Send(message *protocol.SwitchMessage) {
	_ = framing.WriteMessage(s.connection, message)
}

// Receive returns the next message. It answers entry hash, table, trace and process requests.
func (s *Switch) Receive() (*protocol.ReplicaMessage, error) {
	if err := s.connection.SetReadDeadline(time.Now().Add(testutil.Timeout)); err != nil {
		return nil, err
	}
	frame, err := s.reader.ReadFrame()
	if err != nil {
		return nil, err
	}
	message := new(protocol.ReplicaMessage)
	require.NoError(s.t, message.UnmarshalVT(frame))
	s.assembler.addMessage(message)
	switch request := message.DiagnosticRequest; {
	case s.IgnoresRequests:
	case message.EntryHashRequest != nil:
		hashes, err := protocol.NewEntryHashes(s.Table, message.EntryHashRequest)
		require.NoError(s.t, err)
		s.Send(&protocol.SwitchMessage{EntryHashes: hashes})
	case request.GetKind() == protocol.DiagnosticKind_DIAGNOSTIC_KIND_TABLE:
		response := protocol.AnswerTableRequest(s.Table, request)
		response.CommitProof = s.CommitProof
		response.HasTapDevices = s.HasTAPDevices
		s.Send(&protocol.SwitchMessage{DiagnosticResponse: response})
	case request.GetKind() == protocol.DiagnosticKind_DIAGNOSTIC_KIND_TRACE:
		s.Send(&protocol.SwitchMessage{DiagnosticResponse: protocol.AnswerTraceRequest(s.Table, request, nil)})
	case request.GetKind() == protocol.DiagnosticKind_DIAGNOSTIC_KIND_PROCESS:
		s.processResponseCount++
		response := &protocol.DiagnosticResponse{Id: request.Id, ProcessId: s.ProcessID, SequenceNumber: s.processResponseCount}
		s.Send(&protocol.SwitchMessage{DiagnosticResponse: response})
	}
	return message, nil
}

// ReceiveUntil returns the first message that isExpected accepts.
func (s *Switch) ReceiveUntil(isExpected func(*protocol.ReplicaMessage) bool) *protocol.ReplicaMessage {
	s.t.Helper()
	for deadline := time.Now().Add(testutil.Timeout); ; {
		message, err := s.Receive()
		require.NoError(s.t, err)
		if isExpected(message) {
			return message
		}
		require.Nil(s.t, message.Disconnect)
		require.True(s.t, time.Now().Before(deadline), "timeout waiting for a message")
	}
}

// ReceiveDisconnect skips all other messages.
func (s *Switch) ReceiveDisconnect() *protocol.Disconnect {
	s.t.Helper()
	return s.ReceiveUntil(func(message *protocol.ReplicaMessage) bool { return message.Disconnect != nil }).Disconnect
}

// ApplyUntil applies deltas until one reaches version, and returns that one. It acknowledges only
// the earlier ones.
func (s *Switch) ApplyUntil(version uint64) *protocol.Delta {
	s.t.Helper()
	return s.ReceiveUntil(func(message *protocol.ReplicaMessage) bool {
		if message.Delta == nil {
			return false
		}
		table, err := s.Table.Apply(message.Delta.ToTableDelta())
		require.NoError(s.t, err)
		s.Table, s.CommitProof = table, message.Delta.CommitProof
		if table.Version() < version {
			s.Acknowledge()
		}
		return table.Version() >= version
	}).Delta
}

// Acknowledge reports the table's version as durable.
func (s *Switch) Acknowledge() {
	s.Send(&protocol.SwitchMessage{Acknowledgment: &protocol.Acknowledgment{Version: s.Table.Version()}})
}

// Synchronize applies and acknowledges deltas until one reaches version, and returns that one.
func (s *Switch) Synchronize(version uint64) *protocol.Delta {
	s.t.Helper()
	defer s.Acknowledge()
	return s.ApplyUntil(version)
}

// ReportStoreError answers the delta of version without making it count as applied.
func (s *Switch) ReportStoreError(version uint64) {
	s.Send(&protocol.SwitchMessage{Acknowledgment: &protocol.Acknowledgment{Version: version, StoreError: "disk full"}})
}
