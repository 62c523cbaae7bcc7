package resync

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"norvale.example/fabric/internal/controller/updatelog"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/flowtable/flowtabletest"
	"norvale.example/fabric/internal/wire/protocol"
)

// A network is one segment with its log.
type network struct {
	store   updatelog.Store
	segment *flowtable.EntrySet
	hostID  uint64
}

func newNetwork(networkID, portCount uint64) *network {
	n := &network{store: updatelog.Store{}, segment: flowtable.NewEntrySet(networkID)}
	var portIDs []uint64
	for id := range portCount {
		portIDs = append(portIDs, 1+id)
	}
	n.changePorts(portIDs, nil)
	return n
}

// changePorts moves each of movedIDs to another host than before, or creates it.
func (n *network) changePorts(movedIDs, deletedIDs []uint64) {
	n.hostID++
	var puts []flowtable.Entry
	var deletes []flowtable.Key
	for _, id := range movedIDs {
		puts = append(puts, flowtabletest.NewPort(n.segment.NetworkID(), id, 1+n.hostID).Encode())
	}
	for _, id := range deletedIDs {
		deletes = append(deletes, flowtable.Key{Kind: flowtable.KindPort, ID: id})
	}
	change := updatelog.NetworkChange{NetworkID: n.segment.NetworkID(), Previous: n.segment}
	change.Current, change.Update = n.segment.Apply(puts, deletes)
	n.segment = change.Current
	n.store.AppendChange(&change)
}

func (n *network) restartReplica() { clear(n.store) }

func listLogs(networks ...*network) (logs []*updatelog.Log) {
	for _, n := range networks {
		if n.segment.Len() > 0 {
			logs = append(logs, n.store.GetLog(n.segment))
		}
	}
	return logs
}

type fakeSwitch struct {
	table *flowtable.Table
	// answeringTable, if set, replaces table in the answers.
	answeringTable *flowtable.Table
	roundTrip      time.Duration
	err            error
	modifyHello    func(*protocol.Hello)
}

func newFakeSwitch(networks ...*network) fakeSwitch {
	var segments []*flowtable.EntrySet
	for _, log := range listLogs(networks...) {
		segments = append(segments, log.Segment())
	}
	return fakeSwitch{table: flowtable.BuildTable(1, 1, segments...), modifyHello: func(*protocol.Hello) {}}
}

func (s fakeSwitch) RequestHashes(request *protocol.EntryHashRequest) (*protocol.EntryHashes, error) {
	time.Sleep(s.roundTrip)
	if s.err != nil {
		return nil, s.err
	}
	if s.answeringTable != nil {
		return protocol.NewEntryHashes(s.answeringTable, request)
	}
	return protocol.NewEntryHashes(s.table, request)
}

func (fakeSwitch) Suspend(wait func() error) error { return wait() }

// resync returns the plan, and the error of planning or applying it.
func (s fakeSwitch) resync(t *testing.T, planner *Planner, logs []*updatelog.Log) (Plan, error) {
	hello := protocol.NewHello(s.table)
	s.modifyHello(hello)
	plan, err := planner.Plan(t.Context(), hello, logs, s)
	if err != nil {
		return plan, err
	}
	delta := flowtable.Delta{BaseVersion: 1, Version: 2, Updates: slices.Concat(plan.Updates...)}
	for _, log := range logs {
		delta.Digest = delta.Digest.Add(log.Segment().Digest())
	}
	_, err = s.table.Apply(delta)
	return plan, err
}

func TestEveryPlanReachesItsTarget(t *testing.T) {
	testutil.CheckProperty(t, func(property *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(property, "seed"), 0))
		planner, networks := NewPlanner(), []*network{newNetwork(1, 3), newNetwork(2, 400)}
		drawIDs := func() (ids []uint64) {
			for range []int{0, 1, 5, 150, 900}[random.IntN(5)] {
				ids = append(ids, 1+random.Uint64N(500))
			}
			return ids
		}
		switches, targets := []fakeSwitch{newFakeSwitch(networks[1:]...)}, [][]*updatelog.Log{listLogs(networks[:1]...)}
		for range 16 {
			switch n := networks[random.IntN(2)]; random.IntN(8) {
			case 0:
				n.restartReplica()
			case 1, 2:
				n.changePorts(drawIDs(), drawIDs())
				targets = append(targets, listLogs(networks...))
			case 3:
				switches = append(switches, newFakeSwitch(networks...))
			default: // A session can plan long after it was attached.
				s, acceptsRanges := switches[random.IntN(len(switches))], random.IntN(3) > 0
				s.modifyHello = func(hello *protocol.Hello) { hello.AcceptsRangeRequests = acceptsRanges }
				_, err := s.resync(t, planner, targets[max(0, len(targets)-1-random.IntN(3))])
				require.NoError(property, err)
			}
		}
	})
}

func TestLogIsCompactedAndNeedsNoComparison(t *testing.T) {
	n := newNetwork(1, 2000)
	s, planner := newFakeSwitch(n), NewPlanner()
	for range 500 {
		n.changePorts([]uint64{7, 9}, []uint64{8})
	}
	for _, expected := range []Source{SourceLog, SourceShared} {
		actual, err := s.resync(t, planner, listLogs(n))
		require.NoError(t, err)
		require.Equal(t, 3, actual.EntryCount)
		require.Equal(t, 1, actual.SourceCounts[expected])
		require.Zero(t, actual.ResponseSize)
	}
}

