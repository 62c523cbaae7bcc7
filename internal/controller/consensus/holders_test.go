package consensus

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/controller/consensus/membership"
	"norvale.example/fabric/internal/testutil"
)

// rollBackLastCommand leaves all replicas stopped but replica 0, which has stored the commit of a command.
// Replica 1 has lost that command in a rollback, and replica 2 never had it.
func (c *testCluster) rollBackLastCommand() {
	c.killReplicas(1, 2)
	rollBackDisk := c.captureDisk(1)
	c.startReplica(1)
	c.commitCommands(0, 2)
	c.killReplicas(1)
	c.waitUntilStored(0)
	rollBackDisk()
}

// requireRollbackDetection starts replicas 1 and 2, and waits until replica 0 has kept them from electing a leader.
func (c *testCluster) requireRollbackDetection() {
	c.startReplica(2)
	testutil.WaitUntil(c.t, "replica 2 knows of the commit", func() bool {
		status := c.getReplica(2).GetStatus()
		return status.ID != 0 && status.Detail != ""
	})
	c.startReplica(1)
	c.waitForRole(1, RoleJoining)
}

func TestHolderWithoutEngineReportsItsLogState(t *testing.T) {
	t.Parallel()
	testutil.SimulateSubtest(t, "failed storage", func(t *testing.T) {
		c := startCluster(t, 3, Config{})
		c.rollBackLastCommand()
		repair := c.failStorage(0)
		c.requireRollbackDetection()
		repair()
		c.waitForConvergence()
	})
	testutil.SimulateSubtest(t, "joining", func(t *testing.T) {
		c := startCluster(t, 3, Config{})
		c.rollBackLastCommand()
		c.killReplicas(0)
		require.NoError(t, os.Chmod(filepath.Join(c.getDirectory(0), "identity"), 0o400))
		c.startReplica(0)
		c.waitForRole(0, RoleJoining)
		c.requireRollbackDetection()
		c.killReplicas(0)
		require.NoError(t, AcceptCopy(c.getDirectory(0), false))
		c.startReplica(0)
		c.waitForConvergence()
	})
}

func TestEngineWithFailedStorageAppliesItsRemainingCommits(t *testing.T) {
	testutil.Simulate(t, testEngineWithFailedStorageAppliesItsRemainingCommits)
}

func testEngineWithFailedStorageAppliesItsRemainingCommits(t *testing.T) {
	c := startCluster(t, 3, Config{})
	survivor := c.getReplica(2)
	e := survivor.engine.Load()
	// Raft hands over at most 4 MiB of committed entries at a time.
	c.commandPadding = strings.Repeat(" ", 1<<20)
	var commitIndex uint64
	survivor.ReadAppliedState(func(uint64, uint64) {
		c.commitCommands(0, 7)
		commitIndex = c.getReplica(0).GetStatus().CommitIndex
		testutil.WaitUntil(t, "replica 2 knows of the commits", func() bool { return survivor.GetStatus().CommitIndex >= commitIndex })
		require.NoError(t, os.Mkdir(filepath.Join(c.getDirectory(2), "state", "suspect"), 0o700)) // Reading it fails.
		e.stop(unix.EIO)
	})
	ctx, cancel := context.WithTimeout(t.Context(), testutil.Timeout)
	defer cancel()
	require.NoError(t, survivor.WaitReplayed(ctx))
	c.waitForRole(2, RoleStorageFailed)
	survivor.ReadAppliedState(func(_, index uint64) { require.GreaterOrEqual(t, index, commitIndex) })
}

// isVoteWithheld reports whether the replica with index would drop a pre-vote for a log like its own.
func (c *testCluster) isVoteWithheld(index int) (isWithheld bool) {
	if e := c.getReplica(index).engine.Load(); e != nil {
		e.update(func() {
			lastIndex := e.log.getLastIndex()
			isWithheld = !e.isAdmissible(&raftpb.Message{Type: raftpb.MsgPreVote.Enum(), LogTerm: new(e.log.getTerm(lastIndex)), Index: &lastIndex})
		})
	}
	return isWithheld
}

func TestFirstElectionAwaitsHolderThatReadsItsDisk(t *testing.T) {
	testutil.Simulate(t, testFirstElectionAwaitsHolderThatReadsItsDisk)
}

