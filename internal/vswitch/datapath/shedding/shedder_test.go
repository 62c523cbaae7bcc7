package shedding

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The simulated worker forwards 250,000 packets a second, or drops a million.
const (
	forwardingTime, dropTime = 4 * time.Microsecond, time.Microsecond
	queueLength              = 4096
)

// simulateWorker offers each tenant's rate for a second, and returns the share of its packets that were forwarded, and the total rate.
func simulateWorker(shedder *Shedder, start time.Duration, rates ...int) (shares []float64, totalRate int) {
	type arrival struct {
		time   time.Duration
		tenant int
	}
	var arrivals, queue []arrival
	random := rand.New(rand.NewPCG(1, 2))
	for tenant, rate := range rates {
		for range rate {
			arrivals = append(arrivals, arrival{start + time.Duration(random.Int64N(int64(time.Second))), tenant})
		}
	}
	slices.SortFunc(arrivals, func(a, b arrival) int { return int(a.time - b.time) })
	shares = make([]float64, len(rates))
	for now := start; len(arrivals)+len(queue) > 0; {
		for ; len(arrivals) > 0 && arrivals[0].time <= now; arrivals = arrivals[1:] {
			if len(queue) < queueLength {
				queue = append(queue, arrivals[0])
			}
		}
		if len(queue) == 0 {
			shedder.NoteEmptyQueue()
			now = arrivals[0].time
			continue
		}
		if tenant := queue[0].tenant; shedder.Admit(uint64(tenant), 64, now) {
			shares[tenant] += 1 / float64(rates[tenant])
			now, totalRate = now+forwardingTime, totalRate+1
		} else {
			now += dropTime
		}
		queue = queue[1:]
	}
	return shares, totalRate
}

func TestFloodsCostLightTenantsAlmostNothing(t *testing.T) {
	for _, rates := range [][]int{{1000, 600_000}, {20_000, 600_000}, {1000, 300_000, 300_000}} {
		shares, totalRate := simulateWorker(new(Shedder), 0, rates...)
		require.Greater(t, shares[0], 0.97, rates)
		require.Greater(t, totalRate, 110_000, "the rest of the worker's time forwards")
	}
}

func TestNothingIsShedWithoutOverloadOrWithoutAHeavierTenant(t *testing.T) {
	shedder := new(Shedder)
	simulateWorker(shedder, 0, 1000, 600_000)
	shares, _ := simulateWorker(shedder, 2*time.Second, 1000, 150_000)
	require.InDelta(t, 1, shares[1], 0.01, "the limit ends with the flood")
	for _, rates := range [][]int{{400_000}, slices.Repeat([]int{8000}, 50)} {
		_, totalRate := simulateWorker(new(Shedder), 0, rates...)
		require.Greater(t, totalRate, 249_000, len(rates))
	}
}

func TestOneBacklogThatFitsTheQueueIsNotShed(t *testing.T) {
	var shedder Shedder
	for index := range queueLength {
		tenantID := uint64(min(index%100, 1))
		require.True(t, shedder.Admit(tenantID, 64, time.Second+time.Duration(index)*forwardingTime), index)
	}
}
