package profile

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/model"
	"norvale.example/fabric/internal/lab/workload"
)

func loadTopology(t *testing.T, w *workload.Workload) *model.Model {
	m := model.New(w.Topology.ListHostNames())
	_, err := m.Apply(1, w.Topology.ListOperations(), nil)
	require.NoError(t, err)
	return m
}

func TestEveryProfileIsDeterministicAndValidInFileOrder(t *testing.T) {
	for _, profile := range List() {
		t.Run(profile.Name, func(t *testing.T) {
			options := Options{Scale: 0.004, Seed: 7, Duration: 4 * time.Second}
			generated, err := Generate(profile.Name, options)
			require.NoError(t, err)
			directory := t.TempDir()
			require.NoError(t, generated.Save(directory))
			w, err := workload.Load(directory)
			require.NoError(t, err)
			repeated, err := Generate(profile.Name, options)
			require.NoError(t, err)
			require.Equal(t, repeated, w)

			m := loadTopology(t, w)
			for index, event := range w.Events {
				if event.Type == client.OperationRulePut {
					rule, err := model.ParseRule(*event.Rule)
					require.NoError(t, err)
					conflicts := m.FindNetwork(model.Latest, event.Tenant, rule.Network).ListConflicts(model.Latest, rule)
					if event.Expect == workload.ExpectConflict {
						require.Equal(t, []string{event.ConflictsWith}, conflicts)
						continue
					}
					require.Empty(t, conflicts)
				}
				if event.IsChange() {
					_, err := m.Apply(uint64(index+2), event.ListOperations(), nil)
					require.NoError(t, err, "event %d", index)
				}
			}
		})
	}
}

func TestReferenceHasTheReferenceSizeAndLoad(t *testing.T) {
	w, err := Generate("reference", Options{Scale: 1, Seed: 1})
	require.NoError(t, err)
	m := loadTopology(t, w)
	assert.Len(t, w.Topology.Hosts, 2000)
	assert.Len(t, w.Topology.Tenants, 4000)
	assert.Equal(t, 60_000, len(m.ListPorts(model.Latest)))
	entryCount := 0
	for _, network := range m.ListNetworks(model.Latest) {
		entryCount += len(network.ListSpan(model.Latest)) * (len(network.ListPorts(model.Latest)) + len(network.ListRules(model.Latest)))
	}
	assert.GreaterOrEqual(t, entryCount, 1_500_000)
	assert.Less(t, entryCount, 1_900_000)

	typeCounts, tenantCounts, changeCount, maxTenantCount := map[string]int{}, map[string]int{}, 0, 0
	for _, event := range w.Events {
		typeCounts[event.Type+event.Expect]++
		if event.IsChange() {
			changeCount++
			tenantCounts[event.Tenant]++
			maxTenantCount = max(maxTenantCount, tenantCounts[event.Tenant])
		}
	}
	assert.InEpsilon(t, 18_000, changeCount, 0.03)
	assert.Greater(t, maxTenantCount, changeCount/20)
	assert.Equal(t, 60, typeCounts[workload.EventHostKill]+typeCounts[workload.EventHostPartition])
	assert.Len(t, typeCounts, 10+1+4, "ten operations, expected conflicts and four host events")
}

