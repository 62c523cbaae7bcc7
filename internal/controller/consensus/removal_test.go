package consensus

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/consensus/health"
	"norvale.example/fabric/internal/controller/consensus/raftstore"
	"norvale.example/fabric/internal/controller/consensus/transport/transporttest"
	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/testutil"
)

func (c *testCluster) requireRejectedRemoval(serverIndex, removedIndex int) {
	testutil.WaitUntil(c.t, "the removal is rejected", func() bool {
		ctx, cancel := context.WithTimeout(c.t.Context(), testutil.Timeout/4)
		defer cancel()
		err := c.getReplica(serverIndex).RemoveMember(ctx, transporttest.GetName(removedIndex))
		require.Error(c.t, err)
		return errors.Is(err, ErrInvalidMembership)
	})
}

func TestRemovalMustLeaveConnectedVoters(t *testing.T) {
	t.Parallel()
	for offset, role := range []string{"leader", "follower"} {
		testutil.SimulateSubtest(t, role, func(t *testing.T) {
			c := startCluster(t, 3, Config{})
			removed := (c.waitForLeader() + offset) % 3
			c.blockTransfers(func(t transfer) bool {
				return t.sourceIndex != removed && t.destinationIndex != removed && t.sourceIndex != t.destinationIndex
			})
			c.requireRejectedRemoval(removed, removed)
		})
	}
}

func TestRemovalDoesNotCountVoterThatAwaitsASnapshot(t *testing.T) {
	testutil.Simulate(t, testRemovalDoesNotCountVoterThatAwaitsASnapshot)
}

func testRemovalDoesNotCountVoterThatAwaitsASnapshot(t *testing.T) {
	c := startCluster(t, 3, Config{SnapshotEntryCount: 4})
	c.compactBeyondReplica2()
	for index := range 2 {
		c.getReplica(index).list.isSnapshotEndless.Store(true)
		defer c.getReplica(index).list.isSnapshotEndless.Store(false)
	}
	c.startReplica(2)
	testutil.WaitUntil(t, "replica 2 knows the leader", func() bool { return c.getReplica(2).GetStatus().Leader != "" })
	c.requireRejectedRemoval(0, 1)
}

func TestRemovedReplicaWithFailedStorageExits(t *testing.T) {
	testutil.Simulate(t, testRemovedReplicaWithFailedStorageExits)
}

func testRemovedReplicaWithFailedStorageExits(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.failStorage(2)
	testutil.WaitUntil(t, "replica 2 is removed", func() bool {
		return errors.Is(c.getReplica(0).RemoveMember(t.Context(), transporttest.GetName(2)), ErrUnknownMember)
	})
	require.ErrorIs(t, c.waitForExit(2), ErrRemoved)
}

func TestConfirmedRemovalSurvivesACrashOfTheRemainingVoter(t *testing.T) {
	testutil.Simulate(t, testConfirmedRemovalSurvivesACrashOfTheRemainingVoter)
}

func testConfirmedRemovalSurvivesACrashOfTheRemainingVoter(t *testing.T) {
	testutil.WaitUntil(t, "a removal is confirmed", func() bool {
		c := newTestCluster(t, Config{})
		c.startFirstReplicas(2)
		leader := c.waitForLeader()
		// The delay keeps the commit from the remaining voter until the crash, unless the removal waits for it.
		c.blockTransfers(func(t transfer) bool {
			if t.sourceIndex == leader {
				time.Sleep(pollInterval)
			}
			return false
		})
		ctx, cancel := context.WithTimeout(t.Context(), testutil.Timeout/4)
		defer cancel()
		removed := c.getReplica(leader)
		err := removed.RemoveMember(ctx, transporttest.GetName(leader))
		c.blockTransfers(func(transfer) bool { return true })
		c.getReplica(1 - leader).engine.Load().stop(errStopped)
		c.killReplicas(1 - leader)
		removed.cancel()
		_ = c.waitForExit(leader) // It may have learned of its removal.
		if err == nil {
			c.startReplica(1 - leader)
			c.commitCommands(1-leader, 1)
		}
		return err == nil
	})
}

func TestRemovalDoesNotCountVoterWhoseDiskHangs(t *testing.T) {
	testutil.Simulate(t, testRemovalDoesNotCountVoterWhoseDiskHangs)
}

func testRemovalDoesNotCountVoterWhoseDiskHangs(t *testing.T) {
	c := startCluster(t, 3, Config{})
	leader := c.waitForLeader()
	c.suspendWrites((leader + 1) % 3)
	c.requireRejectedRemoval(leader, (leader+2)%3)
}

func TestRemovalDoesNotReuseAnEarlierStorageCheck(t *testing.T) {
	testutil.Simulate(t, testRemovalDoesNotReuseAnEarlierStorageCheck)
}

