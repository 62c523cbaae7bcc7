package api_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/clustertest"
	"norvale.example/fabric/internal/platform"
	"norvale.example/fabric/internal/testutil"
)

const benchmarkTenantCount = 1000

// A benchmarkCluster has three replica processes with durable logs, and no switches. All requests go to one
// replica, with the administrator token.
type benchmarkCluster struct{ *cluster.Cluster }

func startBenchmarkCluster(b *testing.B) benchmarkCluster {
	c := benchmarkCluster{clustertest.Start(b, cluster.Config{})}
	var operations []client.Operation
	for index := range benchmarkTenantCount {
		tenant := fmt.Sprint("tenant-", index)
		operations = append(operations, client.Operation{
			Type: client.OperationTenantCreate, Tenant: tenant, Networks: []client.Network{{Name: tenant + "-network",
				CIDR: "10.0.0.0/24"}},
		})
	}
	_, err := c.Client.Commit(b.Context(), operations...)
	require.NoError(b, err)
	return c
}

// newCommitter returns a function that commits one rule of a tenant, on connections of its own.
func (c benchmarkCluster) newCommitter(b *testing.B, useHTTP2 bool) func(ctx context.Context, tenantIndex int) error {
	transport := newTransport(b, c.Replicas[0].DataDirectory)
	transport.MaxIdleConnsPerHost, transport.ForceAttemptHTTP2 = 1<<16, useHTTP2
	apiClient, err := client.New(client.Config{URLs: c.GetURLs()[:1], Token: c.Token, Transport: transport, AttemptTimeout: time.Minute,
		DisableRetry: true})
	require.NoError(b, err)
	return func(ctx context.Context, tenantIndex int) error {
		operations := []client.Operation{newRulePut(fmt.Sprint("tenant-", tenantIndex), "rule", client.ActionAllow)}
		_, err := apiClient.CommitWithOptions(ctx, operations, client.CommitOptions{Wait: time.Second})
		return err
	}
}

func (c benchmarkCluster) getCPUSeconds(b *testing.B) float64 {
	process, err := procfs.NewProc(c.Replicas[0].GetPID())
	require.NoError(b, err)
	status, err := process.Stat()
	require.NoError(b, err)
	return status.CPUTime()
}

// runSenders commits transactionCount transactions in a closed loop. Each sender is a separate tenant.
func runSenders(b *testing.B, commit func(context.Context, int) error, senderCount, transactionCount int) {
	var sentCount atomic.Int64
	var senders errgroup.Group
	for index := range senderCount {
		senders.Go(func() (err error) {
			for err == nil && sentCount.Add(1) <= int64(transactionCount) {
				err = commit(b.Context(), index)
			}
			return err
		})
	}
	require.NoError(b, senders.Wait())
}

func BenchmarkCommit(b *testing.B) {
	c := startBenchmarkCluster(b)
	for _, protocol := range []string{"http1", "http2"} {
		commit := c.newCommitter(b, protocol == "http2")
		for _, senderCount := range []int{1, 256} {
			runSenders(b, commit, senderCount, 10*senderCount) // Opens the connections.
			b.Run(fmt.Sprintf("%s/senders=%d", protocol, senderCount), func(b *testing.B) {
				startSeconds := c.getCPUSeconds(b)
				runSenders(b, commit, senderCount, b.N)
				b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "transactions/s")
				b.ReportMetric((c.getCPUSeconds(b)-startSeconds)*1e6/float64(b.N), "replica-cpu-us/op")
			})
		}
	}
}

// BenchmarkLightTenantsUnderOverload times the transactions of light tenants while 20 heavy tenants keep
// 3,000 transactions outstanding.
func BenchmarkLightTenantsUnderOverload(b *testing.B) {
	const heavyTenantCount, heavySenderCount = 20, 3000
	c := startBenchmarkCluster(b)
	commitHeavy, commitLight := c.newCommitter(b, false), c.newCommitter(b, false)
	ctx, stopSenders := context.WithCancel(b.Context())
	defer stopSenders()
	var heavyCount atomic.Int64
	var senders errgroup.Group
	for index := range heavySenderCount {
		senders.Go(func() error {
			for {
				if err := commitHeavy(ctx, index%heavyTenantCount); err == nil {
					heavyCount.Add(1)
				} else if !client.HasStatus(err, http.StatusTooManyRequests) {
					return err
				}
			}
		})
	}
	testutil.WaitUntil(b, "the heavy senders are connected", func() bool { return heavyCount.Load() > 10*heavySenderCount })

	startCount := heavyCount.Load()
	var latencies []float64
	for b.Loop() {
		startTime := time.Now()
		require.NoError(b, commitLight(ctx, heavyTenantCount+len(latencies)%(benchmarkTenantCount-heavyTenantCount)))
		latencies = append(latencies, time.Since(startTime).Seconds()*1000)
	}
	slices.Sort(latencies)
	b.ReportMetric(platform.GetPercentile(latencies, 0.5), "p50-ms")
	b.ReportMetric(platform.GetPercentile(latencies, 0.99), "p99-ms")
	b.ReportMetric(float64(heavyCount.Load()-startCount)/b.Elapsed().Seconds(), "heavy-transactions/s")
	stopSenders()
	require.ErrorIs(b, senders.Wait(), context.Canceled)
}
