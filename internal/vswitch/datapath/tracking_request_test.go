package datapath

import (
	"context"
	"net/netip"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/migration"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/pki"
)

// startWithCertificate recreates the data path with a certificate of authority, and runs it.
// It calls onVerification for each request with a grant.
func (h *testHost) startWithCertificate(t *testing.T, authority *pki.Authority, onVerification func()) {
	bundle, err := authority.Issue(pki.Subject{Identity: pki.Identity{Role: pki.RoleHost, Name: "host", ID: h.binding.HostID}})
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, bundle.Save(directory))
	config := h.config
	config.Membership = &migration.Membership{
		GetCredentials: func() (*pki.Credentials, error) { return pki.LoadCredentials(directory) },
		RequestGrant: func(_, portID uint64) {
			grant, err := authority.SignGrant(portID, config.TunnelAddress, 1<<60)
			assert.NoError(t, err)
			go h.HandleGrant(portID, grant)
		},
		CheckGrantee: func(portID uint64, grantee netip.AddrPort) { go h.ConfirmGrantee(portID, grantee) },
		IsSynchronized: func() bool {
			onVerification()
			return true
		},
	}
	require.NoError(t, h.Close())
	h.Datapath, err = New(config)
	require.NoError(t, err)
	h.Publish(h.table)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- h.Run(ctx) }()
	t.Cleanup(func() {
		cancel()
		require.NoError(t, testutil.Receive(t, result))
	})
}

// The outsider knows the cluster id and the port id. The previous host's table does not say where the port went.
func TestOnlyHostWithGrantOfClusterPullsEntries(t *testing.T) {
	f := newFixture(t, 1)
	previous, next, outsider := f.hosts[0], f.hosts[1], f.hosts[2]
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	otherAuthority, err := pki.NewAuthority()
	require.NoError(t, err)
	var verificationCount atomic.Int64
	previous.startWithCertificate(t, authority, func() { verificationCount.Add(1) })
	next.startWithCertificate(t, authority, func() {})
	outsider.startWithCertificate(t, otherAuthority, func() {})
	f.server.Bindings = f.client.Bindings
	f.putEntries(f.server.Encode())
	frame := f.request.BuildUDP(40000, allowedPort, nil)
	previous.injectFrame(f.client, frame)
	previous.requireDelivery(f.server, frame)
	previous.deleteEntry(f.client.Encode())
	bindClient := func(host *testHost) {
		f.client.PreviousBinding, f.client.Bindings = previous.binding, []flowtable.Binding{host.binding}
		host.putEntries(f.client.Encode())
	}

	bindClient(outsider)
	// An answer would end the repetitions.
	testutil.WaitUntil(t, "the outsider repeats its request", func() bool { return verificationCount.Load() >= 5 })
	bindClient(next)
	next.waitForConnections(f.client, "unreplied", 1)
	require.Empty(t, outsider.ListConnections(0, 1))
}
