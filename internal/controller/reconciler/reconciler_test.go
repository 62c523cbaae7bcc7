package reconciler

import (
	"bytes"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"testing"

	metricstest "github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/platform/tcp"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/pki"
	"norvale.example/fabric/internal/wire/protocol"
	"norvale.example/fabric/internal/wire/protocol/protocoltest"
)

func TestResyncSendsOnlyTheDifference(t *testing.T) {
	testutil.Simulate(t, testResyncSendsOnlyTheDifference)
}

func testResyncSendsOnlyTheDifference(t *testing.T) {
	f := newFixture(t)
	for networkID := uint64(1); networkID <= 3; networkID++ {
		f.putRules(networkID, 1, 100)
	}
	s := f.startSwitch(1)
	s.Close()
	require.Equal(t, 300, s.Table.Len())

	f.update(func() { delete(f.segments, 1) })
	f.putRules(2, 99, 102)
	version := f.putRules(4, 1, 5)
	s.Connect(f.address)
	s.Synchronize(version)
	require.Equal(t, 102+100+5, s.Table.Len())
	require.Equal(t, formatCommitProof(version), s.CommitProof)
	require.EqualValues(t, 300+4+5, metricstest.ToFloat64(f.reconciler.metrics.resyncEntries))
}

func TestChangesDuringResyncFollowIt(t *testing.T) {
	testutil.Simulate(t, testChangesDuringResyncFollowIt)
}

func testChangesDuringResyncFollowIt(t *testing.T) {
	f := newFixture(t)
	s := f.newSwitch(1)
	resyncVersion := f.putRules(1, 1, 10)
	s.Connect(f.address)
	s.ApplyUntil(resyncVersion)
	version := f.putRules(1, 11, 12)
	s.Acknowledge()
	require.Equal(t, resyncVersion, s.Synchronize(version).BaseVersion)
	require.Equal(t, 12, s.Table.Len())
}

func TestSlowSwitchGetsOneDeltaAndDelaysNoOther(t *testing.T) {
	testutil.Simulate(t, testSlowSwitchGetsOneDeltaAndDelaysNoOther)
}

func testSlowSwitchGetsOneDeltaAndDelaysNoOther(t *testing.T) {
	f := newFixture(t)
	slow, fast := f.startSwitch(1), f.startSwitch(2)
	firstVersion := f.putRules(1, 1, 1)
	slow.ApplyUntil(firstVersion)
	var version uint64
	for id := uint64(2); id <= 20; id++ {
		version = f.putRules(1, id, id)
		fast.Synchronize(version)
	}
	require.Less(t, f.tracker.GetAppliedVersion(1), firstVersion)
	slow.Acknowledge()
	require.Equal(t, firstVersion, slow.Synchronize(version).BaseVersion)
	require.Equal(t, fast.Table.Digest(), slow.Table.Digest())
}

func TestSwitchBehindTheLogKeepsItsStreamAndGetsTheSegment(t *testing.T) {
	testutil.Simulate(t, testSwitchBehindTheLogKeepsItsStreamAndGetsTheSegment)
}

func testSwitchBehindTheLogKeepsItsStreamAndGetsTheSegment(t *testing.T) {
	f := newFixture(t)
	s := f.startSwitch(1)
	version := s.ApplyUntil(f.putRules(1, 1, 1)).Version
	for range 20_000 {
		version = f.putRules(1, 1, 1)
	}
	s.Acknowledge()
	require.Less(t, len(s.Synchronize(version).Updates), 100)
	f.waitForAppliedVersion(1, version)
	require.EqualValues(t, 1, metricstest.ToFloat64(f.reconciler.metrics.queueOverflows))
}

func TestResyncFromTheLogNeedsNoExchange(t *testing.T) {
	testutil.Simulate(t, testResyncFromTheLogNeedsNoExchange)
}

func testResyncFromTheLogNeedsNoExchange(t *testing.T) {
	f := newFixture(t)
	f.putRules(1, 1, 10_000)
	s := f.startSwitch(1)
	s.Close()
	var version uint64
	for id := range uint64(10) {
		version = f.putRules(1, 1+id, 1+id)
	}
	s.IgnoresRequests = true
	s.Connect(f.address)
	require.Equal(t, 10, flowtable.CountEntries(s.Synchronize(version).Updates))
}

// The content of version 2 returns at version 4. Only an acknowledgment may make that version applied.
func TestDigestOfTheTargetAcknowledgesNothing(t *testing.T) {
	testutil.Simulate(t, testDigestOfTheTargetAcknowledgesNothing)
}

