package replica

import (
	"context"
	"flag"
	"log/slog"
	"net"
	"os"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/lab/workload"
	"norvale.example/fabric/internal/lab/workload/profile"
	"norvale.example/fabric/internal/platform/daemon"
	"norvale.example/fabric/internal/wire/pki"
	"norvale.example/fabric/internal/wire/protocol/protocoltest"
)

var regionScale = flag.Float64("region-scale", 0.01, "the scale of BenchmarkRestart's state")

// A restartedReplica is a cluster of one replica, with real files and without switches.
type restartedReplica struct {
	*Replica
	b      *testing.B
	config Config
	stop   func()
	// snapshotByteCount sums the snapshots and increments of the stopped runs.
	snapshotByteCount float64
}

func newRestartedReplica(b *testing.B, initial *intent.Snapshot) *restartedReplica {
	authority, err := pki.NewAuthority()
	require.NoError(b, err)
	member := consensus.Member{Name: "replica", APIAddress: "127.0.0.1:1", PeerAddress: "127.0.0.1:2", SwitchAddress: "127.0.0.1:3"}
	directory := b.TempDir()
	require.NoError(b, consensus.Bootstrap(consensus.BootstrapConfig{Directory: directory, Member: member, State: initial.Encode}))
	return &restartedReplica{b: b, config: Config{
		// A replica with peers does not wait for commit proofs either, if all of them answer.
		Consensus: consensus.Config{Directory: directory, CommitProofTimeout: time.Millisecond},
		Authority: authority, Logger: slog.New(slog.NewTextHandler(os.Stderr, nil)),
		Credentials: protocoltest.IssueCredentials(b, authority, pki.Identity{Role: pki.RoleReplica, Name: member.Name}),
	}}
}

// startReplica returns the time until the first write.
func (r *restartedReplica) startReplica() time.Duration {
	debug.FreeOSMemory() // As in a new process, every page of the heap faults again.
	startTime, registry := time.Now(), prometheus.NewRegistry()
	var err error
	for _, listener := range []*net.Listener{&r.config.PeerListener, &r.config.SwitchListener} {
		*listener, err = net.Listen("tcp", "127.0.0.1:0")
		require.NoError(r.b, err)
	}
	config := r.config
	config.Registerer = registry
	r.Replica, err = Open(config)
	require.NoError(r.b, err)
	ctx, cancel := context.WithCancel(r.b.Context())
	done := make(chan error)
	go func() { done <- r.Run(ctx) }()
	r.stop = func() {
		families, err := registry.Gather()
		require.NoError(r.b, err)
		for _, family := range families {
			for _, metric := range family.GetMetric() {
				if family.GetName() == "fabric_consensus_snapshot_bytes_total" {
					r.snapshotByteCount += metric.GetCounter().GetValue()
				}
			}
		}
		cancel()
		require.NoError(r.b, <-done)
		r.Replica, r.stop = nil, nil
	}
	command := newEntries(r.b, intent.Command{Prune: &intent.Prune{}})[0].Command
	require.Eventually(r.b, func() bool {
		_, err := r.node.Propose(ctx, command)
		return err == nil
	}, time.Minute, time.Millisecond)
	return time.Since(startTime)
}

func (r *restartedReplica) commitCommand(command intent.Command) any {
	result, err := r.node.Propose(r.b.Context(), newEntries(r.b, command)[0].Command)
	require.NoError(r.b, err)
	return result
}

// BenchmarkRestart commits the changes of the lab's region profile, and restarts the replica after every 24 s of them. At full scale the restarts
// cover one interval between snapshots. Run it with -benchtime 1x -cpu 8 -region-scale 1.
func BenchmarkRestart(b *testing.B) {
	const restartCount, restartInterval, batchLength, batchesPerPrune = 6, 24 * time.Second, 50, 500
	daemon.RequestHugePages()
	daemon.StabilizeHeapGoal()
	generated, err := profile.Generate("region", profile.Options{Scale: *regionScale, Seed: 1, Duration: restartCount * restartInterval})
	require.NoError(b, err)
	m := newOfflineStateMachine(b)
	m.state.RandomizeIDs(1 << 47)
	loadTopology(b, m, &generated.Topology)
	changes := slices.DeleteFunc(generated.Events, func(event workload.Event) bool { return !event.IsChange() })
	r := newRestartedReplica(b, m.CaptureSnapshot())
	r.startReplica()
	batch := intent.Batch{SessionID: r.commitCommand(intent.Command{SessionNonce: "nonce"}).(string)}
	var durations []time.Duration
	for interval := range slices.Chunk(changes, (len(changes)+restartCount-1)/restartCount) {
		for events := range slices.Chunk(interval, batchLength) {
			batch.Sequence, batch.Transactions = batch.Sequence+1, nil
			for index := range events {
				batch.Transactions = append(batch.Transactions, intent.BatchTransaction{Operations: events[index].ListOperations()})
			}
			r.commitCommand(intent.Command{Batch: &batch})
			if batch.Sequence%batchesPerPrune == 0 {
				r.commitCommand(intent.Command{Prune: &intent.Prune{FloorVersion: r.Version()}})
			}
		}
		expected := r.GetHashChain().GetLastHash()
		r.stop()
		durations = append(durations, r.startReplica())
		require.Equal(b, expected, r.GetHashChain().GetLastHash())
	}
	r.stop()
	b.Log("time until the first write:", durations)
	b.ReportMetric(slices.Max(durations).Seconds(), "max-restart-s")
	b.ReportMetric(r.snapshotByteCount/float64(len(changes)), "snapshot-B/change")
	b.ReportMetric(0, "ns/op")
}
