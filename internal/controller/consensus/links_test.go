package consensus

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"norvale.example/fabric/internal/controller/consensus/health"
	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/testutil"
)

const maxSmallTransferSize = 1400

var largePadding = strings.Repeat(" ", 8*maxSmallTransferSize)

// startLinkFaultCluster starts three replicas that hear each other, as they do in package replica.
func startLinkFaultCluster(t *testing.T) (c *testCluster, leader, follower, third int) {
	c = newTestCluster(t, Config{})
	c.startFirstReplicas(3)
	replicas := c.listRunning()
	go func() {
		for sleep(t.Context(), 2*tickInterval) == nil {
			for _, replica := range replicas {
				replica.config.Transport.Broadcast(transport.KindStateSummary, nil)
			}
		}
	}()
	// A TLS handshake has large packets too, so the probe streams must exist before the fault.
	testutil.WaitUntil(t, "all replicas have received padding from each other", func() bool {
		for _, replica := range replicas {
			for _, sender := range replicas {
				if sender != replica && replica.config.Transport.GetPaddingReceiveTime(sender.config.Transport.Name()).IsZero() {
					return false
				}
			}
		}
		return true
	})
	leader = c.waitForLeader()
	return c, leader, (leader + 1) % 3, (leader + 2) % 3
}

func (t transfer) isLargeFrom(index int) bool {
	return t.sourceIndex == index && t.size > maxSmallTransferSize
}

// proposeLargeCommand does not wait for the outcome.
func (c *testCluster) proposeLargeCommand(index int) {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
	defer cancel()
	_, _ = c.getReplica(index).Propose(ctx, []byte("large"+largePadding))
}

// requireLargeCommits waits for the time in which a replica would resign, and then commits through the one at index.
func (c *testCluster) requireLargeCommits(index int) {
	c.waitForTicks(index, 2*uint64(health.ResignationTicks))
	c.commitLargeCommands(index)
}

// commitLargeCommands commits through the replica at index, and then ends the fault.
func (c *testCluster) commitLargeCommands(index int) {
	c.commandPadding = largePadding
	c.commitCommands(index, 3)
	c.unblockTransfers()
	c.waitForConvergence()
}

func (c *testCluster) requireNoResignation(index int) {
	e := c.getReplica(index).engine.Load()
	var hasResigned bool
	e.update(func() { hasResigned = e.health.HasResignedRecently() })
	require.False(c.t, hasResigned)
}

func TestIdleLeaderOfAPairThatSendsNoLargeMessagesResigns(t *testing.T) {
	testutil.Simulate(t, testIdleLeaderOfAPairThatSendsNoLargeMessagesResigns)
}

func testIdleLeaderOfAPairThatSendsNoLargeMessagesResigns(t *testing.T) {
	c, leader, follower, third := startLinkFaultCluster(t)
	c.killReplicas(third)
	c.waitForTicks(leader, 4*probeIntervalTicks)
	c.blockTransfers(func(t transfer) bool { return t.isLargeFrom(leader) })
	c.waitForRole(follower, RoleLeader)
	c.requireLargeCommits(follower)
}

func TestLeaderWithACutLinkKeepsFollowerThatSendsNoLargeMessages(t *testing.T) {
	testutil.Simulate(t, testLeaderWithACutLinkKeepsFollowerThatSendsNoLargeMessages)
}

func testLeaderWithACutLinkKeepsFollowerThatSendsNoLargeMessages(t *testing.T) {
	c, leader, follower, third := startLinkFaultCluster(t)
	c.blockTransfers(func(t transfer) bool {
		return t.isLargeFrom(follower) || (t.sourceIndex != follower && t.destinationIndex != follower)
	})
	c.waitForTicks(third, 2*uint64(health.ResignationTicks))
	var current int // A stalled machine can cause an election.
	testutil.WaitUntil(t, "the faulty follower does not lead", func() bool { current = c.waitForLeader(); return current != follower })
	c.requireLargeCommits(current)
	c.requireNoResignation(leader)
}

func TestLostForwardedProposalDeposesNoLeader(t *testing.T) {
	testutil.Simulate(t, testLostForwardedProposalDeposesNoLeader)
}

func testLostForwardedProposalDeposesNoLeader(t *testing.T) {
	// After a stall, the follower can win an election and append its large proposal, which it can never replicate.
	testutil.WaitUntil(t, "no stall causes an election", func() bool {
		c, leader, follower, third := startLinkFaultCluster(t)
		defer c.killReplicas(leader, follower)
		c.killReplicas(third)
		term := c.getReplica(leader).GetStatus().Term
		c.blockTransfers(func(t transfer) bool { return t.isLargeFrom(follower) })
		defer c.unblockTransfers()
		c.proposeLargeCommand(follower)
		c.waitForTicks(leader, 2*uint64(health.ResignationTicks))
		c.requireNoResignation(leader)
		if status := c.getReplica(leader).GetStatus(); status.Term != term || status.Role != RoleLeader {
			return false
		}
		c.commitLargeCommands(leader)
		c.requireNoResignation(leader)
		return true
	})
}

