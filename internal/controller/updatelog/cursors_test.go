package updatelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/wire/flowtable"
)

const spanSize = 10_000

// A span is a network whose hosts are all subscribed.
type span struct {
	*history
	cursors           *Registry[uint64]
	notificationCount int
}

func newSpan(entryCount uint64) *span {
	s := &span{history: newHistory()}
	s.cursors = NewRegistry(func(uint64, Priority) { s.notificationCount++ })
	s.putRules(1, entryCount, 0)
	for hostID := range uint64(spanSize) {
		s.cursors.Subscribe(hostID, hostID, []*Log{s.log})
	}
	return s
}

func (s *span) publishRule(id uint64, priority Priority) {
	s.putRules(id, 1, 1)
	s.cursors.AddChange(&NetworkChange{NetworkID: testNetworkID, Affected: true}, s.log, priority)
}

func TestBurstVisitsEachHostOnceAndSharesItsDelta(t *testing.T) {
	const changeCount = 10_000
	s := newSpan(64_000)
	s.publishRule(100_000, 0)
	require.Zero(t, s.notificationCount, "a publication does not visit the span")
	for index := range uint64(changeCount - 1) {
		s.publishRule(100_001+index, 0)
		s.cursors.NotifySubscribers()
	}
	require.Equal(t, spanSize, s.notificationCount)

	var delta Delta
	arrays := map[*byte]bool{}
	for hostID := range uint64(spanSize) {
		delta.Reset()
		s.cursors.CutDelta(hostID, &delta)
		require.Len(t, delta.ListUpdates(), 1)
		arrays[&delta.ListUpdates()[0][0]] = true
	}
	require.Len(t, arrays, 1)
	require.Equal(t, changeCount, flowtable.CountEntries(delta.ListUpdates()[0]))
}

func TestHostsThatLagCauseNoWork(t *testing.T) {
	const changeCount = 1000
	s := newSpan(100)
	for index := range uint64(changeCount) {
		s.publishRule(1000+index, 0)
		s.cursors.CutDelta(0, new(Delta))
	}
	require.Equal(t, spanSize-1+changeCount, s.notificationCount)
}

func TestMoreUrgentChangeNotifiesPendingHostsAgain(t *testing.T) {
	s := newSpan(100)
	for index, step := range []struct {
		priority      Priority
		expectedCount int
	}{{1, spanSize}, {2, 0}, {1, 0}, {0, spanSize}, {0, 0}} {
		s.notificationCount = 0
		s.publishRule(1000+uint64(index), step.priority)
		s.cursors.NotifySubscribers()
		require.Equal(t, step.expectedCount, s.notificationCount, "index=%d", index)
	}
}

func TestSpansThatALaggingHostPassesThroughLeaveNoCursor(t *testing.T) {
	cursors, hostIDs := NewRegistry(func(uint64, Priority) {}), []uint64{1}
	cursors.Subscribe(1, 1, nil)
	for networkID := range uint64(100) {
		log := New(flowtable.NewEntrySet(networkID))
		cursors.AddChange(&NetworkChange{NetworkID: networkID, JoinedHostIDs: hostIDs}, log, 0)
		cursors.AddChange(&NetworkChange{NetworkID: networkID, LeftHostIDs: hostIDs}, log, 0)
	}
	require.Empty(t, cursors.feeds)
	require.Empty(t, cursors.subscribers[1].cursors)
	require.Empty(t, cursors.subscribers[1].pending)
}
