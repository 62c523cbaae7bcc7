package historystore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/intent/history"
)

const testDirectory = "history"

// A testCluster applies each command to all of its replicas, and to a state that keeps its whole history in memory.
type testCluster struct {
	t         *testing.T
	retention Retention
	complete  *testReplica
	mutex     sync.Mutex
	replicas  map[string]*testReplica
}

type testReplica struct {
	cluster    *testCluster
	name       string
	fileSystem vfs.FS
	store      *Store // nil for testCluster.complete.
	stop       func()

	mutex      sync.Mutex
	state      *intent.State
	generation uint64
}

func newTestCluster(t *testing.T, level int, retention Retention) *testCluster {
	c := &testCluster{t: t, retention: retention, replicas: map[string]*testReplica{}}
	c.complete = &testReplica{cluster: c, state: intent.NewStateAtLevel(level)}
	return c
}

func (c *testCluster) listReplicas() map[string]*testReplica {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return maps.Clone(c.replicas)
}

// A largeFileSystem reports the free space that a vfs.MemFS does not.
type largeFileSystem struct{ vfs.FS }

func (largeFileSystem) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 40}, nil
}

// startReplica replaces any replica that has name.
func (c *testCluster) startReplica(name string, state *intent.State, fileSystem vfs.FS) *testReplica {
	if previous := c.listReplicas()[name]; previous != nil {
		previous.stop()
	}
	r := &testReplica{cluster: c, name: name, fileSystem: fileSystem, state: state, generation: 1}
	r.store = New(Config{
		Directory: testDirectory, FileSystem: largeFileSystem{fileSystem}, Retention: c.retention, CaptureState: r.captureState,
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), nil)),
		ListPeers: func() []string {
			return slices.DeleteFunc(slices.Sorted(maps.Keys(c.listReplicas())), func(peer string) bool { return peer == name })
		},
		CallPeer: func(_ context.Context, peer string, request []byte) ([]byte, error) {
			return c.listReplicas()[peer].store.ServePage(request)
		},
	})
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	r.stop = func() {
		cancel()
		running.Wait()
	}
	c.t.Cleanup(r.stop)
	c.mutex.Lock()
	c.replicas[name] = r
	c.mutex.Unlock()
	running.Go(func() { r.store.Run(ctx) })
	return r
}

func (r *testReplica) captureState(after uint64) Capture {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.state.HasLevel(intent.Level4) || r.state.Version() == 0 {
		return Capture{}
	}
	return Capture{Tail: r.state.CaptureHistoryTail(after), Hashes: r.state.HashChain(), Generation: r.generation}
}

func decodeSnapshot(t *testing.T, snapshot *intent.Snapshot) *intent.State {
	var encoded bytes.Buffer
	require.NoError(t, snapshot.Encode(&encoded))
	state, err := intent.DecodeSnapshot(&encoded)
	require.NoError(t, err)
	return state
}

// copyState returns what a snapshot of r holds.
func (r *testReplica) copyState() *intent.State {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return decodeSnapshot(r.cluster.t, r.state.Snapshot())
}

// applyOperations returns the version, or 0 for a rejection.
func (c *testCluster) applyOperations(operations ...apitypes.Operation) uint64 {
	now := time.Now()
	result, _ := c.complete.state.Apply(&intent.Command{Actor: intent.SystemActor, Time: now, Operations: operations})
	for _, r := range c.listReplicas() {
		r.mutex.Lock()
		_, _ = r.state.Apply(&intent.Command{Actor: intent.SystemActor, Time: now, Operations: operations})
		r.mutex.Unlock()
	}
	return result.Version
}

func (c *testCluster) createTenant(name string) uint64 {
	return c.applyOperations(apitypes.Operation{Type: apitypes.OperationTenantCreate, Tenant: name},
		apitypes.Operation{Type: apitypes.OperationNetworkCreate, Tenant: name, Network: &apitypes.Network{Name: "web", CIDR: "10.0.0.0/16"}})
}

// createPorts commits one version for each port, and returns the last.
func (c *testCluster) createPorts(tenant string, count int) (version uint64) {
	for range count {
		port := &apitypes.Port{Name: fmt.Sprint("port-", c.complete.state.Version()), Network: "web"}
		version = c.applyOperations(apitypes.Operation{Type: apitypes.OperationPortCreate, Tenant: tenant, Port: port})
		require.NotZero(c.t, version)
	}
	return version
}

// waitForStores lets every store take its next steps, and frees what they have stored.
func (c *testCluster) waitForStores(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
	for _, r := range c.listReplicas() {
		r.mutex.Lock()
		r.state.DiscardHistoryThrough(r.store.GetDurableVersion(r.generation))
		r.mutex.Unlock()
	}
}

// readStored follows Replica.ReadHistory.
func (r *testReplica) readStored(capture func() (func(history.Stored) error, error)) error {
	r.mutex.Lock()
	read, err := capture()
	generation := r.generation
	r.mutex.Unlock()
	if err != nil {
		return err
	}
	if r.store == nil || !r.state.HasLevel(intent.Level4) {
		return read(nil)
	}
	reader := r.store.NewReader(generation)
	err = read(reader)
	if closeErr := reader.Close(); closeErr != nil {
		return closeErr
	}
	return err
}

// listHistory repeats query until its end, as the API does.
func (r *testReplica) listHistory(query intent.HistoryQuery) (all []apitypes.HistoryEntry, err error) {
	for query.Limit = 7; ; {
		var entries []apitypes.HistoryEntry
		var next uint64
		err := r.readStored(func() (func(history.Stored) error, error) {
			scan, err := r.state.NewHistoryScan(intent.SystemActor, query)
			return func(stored history.Stored) (err error) {
				entries, next, err = scan.ListEntries(stored)
				return err
			}, err
		})
		if err != nil {
			return all, err
		}
		switch all = append(all, entries...); {
		case next == 0 || query.Before == 0 && next >= r.state.Version():
			return all, nil
		case query.Before == 0:
			query.After = next
		default:
			query.Before = next
		}
	}
}

func (r *testReplica) readVersion(version uint64, tenant string) (apitypes.Version, error) {
	var read *intent.VersionRead
	err := r.readStored(func() (_ func(history.Stored) error, err error) {
		read, err = r.state.NewVersionRead(intent.SystemActor, version, tenant)
		return read.Load, err
	})
	if err != nil {
		return apitypes.Version{}, err
	}
	result, err := read.Format(0, r.state.FindName)
	slices.SortFunc(result.Changes, func(a, b apitypes.ResourceChange) int {
		return bytes.Compare(slices.Concat(a.Before, a.After), slices.Concat(b.Before, b.After))
	})
	return result, err
}

func isGone(err error) bool {
	rejection, _ := errors.AsType[*intent.Error](err)
	return rejection != nil && rejection.Code == intent.CodeGone
}

// requireWholeHistory compares every entry, and the values of some, with those of the complete state.
func (r *testReplica) requireWholeHistory() {
	t, complete := r.cluster.t, r.cluster.complete
	t.Helper()
	for _, query := range []intent.HistoryQuery{{}, {Before: math.MaxInt64}, {Tenant: "acme"}, {Tenant: "acme", Before: math.MaxInt64}} {
		expected, err := complete.listHistory(query)
		require.NoError(t, err)
		actual, err := r.listHistory(query)
		require.NoError(t, err)
		require.Equal(t, expected, actual, "%+v", query)
	}
	for version := uint64(1); version <= complete.state.Version(); version += 5 {
		expected, err := complete.readVersion(version, "")
		require.NoError(t, err)
		actual, err := r.readVersion(version, "")
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