func TestSegmentReplacesALargerDifference(t *testing.T) {
	n := newNetwork(1, 2000)
	s := newFakeSwitch(n)
	var deletedIDs []uint64
	for id := range uint64(1990) {
		deletedIDs = append(deletedIDs, 1+id)
	}
	n.changePorts(nil, deletedIDs)
	for _, acceptsRanges := range []bool{true, false} {
		s.modifyHello = func(hello *protocol.Hello) { hello.AcceptsRangeRequests = acceptsRanges }
		actual, err := s.resync(t, NewPlanner(), listLogs(n))
		require.NoError(t, err)
		require.Equal(t, 10, actual.EntryCount)
	}
}

// The first switch is paused or fails. The segment keeps changing meanwhile.
func TestSwitchesWithOneDigestShareOneComparisonAfterARestart(t *testing.T) {
	for _, first := range []fakeSwitch{{roundTrip: time.Minute}, {roundTrip: 20 * time.Millisecond, err: errors.New("reset")}} {
		synctest.Test(t, func(t *testing.T) {
			n, planner := newNetwork(1, 5000), NewPlanner()
			s := newFakeSwitch(n)
			s.roundTrip = 2 * time.Millisecond
			n.changePorts([]uint64{10, 1700, 30_000}, []uint64{4000})
			n.restartReplica()
			var group sync.WaitGroup
			first.table, first.modifyHello = s.table, s.modifyHello
			firstLogs := listLogs(n)
			group.Go(func() { _, _ = first.resync(t, planner, firstLogs) })
			var comparisonCount atomic.Int64
			for index := range uint64(200) {
				time.Sleep(10 * time.Millisecond)
				n.changePorts([]uint64{100 + index}, nil)
				logs := listLogs(n)
				group.Go(func() {
					startTime := time.Now()
					plan, err := s.resync(t, planner, logs)
					assert.NoError(t, err)
					assert.Less(t, plan.EntryCount, 300)
					assert.Less(t, plan.RequestSize+plan.ResponseSize, 2000)
					assert.Less(t, time.Since(startTime), 2*claimTimeout)
					comparisonCount.Add(int64(plan.SourceCounts[SourceComparison]))
				})
			}
			group.Wait()
			require.EqualValues(t, 1, comparisonCount.Load())
			require.Empty(t, planner.cache.claims)
			synctest.Wait()
			require.True(t, planner.comparisons.TryAcquire(BudgetSize))
		})
	}
}

func TestSwitchUsesTheComparisonOfOneWithALaterTarget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, planner := newNetwork(1, 1000), NewPlanner()
		s := newFakeSwitch(n)
		s.roundTrip = time.Millisecond
		n.changePorts([]uint64{1, 2000}, []uint64{2})
		n.restartReplica()
		earlierLogs := listLogs(n)
		n.changePorts([]uint64{3, 2001}, []uint64{2000, 4})
		laterLogs := listLogs(n)
		go func() { _, _ = s.resync(t, planner, laterLogs) }()
		synctest.Wait()
		actual, err := s.resync(t, planner, earlierLogs)
		require.NoError(t, err)
		require.Equal(t, 1, actual.SourceCounts[SourceShared])
		require.Equal(t, 6, actual.EntryCount)
	})
}

func TestWrongAnswersOfOneSwitchCostAnotherOneResync(t *testing.T) {
	n, planner := newNetwork(1, 1000), NewPlanner()
	correct := newFakeSwitch(n)
	n.changePorts(nil, []uint64{5})
	n.restartReplica()
	faulty := correct
	faulty.answeringTable = newFakeSwitch(n).table
	for _, s := range []fakeSwitch{faulty, correct} {
		_, err := s.resync(t, planner, listLogs(n))
		require.ErrorIs(t, err, flowtable.ErrDigestMismatch)
	}
	correct.modifyHello = func(hello *protocol.Hello) { hello.DigestMismatch = true }
	_, err := correct.resync(t, planner, listLogs(n))
	require.NoError(t, err)
}

func TestSilentSwitchHoldsBackOnlyLargeComparisonsAndNotForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		planner, networks := NewPlanner(), []*network{newNetwork(1, 5000), newNetwork(2, 5), newNetwork(3, 5000)}
		require.True(t, planner.comparisons.TryAcquire(int64(BudgetSize-networks[0].segment.Size())))
		var group sync.WaitGroup
		defer group.Wait()
		for index, expected := range []time.Duration{time.Hour, 0, ReservationTimeout} {
			s := newFakeSwitch(networks[index])
			networks[index].changePorts(nil, []uint64{5})
			networks[index].restartReplica()
			logs, startTime := listLogs(networks[index]), time.Now()
			if index == 0 {
				s.roundTrip, s.err = expected, errors.New("timeout")
			}
			group.Go(func() {
				_, err := s.resync(t, planner, logs)
				assert.Equal(t, s.err, err)
				assert.Equal(t, expected, time.Since(startTime))
			})
			synctest.Wait()
		}
	})
}

func TestCacheDropsTheLeastRecentlyUsedDifference(t *testing.T) {
	cache, large := newDifferenceCache(), difference{update: flowtable.Update{Encoded: make([]byte, maxCacheSize/3)}}
	for _, networkID := range []uint64{1, 2, 2} {
		cache.putDifference(flowtable.SegmentDigest{NetworkID: networkID}, large)
	}
	cache.getDifference(flowtable.SegmentDigest{NetworkID: 1})
	cache.putDifference(flowtable.SegmentDigest{NetworkID: 3}, large)
	for networkID, expected := range map[uint64]bool{1: true, 2: false, 3: true} {
		_, actual := cache.getDifference(flowtable.SegmentDigest{NetworkID: networkID})
		require.Equal(t, expected, actual, "networkID=%d", networkID)
	}
}
