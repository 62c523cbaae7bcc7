package api_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/controllertest"
)

// BenchmarkCommit measures single-operation transactions with the Go client, TLS and a durable log, all in one
// process. Each concurrent sender is a separate tenant.
func BenchmarkCommit(b *testing.B) {
	const maxSenderCount = 256
	cluster := controllertest.StartCluster(b, 3)
	for index := range maxSenderCount {
		tenant := fmt.Sprint("tenant-", index)
		_, err := cluster.Client.Commit(b.Context(), client.Operation{
			Type: client.OperationTenantCreate, Tenant: tenant, Networks: []client.Network{{Name: tenant + "-network", CIDR: "10.0.0.0/24"}},
		})
		require.NoError(b, err)
	}
	for _, protocol := range []string{"http1", "http2"} {
		transport := newTransport(b, cluster)
		transport.MaxIdleConnsPerHost, transport.ForceAttemptHTTP2 = maxSenderCount, protocol == "http2"
		apiClient, err := client.New(client.Config{URLs: []string{cluster.Replicas[0].URL}, Token: cluster.Token, Transport: transport})
		require.NoError(b, err)
		for _, senderCount := range []int{1, maxSenderCount} {
			b.Run(fmt.Sprintf("%s/senders=%d", protocol, senderCount), func(b *testing.B) { runSenders(b, apiClient, senderCount) })
		}
	}
}

func runSenders(b *testing.B, apiClient *client.Client, senderCount int) {
	var sentCount atomic.Int64
	var senders errgroup.Group
	for index := range senderCount {
		operations := []client.Operation{newRulePut(fmt.Sprint("tenant-", index), "rule", client.ActionAllow)}
		senders.Go(func() (err error) {
			for err == nil && sentCount.Add(1) <= int64(b.N) {
				_, err = apiClient.CommitWithOptions(b.Context(), operations, client.CommitOptions{Wait: time.Second})
			}
			return err
		})
	}
	require.NoError(b, senders.Wait())
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "transactions/s")
}
