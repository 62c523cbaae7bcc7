package runner

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/cluster/topiclog"
	"norvale.example/fabric/internal/lab/run/changes"
	"norvale.example/fabric/internal/lab/run/collection"
	"norvale.example/fabric/internal/lab/run/plan"
	"norvale.example/fabric/internal/lab/workload"
)

// The ports on which shard 0 listens.
const (
	topicLogPort   = 7490
	collectionPort = 7491
)

// collectionTimeout is how long shard 0 waits for the other shards to stop their nodes and send their histories.
const collectionTimeout = 3 * time.Minute

// disconnectTimeout is how long shard 0 waits for the other shards to learn that the run has finished.
const disconnectTimeout = 30 * time.Second

// A shard is this machine's connection to the others.
type shard struct {
	machines []netip.Addr
	topicLog *topiclog.Log
	// subscriber is nil on shard 0.
	subscriber *topiclog.Subscriber
	// collector is nil except on shard 0.
	collector *collection.Collector
	tlsConfig *tls.Config
}

func (r *run) connectShards(ctx context.Context) (err error) {
	r.shard.topicLog = topiclog.New(r.config.ShardIndex == 0)
	if len(r.config.Addresses) == 0 {
		return nil
	}
	if r.shard.machines, err = resolveAddresses(ctx, r.config.Addresses); err != nil {
		return err
	}
	if r.shard.tlsConfig, err = r.newShardTLSConfig(); err != nil {
		return err
	}
	address := netip.AddrPortFrom(r.shard.machines[0], topicLogPort)
	if r.config.ShardIndex != 0 {
		r.shard.subscriber = &topiclog.Subscriber{Log: r.shard.topicLog, Address: address, TLSConfig: r.shard.tlsConfig}
		r.startTask(ctx, r.shard.subscriber.Run)
		return nil
	}
	r.shard.collector, err = collection.Listen(r.shard.getCollectionAddress(), r.shard.tlsConfig, r.config.OutputDirectory, len(r.shard.machines))
	if err != nil {
		return err
	}
	server, err := topiclog.Serve(r.shard.topicLog, address, r.shard.tlsConfig, len(r.shard.machines))
	if err != nil {
		return err
	}
	r.addCleanup(func() error {
		ctx, cancel := context.WithTimeout(ctx, disconnectTimeout)
		defer cancel()
		server.Shutdown(ctx)
		return nil
	})
	return nil
}

func (s *shard) getCollectionAddress() netip.AddrPort {
	return netip.AddrPortFrom(s.machines[0], collectionPort)
}

// collectHistories sends this shard's history to shard 0, or on shard 0 waits for those of the others.
func (r *run) collectHistories(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, collectionTimeout)
	defer cancel()
	switch {
	case r.shard.collector != nil:
		r.printProgress("waiting for the histories of the other shards")
		return r.shard.collector.Wait(ctx)
	case r.shard.subscriber != nil:
		return collection.Send(ctx, r.shard.getCollectionAddress(), r.shard.tlsConfig, r.config.OutputDirectory, r.config.ShardIndex)
	}
	return nil
}

func resolveAddresses(ctx context.Context, addresses []string) ([]netip.Addr, error) {
	var machines []netip.Addr
	for index, address := range addresses {
		resolved, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", strings.TrimSpace(address))
		if err != nil {
			return nil, fmt.Errorf("address of shard %d: %w", index, err)
		}
		ip := resolved[0].Unmap()
		if other := slices.Index(machines, ip); other >= 0 {
			return nil, fmt.Errorf("shards %d and %d both have the address %s", other, index, ip)
		}
		machines = append(machines, ip)
	}
	return machines, nil
}

// newShardTLSConfig derives the key from everything that the shards must agree on, so a shard with
// other inputs cannot connect.
func (r *run) newShardTLSConfig() (config *tls.Config, err error) {
	var secret []byte
	if r.config.SecretFile == "" {
		r.printProgress("warning: without --secret-file, anyone who has the workload and can reach shard 0 can read the test cluster's credentials")
	} else if secret, err = os.ReadFile(r.config.SecretFile); err != nil {
		return nil, err
	}
	hash := sha256.New()
	inputs := []any{bytes.TrimSpace(secret), r.shard.machines, r.config.ReplicaCount, r.config.RelayCount, r.config.RealHostCount, r.config.HasDedicatedMachines, r.workload}
	if err := json.NewEncoder(hash).Encode(inputs); err != nil {
		return nil, err
	}
	return topiclog.NewTLSConfig(hash.Sum(nil))
}

// agreeOnOrigin sets manifest.Origin to the same instant on every shard, up to manifest.ClockError.
func (r *run) agreeOnOrigin(ctx context.Context) (err error) {
	r.manifest.Origin, err = topiclog.Share(ctx, r.shard.topicLog, "origin", func() (time.Duration, error) {
		return clock.Now() + startDelay + time.Duration(len(r.shard.machines))*startDelayPerShard, nil
	})
	if err != nil || r.shard.subscriber == nil {
		return err
	}
	offset := r.shard.subscriber.GetClockOffset()
	r.manifest.Origin += offset
	r.addCleanup(func() error {
		r.manifest.ClockError = r.shard.subscriber.GetClockError(offset)
		return nil
	})
	return nil
}

// trimWorkload frees what this shard does not need, whose collection would take processors and memory from its daemons. Only
// shard 0 needs the tenants after the planning, and only a shard with switches needs the plan.
func (r *run) trimWorkload(context.Context) (err error) {
	if r.config.ShardIndex == 0 {
		return nil
	}
	r.workload.Topology.Tenants = nil
	if r.config.runsOnlyReplica() {
		r.plan, err = plan.New(&workload.Workload{
			Topology: workload.Topology{Hosts: r.workload.Topology.Hosts}, Traffic: workload.Traffic{Duration: r.workload.Traffic.Duration},
		})
	}
	debug.FreeOSMemory()
	return err
}

// followIdentities waits for the identities of the topology's ports, and then keeps receiving those
// of later ports.
func (r *run) followIdentities(ctx context.Context) error {
	if r.config.runsOnlyReplica() {
		return nil
	}
	r.startTask(ctx, func(ctx context.Context) (err error) {
		for batchIndex := int64(1); err == nil; batchIndex++ {
			err = changes.ReceiveIdentities(ctx, r.shard.topicLog, r.plan, batchIndex)
		}
		return err
	})
	return changes.ReceiveIdentities(ctx, r.shard.topicLog, r.plan, 0)
}
