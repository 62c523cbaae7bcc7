// Package controllertest runs controller replicas inside a test's process, with real files, on the network of testutil.GetNetwork.
package controllertest

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller"
	"norvale.example/fabric/internal/lab/cluster/loopback"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/pki"
)

// A Cluster is a set of replicas that stops when the test ends.
type Cluster struct {
	// Replicas holds the voters.
	Replicas, Relays []*Replica
	// Token is the administrator token.
	Token  string
	CAFile string
	// Client has the administrator token and the URLs of all replicas.
	Client *client.Client
	// Loopback is the cluster's address block. The member that was added i-th has address i.
	Loopback *loopback.Block

	t testing.TB
}

// A Replica is one member of a Cluster.
type Replica struct {
	Settings controller.Settings
	// Config is used by the next Start.
	Config controller.Config
	URL    string
	// Stop stops the replica and returns the result of controller.Run. It may be called again.
	Stop func() error

	t testing.TB
}

// StartCluster initializes a cluster, joins further replicas and waits until all are voters.
func StartCluster(t testing.TB, replicaCount int) *Cluster {
	cluster := &Cluster{Token: client.NewTokenSecret(), Loopback: testutil.ReserveLoopback(t), t: t}
	for index := range replicaCount {
		cluster.AddReplica(fmt.Sprint("replica-", index))
	}
	return cluster
}

// StartFromDirectory runs the single replica "replica-0" on directory, after prepare has completed it.
func StartFromDirectory(t testing.TB, directory, token string, prepare func(controller.Settings)) *Cluster {
	cluster := &Cluster{Token: token, Loopback: testutil.ReserveLoopback(t), t: t}
	cluster.startReplica("replica-0", directory, prepare)
	return cluster
}

// AddReplica starts a replica on a new address and waits until it is a voter.
func (c *Cluster) AddReplica(name string) *Replica {
	directory := c.t.TempDir()
	return c.startReplica(name, directory, func(settings controller.Settings) {
		if len(c.Replicas) == 0 {
			require.NoError(c.t, controller.Initialize(directory, settings, controller.ClusterCredentials{Token: c.Token}))
		} else {
			require.NoError(c.t, controller.Join(c.t.Context(), directory, settings, c.Client))
		}
	})
}

// AddRelay starts a relay on a new address and waits until it has a leader.
func (c *Cluster) AddRelay(name string) *Replica {
	relay := c.newReplica(name, c.t.TempDir())
	relay.Settings.IsRelay = true
	require.NoError(c.t, controller.Join(c.t.Context(), relay.Config.Directory, relay.Settings, c.Client))
	c.Relays = append(c.Relays, relay)
	relay.Start()
	relayClient := c.NewClient(c.Token, relay)
	defer relayClient.Close()
	testutil.WaitUntil(c.t, name+" has a leader", func() bool {
		status, err := relayClient.GetLocalStatus(c.t.Context())
		return err == nil && status.Leader != ""
	})
	return relay
}

func (c *Cluster) newReplica(name, directory string) *Replica {
	address := c.Loopback.GetAddress(len(c.Replicas) + len(c.Relays))
	return &Replica{
		Settings: controller.Settings{
			Name:       name,
			Address:    address,
			APIPort:    controller.DefaultAPIPort,
			PeerPort:   controller.DefaultPeerPort,
			SwitchPort: controller.DefaultSwitchPort,
		},
		Config: controller.Config{Directory: directory, Network: testutil.GetNetwork(c.t), Logger: testutil.NewLogger(c.t).With("process", name)},
		URL:    "https://" + netip.AddrPortFrom(address, controller.DefaultAPIPort).String(),
		t:      c.t,
	}
}

func (c *Cluster) startReplica(name, directory string, prepare func(controller.Settings)) *Replica {
	replica := c.newReplica(name, directory)
	prepare(replica.Settings)
	c.CAFile = cmp.Or(c.CAFile, filepath.Join(directory, pki.AuthorityFileName))
	c.Replicas = append(c.Replicas, replica)
	c.Client = c.NewClient(c.Token)
	replica.Start()
	c.WaitUntilVoter(replica)
	return replica
}

// WaitUntilVoter waits until replica has a quorum and is one of its voters.
func (c *Cluster) WaitUntilVoter(replica *Replica) {
	replicaClient := c.NewClient(c.Token, replica)
	defer replicaClient.Close()
	testutil.WaitUntil(c.t, replica.Settings.Name+" is a voter", func() bool {
		status, err := replicaClient.GetStatus(c.t.Context())
		return err == nil && status.Quorum && slices.ContainsFunc(status.Replicas, func(member client.ReplicaStatus) bool {
			return member.Name == replica.Settings.Name && member.Voter
		})
	})
}

// NewClient returns a client of the given replicas, or of all replicas if none is given.
func (c *Cluster) NewClient(token string, replicas ...*Replica) *client.Client {
	if len(replicas) == 0 {
		replicas = c.Replicas
	}
	config := client.Config{
		Token: token, CAFile: c.CAFile, DialContext: testutil.GetDialFunc(c.t), AttemptTimeout: testutil.Timeout, RetryTimeout: testutil.Timeout,
	}
	for _, replica := range replicas {
		config.URLs = append(config.URLs, replica.URL)
	}
	apiClient, err := client.New(config)
	require.NoError(c.t, err)
	c.t.Cleanup(apiClient.Close)
	return apiClient
}

// Start runs a stopped replica. It does not wait for readiness.
func (r *Replica) Start() {
	ctx, cancel := context.WithCancel(r.t.Context())
	result := make(chan error, 1)
	config := r.Config
	go func() { result <- controller.Run(ctx, config) }()
	r.Stop = sync.OnceValue(func() error {
		cancel()
		return <-result
	})
	r.t.Cleanup(func() {
		if err := r.Stop(); err != nil {
			r.t.Logf("%s: %v", r.Settings.Name, err)
		}
	})
}