func testRemovalDoesNotReuseAnEarlierStorageCheck(t *testing.T) {
	c := startCluster(t, 3, Config{})
	leader := c.waitForLeader()
	testutil.WaitUntil(t, "all voters pass a check", func() bool {
		count, isStorageChecked := c.getReplica(leader).engine.Load().countUnusableVoters(t.Context(), c.getReplica(leader).GetMembers())
		return count == 0 && isStorageChecked
	})
	c.suspendWrites((leader + 1) % 3)
	c.requireRejectedRemoval(leader, (leader+2)%3)
}

func TestRemovalNeedsTheStorageCheckOfALeader(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"no response", "resignation"} {
		testutil.SimulateSubtest(t, fault, func(t *testing.T) {
			c := startCluster(t, 3, Config{})
			leader := c.waitForLeader()
			server, e := (leader+1)%3, c.getReplica(leader).engine.Load()
			c.suspendWrites((leader + 2) % 3)
			resign := sync.OnceFunc(func() { e.update(func() { e.resignWithoutEchoes() }) })
			lastIndex := e.getLogState().LogEnd.Index
			c.blockTransfers(func(t transfer) bool {
				if fault == "resignation" && e.getLogState().LogEnd.Index > lastIndex { // The storage check has appended its entry.
					resign()
				}
				return fault == "no response" && t.isResponse && t.sourceIndex == leader && t.destinationIndex == server
			})
			ctx, cancel := context.WithTimeout(t.Context(), testutil.Timeout/2)
			defer cancel()
			isJudgedSafe := func() error { return os.ErrPermission }
			require.NotErrorIs(t, c.getReplica(server).RemoveMember(ctx, transporttest.GetName(leader), isJudgedSafe), os.ErrPermission)
		})
	}
}

// suspendWrites makes the replica's log writer miss all further requests, as if its disk hung.
func (c *testCluster) suspendWrites(index int) {
	e := c.getReplica(index).engine.Load()
	testutil.WaitUntil(c.t, "the writer is idle", func() (isIdle bool) {
		e.update(func() {
			if isIdle = !e.activeWrite.isRequired && !e.nextWrite.isRequired && len(e.writerWake) == 0; isIdle {
				e.writerWake = nil
			}
		})
		return isIdle
	})
}

func TestRemovedReplicaTellsTheRemainingVoterOfItsRemoval(t *testing.T) {
	testutil.Simulate(t, testRemovedReplicaTellsTheRemainingVoterOfItsRemoval)
}

func testRemovedReplicaTellsTheRemainingVoterOfItsRemoval(t *testing.T) {
	c := startCluster(t, 2, Config{})
	testutil.WaitUntil(t, "replica 1 is removed", func() bool {
		return errors.Is(c.getReplica(0).RemoveMember(t.Context(), transporttest.GetName(1)), ErrUnknownMember)
	})
	require.ErrorIs(t, c.waitForExit(1), ErrRemoved)
	removalIndex := c.getReplica(0).GetMembership().Index
	c.killReplicas(0)
	// This is the disk of a voter that crashed before it had stored the commit of the removal.
	directory, err := durable.LockDirectory(c.getDirectory(0))
	require.NoError(t, err)
	store, contents, err := raftstore.Open(directory, func(*raftstore.Snapshot, []raftstore.Increment) {})
	require.NoError(t, err)
	contents.Commit = removalIndex - 1
	require.NoError(t, errors.Join(store.Append(contents.State, nil), contents.Snapshot.Close(), store.Close(), directory.Close()))
	c.startReplica(0)
	c.startReplica(1)
	c.commitCommands(0, 1)
	c.getReplica(1).cancel()
	_ = c.waitForExit(1) // Its request to join may have been rejected.
}

func TestRemovalMustLeaveVotersThatExchangeLargePackets(t *testing.T) {
	testutil.Simulate(t, testRemovalMustLeaveVotersThatExchangeLargePackets)
}

func testRemovalMustLeaveVotersThatExchangeLargePackets(t *testing.T) {
	c, leader, follower, third := startLinkFaultCluster(t)
	// Handshakes pass, and only one of the two voters notices the fault.
	c.blockTransfers(func(t transfer) bool {
		return t.sourceIndex == follower && t.destinationIndex == third && t.size > 4000
	})
	c.waitForTicks(third, uint64(health.ResignationTicks))
	c.requireRejectedRemoval(leader, leader)
}

func TestRemovalDoesNotCountVoterWhoseLastSnapshotFailed(t *testing.T) {
	testutil.Simulate(t, testRemovalDoesNotCountVoterWhoseLastSnapshotFailed)
}

func testRemovalDoesNotCountVoterWhoseLastSnapshotFailed(t *testing.T) {
	c := startCluster(t, 3, Config{})
	full := c.getReplica(2)
	full.list.isSnapshotFailing.Store(true)
	require.Error(t, full.engine.Load().saveSnapshot(full.list.Snapshot()))
	require.True(t, full.GetStatus().HasFailedSnapshot)
	c.requireRejectedRemoval(0, 1)
	full.list.isSnapshotFailing.Store(false)
	c.commitCommands(0, 1)
	c.waitForConvergence()
}