func TestOmittingHostChurnKeepsTheChanges(t *testing.T) {
	options := Options{Scale: 0.004, Seed: 7, Duration: 4 * time.Second}
	expected, err := Generate("wide-network", options)
	require.NoError(t, err)
	expected.Events = slices.DeleteFunc(expected.Events, func(event workload.Event) bool { return !event.IsChange() })
	options.OmitsHostChurn = true
	actual, err := Generate("wide-network", options)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestGenerateRejectsInvalidOptions(t *testing.T) {
	for expected, options := range map[string]Options{
		"scale=0":         {},
		"scale=NaN":       {Scale: math.NaN()},
		"scale=11":        {Scale: 11},
		"duration=2h0m0s": {Scale: 1, Duration: 2 * time.Hour},
		"change rate=-1":  {Scale: 1, ChangeRate: -1},
	} {
		_, err := Generate("reference", options)
		assert.ErrorContains(t, err, expected)
	}
	_, err := Generate("missing", Options{Scale: 1})
	assert.ErrorContains(t, err, `unknown profile "missing", expected one of reference,`)
}

func TestRegionHasItsSizesSpansAndRates(t *testing.T) {
	const scale, seconds = 0.02, 100
	w, err := Generate("region", Options{Scale: scale, Seed: 3, Duration: seconds * time.Second})
	require.NoError(t, err)
	m := loadTopology(t, w)
	zoneSizes := map[string]int{}
	for _, host := range w.Topology.Hosts {
		zoneSizes[host.Zone]++
	}
	assert.Equal(t, map[string]int{"zone-0": 200, "zone-1": 200, "zone-2": 200}, zoneSizes)
	assert.Len(t, w.Topology.Tenants, 100_000*scale)
	assert.Len(t, m.ListPorts(model.Latest), 1_200_000*scale)
	smallCount, ruleCount := 0, 0
	for _, tenant := range w.Topology.Tenants {
		ruleCount += len(tenant.Rules)
		if len(tenant.Ports) <= 3 {
			smallCount++
		}
	}
	assert.Greater(t, smallCount, len(w.Topology.Tenants)/2)
	assert.InEpsilon(t, 2_000_000*scale, ruleCount, 0.1)
	largest := m.FindNetwork(model.Latest, "largest-00", "network-0")
	assert.Len(t, largest.ListPorts(model.Latest), 64_000*scale)
	assert.Len(t, largest.ListSpan(model.Latest), 16_000*scale)

	labelCounts := map[string]int{}
	for index, event := range w.Events {
		labelCounts[event.Label]++
		if event.IsChange() && event.Expect == "" {
			effect, err := m.Apply(uint64(index+2), event.ListOperations(), nil)
			require.NoError(t, err)
			if event.Label == "medium" {
				assert.InDelta(t, 1000*scale-2, len(effect.ListAffectedHosts()), 2)
			}
		}
	}
	assert.InEpsilon(t, 5000*scale*seconds, len(w.Events)-labelCounts["fault"], 0.05)
	assert.InEpsilon(t, 1000*scale*seconds, labelCounts["busy"], 0.1)
	assert.NotNil(t, m.FindRule(model.Latest, "largest-00", selfRuleName))
}

func TestZoneLossMovesPortsOnlyOutOfTheLostZone(t *testing.T) {
	const scale = 0.01
	w, err := Generate("region-zone-loss", Options{Scale: scale, Seed: 3})
	require.NoError(t, err)
	m, indexes := loadTopology(t, w), w.Topology.IndexHosts()
	downHosts, moveCount := map[int]bool{}, 0
	for index, event := range w.Events {
		switch {
		case event.Type == workload.EventHostKill && event.At == 10_000:
			downHosts[indexes[event.Host]] = true
		case event.Label == "evacuation":
			moveCount++
			assert.True(t, downHosts[m.FindPort(model.Latest, event.Tenant, event.Name).GetState(model.Latest).Host])
			assert.False(t, downHosts[indexes[event.Host]])
		}
		if event.IsChange() && event.Expect == "" {
			_, err := m.Apply(uint64(index+2), event.ListOperations(), nil)
			require.NoError(t, err)
		}
	}
	assert.InEpsilon(t, len(w.Topology.Hosts)/3, len(downHosts), 0.25)
	assert.InEpsilon(t, 100_000*scale, moveCount, 0.1)
}

func TestScaleOutAddsHostsToTheLargestNetwork(t *testing.T) {
	const scale = 0.02
	w, err := Generate("region-scale-out", Options{Scale: scale, Seed: 3})
	require.NoError(t, err)
	m := loadTopology(t, w)
	for _, event := range w.Events {
		if event.Tenant == "largest-00" {
			_, err := m.Apply(2, event.ListOperations(), nil)
			require.NoError(t, err)
		}
	}
	largest := m.FindNetwork(model.Latest, "largest-00", "network-0")
	assert.InEpsilon(t, 20_000*scale, len(largest.ListPorts(2))-len(largest.ListPorts(1)), 0.15)
	assert.Greater(t, len(largest.ListSpan(2))-len(largest.ListSpan(1)), int(5000*scale))
}
