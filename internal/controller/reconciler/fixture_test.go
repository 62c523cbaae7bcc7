package reconciler

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/updatelog"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/pki"
	"norvale.example/fabric/internal/wire/protocol"
	"norvale.example/fabric/internal/wire/protocol/protocoltest"
)

var tunnelAddress = netip.MustParseAddrPort("127.0.0.1:6081")

const unregisteredHostID = 1000

// A fixture is a reconciler and its Source. Every registered host has every segment.
type fixture struct {
	t          *testing.T
	authority  *pki.Authority
	address    string
	tracker    *enforcement.Tracker
	reconciler *Reconciler
	stopServer context.CancelFunc

	confirmationAge, contactAge atomic.Int64
	// replacementAddress, if set, is that of the only voter.
	replacementAddress atomic.Pointer[string]

	mutex        sync.Mutex
	version      uint64
	segments     map[uint64]*flowtable.EntrySet
	isHeld       bool
	installation intent.Installation
	// These are read without the mutex.
	isSuperseded, isRetired, lacksQuorum atomic.Bool
	// catchUp runs in each call to WaitCurrent.
	catchUp func()
}

type noPeers struct{}

func (noPeers) Send(string, []byte)        {}
func (noPeers) Broadcast([]byte, []string) {}
func (noPeers) ListRelays() []string       { return nil }

func newFixture(t *testing.T) *fixture {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	listener := testutil.Listen(t, "127.0.0.1:0")
	f := &fixture{
		t: t, authority: authority, address: listener.Addr().String(), tracker: enforcement.NewTracker(noPeers{}, nil),
		version: 1, segments: map[uint64]*flowtable.EntrySet{}, catchUp: func() {},
	}
	credentials := protocoltest.IssueCredentials(t, authority, pki.Identity{Role: pki.RoleReplica, Name: "replica"})
	f.reconciler = New(Config{
		Authority: authority, Credentials: credentials,
		Source: f, Tracker: f.tracker, TLS: credentials.NewServerConfig(tls.RequireAndVerifyClientCert), Logger: testutil.NewLogger(t),
	})
	var serving sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	f.stopServer = cancel
	serving.Go(func() { f.reconciler.Serve(ctx, listener) })
	t.Cleanup(serving.Wait)
	return f
}

func (f *fixture) update(modify func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	modify()
}

func (f *fixture) ReadTarget(hostID uint64, read func(Target) error) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	target := Target{Version: f.version, CommitProof: formatCommitProof(f.version), IsHeld: f.isHeld, Installation: f.installation}
	if hostID != unregisteredHostID {
		target.TunnelAddress = tunnelAddress
	}
	for _, segment := range f.segments {
		target.Segments = append(target.Segments, segment)
	}
	return read(target)
}

func (f *fixture) ReadHost(hostID uint64, read func(Target) error) error {
	return f.ReadTarget(hostID, func(target Target) error {
		target.Segments = nil
		return read(target)
	})
}

func (f *fixture) CheckSupersession() error {
	if f.isSuperseded.Load() {
		return errors.New("superseded")
	}
	return nil
}

func (f *fixture) WaitCurrent(ctx context.Context) error {
	var catchUp func()
	f.update(func() { catchUp = f.catchUp })
	catchUp()
	if f.lacksQuorum.Load() {
		<-ctx.Done()
		return ctx.Err()
	}
	return nil
}

func (f *fixture) GetConfirmedTime() time.Time {
	return time.Now().Add(-time.Duration(f.confirmationAge.Load()))
}

func (f *fixture) GetQuorumContactTime() time.Time {
	return time.Now().Add(-time.Duration(f.contactAge.Load()))
}

func (f *fixture) CommitInstallation(context.Context, pki.Identity, uint64) error { return nil }

func (f *fixture) HasLeader() bool { return !f.lacksQuorum.Load() }

func (f *fixture) HasCompleteReports() bool { return true }

func (f *fixture) VerifyCommitProof(context.Context, []byte) error { return nil }

func (f *fixture) ObserveCommitProof([]byte) bool { return true }

func (f *fixture) IsRetired(intent.Machine, uint64, []byte) bool { return f.isRetired.Load() }

