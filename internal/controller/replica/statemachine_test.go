package replica

import (
	"crypto/tls"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/compiler"
	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/historystore"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/reconciler"
	"norvale.example/fabric/internal/controller/replica/agreement"
	"norvale.example/fabric/internal/lab/workload"
	"norvale.example/fabric/internal/lab/workload/profile"
	"norvale.example/fabric/internal/wire/pki"
)

// An offlineSource is always current. No switch connects to it.
type offlineSource struct{ reconciler.Source }

func (offlineSource) GetConfirmedTime() time.Time { return time.Now() }

// newOfflineStateMachine returns the state machine of a replica that has no peers, switches or log.
func newOfflineStateMachine(b *testing.B) stateMachine {
	authority, err := pki.NewAuthority()
	require.NoError(b, err)
	r := &Replica{commitProofs: newCommitProofCodec(authority), state: intent.NewState(), versionChanged: make(chan struct{})}
	r.compiler, r.tracker, r.machines = compiler.New(r.state), enforcement.NewTracker(nil, nil), newMachineMonitor(r)
	r.reconciler = reconciler.New(reconciler.Config{Source: offlineSource{}, Tracker: r.tracker, TLS: new(tls.Config)})
	r.agreement, r.node = new(agreement.Monitor), new(consensus.Node)
	r.publisher, r.history = publisher{r}, historystore.New(historystore.Config{Directory: b.TempDir()})
	return stateMachine{r}
}

func newEntries(b *testing.B, command intent.Command) []consensus.Entry {
	command.Actor = intent.SystemActor
	encoded, err := command.Encode(intent.MaxFeatureLevel)
	require.NoError(b, err)
	decoded, err := intent.DecodeCommand(encoded)
	require.NoError(b, err)
	return []consensus.Entry{{Command: encoded, Decoded: decoded}}
}

func loadTopology(b *testing.B, m stateMachine, topology *workload.Topology) {
	var operations []client.Operation
	address := netip.MustParseAddr("127.1.0.0")
	for _, host := range topology.Hosts {
		address = address.Next()
		operations = append(operations, client.Operation{Type: client.OperationHostCreate, Name: host.Name, TunnelAddress: address.String()})
	}
	for chunk := range slices.Chunk(append(operations, topology.ListOperations()...), 2000) {
		entries := newEntries(b, intent.Command{Operations: chunk})
		m.Apply(entries)
		require.Equal(b, m.Version(), entries[0].Result)
	}
}

// BenchmarkApplier applies the lab's sustained profile at full scale. Run it with -benchtime 100000x: an iteration is one change.
func BenchmarkApplier(b *testing.B) {
	const changeRate, batchLength = 20_000, 64
	duration := time.Second + time.Duration(b.N)*time.Second/changeRate
	generated, err := profile.Generate("sustained", profile.Options{Scale: 1, Seed: 1, Duration: duration, ChangeRate: changeRate})
	require.NoError(b, err)
	m := newOfflineStateMachine(b)
	loadTopology(b, m, &generated.Topology)
	session := newEntries(b, intent.Command{SessionNonce: "nonce"})
	m.Apply(session)
	var batches [][]consensus.Entry
	changes := slices.DeleteFunc(generated.Events, func(event workload.Event) bool { return !event.IsChange() })
	for events := range slices.Chunk(changes[:b.N], batchLength) {
		batch := &intent.Batch{SessionID: session[0].Result.(string), Sequence: uint64(1 + len(batches))}
		for index := range events {
			batch.Transactions = append(batch.Transactions, intent.BatchTransaction{Operations: events[index].ListOperations()})
		}
		batches = append(batches, newEntries(b, intent.Command{Batch: batch}))
	}
	firstVersion := m.Version()
	b.ReportAllocs()
	b.ResetTimer()
	for index := range batches {
		m.Apply(batches[index])
		batches[index] = nil
	}
	b.ReportMetric(float64(m.Version()-firstVersion)/float64(b.N), "versions/op")
}
