package enforcement

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/enforcement/pending"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/span"
)

const regionHostCount, regionVersion = 30_000, 900_000

// buildRegion returns 120,000 networks with 1.2 million intervals, and 900,000 changes: three minutes of the region.
func buildRegion() (baseline pending.Baseline, hostIDs []uint64) {
	const networkCount = 120_000
	random := rand.New(rand.NewPCG(1, 2))
	baseline.Version = regionVersion
	for hostID := uint64(1); hostID <= regionHostCount; hostID++ {
		hostIDs, baseline.Hosts = append(hostIDs, hostID), append(baseline.Hosts, pending.Host{ID: hostID, CreatedVersion: 1})
	}
	for networkID := uint64(1); networkID <= networkCount; networkID++ {
		memberIDs := make([]uint64, 9+24_000/(networkID*networkID))
		for index := range memberIDs {
			memberIDs[index] = 1 + random.Uint64N(regionHostCount)
		}
		members := collection.MapSlice(collection.SortUnique(memberIDs), func(hostID uint64) span.Member { return span.Member{HostID: hostID, JoinedAt: 1} })
		baseline.Spans = append(baseline.Spans, span.Span{NetworkID: networkID, Members: members})
	}
	var changes []pending.Change
	baseline.ListChanges = func() []pending.Change { return changes }
	for version := uint64(2); version <= regionVersion; version++ {
		scope := span.Scope{Version: version, NetworkIDs: []uint64{1 + random.Uint64N(1+random.Uint64N(networkCount))}}
		changes = append(changes, pending.Change{Scope: scope, CommitTime: time.Now()})
	}
	return baseline, hostIDs
}

// BenchmarkZoneOutage measures an index whose every third host has been away since version 1.
func BenchmarkZoneOutage(b *testing.B) {
	baseline, hostIDs := buildRegion()
	index := NewTracker(nil, nil).Index()
	for _, hostID := range hostIDs {
		index.RaiseAppliedVersion(hostID, max(1, regionVersion*min(hostID%3, 1)))
	}
	b.Run("load", func(b *testing.B) {
		for b.Loop() {
			index.LoadBaseline(baseline)
			index.CountVisits()
		}
	})
	b.Run("oldest versions", func(b *testing.B) {
		for b.Loop() {
			_, err := index.ListOldestVersions(b.Context(), hostIDs)
			require.NoError(b, err)
		}
	})
}

// BenchmarkAcknowledgments records acknowledgments on one tracker in parallel, which reports them to another.
func BenchmarkAcknowledgments(b *testing.B) {
	n := newNetwork(b, "a", "b")
	for _, tracker := range n.trackers {
		tracker.SetHistory(newHistory(b, 1<<40))
		go tracker.Run(b.Context())
	}
	var shardCount atomic.Uint64
	b.RunParallel(func(pb *testing.PB) {
		const hostsPerShard = 1250
		firstHostID := shardCount.Add(1) * hostsPerShard
		for count := uint64(0); pb.Next(); count++ {
			n.trackers["a"].RecordAcknowledgment(firstHostID+count%hostsPerShard, 1+count)
		}
	})
}