func (f *fixture) GetRegistration(machine intent.Machine, _ *protocol.Hello) Registration {
	if f.isRetired.Load() {
		return Retired
	}
	if machine.HostID == unregisteredHostID || machine.TunnelAddress != tunnelAddress {
		return Unregistered
	}
	return Registered
}

func (f *fixture) ReportMachineFault(fault intent.MachineFault) {
	f.t.Errorf("unexpected verdict %+v", fault)
}

func (f *fixture) CommitMachineFaults(_ context.Context, faults ...intent.MachineFault) error {
	f.t.Errorf("unexpected verdicts %+v", faults)
	return nil
}

func (f *fixture) ReportTakeover(hostID, _ uint64) {
	f.t.Errorf("unexpected takeover of host_id=%d", hostID)
}

func (f *fixture) ForwardQuery(context.Context, string, uint64, *protocol.DiagnosticRequest) (*protocol.DiagnosticResponse, error) {
	return nil, ErrNotConnected
}

func (f *fixture) ListSwitchAddresses() map[string]string {
	if address := f.replacementAddress.Load(); address != nil {
		return map[string]string{"replacement": *address}
	}
	return map[string]string{enforcement.LocalReplica: f.address}
}

func (f *fixture) RenewCertificate(_ context.Context, host pki.Identity, request []byte) ([]byte, error) {
	return fmt.Appendf(nil, "%s for %s", request, host.Name), nil
}

func formatCommitProof(version uint64) []byte { return fmt.Append(nil, "witness ", version) }

// putRules commits one version that writes rules firstID to lastID of a network.
func (f *fixture) putRules(networkID, firstID, lastID uint64) (version uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var entries []flowtable.Entry
	for id := firstID; id <= lastID; id++ {
		entries = append(entries, flowtable.Rule{
			ID: id, Name: fmt.Sprint("version-", f.version+1), Priority: 1, Family: flowtable.IPv4,
		}.Encode())
	}
	return f.publishEntries(networkID, entries, 1, 2)
}

// publishEntries commits one version. The hosts of hostIDs join the span if the network is new. The caller holds f.mutex.
func (f *fixture) publishEntries(networkID uint64, entries []flowtable.Entry, hostIDs ...uint64) (version uint64) {
	f.version++
	change := updatelog.NetworkChange{NetworkID: networkID, Affected: true, SpanSize: len(hostIDs), Previous: f.segments[networkID]}
	if change.Previous == nil {
		change.Previous, change.JoinedHostIDs = flowtable.NewEntrySet(networkID), hostIDs
	}
	change.Current, change.Update = change.Previous.Apply(entries, nil)
	f.segments[networkID] = change.Current
	f.reconciler.Publish([]updatelog.Change{{Version: f.version, Networks: []updatelog.NetworkChange{change}}}, formatCommitProof(f.version))
	return f.version
}

// getSession returns the attached session of a host, or nil.
func (f *fixture) getSession(hostID uint64) *session {
	d := f.reconciler.getShard(hostID)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.attached[hostID]
}

func (f *fixture) newSwitch(hostID uint64) *protocoltest.Switch {
	return protocoltest.NewSwitch(f.t, f.authority, pki.Identity{
		Role: pki.RoleHost, Name: fmt.Sprint("host-", hostID), ID: hostID,
	}, tunnelAddress)
}

func (f *fixture) startSwitch(hostID uint64) *protocoltest.Switch {
	s := f.newSwitch(hostID)
	s.Connect(f.address)
	f.waitForAppliedVersion(hostID, s.Synchronize(1).Version)
	return s
}

func (f *fixture) waitForAppliedVersion(hostID, version uint64) {
	f.t.Helper()
	testutil.WaitUntil(f.t, "the version is acknowledged", func() bool { return f.tracker.GetAppliedVersion(hostID) == version })
}

func (f *fixture) waitForState(hostID uint64, state enforcement.StreamState) (stream *enforcement.Stream) {
	f.t.Helper()
	testutil.WaitUntil(f.t, "the stream is "+state.String(), func() bool {
		stream, _ = f.tracker.GetStream(hostID)
		return stream.GetState() == state
	})
	return stream
}