func testDigestOfTheTargetAcknowledgesNothing(t *testing.T) {
	f := newFixture(t)
	publishRule := func(name string) (version uint64) {
		rule := flowtable.Rule{ID: 1, Name: name, Priority: 1, Family: flowtable.IPv4}
		f.update(func() { version = f.publishEntries(1, []flowtable.Entry{rule.Encode()}, 1) })
		return version
	}
	installedVersion := publishRule("a")
	s := f.startSwitch(1)
	s.Close()
	publishRule("b")
	version := publishRule("a")
	s.Connect(f.address)
	delta := s.ApplyUntil(version)
	require.Empty(t, delta.Updates)
	require.Equal(t, installedVersion, delta.BaseVersion)
	require.Equal(t, installedVersion, f.tracker.GetAppliedVersion(1))
	s.Acknowledge()
	f.waitForAppliedVersion(1, version)
}

func TestOnlyDurableAcknowledgmentOfDeltaInFlightCounts(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		acknowledgment *protocol.Acknowledgment
		expected       enforcement.StreamState
	}{
		"store error":    {&protocol.Acknowledgment{Version: 2, StoreError: "disk full"}, enforcement.StreamState_STORE_ERROR},
		"rejection":      {&protocol.Acknowledgment{Version: 2, Rejection: "unknown field"}, enforcement.StreamState_REJECTED},
		"future version": {&protocol.Acknowledgment{Version: 3}, enforcement.StreamState_DISCONNECTED},
	} {
		testutil.SimulateSubtest(t, name, func(t *testing.T) {
			f := newFixture(t)
			s := f.startSwitch(1)
			s.ApplyUntil(f.putRules(1, 1, 1))
			s.Send(&protocol.SwitchMessage{Acknowledgment: test.acknowledgment})
			f.waitForState(1, test.expected)
			require.EqualValues(t, 1, f.tracker.GetAppliedVersion(1))
		})
	}
}

func TestRefusedSwitchGetsNoDelta(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		hostID   uint64
		sourceIP string
		modify   func(*protocol.Hello)
		expected string
	}{
		"unregistered":     {unregisteredHostID, "127.0.0.1", func(*protocol.Hello) {}, "not registered"},
		"other source IP":  {1, "127.0.0.2", func(*protocol.Hello) {}, "expected 127.0.0.1:6081"},
		"other port":       {1, "127.0.0.1", func(hello *protocol.Hello) { hello.TunnelPort++ }, "expected 127.0.0.1:6081"},
		"later protocol":   {1, "127.0.0.1", func(hello *protocol.Hello) { hello.ProtocolVersion++ }, "protocol_version=2"},
		"ahead of cluster": {1, "127.0.0.1", func(hello *protocol.Hello) { hello.Version = 9 }, "version=9"},
	} {
		testutil.SimulateSubtest(t, name, func(t *testing.T) {
			f := newFixture(t)
			s := f.newSwitch(test.hostID)
			s.TunnelAddress = netip.AddrPortFrom(netip.MustParseAddr(test.sourceIP), tunnelAddress.Port())
			s.Connect(f.address, test.modify)
			message := s.ReceiveUntil(func(message *protocol.ReplicaMessage) bool {
				return message.Delta != nil || message.Disconnect != nil
			})
			require.Contains(t, message.Disconnect.GetReason(), test.expected)
			require.Zero(t, f.tracker.GetAppliedVersion(test.hostID))
		})
	}
}

func TestReplicaCertificateIsNotServed(t *testing.T) {
	testutil.Simulate(t, testReplicaCertificateIsNotServed)
}

func testReplicaCertificateIsNotServed(t *testing.T) {
	f := newFixture(t)
	s := protocoltest.NewSwitch(t, f.authority, pki.Identity{Role: pki.RoleReplica, Name: "other"}, tunnelAddress)
	s.Connect(f.address)
	_, err := s.Receive()
	require.Error(t, err)
}

// A singleWriteConnection discards all writes but the first.
type singleWriteConnection struct {
	net.Conn
	hasWritten bool
}

func (c *singleWriteConnection) Write(data []byte) (int, error) {
	if c.hasWritten {
		return len(data), nil
	}
	c.hasWritten = true
	return c.Conn.Write(data)
}

func TestStalledHandshakesDelayNoSwitch(t *testing.T) {
	testutil.Simulate(t, testStalledHandshakesDelayNoSwitch)
}

func testStalledHandshakesDelayNoSwitch(t *testing.T) {
	f := newFixture(t)
	for range 2 * runtime.GOMAXPROCS(0) {
		stalled, err := testutil.GetDialFunc(t)(t.Context(), "tcp", f.address)
		require.NoError(t, err)
		defer stalled.Close()
		// The client's handshake ends with the replica's first flight, and sends no alert.
		require.Error(t, tls.Client(&singleWriteConnection{Conn: stalled}, &tls.Config{ServerName: "unknown"}).Handshake())
		_, err = stalled.Write([]byte{23}) // The first byte of a record.
		require.NoError(t, err)
	}
	require.EqualValues(t, 1, f.startSwitch(1).Table.Version())
}

