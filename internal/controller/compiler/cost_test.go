package compiler

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	searchScale = flag.Int("search-scale", quotaScale/20, "size of the searched states, in percent of a tenant's default quotas")
	searchCount = flag.Int("search-count", 100, "requests that the search measures in each state")
	searchSeed  = flag.Uint64("search-seed", 1, "seed of the search")
	searchTime  = flag.Bool("search-time", false, "also maximize measured time, which finds uncounted work but is not reproducible")
)

// The bounds for each unit of requestCost.getJobSize.
const (
	maxWorkPerUnit       = 20_000
	maxAllocationPerUnit = 16 << 10
)

type objective struct {
	name     string
	getScore func(requestCost) float64
}

func getWorkPerUnit(c requestCost) float64       { return float64(c.work) / c.getJobSize() }
func getAllocationPerUnit(c requestCost) float64 { return float64(c.allocatedSize) / c.getJobSize() }

func listObjectives() []objective {
	objectives := []objective{
		{"work", func(c requestCost) float64 { return float64(c.work) }},
		{"work per unit", getWorkPerUnit},
		{"work per byte", func(c requestCost) float64 { return float64(c.work) / float64(c.requestSize) }},
		{"fan-out", func(c requestCost) float64 { return float64(c.fanOutSize) }},
	}
	if !*searchTime {
		return objectives
	}
	return append(objectives,
		objective{"allocation", func(c requestCost) float64 { return float64(c.allocatedSize) }},
		objective{"allocation per unit", getAllocationPerUnit},
		objective{"time", func(c requestCost) float64 { return float64(c.duration) }},
		objective{"time per work", func(c requestCost) float64 { return float64(c.duration) / float64(c.work+100_000) }},
	)
}

func chooseItem[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }

func mutateRequest(random *rand.Rand, request costRequest, state *costState) costRequest {
	step := chooseItem(random, slices.Sorted(maps.Keys(tenantSteps))...)
	request.steps = slices.Clone(request.steps)
	switch choice := random.IntN(7); {
	case choice == 0 && len(request.steps) < 4:
		request.steps = slices.Insert(request.steps, random.IntN(len(request.steps)+1), step)
	case choice == 1 && len(request.steps) > 1:
		request.steps = request.steps[1:]
	case choice == 2:
		request.repeatCount = chooseItem(random, 1, state.getSpokeCount(), 10*state.scale, 50*state.scale, 600*state.scale)
	case choice == 3:
		request.reusesNames = !request.reusesNames
	case choice == 4:
		request.mode = chooseItem(random, modeApply, modeReject, modeDryRun)
	default:
		request.steps[random.IntN(len(request.steps))] = step
	}
	return request
}

func requireLinearCost(t *testing.T, request costRequest, cost requestCost) {
	t.Helper()
	if getWorkPerUnit(cost) > maxWorkPerUnit || getAllocationPerUnit(cost) > maxAllocationPerUnit {
		t.Errorf("%+v: %v: expected at most %d work and %d allocated bytes for each of %.0f units",
			request, cost, maxWorkPerUnit, maxAllocationPerUnit, cost.getJobSize())
	}
}

// The search tries each step alone, and then mutates the best request of some objective. With -v it lists the best.
func TestSearchFindsNoRequestOfSuperlinearCost(t *testing.T) {
	for layoutIndex, layout := range slices.Sorted(maps.Keys(ruleLayouts)) {
		state, objectives := newCostState(t, *searchScale, layout), listObjectives()
		random := rand.New(rand.NewPCG(*searchSeed, uint64(layoutIndex)))
		bestRequests := make([]costRequest, len(objectives))
		bestCosts := make([]*requestCost, len(objectives))
		steps := slices.Sorted(maps.Keys(tenantSteps))
		for iteration := range *searchCount {
			request := chooseItem(random, bestRequests...)
			if iteration < len(steps) {
				request = costRequest{steps: steps[iteration : iteration+1], repeatCount: state.getSpokeCount(), mode: modeApply}
			} else {
				for range 1 + random.IntN(4) {
					request = mutateRequest(random, request, state)
				}
			}
			cost := state.measureRequest(request)
			requireLinearCost(t, request, cost)
			for index, objective := range objectives {
				if bestCosts[index] == nil || objective.getScore(cost) > objective.getScore(*bestCosts[index]) {
					bestRequests[index], bestCosts[index] = request, &cost
				}
			}
		}
		for index, objective := range objectives {
			t.Logf("rules %q, most %s: %v: %v", layout, objective.name, bestRequests[index], bestCosts[index])
		}
	}
}

