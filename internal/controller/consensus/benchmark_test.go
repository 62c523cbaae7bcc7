package consensus

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/platform"
)

type discardingMachine struct{}

func (discardingMachine) Decode([]byte) any { return nil }
func (discardingMachine) Apply([]Entry)     {}
func (discardingMachine) Snapshot() func(io.Writer) error {
	return func(io.Writer) error { return nil }
}
func (discardingMachine) CaptureIncrement() func(io.Writer) error { return nil }

func (discardingMachine) LoadSnapshot(Position, io.Reader, ...[]byte) (func(), error) {
	return func() {}, nil
}

// BenchmarkCommit proposes 300-byte commands at a fixed rate, on three replicas in turn. The CPU
// time is that of all three together.
func BenchmarkCommit(b *testing.B) {
	for _, rate := range []int{300, 10_000, 50_000} {
		b.Run(fmt.Sprint("rate=", rate), func(b *testing.B) {
			replicas := startCluster(b, 3, Config{StateMachine: discardingMachine{}}).listRunning()
			command := bytes.Repeat([]byte("x"), 300)
			var proposers sync.WaitGroup
			var failureCount int
			var mutex sync.Mutex
			var latencies []time.Duration
			startTime, startCPUTime := time.Now(), getCPUTime(b)
			for count := 0; b.Loop(); count++ {
				if delay := time.Duration(count)*time.Second/time.Duration(rate) - time.Since(startTime); delay > 0 {
					// An idle Go process rounds time.Sleep up to 1 ms, which would send in bursts.
					_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(delay))), nil)
				}
				sendTime := time.Now()
				proposers.Go(func() {
					_, err := replicas[count%len(replicas)].Propose(b.Context(), command)
					latency := time.Since(sendTime)
					mutex.Lock()
					defer mutex.Unlock()
					latencies = append(latencies, latency)
					if err != nil {
						failureCount++
					}
				})
			}
			proposers.Wait()
			b.ReportMetric(float64((getCPUTime(b)-startCPUTime).Microseconds())/float64(len(latencies)), "cpu-µs/op")
			b.ReportMetric(float64(failureCount), "failures")
			slices.Sort(latencies)
			b.ReportMetric(float64(platform.GetPercentile(latencies, 0.5).Microseconds()), "p50-µs")
			b.ReportMetric(float64(platform.GetPercentile(latencies, 0.99).Microseconds()), "p99-µs")
			b.ReportMetric(float64(latencies[len(latencies)-1].Microseconds()), "max-µs")
		})
	}
}

func getCPUTime(b *testing.B) time.Duration {
	var usage unix.Rusage
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
