package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/cluster/partition"
)

const (
	minSnapshotInterval = 500 * time.Millisecond
	// voterStatusTimeout keeps one unanswered request from using up a whole wait.
	voterStatusTimeout = 5 * time.Second
)

// A Replica is one fabric-controller process.
type Replica struct {
	*Node
	Index   int
	IsRelay bool
	URL     string
	// DataDirectory holds credentials, configuration and LogDirectory, the consensus state.
	DataDirectory, LogDirectory                               string
	APIAddress, PeerAddress, StreamAddress, MonitoringAddress netip.AddrPort
	// PeerEndpoint connects to the other replicas, and StreamEndpoint to the switches.
	PeerEndpoint, StreamEndpoint *partition.Endpoint

	statusClient *client.Client
}

func (cluster *Cluster) startReplicas(ctx context.Context) (err error) {
	if err := cluster.shareSecrets(ctx); err != nil {
		return err
	}
	for range cluster.config.ReplicaCount + cluster.config.RelayCount {
		if _, err := cluster.defineReplica(); err != nil {
			return err
		}
	}
	if cluster.Client, err = cluster.NewClient(cluster.Token); err != nil {
		return err
	}
	cluster.closeClientLater(cluster.Client)
	for _, replica := range cluster.ListMembers() {
		if err := cluster.startReplica(ctx, replica); err != nil {
			return err
		}
	}
	if cluster.config.ShardIndex != 0 {
		return nil
	}
	return cluster.WaitForVoters(ctx, cluster.ListMembers()...)
}

func (cluster *Cluster) defineReplica() (replica *Replica, err error) {
	index := len(cluster.Replicas) + len(cluster.Relays)
	if index == maxReplicaCount {
		return nil, fmt.Errorf("cannot add a replica: the limit is %d", maxReplicaCount)
	}
	directory, ip := cluster.getReplicaDirectory(index), cluster.layout.getReplicaIP(index)
	replica = &Replica{
		Node:              NewNode(directory, filepath.Join(cluster.config.ProgramDirectory, "fabric-controller"), cluster.replicaLauncher),
		Index:             index,
		IsRelay:           index >= cluster.config.ReplicaCount,
		DataDirectory:     filepath.Join(directory, "data"),
		LogDirectory:      filepath.Join(directory, "data", "raft"),
		APIAddress:        netip.AddrPortFrom(ip, apiPort),
		PeerAddress:       netip.AddrPortFrom(ip, peerPort),
		StreamAddress:     cluster.layout.getStreamAddress(index),
		MonitoringAddress: netip.AddrPortFrom(cluster.layout.block.GetAddress(index), monitoringPort),
	}
	replica.ShardIndex = cluster.layout.getReplicaShard(index)
	replica.IsLocal = replica.ShardIndex == cluster.config.ShardIndex
	replica.URL = "https://" + replica.APIAddress.String()
	replica.Arguments = append([]string{
		"run", "--data-directory", replica.DataDirectory, "--monitoring-address", replica.MonitoringAddress.String(),
	}, cluster.config.ReplicaArguments...)
	if cluster.config.TraceCollections {
		replica.Environment = []string{"GODEBUG=gctrace=1," + os.Getenv("GODEBUG")}
	}
	replica.PeerEndpoint = replica.addEndpoint(cluster.peerChannel, replica.PeerAddress)
	replica.StreamEndpoint = replica.addEndpoint(cluster.streamChannel, replica.StreamAddress)
	replica.statusClient, err = client.New(client.Config{
		URLs: []string{replica.URL}, Token: cluster.Token, CAFile: cluster.CAFile, DisableRetry: true,
	})
	if err != nil {
		return nil, err
	}
	cluster.closeClientLater(replica.statusClient)
	if replica.IsRelay {
		cluster.Relays = append(cluster.Relays, replica)
	} else {
		cluster.Replicas = append(cluster.Replicas, replica)
	}
	return replica, nil
}

func (cluster *Cluster) getReplicaDirectory(index int) string {
	if relayIndex := index - cluster.config.ReplicaCount; relayIndex >= 0 {
		return filepath.Join(cluster.config.Directory, "replicas", fmt.Sprintf("relay-%d", relayIndex))
	}
	return cluster.getVoterDirectory(index)
}

func (cluster *Cluster) getVoterDirectory(index int) string {
	return filepath.Join(cluster.config.Directory, "replicas", fmt.Sprintf("replica-%d", index))
}

func (cluster *Cluster) closeClientLater(c *client.Client) {
	cluster.closers = append(cluster.closers, func() error {
		c.Close()
		return nil
	})
}

