package intent

import (
	"fmt"
	"maps"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

// After a power loss, every host of a region reports a takeover, a few at a time.
func TestObservationCopiesOnlyWhatItChanges(t *testing.T) {
	const hostCount = 3000
	s, takeovers := NewState(), map[uint64]uint64{}
	for hostID := uint64(1); hostID <= hostCount; hostID++ {
		s.replaceHost(nil, &Host{ID: hostID, Name: fmt.Sprint(hostID)})
		takeovers[hostID] = 1
	}
	s.metadata.Machines.applyObservation(s, &Observation{Takeovers: takeovers})
	before := s.CaptureHosts()
	var start, end runtime.MemStats
	runtime.ReadMemStats(&start)
	s.metadata.Machines.applyObservation(s, &Observation{Takeovers: map[uint64]uint64{7: 2}})
	runtime.ReadMemStats(&end)
	require.Less(t, end.TotalAlloc-start.TotalAlloc, uint64(4*hostCount))
	require.True(t, before.IsTakeover(7, 1))

	s.replaceHost(s.GetHostByID(8), nil)
	s.metadata.Machines.applyObservation(s, &Observation{Takeovers: map[uint64]uint64{7: 2, hostCount + 1: 2}})
	takeovers[7] = 2
	delete(takeovers, 8)
	require.Equal(t, takeovers, maps.Collect(s.metadata.Machines.takeovers.iterateValues))
}
