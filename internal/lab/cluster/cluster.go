// Package cluster runs the two real daemons as a test cluster, on one machine or as one shard of
// many, and kills, pauses, partitions and restarts them. It needs no privileges.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/cluster/injection"
	"norvale.example/fabric/internal/lab/cluster/partition"
	"norvale.example/fabric/internal/lab/cluster/process"
	"norvale.example/fabric/internal/wire/pki"
)

const (
	minPollInterval = 5 * time.Millisecond
	maxPollInterval = 200 * time.Millisecond
	// maxConcurrency bounds the nodes that are enrolled, started or killed at a time.
	maxConcurrency = 32
)

// A Cluster is a set of replicas and switches. In a sharded cluster the lists hold the nodes of all shards.
type Cluster struct {
	// Replicas holds the voters, which serve the API.
	Replicas, Relays []*Replica
	Switches         []*Switch
	// Emulators holds only those of this shard.
	Emulators []*Emulator
	// Token is an administrator token, and Client uses it with all replicas.
	Token, CAFile string
	Client        *client.Client
	// NextAuthority is nil without Config.PreparesRotation.
	NextAuthority *pki.Authority
	// TunnelChannel holds every Switch.TunnelEndpoint.
	TunnelChannel *partition.Channel

	config                          Config
	layout                          layout
	peerChannel, streamChannel      *partition.Channel
	replicaLauncher, switchLauncher *process.Launcher
	observedLauncher                *process.Launcher // For hosts with ObserveSyncs.
	// closers release resources after the nodes have exited.
	closers                      []func() error
	closeOnce, proxyEndpointOnce sync.Once
}

// Start creates or restarts a cluster. On shard 0 it returns once all voters and relays are ready and all
// started switches are synchronized. ctx bounds only the start-up.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	if err := config.complete(); err != nil {
		return nil, err
	}
	replicaCPUs, switchCPUs, err := config.divideCPUs()
	if err != nil {
		return nil, err
	}
	replicaScheduling := process.Scheduling{CPUs: replicaCPUs}
	switchScheduling := process.Scheduling{CPUs: switchCPUs, NiceIncrement: config.SwitchNiceIncrement}
	if config.ObserveSyncs {
		replicaScheduling.PrepareThread, switchScheduling.PrepareThread = injection.ObserveSyncs, injection.ObserveSyncs
	}
	observedScheduling := switchScheduling
	observedScheduling.PrepareThread = injection.ObserveSyncs
	cluster := &Cluster{
		config:           config,
		peerChannel:      partition.NewTCPChannel(),
		streamChannel:    partition.NewTCPChannel(),
		TunnelChannel:    partition.NewUDPChannel(),
		replicaLauncher:  process.NewLauncher(replicaScheduling),
		switchLauncher:   process.NewLauncher(switchScheduling),
		observedLauncher: process.NewLauncher(observedScheduling),
	}
	for _, step := range []func(context.Context) error{cluster.openDirectory, cluster.startReplicas, cluster.addSwitches} {
		if err := step(ctx); err != nil {
			return nil, errors.Join(fmt.Errorf("start cluster: %w", err), cluster.Close())
		}
	}
	return cluster, nil
}

// Close kills all nodes and waits for their exit. Later calls have no effect.
func (cluster *Cluster) Close() (err error) {
	cluster.closeOnce.Do(func() {
		err = forEach(cluster.listNodes(), (*Node).Kill)
		cluster.replicaLauncher.Close()
		cluster.switchLauncher.Close()
		cluster.observedLauncher.Close()
		for _, closeResource := range cluster.closers {
			err = errors.Join(err, closeResource())
		}
	})
	return err
}

// ListMembers returns the voters and then the relays, which is the order of their indexes.
func (cluster *Cluster) ListMembers() []*Replica {
	return slices.Concat(cluster.Replicas, cluster.Relays)
}

// GetURLs returns the API URL of each replica.
func (cluster *Cluster) GetURLs() []string { return listURLs(cluster.Replicas) }

// GetEnvironment returns the variables with which fabricctl acts as the administrator.
func (cluster *Cluster) GetEnvironment() []string {
	return []string{
		"FABRIC_URLS=" + strings.Join(cluster.GetURLs(), ","),
		"FABRIC_TOKEN=" + cluster.Token,
		"FABRIC_CA_FILE=" + cluster.CAFile,
	}
}

// NewClient returns a client of the given replicas, or of all replicas if none is given.
func (cluster *Cluster) NewClient(token string, replicas ...*Replica) (*client.Client, error) {
	if len(replicas) == 0 {
		replicas = cluster.Replicas
	}
	return client.New(client.Config{URLs: listURLs(replicas), Token: token, CAFile: cluster.CAFile, RetryTimeout: time.Minute})
}

// CheckExits returns the error of the first node whose CheckExit fails.
func (cluster *Cluster) CheckExits() error {
	for _, node := range cluster.listNodes() {
		if err := node.CheckExit(); err != nil {
			return err
		}
	}
	return nil
}

// listNodes lists the switches first, so that stopping the cluster causes no reconnect storm.
func (cluster *Cluster) listNodes() []*Node {
	var nodes []*Node
	for _, s := range cluster.Switches {
		nodes = append(nodes, s.Node)
	}
	for _, emulator := range cluster.Emulators {
		nodes = append(nodes, emulator.Node)
	}
	for _, replica := range cluster.ListMembers() {
		nodes = append(nodes, replica.Node)
	}
	return nodes
}

// waitUntil polls check until it returns nil. It fails at once if one of nodes exits.
func waitUntil(ctx context.Context, nodes []*Node, check func() error) error {
	for interval := minPollInterval; ; interval = min(interval*3/2, maxPollInterval) {
		checkErr := check()
		if checkErr == nil {
			return nil
		}
		for _, node := range nodes {
			if err := node.CheckExit(); err != nil {
				return err
			}
		}
		if err := clock.Sleep(ctx, interval); err != nil {
			return fmt.Errorf("%w: %w", checkErr, err)
		}
	}
}

// forEach calls action on all items concurrently and returns the first error.
func forEach[T any](items []T, action func(T) error) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrency)
	for _, item := range items {
		group.Go(func() error { return action(item) })
	}
	return group.Wait()
}

func listURLs(replicas []*Replica) []string {
	urls := make([]string, len(replicas))
	for index, replica := range replicas {
		urls[index] = replica.URL
	}
	return urls
}
