package historystore

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/intent/history"
	"norvale.example/fabric/internal/controller/intent/intenttest"
)

// runWithReplica starts replica "a", and stores 61 versions of tenant acme in three writes.
func runWithReplica(t *testing.T, retention Retention, test func(*testCluster, *testReplica)) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, intent.Level4, retention)
		a := c.startReplica("a", intent.NewStateAtLevel(intent.Level4), vfs.NewCrashableMem())
		c.createTenant("acme")
		for range 3 {
			c.createPorts("acme", 20)
			c.waitForStores(writeInterval)
		}
		test(c, a)
	})
}

func TestStoredVersionsLeaveTheStateAndItsSnapshots(t *testing.T) {
	runWithReplica(t, DefaultRetention, func(c *testCluster, a *testReplica) {
		c.createPorts("acme", 2)
		a.requireWholeHistory()
		inMemory, err := (&testReplica{state: a.copyState()}).listHistory(intent.HistoryQuery{})
		require.NoError(c.t, err)
		require.Len(c.t, inMemory, 3)
	})
}

func TestRestartAfterPowerLossRepeatsVersionsAfterItsSnapshot(t *testing.T) {
	runWithReplica(t, DefaultRetention, func(c *testCluster, a *testReplica) {
		c.createPorts("acme", 3)
		snapshot, complete := a.copyState(), c.complete.copyState()
		c.createPorts("acme", 30) // The log loses these, so the restarted replica commits others with their versions.
		c.waitForStores(writeInterval)
		c.complete.state = complete
		a = c.startReplica("a", snapshot, a.fileSystem.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}))
		a.requireWholeHistory()
		c.createTenant("globex")
		c.createPorts("globex", 40)
		c.waitForStores(writeInterval)
		a.requireWholeHistory()
	})
}

func TestDatabaseOfAnotherHistoryIsReplaced(t *testing.T) {
	runWithReplica(t, DefaultRetention, func(c *testCluster, a *testReplica) {
		a.stop()
		other := newTestCluster(c.t, intent.Level4, DefaultRetention)
		b := other.startReplica("b", intent.NewStateAtLevel(intent.Level4), vfs.NewMem())
		other.createTenant("acme")
		other.createTenant("globex")
		other.createPorts("globex", 100)
		other.waitForStores(writeInterval)
		a = other.startReplica("a", b.copyState(), a.fileSystem)
		other.waitForStores(2 * time.Second)
		a.requireWholeHistory()
	})
}

func TestNewReplicaFetchesHistoryAndRefusesOldReadsMeanwhile(t *testing.T) {
	runWithReplica(t, DefaultRetention, func(c *testCluster, a *testReplica) {
		for index := range 4 { // Several pages.
			operations := make([]apitypes.Operation, 4000)
			for number := range operations {
				port := &apitypes.Port{Name: fmt.Sprint(strings.Repeat("x", 200), index, "-", number), Network: "web"}
				operations[number] = apitypes.Operation{Type: apitypes.OperationPortCreate, Tenant: "acme", Port: port}
			}
			require.NotZero(c.t, c.applyOperations(operations...))
		}
		recentVersion := c.createPorts("acme", 2)
		c.waitForStores(writeInterval)
		require.Greater(c.t, a.store.status.Load().size, int64(2*maxPageSize))
		a.stop()
		b := c.startReplica("b", a.copyState(), vfs.NewMem())
		c.waitForStores(10 * time.Second)
		_, err := b.listHistory(intent.HistoryQuery{After: 1})
		require.ErrorIs(c.t, err, ErrUnavailable)
		recent, err := b.listHistory(intent.HistoryQuery{After: recentVersion - 1})
		require.NoError(c.t, err)
		require.Len(c.t, recent, 1)

		c.startReplica("a", a.copyState(), a.fileSystem)
		c.waitForStores(time.Second)
		b.requireWholeHistory()
	})
}