func testFirstElectionAwaitsHolderThatReadsItsDisk(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.rollBackLastCommand()
	c.killReplicas(0)
	c.hangDisk(0, DiskRead)
	c.startReplica(0)
	c.startReplica(1)
	testutil.WaitUntil(t, "the rolled-back replica withholds its vote", func() bool { return c.isVoteWithheld(1) })
}

func TestFirstElectionAwaitsReachableLongerLog(t *testing.T) {
	testutil.Simulate(t, testFirstElectionAwaitsReachableLongerLog)
}

func testFirstElectionAwaitsReachableLongerLog(t *testing.T) {
	c := startCluster(t, 5, Config{})
	c.killReplicas(1, 2, 3, 4)
	// Replica 0 gets one more entry. No log state shows that entry to be committed.
	holder := c.getReplica(0).engine.Load()
	testutil.WaitUntil(t, "replica 0 has no leader", func() bool { return c.getReplica(0).GetStatus().Leader == "" })
	holder.update(func() {
		term, lastIndex := holder.state.Term, holder.log.getLastIndex()
		holder.stepRaft(&raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: new(holder.id + 1), Term: &term, LogTerm: new(holder.log.getTerm(lastIndex)), Index: &lastIndex,
			Entries: []*raftpb.Entry{{Term: &term, Index: new(lastIndex + 1)}},
		})
	})
	c.startReplica(1)
	testutil.WaitUntil(t, "the restarted replica withholds its vote", func() bool { return c.isVoteWithheld(1) })
	c.killReplicas(0)
	for index := 2; index < 5; index++ {
		c.startReplica(index)
	}
	c.commitCommands(1, 1)
}

func TestDeletedDirectoryStopsAcknowledgingAndRejoins(t *testing.T) {
	testutil.Simulate(t, testDeletedDirectoryStopsAcknowledgingAndRejoins)
}

func testDeletedDirectoryStopsAcknowledgingAndRejoins(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.killReplicas(2)
	// A rename is atomic, so no write of the replica can interfere with the deletion.
	deletedPath := filepath.Join(c.root, "deleted")
	require.NoError(t, os.Rename(c.getDirectory(1), deletedPath))
	require.NoError(t, os.RemoveAll(deletedPath))
	testutil.WaitUntil(t, "replica 1 has noticed the deletion", func() bool {
		require.Error(t, c.proposeCommand(c.getReplica(0)))
		return c.getReplica(1).GetStatus().Role == RoleJoining
	})
	c.startReplica(2)
	c.waitForConvergence()
}

func TestDamageBeforeLaterCommitsIsRepairedWithoutQuorum(t *testing.T) {
	t.Parallel()
	for _, target := range []string{"log", "snapshot"} {
		testutil.SimulateSubtest(t, target, func(t *testing.T) {
			c := startCluster(t, 3, Config{})
			c.commandPadding = "old-record"
			c.commitCommands(1, 1)
			c.commandPadding = ""
			c.commitCommands(1, 1)
			c.waitForConvergence()
			c.waitUntilStored(1)
			c.waitUntilStored(2)
			c.killReplicas(2)
			c.commitCommands(1, 1)
			originalID := c.getReplica(1).GetStatus().ID
			c.killReplicas(0, 1)
			if target == "log" {
				log := c.readLog(1)
				log[bytes.Index(log, []byte("old-record"))] ^= 1
				c.overwriteLog(1, log)
			} else {
				path := filepath.Join(c.getDirectory(1), "state", "snapshot")
				snapshot, err := os.ReadFile(path)
				require.NoError(t, err)
				snapshot[len(snapshot)-1] ^= 1
				require.NoError(t, os.WriteFile(path, snapshot, 0o600))
			}
			c.startReplica(1)
			c.startReplica(2)
			c.waitForConvergence()
			require.Equal(t, originalID, c.getReplica(1).GetStatus().ID)
		})
	}
}

func TestForkedFirstReplicaStopsWhenItReachesTheMajority(t *testing.T) {
	testutil.Simulate(t, testForkedFirstReplicaStopsWhenItReachesTheMajority)
}

func testForkedFirstReplicaStopsWhenItReachesTheMajority(t *testing.T) {
	c := newTestCluster(t, Config{})
	rollBackDisk := c.captureDisk(0)
	c.startFirstReplicas(3)
	c.killReplicas(0, 1, 2)
	rollBackDisk()
	c.startReplica(0)
	c.commitCommands(0, 20)
	c.outcomes.Clear()
	c.startReplica(1)
	c.startReplica(2)
	require.ErrorIs(t, c.waitForExit(0), ErrDiverged)
	c.startReplica(0)
	c.waitForConvergence()
}

