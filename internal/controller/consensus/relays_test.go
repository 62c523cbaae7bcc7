package consensus

import (
	"cmp"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"norvale.example/fabric/internal/testutil"
)

// startWithRelays returns a cluster whose relays have the indexes after those of its voters.
func startWithRelays(t *testing.T, voterCount, relayCount int, template Config) *testCluster {
	c := newTestCluster(t, template)
	c.firstRelayIndex = voterCount
	c.startFirstReplicas(voterCount + relayCount)
	return c
}

func (c *testCluster) hasLeader() bool {
	for _, replica := range c.listRunning() {
		if replica.GetStatus().Role == RoleLeader {
			return true
		}
	}
	return false
}

func TestRelaysFollowTheLogAndCountTowardNoQuorum(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		c := startWithRelays(t, 2, 3, Config{})
		c.commitCommands(2, 5)
		time.Sleep(time.Minute)
		c.waitForConvergence()
		require.Len(t, c.getReplica(0).GetMembership().ListVoters(), 2)

		c.killReplicas(1)
		time.Sleep(5 * time.Second)
		require.False(t, c.hasLeader())
		require.ErrorIs(t, c.proposeCommand(c.getReplica(0)), ErrRefused)

		c.killReplicas(2, 3, 4)
		c.startReplica(1)
		c.commitCommands(0, 1)
		require.NoError(t, c.getReplica(0).RemoveMember(t.Context(), c.getMember(4).Name))
	})
}

func TestRelaysDoNotCountAsExpectedReplicas(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		c := startWithRelays(t, 1, 2, Config{ExpectedVoterCount: 2})
		require.ErrorIs(t, c.getReplica(0).CheckCompletion(t.Context()), ErrRefused)
	})
}

func TestRelayRejoinsAsARelayAndNeverAsAVoter(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		c := startWithRelays(t, 1, 1, Config{})
		rollBack, formerID := c.captureDisk(1), c.getReplica(1).GetStatus().ID
		c.commitCommands(0, 5)
		time.Sleep(time.Second)
		c.killReplicas(1)
		rollBack()
		c.startReplica(1)
		testutil.WaitUntil(t, "the relay has a new id", func() bool { return c.getReplica(1).GetStatus().ID > formerID })
		c.waitForConvergence()
		require.Len(t, c.getReplica(0).GetMembership().ListVoters(), 1)

		asVoter := c.getMember(1)
		asVoter.Relay = false
		require.ErrorIs(t, c.getReplica(0).AddMember(t.Context(), asVoter, 0), ErrInvalidMembership)
	})
}

func TestLeaderKeepsNoLogForARelayThatFetchesASnapshot(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		c := startWithRelays(t, 1, 1, Config{SnapshotEntryCount: 20})
		c.updateEngine(raft.StateLeader, func(e *engine) {
			e.previousSnapshotIndex = e.state.Commit + 1
			e.getFollower(c.getReplica(1).GetStatus().ID).snapshotIndex = e.state.Commit
			require.Greater(t, e.getCatchUpIndex(), e.state.Commit)
		})
		c.killReplicas(1)
		c.commitCommands(0, 100)
		c.startReplica(1)
		c.waitForConvergence()
	})
}

func TestRelaysFetchSnapshotsFromAFollowerOneAtATime(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		c := startWithRelays(t, 2, 2, Config{SnapshotEntryCount: 20})
		leaderIndex := c.waitForLeader()
		leader, follower := c.getReplica(leaderIndex), c.getReplica(1-leaderIndex)
		c.killReplicas(2, 3)
		c.commitCommands(0, 100)
		time.Sleep(time.Second)
		follower.list.isSnapshotEndless.Store(true)
		c.startReplica(2)
		testutil.WaitUntil(t, "the follower sends its snapshot", follower.isServingRelay.Load)
		require.False(t, leader.isServingRelay.Load())

		c.startReplica(3) // The follower refuses it, so it turns to the leader.
		testutil.WaitUntil(t, "the second relay is current", func() bool { return c.getReplica(3).WaitCurrent(t.Context()) == nil })
		require.Less(t, c.getReplica(2).GetStatus().AppliedIndex, c.getReplica(3).GetStatus().AppliedIndex)
		follower.list.isSnapshotEndless.Store(false)
		c.waitForConvergence()
	})
}

func TestRelayCostsAtMostOnePacketPerCommitAndTalksToNoOtherRelay(t *testing.T) {
	const voterCount, relayCount, commitCount = 3, 4, 600
	for commitInterval, maxAppendCount := range map[time.Duration]int64{
		2 * time.Millisecond:   commitCount,
		100 * time.Microsecond: 0, // The rate limit decides.
	} {
		testutil.SimulateSubtest(t, commitInterval.String(), func(t *testing.T) {
			c := startWithRelays(t, voterCount, relayCount, Config{})
			var toCount, fromCount, crossCount atomic.Int64
			c.blockTransfers(func(packet transfer) bool {
				switch {
				case packet.sourceIndex >= voterCount && packet.destinationIndex >= voterCount:
					crossCount.Add(1)
				case packet.destinationIndex == voterCount:
					toCount.Add(1)
				case packet.sourceIndex == voterCount:
					fromCount.Add(1)
				}
				return false
			})
			leaderIndex, startTime := c.waitForLeader(), time.Now()
			for range commitCount {
				time.Sleep(commitInterval)
				c.commitCommands(leaderIndex, 1)
				require.NoError(t, c.getReplica(leaderIndex).WaitCurrent(t.Context()))
			}
			duration := time.Since(startTime)
			tickCount := int64(duration/tickInterval) + 1
			maxAppendCount = cmp.Or(maxAppendCount, int64(duration.Seconds()*maxRelayMessageRate+maxRelayMessageBurst)/relayCount)
			require.Zero(t, crossCount.Load())
			// A tick adds a heartbeat, the answer to a read, and an empty append for each of two responses. The fifth covers transport probes.
			require.LessOrEqual(t, toCount.Load(), maxAppendCount+5*tickCount)
			require.LessOrEqual(t, fromCount.Load(), 5*tickCount)
		})
	}
}