func TestVersionsThatNoReplicaHasAreGone(t *testing.T) {
	runWithReplica(t, DefaultRetention, func(c *testCluster, a *testReplica) {
		a.stop()
		state := a.copyState()
		replicas := []*testReplica{c.startReplica("b", a.copyState(), vfs.NewMem()), c.startReplica("a", state, vfs.NewMem())}
		c.createPorts("acme", 5)
		c.waitForStores(time.Second)
		for _, r := range replicas {
			for _, tenant := range []string{"", "acme"} {
				_, err := r.listHistory(intent.HistoryQuery{After: 1, Tenant: tenant})
				require.True(c.t, isGone(err), "error %v", err)
				entries, err := r.listHistory(intent.HistoryQuery{Tenant: tenant})
				require.NoError(c.t, err)
				require.Len(c.t, entries, 6)
			}
		}
	})
}

func TestDamagedFilesNeverGiveAWrongAnswer(t *testing.T) {
	for seed := range uint64(24) {
		runWithReplica(t, DefaultRetention, func(c *testCluster, a *testReplica) {
			c.startReplica("b", a.copyState(), vfs.NewMem())
			c.waitForStores(time.Second)
			a = c.startReplica("a", a.copyState(), a.fileSystem) // The restart turns the log into a table.
			for range 2 {
				c.createPorts("acme", 20)
				c.waitForStores(writeInterval)
			}
			a.stop()
			damageFile(c.t, a.fileSystem, rand.New(rand.NewPCG(seed, 0)))
			a = c.startReplica("a", a.copyState(), a.fileSystem)

			for _, tenant := range []string{"", "acme"} {
				expected, _ := c.complete.listHistory(intent.HistoryQuery{Tenant: tenant})
				if actual, err := a.listHistory(intent.HistoryQuery{Tenant: tenant}); !errors.Is(err, ErrUnavailable) {
					require.Equal(c.t, expected, actual, "seed %d", seed)
				}
			}
			c.waitForStores(2 * time.Second)
			a.requireWholeHistory()
		})
	}
}

// damageFile deletes, truncates or changes one of the files that have content.
func damageFile(t *testing.T, fileSystem vfs.FS, random *rand.Rand) {
	names, err := fileSystem.List(testDirectory)
	require.NoError(t, err)
	slices.Sort(names)
	path := fileSystem.PathJoin(testDirectory, names[random.IntN(len(names))])
	file, err := fileSystem.Open(path)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close(), fileSystem.Remove(path)))
	switch kind := random.IntN(4); {
	case kind == 0 || len(content) == 0:
		return
	case kind == 1:
		content = content[:random.IntN(len(content))]
	default:
		content[random.IntN(len(content))] ^= 0x10
	}
	file, err = fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(content)
	require.NoError(t, errors.Join(err, file.Close()))
}

// It needs real time, because an abandoned database leaves blocked goroutines.
func TestFailedSyncKeepsVersionsInMemoryUntilTheDiskRecovers(t *testing.T) {
	var isFailing atomic.Bool
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.EIO
		}
		return nil
	}))
	c := newTestCluster(t, intent.Level4, DefaultRetention)
	a := c.startReplica("a", intent.NewStateAtLevel(intent.Level4), fileSystem)
	waitUntilStored := func(version uint64) {
		require.Eventually(t, func() bool { return a.store.GetDurableVersion(1) == version }, time.Minute, 10*time.Millisecond)
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.state.DiscardHistoryThrough(version)
	}
	c.createTenant("acme")
	waitUntilStored(c.createPorts("acme", 10))
	isFailing.Store(true)
	version := c.createPorts("acme", 10)
	require.Eventually(t, func() bool { return a.store.status.Load().err != nil }, time.Minute, 10*time.Millisecond)
	require.Zero(t, a.store.GetDurableVersion(1))
	isFailing.Store(false)
	waitUntilStored(version)
	a.requireWholeHistory()
}

var smallRetention = Retention{Duration: time.Minute, MinWindowSize: 4 << 10, MaxWindowSize: 64 << 10, ArchiveSize: 32 << 10}

func TestWindowCoversTheDurationAndThenShrinks(t *testing.T) {
	retention := Retention{Duration: time.Minute, MinWindowSize: 1 << 10, MaxWindowSize: 1 << 30, ArchiveSize: 1 << 10}
	runWithReplica(t, retention, func(c *testCluster, a *testReplica) {
		a.requireWholeHistory()
		time.Sleep(retention.Duration)
		version := c.createPorts("acme", 20)
		c.waitForStores(writeInterval)
		_, err := a.listHistory(intent.HistoryQuery{After: 1})
		require.True(c.t, isGone(err), "error %v", err)
		entries, err := a.listHistory(intent.HistoryQuery{After: version - 20})
		require.NoError(c.t, err)
		require.Len(c.t, entries, 20)
	})
}