func TestHolderWithoutSnapshotHeaderReportsItsLogState(t *testing.T) {
	t.Parallel()
	for name, damageFile := range map[string]func(path string) error{
		"missing": os.Remove,
		"zeroed":  func(path string) error { return os.WriteFile(path, make([]byte, 512), 0o600) },
	} {
		testutil.SimulateSubtest(t, name, func(t *testing.T) {
			c := startCluster(t, 3, Config{})
			c.rollBackLastCommand()
			expected := c.getReplica(0).engine.Load().getLogState()
			c.killReplicas(0)
			require.NoError(t, damageFile(filepath.Join(c.getDirectory(0), "state", "snapshot")))
			c.startReplica(0)
			c.startReplica(2)
			testutil.WaitUntil(t, "replica 2 knows of the commit", func() bool {
				return c.getReplica(2).commitProofs.getLatest().Index >= expected.Committed.Index
			})
		})
	}
}

func TestRemovedReplicaThatReadsItsDiskWithholdsNoVote(t *testing.T) {
	testutil.Simulate(t, testRemovedReplicaThatReadsItsDiskWithholdsNoVote)
}

func testRemovedReplicaThatReadsItsDiskWithholdsNoVote(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.updateEngine(raft.StateLeader, func(e *engine) {
		defer func(term uint64) { e.firstLeaderTerm = term }(e.firstLeaderTerm)
		e.firstLeaderTerm = 0
		clear(e.peerLogs)
		e.checkIdleLogState("removed", peerLogState{IsIdle: true, IsReadingDisk: true})
		require.False(t, e.awaitsLongerLog(&raftpb.Message{Type: raftpb.MsgPreVote.Enum()}))
	})
}

func TestRestartedSurvivorWithUnwritableLogReplaysItsCommits(t *testing.T) {
	testutil.Simulate(t, testRestartedSurvivorWithUnwritableLogReplaysItsCommits)
}

func testRestartedSurvivorWithUnwritableLogReplaysItsCommits(t *testing.T) {
	c := startCluster(t, 1, Config{})
	c.commitCommands(0, 3)
	c.waitUntilStored(0)
	expected, _ := c.getReplica(0).list.getState()
	c.killReplicas(0)
	segment, err := os.OpenFile(c.getLogPath(0), os.O_RDWR, 0)
	require.NoError(t, err)
	defer segment.Close()
	// Only a writer of the log needs this lock.
	require.NoError(t, unix.FcntlFlock(segment.Fd(), unix.F_OFD_SETLKW, &unix.Flock_t{Type: unix.F_WRLCK}))
	c.startReplica(0)
	testutil.WaitUntil(t, "the log is replayed", func() bool { return c.getReplica(0).WaitReplayed(t.Context()) == nil })
	actual, _ := c.getReplica(0).list.getState()
	require.Equal(t, expected, actual)
	c.waitForRole(0, RoleStorageFailed)
	require.NoError(t, segment.Close())
	c.commitCommands(0, 1)
	c.waitForConvergence()
}

// isRetirementLogged calls requestJoin for a stopped follower while the other follower's disk hangs.
func isRetirementLogged(t *testing.T, requestJoin func(ctx context.Context, leader *engine, member Member)) bool {
	c := startCluster(t, 3, Config{})
	leader := c.waitForLeader()
	e := c.getReplica(leader).engine.Load()
	c.suspendWrites((leader + 1) % 3)
	c.killReplicas((leader + 2) % 3)
	member := c.getMember((leader + 2) % 3)
	member.JoinNonce = "nonce"
	lastIndex := e.log.getLastIndex()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	requestJoin(ctx, e, member)
	entries, _ := e.log.listEntriesAfter(lastIndex)
	if !slices.ContainsFunc(entries, isMembershipChange) {
		t.Skip("an election preceded the request")
	}
	return slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool { return bytes.Contains(entry.Data, []byte(`"action":"join"`)) })
}

// A repaired replica would commit that entry, which retires its id.
func TestJoinIsNotLoggedWithoutAMajorityOfOtherVoters(t *testing.T) {
	testutil.Simulate(t, testJoinIsNotLoggedWithoutAMajorityOfOtherVoters)
}