// startReplica runs the commands that an operator would: init or join if necessary, then run.
func (cluster *Cluster) startReplica(ctx context.Context, replica *Replica) error {
	if _, err := os.Stat(filepath.Join(replica.DataDirectory, "replica.json")); !replica.IsLocal || !errors.Is(err, os.ErrNotExist) {
		return replica.Start()
	}
	arguments := []string{"init", "--authority-directory", cluster.getSecretDirectory()}
	if replica.Index > 0 {
		urls := listURLs(cluster.Replicas[:min(replica.Index, len(cluster.Replicas))])
		arguments = []string{"join", "--url", strings.Join(urls, ","), "--ca-file", cluster.CAFile}
	}
	if replica.IsRelay {
		arguments = append(arguments, "--relay")
	}
	arguments = append(arguments,
		"--data-directory", replica.DataDirectory, "--name", replica.Name, "--token-file", cluster.GetTokenFile(),
		"--address", replica.APIAddress.Addr().String(), "--switch-port", strconv.Itoa(int(replica.StreamAddress.Port())))
	if replica.StreamAddress.Addr() != replica.APIAddress.Addr() {
		arguments = append(arguments, "--switch-ip", replica.StreamAddress.Addr().String())
	}
	if err := replica.runCommand(ctx, arguments...); err != nil {
		return err
	}
	return replica.Start()
}

// AddVoter joins a further replica to a cluster of one machine without relays, and waits until it is a voter.
func (cluster *Cluster) AddVoter(ctx context.Context) error {
	if cluster.layout.isSharded() || len(cluster.Relays) > 0 {
		return errors.New("cannot add a voter to a cluster with shards or relays")
	}
	cluster.config.ReplicaCount++
	replica, err := cluster.defineReplica()
	if err == nil {
		err = cluster.startReplica(ctx, replica)
	}
	if err != nil {
		return err
	}
	return cluster.WaitForVoters(ctx, replica)
}

// WaitForVoters waits until each of replicas has a quorum and knows that it is a voter. A relay must be current instead.
func (cluster *Cluster) WaitForVoters(ctx context.Context, replicas ...*Replica) error {
	var nodes []*Node
	for _, replica := range replicas {
		nodes = append(nodes, replica.Node)
	}
	return forEach(replicas, func(replica *Replica) error {
		return waitUntil(ctx, nodes, func() error {
			ctx, cancel := context.WithTimeout(ctx, voterStatusTimeout)
			defer cancel()
			if replica.IsRelay {
				return replica.checkRelayReady(ctx)
			}
			status, err := replica.statusClient.GetStatus(ctx)
			isVoter := slices.ContainsFunc(status.Replicas, func(member client.ReplicaStatus) bool {
				return member.Name == replica.Name && member.Voter
			})
			if err == nil && (!isVoter || !status.Quorum) {
				err = fmt.Errorf("%s has voter=%t, quorum=%t", replica.Name, isVoter, status.Quorum)
			}
			return err
		})
	})
}

// checkRelayReady returns nil once the relay has applied a version that a voter had before.
func (replica *Replica) checkRelayReady(ctx context.Context) error {
	forwarded, forwardedErr := replica.statusClient.GetStatus(ctx)
	local, err := replica.statusClient.GetLocalStatus(ctx)
	isCurrent := forwarded.Quorum && local.Leader != "" && local.Version >= forwarded.Version
	if err = cmp.Or(forwardedErr, err); err == nil && !isCurrent {
		err = fmt.Errorf("%s has leader=%q and version=%d, expected version %d", replica.Name, local.Leader, local.Version, forwarded.Version)
	}
	return err
}

// WaitForSnapshot returns when a replica has created the temporary file of a new snapshot. It needs a single machine.
func (cluster *Cluster) WaitForSnapshot(ctx context.Context) error {
	if cluster.layout.isSharded() {
		return errors.New("a sharded cluster cannot wait for a snapshot")
	}
	listFiles := func() (paths []string) {
		for _, replica := range cluster.Replicas {
			_ = filepath.WalkDir(replica.LogDirectory, func(path string, _ fs.DirEntry, _ error) error {
				if strings.Contains(filepath.Base(path), "snapshot-") {
					paths = append(paths, path)
				}
				return nil // The replica may remove files during the walk.
			})
		}
		return paths
	}
	// The replicas write their snapshots at about the same time, so one that begins soon after another's does not count.
	for lastSeen := clock.Now(); ; {
		if err := clock.Sleep(ctx, minPollInterval); err != nil {
			return fmt.Errorf("no replica began a snapshot: %w", err)
		}
		if len(listFiles()) == 0 {
			continue
		}
		if clock.Now()-lastSeen > minSnapshotInterval {
			return nil
		}
		lastSeen = clock.Now()
	}
}