func TestKnownExpensiveRequestsHaveLinearCost(t *testing.T) {
	state := newCostState(t, quotaScale, "ports")
	for _, request := range []costRequest{
		{steps: []string{"port_create"}, repeatCount: 32_000, mode: modeApply},
		{steps: []string{"port_create"}, repeatCount: 3000, mode: modeApply},
		{steps: []string{"port_create", "port_create_named"}, repeatCount: 1500, mode: modeDryRun},
		{steps: []string{"rule_put"}, repeatCount: 63, mode: modeApply},
		{steps: []string{"network_delete_rules"}, repeatCount: 1, mode: modeDryRun},
		{steps: []string{"network_delete_rules"}, repeatCount: 1, mode: modeReject},
		{steps: []string{"peering_create"}, repeatCount: 90, mode: modeDryRun},
		{steps: []string{"peering_create", "peering_delete"}, repeatCount: 30_000, reusesNames: true, mode: modeApply},
	} {
		cost := state.measureRequest(request)
		t.Logf("%v: %v", request, cost)
		requireLinearCost(t, request, cost)
	}
}

// listScaledRequests returns accepted requests that contain every operation on resources. Most grow with the state.
func listScaledRequests(state *costState) (requests []costRequest) {
	addRequests := func(repeatCount int, sequences ...string) {
		for _, sequence := range sequences {
			requests = append(requests, costRequest{steps: strings.Split(sequence, "+"), repeatCount: repeatCount, mode: modeApply})
		}
	}
	addRequests(1, "network_create", "network_delete_rules", "peering_create", "peering_request+peering_accept",
		"tenant_delete+tenant_create")
	addRequests(state.getSpokeCount(), "network_delete", "peering_request+peering_delete")
	addRequests(5*state.scale, "tenant_check", "tenant_update", "network_update", "port_create", "port_delete", "port_regroup",
		"port_update", "port_update_addresses", "port_move", "port_unbind", "migration_begin+migration_complete",
		"migration_begin+migration_abort", "rule_put", "rule_put+rule_put_allow", "rule_delete", "host_create", "host_enroll",
		"host_update", "host_fence+host_unfence", "port_unbind+host_fence+host_decommission", "token_create+token_delete")
	return requests
}

func TestWorkOfEveryOperationGrowsLinearly(t *testing.T) {
	small, large := newCostState(t, 3, "ports"), newCostState(t, 30, "ports")
	largeRequests := listScaledRequests(large)
	for index, request := range listScaledRequests(small) {
		smallCost, largeCost := small.measureRequest(request), large.measureRequest(largeRequests[index])
		require.NoError(t, smallCost.err, request.steps)
		require.NoError(t, largeCost.err, request.steps)
		require.Less(t, largeCost.work, 15*smallCost.work, request.steps)
	}
}

// BenchmarkRequestCost times each operation at a tenth of the default quotas and at the quotas. Use -benchtime 5x.
func BenchmarkRequestCost(b *testing.B) {
	for _, scale := range []int{quotaScale / 10, quotaScale} {
		state := newCostState(b, scale, "ports")
		for _, request := range listScaledRequests(state) {
			state.runBenchmark(b, request)
		}
	}
}

func (s *costState) runBenchmark(b *testing.B, request costRequest) {
	b.Run(fmt.Sprintf("%s/%d/%s", strings.Join(request.steps, "+"), s.scale, request.mode), func(b *testing.B) {
		var durations []time.Duration
		var cost requestCost
		for b.Loop() {
			cost = s.measureRequest(request)
			durations = append(durations, cost.duration)
		}
		require.NoError(b, cost.err)
		slices.Sort(durations)
		b.ReportMetric(float64(durations[len(durations)/2]), "ns/op")
		b.ReportMetric(float64(cost.work), "work/op")
		b.ReportMetric(float64(cost.allocatedSize), "allocated-B/op")
	})
}
