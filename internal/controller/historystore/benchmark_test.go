package historystore

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/intent/intenttest"
)

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkStore stores rule changes of 100,000 tenants on disk, in the writes of 5,000 changes/s. Its CPU time includes Apply, which
// the variant without a store shows alone. With a window of the least size, eviction starts after about a million changes.
func BenchmarkStore(b *testing.B) {
	const tenantCount, changesPerWrite = 100_000, 1250
	for _, variant := range []string{"no store", "growing", "evicting"} {
		b.Run(variant, func(b *testing.B) {
			r, random := &testReplica{state: intent.NewState(), generation: 1}, rand.New(rand.NewPCG(1, 2))
			r.state.RandomizeIDs(1)
			applyOperation := func(operation apitypes.Operation) {
				_, _ = r.state.Apply(&intent.Command{Actor: intent.SystemActor, Time: time.Now(), Operations: []apitypes.Operation{operation}})
			}
			for index := range tenantCount {
				networks := []apitypes.Network{{Name: "web", CIDR: "10.0.0.0/24"}}
				applyOperation(apitypes.Operation{Type: apitypes.OperationTenantCreate, Tenant: fmt.Sprint("tenant-", index), Networks: networks})
			}
			retention, cache := DefaultRetention, pebble.NewCache(cacheSize)
			defer cache.Unref()
			if variant == "evicting" {
				retention.Duration = 0
			}
			store := New(Config{Directory: b.TempDir(), CaptureState: r.captureState, Retention: retention, Logger: slog.Default()})
			f := &follower{Store: store, database: newDatabase(), cache: cache}
			defer f.database.close()
			startCPUTime, maxStepDuration := getCPUTime(b), time.Duration(0)
			for index := 1; b.Loop(); index++ {
				rule := intenttest.GenerateRule(random, random.IntN(2))
				rule.Network, rule.Action = "web", apitypes.ActionAllow
				applyOperation(apitypes.Operation{Type: apitypes.OperationRulePut, Tenant: fmt.Sprint("tenant-", random.IntN(tenantCount)), Rule: rule})
				if index%changesPerWrite != 0 {
					continue
				}
				if startTime := time.Now(); variant != "no store" {
					require.NoError(b, f.catchUp(b.Context()))
					maxStepDuration = max(maxStepDuration, time.Since(startTime))
				}
				r.state.DiscardHistoryThrough(r.state.Version())
			}
			b.ReportMetric(float64(getCPUTime(b)-startCPUTime)/float64(b.N), "CPU-ns/op")
			if d := f.database; d.DB != nil {
				metrics := d.Metrics()
				total := metrics.Total()
				b.ReportMetric(float64(d.size)/float64(r.state.Version()), "stored-B/version")
				b.ReportMetric(float64(total.TablesSize)/float64(r.state.Version()), "table-B/version")
				b.ReportMetric(total.WriteAmp(), "write-amplification")
				b.ReportMetric(float64(maxStepDuration.Milliseconds()), "max-step-ms")
			}
		})
	}
}
