package api_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/controllertest"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/testutil/simnet"
)

// In virtual time only the network takes time, so a latency counts round trips. The least is two: to the leader, and to a follower.
func TestQueuesCommitInAboutTwoRoundTrips(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		const queueCount, changeCount, changesPerRoundTrip = 6, 1200, 9
		cluster := controllertest.StartCluster(t, 3)
		var queues []*client.Queue
		for index := range queueCount {
			first := index % len(cluster.Replicas)
			queue := cluster.NewClient(cluster.Token, slices.Concat(cluster.Replicas[first:], cluster.Replicas[:first])...).NewQueue(client.QueueOptions{})
			defer queue.Close()
			queues = append(queues, queue)
		}
		random, roundTrips := rand.New(rand.NewPCG(1, 2)), make([]float64, changeCount)
		var waiters sync.WaitGroup
		for index := range roundTrips {
			time.Sleep(time.Duration(random.ExpFloat64() * float64(simnet.MeanRoundTrip) / changesPerRoundTrip))
			startTime := time.Now()
			submission, err := queues[index%queueCount].Submit(t.Context(), client.Operation{Type: client.OperationTenantCreate, Tenant: fmt.Sprint("t", index)})
			require.NoError(t, err)
			waiters.Go(func() {
				_, err := submission.WaitForVersion(t.Context())
				assert.NoError(t, err)
				roundTrips[index] = float64(time.Since(startTime)) / float64(simnet.MeanRoundTrip)
			})
		}
		waiters.Wait()
		steady := slices.Sorted(slices.Values(roundTrips[changeCount/2:])) // The queues have found the leader by then.
		t.Logf("round trips: p50=%.2f p99=%.2f", steady[len(steady)/2], steady[len(steady)*99/100])
		require.Less(t, steady[len(steady)/2], 3.0)
	})
}
