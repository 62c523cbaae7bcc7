package vswitch

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/lab/cluster/loopback"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/framing"
	"norvale.example/fabric/internal/wire/pki"
	"norvale.example/fabric/internal/wire/protocol"
)

// A fakeReplica accepts real TLS streams and leaves the messages to the test.
type fakeReplica struct {
	testing.TB
	directory string
	block     *loopback.Block
	authority *pki.Authority
	tlsConfig *tls.Config
	listener  *net.TCPListener
}

func newFakeReplica(t testing.TB) *fakeReplica {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	r := &fakeReplica{TB: t, directory: t.TempDir(), block: testutil.ReserveLoopback(t), authority: authority}
	credentials, err := pki.LoadCredentials(r.issueCredentials(pki.Identity{Role: pki.RoleReplica, Name: "replica"}))
	require.NoError(t, err)
	r.tlsConfig = credentials.NewServerConfig(tls.RequireAndVerifyClientCert)
	r.listener, err = net.ListenTCP("tcp", net.TCPAddrFromAddrPort(r.getAddress(0, 7445)))
	require.NoError(t, err)
	t.Cleanup(func() { r.listener.Close() })
	return r
}

func (r *fakeReplica) getAddress(hostID int, port uint16) netip.AddrPort {
	return netip.AddrPortFrom(r.block.GetAddress(hostID), port)
}

func (r *fakeReplica) issueCredentials(identity pki.Identity) (directory string) {
	bundle, err := r.authority.Issue(pki.Subject{Identity: identity})
	require.NoError(r, err)
	directory = filepath.Join(r.directory, identity.Name)
	require.NoError(r, bundle.Save(directory))
	return directory
}

func (r *fakeReplica) newHostConfig(hostID int) Config {
	directory := r.issueCredentials(pki.Identity{Role: pki.RoleHost, Name: fmt.Sprint("host-", hostID), ID: uint64(hostID)})
	return Config{
		CredentialsDirectory: directory, StateDirectory: filepath.Join(directory, "state"),
		ReplicaAddresses: []string{r.listener.Addr().String()}, Logger: testutil.NewLogger(r),
		Datapath: datapath.Config{TunnelAddress: r.getAddress(hostID, packet.GenevePort), UseUnprivilegedTunnelPorts: true},
	}
}

// observeReports returns the socket that receives the applied reports of the switch with config.
func (r *fakeReplica) observeReports(config *Config) net.Conn {
	config.AppliedReportAddress = r.getAddress(0, 9000)
	observer, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(config.AppliedReportAddress))
	require.NoError(r, err)
	r.Cleanup(func() { observer.Close() })
	return observer
}

type fakeStream struct {
	net.Conn
	reader *framing.Reader
	hello  *protocol.Hello
}

// acceptStream returns the next stream that sends a Hello.
func (r *fakeReplica) acceptStream() *fakeStream {
	require.NoError(r, r.listener.SetDeadline(time.Now().Add(testutil.Timeout)))
	for {
		accepted, err := r.listener.Accept()
		require.NoError(r, err)
		r.Cleanup(func() { accepted.Close() })
		connection := tls.Server(accepted, r.tlsConfig)
		s := &fakeStream{Conn: connection, reader: framing.NewReader(connection, protocol.MaxMessageSize)}
		if message, err := s.readMessage(); err == nil {
			s.hello = message.Hello
			return s
		}
	}
}

// synchronizeSwitch accepts streams until one has acknowledged the table of version 1 that consists of sets.
func (r *fakeReplica) synchronizeSwitch(sets ...*flowtable.EntrySet) (s *fakeStream) {
	delta := flowtable.BuildTable(0, 1, sets...).EncodeSnapshot()
	testutil.WaitUntil(r, "a stream acknowledges the table", func() bool {
		s = r.acceptStream()
		delta.BaseVersion = s.hello.Version
		return s.exchangeDelta(delta) == nil
	})
	return s
}

func (s *fakeStream) readMessage() (*protocol.SwitchMessage, error) {
	frame, err := s.reader.ReadFrame()
	if err != nil {
		return nil, err
	}
	message := new(protocol.SwitchMessage)
	return message, message.UnmarshalVT(frame)
}

func (s *fakeStream) exchangeDelta(delta flowtable.Delta) error {
	if err := framing.WriteMessage(s, &protocol.ReplicaMessage{Delta: &protocol.Delta{
		BaseVersion: delta.BaseVersion, Version: delta.Version, DigestHigh: delta.Digest.High, DigestLow: delta.Digest.Low,
		Updates: delta.Updates, CommitProof: []byte("witness"),
	}}); err != nil {
		return err
	}
	message, err := s.readMessage()
	if actual := message.GetAcknowledgment(); err == nil && (actual.Version != delta.Version || actual.Rejection+actual.StoreError != "") {
		return fmt.Errorf("unexpected acknowledgment %v", actual)
	}
	return err
}