// The wrong variants are DESIGN_STALENESS_FROM_RECEIPT, DESIGN_HELLO_JOINS_REQUEST and NO_WAIT_FOR_APPLY of test/models/relays.pml.
func TestRelayIsConfirmedOnlyAsOfItsRequestAndOnceItHasApplied(t *testing.T) {
	for name, isBlocked := range map[string]func(transfer) bool{
		"late answer":     func(packet transfer) bool { return packet.destinationIndex == 1 },
		"missing entries": func(packet transfer) bool { return packet.destinationIndex == 1 && packet.size > 1000 },
	} {
		testutil.SimulateSubtest(t, name, func(t *testing.T) {
			c := startWithRelays(t, 1, 1, Config{})
			relay := c.getReplica(1)
			c.blockTransfers(isBlocked)
			time.Sleep(2 * tickInterval) // The leader has answered a read, with the index before the commit.
			c.commandPadding = string(make([]byte, 2000))
			c.commitCommands(0, 1)
			commitTime := time.Now()
			c.blockTransfers(func(packet transfer) bool { return packet.destinationIndex == 1 && packet.size > 1000 })

			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			require.ErrorIs(t, relay.WaitCurrent(ctx), ErrRefused)
			require.False(t, relay.GetConfirmedTime().After(commitTime))
			c.unblockTransfers()
			c.waitForConvergence()
		})
	}
}

// The wrong variants are DESIGN_FORWARD_ONLY_SWITCH_PROOF and DESIGN_FORWARD_ONLY_OWN_COMMIT of test/models/relays.pml.
func TestRelayKeepsARolledBackVoterFromLeading(t *testing.T) {
	for name, test := range map[string]struct {
		isRelayRolledBack, hasSwitchProof, expectedLeader bool
		readDuration, proofDelay                          time.Duration
	}{
		"own commit":            {},
		"own commit, slow disk": {readDuration: 8 * time.Second},
		"switch's proof":        {isRelayRolledBack: true, hasSwitchProof: true},
		"switch's late proof":   {isRelayRolledBack: true, hasSwitchProof: true, proofDelay: 1500 * time.Millisecond},
		"no evidence":           {isRelayRolledBack: true, expectedLeader: true},
		"hung disk":             {readDuration: 25 * time.Second, expectedLeader: true},
	} {
		testutil.SimulateSubtest(t, name, func(t *testing.T) {
			c := startWithRelays(t, 1, 1, Config{CommitProofTimeout: 2 * time.Second})
			rollBackVoter, rollBackRelay := c.captureDisk(0), c.captureDisk(1)
			c.commitCommands(0, 5)
			c.waitForConvergence()
			c.waitUntilStored(1)
			_, proof := c.getReplica(1).list.getState()
			c.killReplicas(0, 1)
			if rollBackVoter(); test.isRelayRolledBack {
				rollBackRelay()
			}

			readEndTime := time.Now().Add(test.readDuration)
			c.relayDiskHook = func(DiskOperation) error {
				time.Sleep(time.Until(readEndTime))
				return nil
			}
			c.startReplica(0)
			time.Sleep(time.Second)
			c.startReplica(1)
			if time.Sleep(test.proofDelay); test.hasSwitchProof {
				require.NoError(t, c.getReplica(1).ObserveCommitProof(proof))
			}
			time.Sleep(11 * time.Second)
			require.Equal(t, test.expectedLeader, c.hasLeader())
			c.killReplicas(0)
		})
	}
}

func TestStoppedOrSilentRelayDelaysNoElection(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		c := startWithRelays(t, 3, 2, Config{})
		c.killReplicas(0, 1, 2, 3)
		startTime := time.Now()
		for index := range 3 {
			c.startReplica(index)
		}
		leaderIndex := c.waitForLeader()
		require.Less(t, time.Since(startTime), time.Second)

		c.commitCommands(leaderIndex, 1)
		c.blockTransfers(func(packet transfer) bool { return packet.sourceIndex == 4 || packet.destinationIndex == 4 })
		c.killReplicas(leaderIndex)
		startTime = time.Now()
		c.waitForLeader()
		require.Less(t, time.Since(startTime), 500*time.Millisecond)
	})
}

func TestOnlyConsecutiveAppendsAreMerged(t *testing.T) {
	newAppend := func(to, index, commit uint64, entryCount, entrySize int) relayMessage {
		message := &raftpb.Message{Type: raftpb.MsgApp.Enum(), To: &to, Index: &index, Commit: &commit}
		for range entryCount {
			message.Entries = append(message.Entries, &raftpb.Entry{Data: make([]byte, entrySize)})
		}
		return relayMessage{message: message}
	}
	var actual [][4]uint64
	for _, queued := range mergeAppends([]relayMessage{
		newAppend(1, 10, 10, 2, 1), newAppend(2, 5, 5, 1, maxMessageSize), newAppend(1, 12, 10, 1, 1), newAppend(1, 13, 13, 0, 0),
		newAppend(2, 6, 5, 1, 1), newAppend(1, 11, 13, 0, 0),
	}) {
		m := queued.message
		actual = append(actual, [4]uint64{m.GetTo(), m.GetIndex(), m.GetCommit(), uint64(len(m.Entries))})
	}
	require.Equal(t, [][4]uint64{{1, 10, 13, 3}, {2, 5, 5, 1}, {2, 6, 5, 1}, {1, 11, 13, 0}}, actual)
}
