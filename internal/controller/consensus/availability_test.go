package consensus

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"norvale.example/fabric/internal/controller/consensus/health"
	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/testutil"
)

func TestLeaderThatLosesLargeMessagesResigns(t *testing.T) {
	t.Parallel()
	const maxTransferSize = 1400
	for _, direction := range []string{"outgoing", "incoming"} {
		testutil.SimulateSubtest(t, direction, func(t *testing.T) {
			c := startCluster(t, 3, Config{})
			leader := c.waitForLeader()
			c.blockTransfers(func(t transfer) bool {
				index := map[string]int{"outgoing": t.sourceIndex, "incoming": t.destinationIndex}[direction]
				return index == leader && t.size > maxTransferSize
			})
			c.commandPadding = strings.Repeat(" ", 8*maxTransferSize)
			c.commitCommands((leader+1)%3, 3)
			if direction == "incoming" {
				testutil.WaitUntil(t, "the former leader has no quorum", func() bool { return !c.getReplica(leader).GetStatus().HasQuorum })
			}
			c.unblockTransfers()
			c.commitCommands(leader, 1)
			c.waitForConvergence()
		})
	}
}

func TestLeaderKeepsRequiredFollowerThatSendsNoLargeMessages(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		voterCount   int
		isFaultFirst bool
	}{{3, false}, {3, true}, {4, false}, {5, false}, {5, true}} {
		testutil.SimulateSubtest(t, fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := startCluster(t, test.voterCount, Config{})
			leader := c.waitForLeader()
			e := c.getReplica(leader).engine.Load()
			waitForTicks := func(count uint64) (hasResigned bool) {
				var startTick uint64
				e.update(func() { startTick, e.health = e.tickCount, health.State{} })
				testutil.WaitUntil(t, "the ticks have passed", func() (hasPassed bool) {
					for _, replica := range c.listRunning() { // As package replica does.
						replica.config.Transport.Broadcast(transport.KindStateSummary, nil)
					}
					e.update(func() {
						hasPassed, hasResigned = e.tickCount > startTick+count, e.health.HasResignedRecently()
					})
					return hasPassed
				})
				return hasResigned
			}
			steps := []func(){func() {
				for offset := test.voterCount/2 + 1; offset < test.voterCount; offset++ {
					c.killReplicas((leader + offset) % test.voterCount)
				}
			}, func() {
				c.blockTransfers(func(t transfer) bool { return t.sourceIndex == (leader+1)%test.voterCount && t.size > 1400 })
			}}
			if test.isFaultFirst {
				slices.Reverse(steps)
			}
			steps[0]()
			waitForTicks(4 * probeIntervalTicks)
			steps[1]()
			require.False(t, waitForTicks(2*uint64(health.ResignationTicks)))
		})
	}
}

// evaluateHealthWithContact is one tick of a replica whose small messages arrive, although the caller holds the mutex.
func (e *engine) evaluateHealthWithContact() {
	e.health.RecordContact()
	e.evaluateHealth(e.observeHealth())
}

func (e *engine) resignWithoutEchoes() {
	silent := health.Voter{IsProbed: true, EchoAge: math.MaxInt, TransferAge: math.MaxInt, ReceiveAge: math.MaxInt}
	for e.role == raft.StateLeader {
		e.evaluateHealth(&health.Observation{IsLeader: true, HasLeader: true, HasLongTimeouts: true, Voters: health.Voters{{IsSelf: true}, silent}})
	}
}

func TestLeaderThatCannotCommitResigns(t *testing.T) {
	testutil.Simulate(t, testLeaderThatCannotCommitResigns)
}

func testLeaderThatCannotCommitResigns(t *testing.T) {
	c := startCluster(t, 3, Config{})
	// No append response arrives while the mutex is held.
	c.updateEngine(raft.StateLeader, func(e *engine) {
		e.health = health.State{}
		_ = e.raft.Propose(nil)
		e.dispatchOutput()
		clear(e.followers) // Their joins were recent transfers.
		for range health.ResignationTicks + 2*e.getWriteTicks() + 2 {
			e.evaluateHealthWithContact()
		}
		require.NotEqual(t, raft.StateLeader, e.role)
	})
	c.commitCommands(0, 1)
}

func TestResignedLeaderCampaignsOnlyIfNoOtherIsElected(t *testing.T) {
	testutil.Simulate(t, testResignedLeaderCampaignsOnlyIfNoOtherIsElected)
}

func testResignedLeaderCampaignsOnlyIfNoOtherIsElected(t *testing.T) {
	c := startCluster(t, 3, Config{})
	preVote := &raftpb.Message{Type: raftpb.MsgPreVote.Enum()}
	c.updateEngine(raft.StateLeader, func(e *engine) {
		e.resignWithoutEchoes()
		require.NotEqual(t, raft.StateLeader, e.role)
		require.True(t, e.isDelayedCandidacy(preVote))
		for range health.CampaignDelayTicks {
			e.evaluateHealthWithContact()
		}
		require.False(t, e.isDelayedCandidacy(preVote))
	})
	c.commitCommands(0, 1)
}