func TestPairThatExchangesNoLargeMessagesCommitsSmallOnes(t *testing.T) {
	testutil.Simulate(t, testPairThatExchangesNoLargeMessagesCommitsSmallOnes)
}

func testPairThatExchangesNoLargeMessagesCommitsSmallOnes(t *testing.T) {
	c, leader, follower, third := startLinkFaultCluster(t)
	c.killReplicas(third)
	c.blockTransfers(func(t transfer) bool { return t.size > maxSmallTransferSize })
	c.waitForTicks(leader, 2*uint64(health.ResignationTicks))
	c.commitCommands(follower, 3)
}

func TestLeaderThatSendsNoLargeMessagesResignsDespiteACutBetweenItsFollowers(t *testing.T) {
	testutil.Simulate(t, testLeaderThatSendsNoLargeMessagesResignsDespiteACutBetweenItsFollowers)
}

func testLeaderThatSendsNoLargeMessagesResignsDespiteACutBetweenItsFollowers(t *testing.T) {
	c, leader, follower, _ := startLinkFaultCluster(t)
	c.blockTransfers(func(t transfer) bool {
		return t.isLargeFrom(leader) || (t.sourceIndex != leader && t.destinationIndex != leader)
	})
	testutil.WaitUntil(t, "another replica leads", func() bool { follower = c.waitForLeader(); return follower != leader })
	c.requireLargeCommits(follower)
}

func TestEchoBehindAMovingBacklogIsNotOverdue(t *testing.T) {
	testutil.Simulate(t, testEchoBehindAMovingBacklogIsNotOverdue)
}

func testEchoBehindAMovingBacklogIsNotOverdue(t *testing.T) {
	c := startCluster(t, 2, Config{})
	c.updateEngine(raft.StateLeader, func(e *engine) {
		follower := e.members.Members[slices.IndexFunc(e.members.Members, func(member Member) bool { return member.ID != e.id })]
		e.links[follower.Name].echoTick = e.tickCount
		e.tickCount += uint64(health.ResignationTicks)
		e.getFollower(follower.ID).backlogTime, e.getFollower(follower.ID).snapshotTime = time.Now().Add(testutil.Timeout), time.Time{}
		e.tickCount++
		for range 2 * health.ResignationTicks {
			e.evaluateHealthWithContact()
		}
		require.Equal(t, raft.StateLeader, e.role)
	})
}

func TestSuccessorHasTheHighestLinkRank(t *testing.T) {
	testutil.Simulate(t, testSuccessorHasTheHighestLinkRank)
}

func testSuccessorHasTheHighestLinkRank(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.updateEngine(raft.StateLeader, func(e *engine) {
		followers := slices.DeleteFunc(e.members.ListVoters(), func(voter Member) bool { return voter.ID == e.id || !e.isReplicating(voter.ID) })
		for _, expected := range followers {
			for _, follower := range followers {
				e.links[follower.Name] = &linkState{linkReport: linkReport{rank: health.RankSends}, reportExpiryTick: e.tickCount + 1}
			}
			e.links[expected.Name].rank = health.RankExchanges
			require.True(t, e.selectSuccessor(e.listReplicatingFollowers()) == expected.ID || !e.transport.IsResponsive(expected.Name))
		}
	})
}

// A later leader may have committed the entry, and then lost it in a rollback of its disk.
func TestLeaderThatResignedVotesForNoLogWithoutItsUncommittedEntry(t *testing.T) {
	testutil.Simulate(t, testLeaderThatResignedVotesForNoLogWithoutItsUncommittedEntry)
}

func testLeaderThatResignedVotesForNoLogWithoutItsUncommittedEntry(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.updateEngine(raft.StateLeader, func(e *engine) {
		term, index, candidateID := e.state.Term, e.log.getLastIndex(), e.id%3+1
		require.NoError(t, e.raft.Propose(nil))
		e.dispatchOutput()
		e.resignWithoutEchoes()
		requestVote := func(lastIndex uint64) (isGranted bool) {
			e.handleMessage(&raftpb.Message{
				Type: raftpb.MsgVote.Enum(), From: &candidateID, To: &e.id, Term: new(term + 2), LogTerm: &term, Index: &lastIndex,
			})
			e.dispatchOutput()
			return e.state.Vote == candidateID
		}
		require.False(t, requestVote(index))
		require.True(t, requestVote(index+1))
	})
}
