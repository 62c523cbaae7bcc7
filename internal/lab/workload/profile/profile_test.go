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