func TestSnapshotFetchFollowsTheLeader(t *testing.T) {
	testutil.Simulate(t, testSnapshotFetchFollowsTheLeader)
}

func testSnapshotFetchFollowsTheLeader(t *testing.T) {
	c := startCluster(t, 3, Config{SnapshotEntryCount: 4})
	c.compactBeyondReplica2()
	leader := c.waitForLeader()
	list := c.getReplica(leader).list
	list.isSnapshotEndless.Store(true)
	defer list.isSnapshotEndless.Store(false)
	transferStarted := make(chan struct{}, 1)
	c.blockTransfers(func(t transfer) bool {
		if t.isResponse && t.size > 10_000 {
			wakeWorker(transferStarted)
		}
		return false
	})
	c.startReplica(2)
	testutil.WaitUntil(t, "the transfer starts, or an election has made it unnecessary", func() bool {
		return len(transferStarted) > 0 || c.getReplica(leader).GetStatus().Role != RoleLeader
	})
	c.blockTransfers(func(t transfer) bool {
		return (t.sourceIndex == leader || t.destinationIndex == leader) && !t.isResponse
	})
	c.commitCommands(1-leader, 1)
}

func TestDroppedProposalIsRetransmitted(t *testing.T) {
	testutil.Simulate(t, testDroppedProposalIsRetransmitted)
}

func testDroppedProposalIsRetransmitted(t *testing.T) {
	c := startCluster(t, 3, Config{})
	leader := c.waitForLeader()
	e := c.getReplica((leader + 1) % 3).engine.Load()
	p := &proposal{sequence: e.lastSequence.Add(1), done: make(chan struct{})}
	p.entry, _ = encodeEntry(raftpb.EntryNormal, entryContent{e.nonce, p.sequence, []byte("dropped")})
	// This is the state after a transmission that the transport accepted and the leader never handled.
	e.update(func() { e.proposals[p.sequence], p.term = p, e.state.Term })
	testutil.Receive(t, p.done)
	c.waitForConvergence()
	// A stalled machine can cost the quorum or the connection.
	if !errors.Is(p.err, errNoQuorum) && !errors.Is(p.err, errLeaderUnreachable) {
		require.NoError(t, p.err)
		require.Equal(t, 0, p.result)
	}
}

func TestProposalThatCannotBeForwardedIsRefused(t *testing.T) {
	e := newStoppedEngine(t)
	p := &proposal{sequence: 1, entry: &raftpb.Entry{}, done: make(chan struct{})}
	e.proposals = map[uint64]*proposal{p.sequence: p}
	for range forwardingTimeoutTicks + 1 {
		require.NoError(t, p.err)
		e.markProposalsUnsent(e.newProposalMessage(nil))
		e.tickForwarding()
	}
	require.ErrorIs(t, p.err, ErrRefused)
}

func TestReorderedTransmissionsCommitOnce(t *testing.T) {
	testutil.Simulate(t, testReorderedTransmissionsCommitOnce)
}

func testReorderedTransmissionsCommitOnce(t *testing.T) {
	c := startCluster(t, 1, Config{})
	e := c.getReplica(0).engine.Load()
	first, repeated := (*engine).batchProposal, (*engine).batchRetransmission
	orders := map[string][]func(*engine, *raftpb.Message){"a": {first, repeated, repeated}, "b": {repeated, repeated, first}}
	var expected []string
	for _, isBatchAppended := range []bool{false, true} {
		for name, order := range orders {
			expected = append(expected, strings.Repeat(name, 1+len(expected)))
			content := entryContent{e.nonce, e.lastSequence.Add(1), []byte(expected[len(expected)-1])}
			e.update(func() {
				for _, receive := range order {
					entry, _ := encodeEntry(raftpb.EntryNormal, content)
					message := e.newProposalMessage([]*raftpb.Entry{entry})
					message.Index = new(e.applied.Index)
					receive(e, message)
					if isBatchAppended {
						e.appendBatch()
						e.dispatchOutput()
					}
				}
			})
			testutil.WaitUntil(t, "the command is applied", func() bool {
				actual, _ := c.getReplica(0).list.getState()
				return slices.Contains(actual, string(content.body))
			})
		}
	}
	c.commitCommands(0, 1)
	actual, _ := c.getReplica(0).list.getState()
	require.Equal(t, expected, actual[:slices.IndexFunc(actual, func(command string) bool { return strings.HasPrefix(command, "command-") })])
}

func TestRaftLoggerKeepsSeverity(t *testing.T) {
	var output bytes.Buffer
	logger := newRaftLogger(slog.New(slog.NewTextHandler(&output, nil)))
	logger.Infof("value %d", 1)
	logger.Warningf("value %d", 2)
	logger.Errorf("value %d", 3)
	require.Panics(t, func() { logger.Panicf("value %d", 4) })
	require.Regexp(t, `^.*level=WARN.*value 2.*\n.*level=ERROR.*value 3.*\n.*level=ERROR.*value 4.*\n$`, output.String())
}