func testJoinIsNotLoggedWithoutAMajorityOfOtherVoters(t *testing.T) {
	require.False(t, isRetirementLogged(t, func(ctx context.Context, leader *engine, member Member) {
		_, _ = leader.node.serveJoin(ctx, member.Name, joinRequest{PeerAddress: member.PeerAddress, Nonce: member.JoinNonce})
	}))
}

func TestVoterFailsBetweenTheTwoEntriesOfAJoin(t *testing.T) {
	testutil.Simulate(t, testVoterFailsBetweenTheTwoEntriesOfAJoin)
}

func testVoterFailsBetweenTheTwoEntriesOfAJoin(t *testing.T) {
	isLogged := isRetirementLogged(t, func(ctx context.Context, leader *engine, member Member) {
		_ = leader.changeMembership(ctx, membership.Change{Action: membership.Join, Member: member})
	})
	testutil.ExpectKnownBug(t, "pending-join-retires-repaired-replica", !isLogged)
}

func TestFlippedEpochBitIsNotReported(t *testing.T) {
	testutil.Simulate(t, testFlippedEpochBitIsNotReported)
}

func testFlippedEpochBitIsNotReported(t *testing.T) {
	c := startCluster(t, 1, Config{})
	clusterID := c.getReplica(0).engine.Load().clusterID
	c.killReplicas(0)
	path := filepath.Join(c.getDirectory(0), "state", "snapshot")
	snapshot, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, bytes.Replace(snapshot, []byte(`"epoch":0`), []byte(`"epoch":1`), 1), 0o600))
	markerPaths, err := filepath.Glob(filepath.Join(filepath.Dir(path), "cluster-*"))
	require.NoError(t, err)
	for range 2 { // The second start has the files of an earlier release.
		c.startReplica(0)
		c.waitForRole(0, RoleJoining)
		response, err := c.getReplica(0).serveLogState(t.Context(), "peer", peerLogState{AcceptsIdle: true})
		require.NoError(t, err)
		require.Zero(t, response.Committed.Epoch)
		require.Equal(t, clusterID, response.ClusterID)
		c.killReplicas(0)
		for _, markerPath := range markerPaths {
			require.NoError(t, os.RemoveAll(markerPath))
		}
	}
}

// On slow disks, the two commits of a join take longer than the caller's timeout.
func TestRetryOfACommittedJoinNeedsNoCommit(t *testing.T) {
	testutil.Simulate(t, testRetryOfACommittedJoinNeedsNoCommit)
}

func testRetryOfACommittedJoinNeedsNoCommit(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.waitForConvergence()
	c.killReplicas(1, 2)
	survivor := c.getReplica(0)
	member, _ := survivor.GetMembership().FindByName(c.getMember(2).Name)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for request, isAdmitted := range map[joinRequest]bool{
		{PeerAddress: member.PeerAddress, Nonce: member.JoinNonce}: true,
		{PeerAddress: member.PeerAddress, Nonce: "other"}:          false,
		{PeerAddress: "127.0.0.1:1", Nonce: member.JoinNonce}:      false,
	} {
		_, err := survivor.serveJoin(ctx, member.Name, request)
		require.Equal(t, isAdmitted, err == nil, "request %+v: %v", request, err)
	}
}

func TestJoinOutlastsTheIdleTimeoutOfACall(t *testing.T) {
	testutil.Simulate(t, testJoinOutlastsTheIdleTimeoutOfACall)
}

func testJoinOutlastsTheIdleTimeoutOfACall(t *testing.T) {
	var err error
	testutil.WaitUntil(t, "a join meets neither an election nor a loss of the quorum", func() bool {
		c := newTestCluster(t, Config{})
		c.startFirstReplicas(3)
		defer c.killReplicas(0, 1, 2)
		term := c.getReplica(0).GetStatus().Term
		leader := c.delayFollowerWrites(joinTimeout + 3*time.Second)
		// The unknown address gets a rejection, but only after both commits.
		err = c.getReplica((leader+1)%3).joinThrough(t.Context(), c.getMember(leader).PeerAddress, joinRequest{PeerAddress: "127.0.0.1:1"})
		require.Error(t, err)
		status := c.getReplica(leader).GetStatus()
		return status.Term == term && status.Role == RoleLeader && !strings.Contains(err.Error(), errNoQuorum.Error())
	})
	require.ErrorContains(t, err, ErrRemoved.Error())
}
