package usagestore

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"norvale.example/fabric/internal/controller/pebbleguard"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/protocol"
)

func startStore(t testing.TB, directory string) (store *Store, stop func()) {
	store = New(Config{Directory: directory, Logger: slog.New(slog.DiscardHandler)})
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { store.Run(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	return store, stop
}

func openInMemory(t require.TestingT) *pebble.DB {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	return database
}

func TestTotalsDependOnlyOnTheLargestValueOfEachRecord(t *testing.T) {
	testutil.CheckProperty(t, func(t *rapid.T) {
		generateRecord := rapid.Custom(func(t *rapid.T) *protocol.UsageRecord {
			id, value := rapid.Uint64Range(1, 2), rapid.Uint64Range(0, 5)
			return Bytes{1 + value.Draw(t, "a"), value.Draw(t, "b"), value.Draw(t, "c")}.ToRecord(id.Draw(t, "tenant"), id.Draw(t, "port"), id.Draw(t, "counter"))
		})
		batches := rapid.SliceOf(rapid.SliceOf(generateRecord)).Draw(t, "batches")
		largest, expected := map[[3]uint64]Bytes{}, map[[2]uint64]Bytes{}
		for _, batch := range batches {
			for _, record := range batch {
				ids := [3]uint64{record.TenantId, record.PortId, record.CounterId}
				largest[ids] = largest[ids].Merge(GetBytes(record))
			}
		}
		for ids, value := range largest {
			for _, key := range [][2]uint64{{ids[0], ids[1]}, {ids[0], 0}} {
				expected[key] = expected[key].add(value)
			}
		}
		var digests [2][]*TenantDigest
		for index := range digests {
			database := openInMemory(t)
			for _, batch := range rapid.Permutation(batches).Draw(t, "order") {
				require.NoError(t, applyWrites(pebbleguard.New(), database, &Request{Records: batch}, time.Now()))
			}
			reader := newCursor(database)
			for key, total := range expected {
				require.Equal(t, total, reader.readTotal(key[0], key[1]))
			}
			digests[index], _ = reader.listDigests(0, maxDigestCount)
			require.NoError(t, reader.close())
			require.NoError(t, database.Close())
		}
		require.Equal(t, digests[0], digests[1])
	})
}

func TestSamplesHaveTheIncreaseOfEachInterval(t *testing.T) {
	database, startTime := openInMemory(t), time.Unix(1_800_000_000, 0)
	defer database.Close()
	for index, minutes := range []time.Duration{0, 61, 61, 100, 119} {
		request := &Request{Records: []*protocol.UsageRecord{Bytes{1 << index}.ToRecord(1, 2, uint64(index))}}
		require.NoError(t, applyWrites(pebbleguard.New(), database, request, startTime.Add(minutes*time.Minute)))
	}
	reader := newCursor(database)
	defer reader.close()
	listIncreases := func(resolutionIndex int) map[time.Duration]uint64 {
		increases := map[time.Duration]uint64{}
		for _, sample := range reader.listSamples(1, resolutionIndex, startTime.Add(2*time.Hour)) {
			if sample.Bytes[0] > 0 {
				increases[sample.StartTime.Sub(startTime)/time.Minute] = sample.Bytes[0]
			}
		}
		return increases
	}
	require.Equal(t, map[time.Duration]uint64{61: 6, 100: 8, 119: 16}, listIncreases(0))
	require.Equal(t, map[time.Duration]uint64{0: 1, 60: 30}, listIncreases(1))
}

func TestPagesCoverEveryRecordAndPort(t *testing.T) {
	store, _ := startStore(t, filepath.Join(t.TempDir(), "usage"))
	request := new(Request)
	for index := range uint64(2*maxRecordCount + 10) {
		request.Records = append(request.Records, Bytes{1}.ToRecord(1+index%3, 1+index/6, index))
	}
	_, err := store.Serve(t.Context(), request)
	require.NoError(t, err)
	var records []*protocol.UsageRecord
	for page, query := (&Response{HasMore: true}), (&Request{RecordTenantIds: []uint64{1, 2, 3}}); page.HasMore; {
		page, err = store.Serve(t.Context(), query)
		require.NoError(t, err)
		records = append(records, page.Records...)
		query.RecordsAfter = records[len(records)-1]
	}
	require.Equal(t, mergeDuplicates(request.Records), records)
	var exported bytes.Buffer
	require.NoError(t, store.ExportRecords(t.Context(), &exported))
	directory := filepath.Join(t.TempDir(), "imported")
	require.NoError(t, ImportRecords(directory, exported.Bytes()))
	require.Error(t, ImportRecords(directory, exported.Bytes()[:exported.Len()-1]))
	store, _ = startStore(t, directory)
	totals, err := store.Serve(t.Context(), &Request{Totals: []*protocol.UsageRecord{{TenantId: 3}}})
	require.NoError(t, err)
	require.EqualValues(t, len(records)/3, totals.Totals[0].InternalSentBytes)
	page, err := store.ListPortIDs(t.Context(), 2, 5, 3)
	require.NoError(t, err)
	require.Equal(t, IDPage{IDs: []uint64{6, 7, 8}, HasMore: true}, page)
}

func TestDamagedDirectoryIsKeptAndReplaced(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "usage")
	request := &Request{Records: []*protocol.UsageRecord{Bytes{7}.ToRecord(1, 2, 3)}, Totals: []*protocol.UsageRecord{{TenantId: 1}}}
	store, stop := startStore(t, directory)
	_, err := store.Serve(t.Context(), request)
	require.NoError(t, err)
	stop()
	manifests, _ := filepath.Glob(filepath.Join(directory, "MANIFEST-*"))
	require.NoError(t, os.Remove(manifests[0]))

	store, _ = startStore(t, directory)
	testutil.WaitUntil(t, "the store works again", func() bool {
		response, err := store.Serve(t.Context(), request)
		return err == nil && response.Totals[0].InternalSentBytes == 7
	})
	require.DirExists(t, directory+damagedSuffix)
}

// BenchmarkRegionStep measures one step of the collector among 1.2 million ports of 100,000 tenants, with its compactions.
func BenchmarkRegionStep(b *testing.B) {
	const portCount, tenantCount, stepSize = 1_200_000, 100_000, 4000
	directory := filepath.Join(b.TempDir(), "usage")
	store, _ := startStore(b, directory)
	random, stepCount := rand.New(rand.NewPCG(1, 2)), 0
	portIndexes := random.Perm(portCount)
	runStep := func() {
		request := new(Request)
		for _, index := range portIndexes[stepCount*stepSize%portCount:][:stepSize] {
			value, portID := uint64(stepCount+1)<<30+random.Uint64N(1<<30), 1<<44+uint64(index)
			request.Records = append(request.Records, Bytes{value, value / 3, value / 7}.ToRecord(1<<44+portID*tenantCount/portCount, portID, portID*0x9e3779b97f4a7c15))
		}
		stepCount++
		_, err := store.Serve(b.Context(), request)
		require.NoError(b, err)
	}
	for range portCount / stepSize {
		runStep()
	}
	getCPUTime := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	startCPUTime := getCPUTime()
	b.ReportAllocs()
	for b.Loop() {
		runStep()
	}
	b.ReportMetric(float64((getCPUTime()-startCPUTime).Milliseconds())/float64(b.N), "cpu-ms/op")
	tables, _ := filepath.Glob(filepath.Join(directory, "*.sst"))
	var size int64
	for _, path := range tables {
		if info, err := os.Stat(path); err == nil {
			size += info.Size()
		}
	}
	b.ReportMetric(float64(size)/1e6, "stored-MB")
}
