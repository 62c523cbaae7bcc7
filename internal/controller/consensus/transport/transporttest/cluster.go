// Package transporttest creates peer transports on the network of a test.
package transporttest

import (
	"context"
	"fmt"
	"net/netip"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/lab/cluster/loopback"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/pki"
)

// A Cluster is a certificate authority and a block of addresses.
type Cluster struct {
	Authority *pki.Authority
	t         testing.TB
	block     *loopback.Block
}

// NewCluster returns a Cluster that lasts until the test ends.
func NewCluster(t testing.TB) *Cluster {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	return &Cluster{Authority: authority, t: t, block: testutil.ReserveLoopback(t)}
}

// GetName returns the name of the replica with index.
func GetName(index int) string { return fmt.Sprint("replica-", index) }

// GetAddress returns the peer address of the replica with index.
func (c *Cluster) GetAddress(index int) string {
	return netip.AddrPortFrom(c.block.GetAddress(index), 7444).String()
}

// NewTransport returns the transport of the replica with index. It listens but does not run yet.
func (c *Cluster) NewTransport(index int) *transport.Transport {
	return transport.New(c.NewConfig(index, pki.Identity{Role: pki.RoleReplica, Name: GetName(index)}))
}

// NewConfig listens on the address with index and issues credentials for identity.
func (c *Cluster) NewConfig(index int, identity pki.Identity) transport.Config {
	bundle, err := c.Authority.Issue(pki.Subject{Identity: identity})
	require.NoError(c.t, err)
	directory := c.t.TempDir()
	require.NoError(c.t, bundle.Save(directory))
	credentials, err := pki.LoadCredentials(directory)
	require.NoError(c.t, err)
	return transport.Config{
		Listener: testutil.Listen(c.t, c.GetAddress(index)), Network: testutil.GetNetwork(c.t), Address: c.GetAddress(index),
		Credentials: credentials, Logger: testutil.NewLogger(c.t).With("replica", identity.Name),
	}
}

// Run runs service until stop is called or the test ends. The test fails if it returns an error.
func Run(t testing.TB, service interface{ Run(context.Context) error }) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- service.Run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		assert.NoError(t, testutil.Receive(t, result))
	})
	t.Cleanup(stop)
	return stop
}