func TestStaleReplicaCatchesUpBeforeServing(t *testing.T) {
	t.Parallel()
	const hostID, acknowledgedVersion, staleVersion = 1, 3, 4
	for name, installedVersion := range map[string]uint64{
		"no table": 0, "rolled back": acknowledgedVersion - 1, "ahead": staleVersion + 1,
	} {
		testutil.SimulateSubtest(t, name, func(t *testing.T) {
			f := newFixture(t)
			f.tracker.RecordAcknowledgment(hostID, acknowledgedVersion)
			f.update(func() { f.version, f.catchUp = staleVersion, func() { f.putRules(1, 1, 1) } })
			s := f.newSwitch(hostID)
			s.Table = flowtable.BuildTable(hostID, installedVersion)
			s.Connect(f.address)
			require.EqualValues(t, staleVersion+1, s.ApplyUntil(0).Version)
		})
	}
}

func TestNewStreamAndChangedRegistrationEndTheOldStream(t *testing.T) {
	testutil.Simulate(t, testNewStreamAndChangedRegistrationEndTheOldStream)
}

func testNewStreamAndChangedRegistrationEndTheOldStream(t *testing.T) {
	f := newFixture(t)
	first, second := f.startSwitch(1), f.startSwitch(1)
	require.Equal(t, errReplaced.Error(), first.ReceiveDisconnect().Reason)
	f.reconciler.CheckRegistration(1, tunnelAddress)
	second.ApplyUntil(f.putRules(1, 1, 1))

	f.reconciler.CheckRegistration(1, netip.MustParseAddrPort("127.0.0.2:6081"))
	require.Contains(t, second.ReceiveDisconnect().Reason, "expected 127.0.0.2:6081")
	f.waitForState(1, enforcement.StreamState_DISCONNECTED)
}

func TestUnaffectedSwitchAdvancesAndSilentSwitchIsNotConnected(t *testing.T) {
	testutil.Simulate(t, testUnaffectedSwitchAdvancesAndSilentSwitchIsNotConnected)
}

func testUnaffectedSwitchAdvancesAndSilentSwitchIsNotConnected(t *testing.T) {
	f := newFixture(t)
	unaffected := f.startSwitch(3)
	f.startSwitch(1)
	require.Empty(t, unaffected.Synchronize(f.putRules(1, 1, 1)).Updates)
	require.False(t, f.waitForState(1, enforcement.StreamState_UNRESPONSIVE).IsConnected())
}

func TestHeldSwitchGetsHeartbeatsButNoDelta(t *testing.T) {
	testutil.Simulate(t, testHeldSwitchGetsHeartbeatsButNoDelta)
}

func testHeldSwitchGetsHeartbeatsButNoDelta(t *testing.T) {
	f := newFixture(t)
	f.update(func() { f.isHeld = true })
	s := f.newSwitch(1)
	s.Connect(f.address)
	f.waitForState(1, enforcement.StreamState_RESTORE_HOLD)
	f.putRules(1, 1, 1)
	for range (emptyDeltaInterval+emptyDeltaJitter)/heartbeatInterval + 4 {
		message, err := s.Receive()
		require.NoError(t, err)
		require.Nil(t, message.Delta)
	}
}

func TestCertificateRenewalUsesTheStreamIdentity(t *testing.T) {
	testutil.Simulate(t, testCertificateRenewalUsesTheStreamIdentity)
}

func testCertificateRenewalUsesTheStreamIdentity(t *testing.T) {
	s := newFixture(t).startSwitch(1)
	s.Send(&protocol.SwitchMessage{CertificateRequest: &protocol.CertificateRequest{SigningRequestPem: []byte("request")}})
	message := s.ReceiveUntil(func(message *protocol.ReplicaMessage) bool { return message.CertificateResponse != nil })
	require.Equal(t, "request for host-1", string(message.CertificateResponse.CertificatePem))
}

func TestQueuedConnectionWritesInOrderWithoutBlocking(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	socket, err := tcp.Wrap(dialed)
	require.NoError(t, err)
	connection := newQueuedConnection(socket)

	expected := make([]byte, 16<<20) // More than the socket buffers hold.
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	for offset := 0; offset < len(expected); offset += 1 << 16 {
		_, err := connection.Write(expected[offset : offset+1<<16])
		require.NoError(t, err)
	}
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	actual := make([]byte, len(expected))
	_, err = io.ReadFull(accepted, actual)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func TestSupersededReplicaServesNoSwitch(t *testing.T) {
	testutil.Simulate(t, testSupersededReplicaServesNoSwitch)
}

func testSupersededReplicaServesNoSwitch(t *testing.T) {
	f := newFixture(t)
	s := f.newSwitch(1)
	s.Connect(f.address)
	s.Synchronize(1)
	f.isSuperseded.Store(true)
	testutil.WaitUntil(t, "the stream ends", func() bool {
		message, err := s.Receive()
		if message.GetDelta() != nil {
			s.Acknowledge()
		}
		return err != nil
	})
	s.Connect(f.address)
	for message, err := s.Receive(); err == nil; message, err = s.Receive() {
		require.Nil(t, message.Delta)
	}
}