func TestFloodLeavesHistoryOfOtherTenantsUnchanged(t *testing.T) {
	runWithReplica(t, smallRetention, func(c *testCluster, a *testReplica) {
		c.createTenant("globex")
		request := apitypes.Operation{Type: apitypes.OperationPeeringRequest, Tenant: "globex", A: "globex/web", B: "acme/web"}
		withdrawal := request
		withdrawal.Type = apitypes.OperationPeeringDelete
		query := intent.HistoryQuery{Tenant: "acme"}
		expected, _ := a.listHistory(query)
		expectedValues, _ := a.readVersion(2, "acme")
		for range 40 {
			c.createPorts("globex", 30)
			require.NotZero(c.t, c.applyOperations(slices.Repeat([]apitypes.Operation{request, withdrawal}, 50)...))
			c.waitForStores(writeInterval)
		}
		require.Less(c.t, a.store.status.Load().size, 2*(smallRetention.MaxWindowSize+smallRetention.ArchiveSize))

		b := c.startReplica("b", a.copyState(), vfs.NewMem())
		c.waitForStores(time.Second)
		restored := &testReplica{state: decodeSnapshot(c.t, a.state.CaptureBackup(func(destination, memory *history.Tail) bool {
			return a.store.LoadBackup(a.generation, destination, memory) == nil
		}))}
		for _, r := range []*testReplica{a, b, restored} {
			actual, err := r.listHistory(query)
			require.NoError(c.t, err)
			require.Equal(c.t, expected, actual[:len(expected)])
			for _, tenant := range []string{"", "globex"} {
				_, err = r.listHistory(intent.HistoryQuery{After: 62, Tenant: tenant})
				require.True(c.t, isGone(err), "error %v", err)
			}
		}
		actualValues, err := b.readVersion(2, "acme")
		require.NoError(c.t, err)
		require.Equal(c.t, expectedValues, actualValues)
	})
}

func TestValuesOfAPeeringRequestDoNotDependOnItsTarget(t *testing.T) {
	runWithReplica(t, smallRetention, func(c *testCluster, a *testReplica) {
		c.createTenant("globex")
		c.createTenant("busy")
		var versions []uint64
		for _, target := range []string{"absent/web", "globex/web"} {
			versions = append(versions, c.applyOperations(apitypes.Operation{Type: apitypes.OperationPeeringRequest, Tenant: "acme", A: "acme/web", B: target}))
		}
		require.NotZero(c.t, c.applyOperations(apitypes.Operation{Type: apitypes.OperationTenantDelete, Tenant: "globex"}))
		for range 40 { // The archive drops the notice with its deleted tenant.
			c.createPorts("busy", 30)
			c.waitForStores(writeInterval)
		}
		_, err := a.listHistory(intent.HistoryQuery{After: versions[1]})
		require.True(c.t, isGone(err), "error %v", err)
		for _, version := range versions {
			actual, err := a.readVersion(version, "acme")
			require.NoError(c.t, err)
			require.Len(c.t, actual.Changes, 1)
		}
	})
}

func TestBackupHasTheStoredHistory(t *testing.T) {
	runWithReplica(t, DefaultRetention, func(c *testCluster, a *testReplica) {
		c.createPorts("acme", 3)
		state := decodeSnapshot(c.t, a.state.CaptureBackup(func(destination, memory *history.Tail) bool {
			return a.store.LoadBackup(a.generation, destination, memory) == nil
		}))
		for _, restored := range []*intent.State{state, c.complete.state} {
			restored.AdvanceForRestore(time.Now())
		}
		a = c.startReplica("a", state, vfs.NewMem())
		c.waitForStores(writeInterval)
		a = c.startReplica("a", a.copyState(), a.fileSystem)
		expected, _ := c.complete.listHistory(intent.HistoryQuery{})
		actual, err := a.listHistory(intent.HistoryQuery{})
		require.NoError(c.t, err)
		require.Equal(c.t, expected, actual)
		values, err := a.readVersion(2, "")
		require.NoError(c.t, err)
		require.Len(c.t, values.Changes, 1)
	})
}

