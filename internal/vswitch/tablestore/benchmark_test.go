package tablestore

import (
	"cmp"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/flowtable/flowtabletest"
)

// newLargePorts returns a segment with about 4 KiB for each port.
func newLargePorts(portCount uint64) *flowtable.EntrySet {
	var entries []flowtable.Entry
	for portID := range portCount {
		entries = append(entries, flowtabletest.NewPort(1, 1+portID, 1, strings.Repeat("g", 4060)).Encode())
	}
	set, _ := flowtable.NewEntrySet(1).Apply(entries, nil)
	return set
}

func BenchmarkLargestTable(b *testing.B) {
	f := newFixture(b)
	f.state.Table = flowtable.BuildTable(testOwner.HostID, 1, newLargePorts(32<<10))
	b.Run("Save", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			require.NoError(b, f.store.Discard())
			require.NoError(b, f.store.Rewrite(f.state))
		}
	})
	b.Run("Load", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			_, err := f.reopenStore(testOwner)
			require.NoError(b, err)
		}
	})
}

// BenchmarkChurn replaces random ports and rules with ones that have new ids, 100 in each delta. With -benchtime 50000x,
// it shows whether the heap and the file level off over 5 million changes.
func BenchmarkChurn(b *testing.B) {
	const networkCount, entryCount = 50, 200
	f, random := newFixture(b), rand.New(rand.NewPCG(1, 2))
	f.store.compactionPolicy, f.store.startGoroutine = newCompactionPolicy(), f.store.goroutines.Go
	var keys [networkCount][entryCount]flowtable.Key
	var lastID uint64
	for b.Loop() {
		networkID, table := 1+random.Uint64N(networkCount), f.state.Table
		var puts []flowtable.Entry
		var deletes []flowtable.Key
		for _, index := range random.Perm(entryCount)[:100] {
			lastID++
			entry := flowtabletest.NewPort(networkID, lastID, 1+random.Uint64N(100)).Encode()
			if index%2 == 0 {
				entry = flowtable.Rule{ID: lastID, Family: flowtable.IPv4, Priority: uint16(random.Uint32())}.Encode()
			}
			puts, deletes = append(puts, entry), append(deletes, keys[networkID-1][index])
			keys[networkID-1][index] = entry.Key()
		}
		_, update := cmp.Or(table.GetSegment(networkID), flowtable.NewEntrySet(networkID)).Apply(puts, deletes)
		require.NoError(b, f.saveDelta(flowtable.Delta{
			BaseVersion: table.Version(), Version: table.Version() + 1, Digest: table.Digest().Add(update.DigestChange), Updates: update.Encoded,
		}))
	}
	f.store.goroutines.Wait()
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	b.ReportMetric(float64(statistics.HeapAlloc)/(1<<20), "live-MiB")
	b.ReportMetric(float64(statistics.HeapInuse)/(1<<20), "in-use-MiB")
	b.ReportMetric(float64(len(f.readFile()))/(1<<20), "file-MiB")
	f.requireRecovery()
}

// BenchmarkSmallDelta measures the system calls of one Save. Set TMPDIR to a tmpfs to leave out the disk.
func BenchmarkSmallDelta(b *testing.B) {
	f := newFixture(b)
	f.store.marks.directories = []string{b.TempDir(), b.TempDir()}
	f.store.compactionPolicy, f.store.startGoroutine = newCompactionPolicy(), f.store.goroutines.Go
	b.ReportAllocs()
	for b.Loop() {
		table := f.state.Table
		require.NoError(b, f.saveDelta(flowtable.Delta{BaseVersion: table.Version(), Version: table.Version() + 1, Digest: table.Digest()}))
	}
}
