package span

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent/collection"
)

func countIntervals(s *Set) map[Interval]int32 {
	counts := map[Interval]int32{}
	for interval := range collection.ConcatenateSequences(s.CaptureIntervals()) {
		counts[interval]++
	}
	return counts
}

func TestChangesReproduceTheSetAndStayBounded(t *testing.T) {
	const networkCount, hostCount = 3, 500
	s, random, version := NewSet(), rand.New(rand.NewPCG(1, 2)), uint64(0)
	s.TakeChanges()
	for _, toggleCount := range []int{5, 1000, 5, 300} {
		actual := countIntervals(&s)
		for range toggleCount {
			version++
			networkID := 1 + random.Uint64N(networkCount)
			var changes []CountChange
			for hostID := random.Uint64N(hostCount); hostID < hostCount; hostID++ {
				changes = append(changes, CountChange{networkID, hostID, 1})
				if s.Get(networkID).FindMember(hostID) != nil {
					changes[len(changes)-1].Increment = -1
				}
			}
			s.UpdateMembers(changes, version, true)
			if random.IntN(50) == 0 {
				s.Prune(func(hostID uint64) uint64 { return version - hostID%version })
			}
		}
		removed, added := s.TakeChanges()()
		require.Less(t, len(removed)+len(added), 2*maxLoggedIntervalCount)
		for _, interval := range added {
			collection.AddToCount(actual, interval, +1)
		}
		for _, interval := range removed {
			collection.AddToCount(actual, interval, -1)
		}
		require.Equal(t, countIntervals(&s), actual)
	}
}