// withoutPeeringRequests drops the entries that may be only notices of requests, which expire without an error.
func withoutPeeringRequests(entries []apitypes.HistoryEntry) (others []apitypes.HistoryEntry) {
	for _, entry := range entries {
		if slices.ContainsFunc(entry.Operations, func(summary apitypes.OperationSummary) bool {
			return summary.Type != apitypes.OperationPeeringRequest && summary.Type != apitypes.OperationPeeringDelete
		}) {
			others = append(others, entry)
		}
	}
	return others
}

// The replicas start at level 3, evict, restart and join. They are compared with a state that evicts nothing.
func TestSmallHistoryAnswersCompletelyOrFails(t *testing.T) {
	answerCounts := map[bool]int{} // By whether the answer was complete.
	for seed := range uint64(12) {
		synctest.Test(t, func(t *testing.T) {
			retention := Retention{MinWindowSize: 4 << 10, MaxWindowSize: 8 << 10, ArchiveSize: int64(1+seed*seed) << 10}
			c, generator := newTestCluster(t, intent.Level3, retention), intenttest.NewGenerator(seed)
			a := c.startReplica("a", intent.NewStateAtLevel(intent.Level3), vfs.NewCrashableMem())
			for index := 1; index <= 900; index++ {
				c.applyOperations(generator.GenerateTransaction()...)
				switch {
				case index == 100:
					require.NotZero(t, c.applyOperations(apitypes.Operation{Type: apitypes.OperationFeatureLevelSet, FeatureLevel: intent.Level4}))
				case index%300 == 150:
					c.startReplica("b", a.copyState(), vfs.NewMem())
				case index%300 == 250:
					a = c.startReplica("a", a.copyState(), a.fileSystem.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}))
				case index%20 == 0:
					c.waitForStores(time.Second)
				}
			}
			for _, r := range c.listReplicas() {
				r.compareRetainedHistory(answerCounts)
			}
		})
	}
	require.Greater(t, min(answerCounts[true], answerCounts[false]), 100)
}

func (r *testReplica) compareRetainedHistory(answerCounts map[bool]int) {
	t, complete := r.cluster.t, r.cluster.complete
	for version := uint64(1); version <= r.state.Version(); version += 3 {
		tenant := []string{"", "tenant-0", "tenant-1", "tenant-2"}[version%4]
		query := intent.HistoryQuery{After: version, Tenant: tenant}
		expected, expectedErr := complete.listHistory(query)
		actual, err := r.listHistory(query)
		if answerCounts[!isGone(err)]++; !isGone(err) {
			require.Equal(t, expectedErr, err, "%+v", query)
			require.Equal(t, withoutPeeringRequests(expected), withoutPeeringRequests(actual), "%+v", query)
		}
		if actualValues, err := r.readVersion(version, tenant); err == nil {
			expectedValues, _ := complete.readVersion(version, tenant)
			require.Equal(t, expectedValues.Changes, actualValues.Changes, "version %d of tenant %q", version, tenant)
		}
	}
	for _, tenant := range []string{"tenant-0", "tenant-1"} {
		query := intent.HistoryQuery{Before: math.MaxInt64, Tenant: tenant}
		expected, _ := complete.listHistory(query)
		actual, _ := r.listHistory(query)
		if actual = withoutPeeringRequests(actual); len(actual) > 0 {
			require.Equal(t, withoutPeeringRequests(expected)[:len(actual)], actual)
		}
	}
}

func TestFetchAwaitsASilentPeerRatherThanAcceptingALoss(t *testing.T) {
	runWithReplica(t, DefaultRetention, func(c *testCluster, a *testReplica) {
		a.stop()
		c.startReplica("b", a.copyState(), vfs.NewMem())
		c.waitForStores(fetchTimeout + time.Second)
		_, err := c.listReplicas()["b"].listHistory(intent.HistoryQuery{After: 1})
		require.True(c.t, isGone(err), "error %v", err)

		added := c.startReplica("c", a.copyState(), vfs.NewMem())
		c.waitForStores(fetchTimeout / 2)
		c.startReplica("a", a.copyState(), a.fileSystem)
		c.waitForStores(time.Second)
		added.requireWholeHistory()
	})
}