// The voters that have not confirmed the first removal never answer: one is down, and the second removal stops the other.
func TestRemovalIsConfirmedByALaterChangeOnVotersThatHaveAnswered(t *testing.T) {
	testutil.Simulate(t, testRemovalIsConfirmedByALaterChangeOnVotersThatHaveAnswered)
}

func testRemovalIsConfirmedByALaterChangeOnVotersThatHaveAnswered(t *testing.T) {
	c := startCluster(t, 4, Config{})
	c.waitForConvergence()
	c.killReplicas(3)
	e := c.getReplica(0).engine.Load()
	members := c.getReplica(0).GetMembership()
	members.Members = nil
	for _, index := range []int{0, 1, 3, 3} {
		members.Members = append(members.Members, Member{PeerAddress: c.getMember(index).PeerAddress, Voter: true})
	}
	results := make(chan error, 1)
	go func() { results <- e.waitUntilMembershipStored(t.Context(), members) }()
	c.waitForTicks(0, uint64(health.ResignationTicks))
	require.Empty(t, results, "two of four voters are no majority")
	c.retryRequest("replica 3 is removed", func(ctx context.Context) error {
		if err := c.getReplica(0).RemoveMember(ctx, transporttest.GetName(3)); !errors.Is(err, ErrUnknownMember) {
			return err
		}
		return nil
	})
	require.NoError(t, testutil.Receive(t, results))
}

func TestFailedRetryOfASnapshotStopsNoCommit(t *testing.T) {
	testutil.Simulate(t, testFailedRetryOfASnapshotStopsNoCommit)
}

func testFailedRetryOfASnapshotStopsNoCommit(t *testing.T) {
	registry := prometheus.NewRegistry()
	c := startCluster(t, 1, Config{Registerer: registry})
	full := c.getReplica(0)
	expected := full.engine.Load()
	full.list.isSnapshotFailing.Store(true)
	require.Error(t, expected.saveSnapshot(full.list.Snapshot()))
	c.commitCommands(0, 1)
	require.Never(t, func() bool { return expected.ctx.Err() != nil }, storageRetryInterval, tickInterval)
	c.commitCommands(0, 1)
	require.Equal(t, RoleLeader, full.GetStatus().Role)
	require.NotEmpty(t, full.GetStatus().Detail)
	families, err := registry.Gather()
	require.NoError(t, err)
	gaugesByName := map[string]float64{}
	for _, family := range families {
		gaugesByName[family.GetName()] = family.GetMetric()[0].GetGauge().GetValue()
	}
	require.EqualValues(t, 1, gaugesByName["fabric_consensus_storage_failed"])
	full.list.isSnapshotFailing.Store(false)
	testutil.WaitUntil(t, "the idle replica has written a snapshot", func() bool { return !full.GetStatus().HasFailedSnapshot })
}

func TestReplicaWithFullDiskRefusesRequestsAfterAFailedSnapshot(t *testing.T) {
	testutil.Simulate(t, testReplicaWithFullDiskRefusesRequestsAfterAFailedSnapshot)
}

func testReplicaWithFullDiskRefusesRequestsAfterAFailedSnapshot(t *testing.T) {
	var isDiskFull atomic.Bool
	c := startCluster(t, 1, Config{isDiskFull: func(*durable.Directory) bool { return isDiskFull.Load() }})
	full := c.getReplica(0)
	full.list.isSnapshotFailing.Store(true)
	require.Error(t, full.engine.Load().saveSnapshot(full.list.Snapshot()))
	c.commitCommands(0, 1)
	isDiskFull.Store(true)
	c.waitForRole(0, RoleStorageFailed)
	for range 2 * storageRetryInterval / tickInterval {
		require.ErrorIs(t, c.proposeCommand(full), ErrRefused)
		require.ErrorIs(t, full.WaitCurrent(t.Context()), ErrRefused)
		require.Equal(t, RoleStorageFailed, full.GetStatus().Role)
		time.Sleep(tickInterval)
	}
	isDiskFull.Store(false)
	c.commitCommands(0, 1)
}

// A client takes ErrUnknownMember for the success of its earlier attempt.
func TestRepeatedRemovalAwaitsTheStoredCommit(t *testing.T) {
	testutil.Simulate(t, testRepeatedRemovalAwaitsTheStoredCommit)
}

func testRepeatedRemovalAwaitsTheStoredCommit(t *testing.T) {
	c := startCluster(t, 2, Config{})
	c.suspendWrites(1)
	e := c.getReplica(1).engine.Load()
	e.update(func() { e.storedCommit = e.members.Index - 1 })
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.NotErrorIs(t, c.getReplica(0).RemoveMember(ctx, transporttest.GetName(2)), ErrUnknownMember)
}
