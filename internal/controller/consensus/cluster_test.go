package consensus

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"

	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/consensus/transport/transporttest"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/pki"
)

// A commandList is a state machine that records its commands. A command's result is its offset.
type commandList struct {
	mutex    sync.Mutex
	commands []string
	position Position
	// isSnapshotEndless makes snapshots consist of white space until it is cleared.
	isSnapshotEndless    atomic.Bool
	isSnapshotFailing    atomic.Bool
	isIncrementMalformed atomic.Bool
	lacksIncrements      atomic.Bool
	capturedCount        int // The commands before the next increment.
	appliedCount         atomic.Int64
}

func (l *commandList) Decode(command []byte) any { return string(command) }

func (l *commandList) Apply(entries []Entry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, entry := range entries {
		l.appliedCount.Add(1)
		entries[index].Result = len(l.commands)
		entries[index].TransactionCount = bytes.Count(entry.Command, []byte("command-"))
		l.commands, l.position = append(l.commands, entry.Decoded.(string)), entry.Position
	}
}

func (l *commandList) Snapshot() func(io.Writer) error {
	commands, _ := l.getState()
	return func(writer io.Writer) error {
		if l.isSnapshotFailing.Load() {
			return io.ErrShortWrite
		}
		for l.isSnapshotEndless.Load() {
			whiteSpace := make([]byte, 64<<10)
			for index := range whiteSpace {
				whiteSpace[index] = " \t\r\n"[rand.IntN(4)] // The transfer is compressed.
			}
			if _, err := writer.Write(whiteSpace); err != nil {
				return err
			}
			time.Sleep(tickInterval)
		}
		time.Sleep(10 * time.Millisecond) // The encoding takes no virtual time.
		return json.NewEncoder(writer).Encode(commands)
	}
}

func (l *commandList) CaptureIncrement() func(io.Writer) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.lacksIncrements.Load() {
		return nil
	}
	var added any = l.commands[l.capturedCount:]
	if l.capturedCount = len(l.commands); l.isIncrementMalformed.Load() {
		added = "malformed"
	}
	return func(writer io.Writer) error { return json.NewEncoder(writer).Encode(added) }
}

func (l *commandList) LoadSnapshot(position Position, state io.Reader, increments ...[]byte) (install func(), err error) {
	var commands []string
	err = json.NewDecoder(state).Decode(&commands)
	for _, increment := range increments {
		var added []string
		err = errors.Join(err, json.Unmarshal(increment, &added))
		commands = append(commands, added...)
	}
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.commands, l.position, l.capturedCount = commands, position, len(commands)
	}, err
}

func (l *commandList) getState() ([]string, Position) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clip(l.commands), l.position
}

type testReplica struct {
	*Node
	list          *commandList
	cancel        context.CancelFunc
	stopTransport func()
	done          chan struct{}
	runErr        error // Valid after done is closed.
}

// A testCluster runs replicas in this process, and checks every outcome that Propose reports.
type testCluster struct {
	t        testing.TB
	peers    *transporttest.Cluster
	root     string
	template Config
	replicas [8]atomic.Pointer[testReplica]
	disks    [8]testDisk

	// firstRelayIndex, unless 0, makes the replicas from that index on relays. relayDiskHook replaces their disks' hooks unless it is nil.
	firstRelayIndex int
	relayDiskHook   func(DiskOperation) error

	commandPadding string
	commandCount   atomic.Int64
	outcomes       sync.Map // Command to its offset, or to refusedOffset.
}

const refusedOffset = -1

func newTestCluster(t testing.TB, template Config) *testCluster {
	c := &testCluster{t: t, peers: transporttest.NewCluster(t), root: t.TempDir(), template: template}
	if template.CommitProofTimeout == 0 {
		c.template.CommitProofTimeout = 2 * tickInterval
	}
	require.NoError(t, Bootstrap(BootstrapConfig{Directory: c.getDirectory(0), Member: c.getMember(0)}))
	return c
}

func startCluster(t testing.TB, replicaCount int, template Config) *testCluster {
	c := newTestCluster(t, template)
	c.startFirstReplicas(replicaCount)
	return c
}

func (c *testCluster) startFirstReplicas(replicaCount int) {
	c.startReplica(0)
	for index := 1; index < replicaCount; index++ {
		c.retryRequest("the replica is added", func(ctx context.Context) error {
			return c.getReplica(0).AddMember(ctx, c.getMember(index), 0)
		})
		c.startReplica(index)
	}
	c.waitForConvergence()
	for index := range replicaCount {
		c.waitUntilStored(index)
	}
}

func (c *testCluster) getMember(index int) Member {
	return Member{Name: transporttest.GetName(index), PeerAddress: c.peers.GetAddress(index), Relay: c.firstRelayIndex != 0 && index >= c.firstRelayIndex}
}

func (c *testCluster) getDirectory(index int) string {
	return filepath.Join(c.root, transporttest.GetName(index))
}

func (c *testCluster) getReplica(index int) *testReplica { return c.replicas[index].Load() }

func (c *testCluster) listRunning() (replicas []*testReplica) {
	for index := range c.replicas {
		if replica := c.getReplica(index); replica != nil {
			replicas = append(replicas, replica)
		}
	}
	return replicas
}

func (c *testCluster) startReplica(index int, commitProofs ...Position) {
	replica := &testReplica{list: &commandList{}, done: make(chan struct{})}
	config := c.template
	transportConfig := c.peers.NewConfig(index, pki.Identity{Role: pki.RoleReplica, Name: transporttest.GetName(index)})
	config.Directory, config.Transport = c.getDirectory(index), transport.New(transportConfig)
	config.StateMachine = cmp.Or[StateMachine](config.StateMachine, replica.list)
	config.Logger = testutil.NewLogger(c.t).With("replica", index)
	config.DiskHook = c.disks[index].runHook
	if config.IsRelay = c.getMember(index).Relay; config.IsRelay && c.relayDiskHook != nil {
		config.DiskHook = c.relayDiskHook
	}
	var err error
	replica.Node, err = New(config)
	require.NoError(c.t, err)
	replica.EnableLevel4()
	for _, position := range commitProofs {
		require.NoError(c.t, replica.ObserveCommitProof(position))
	}
	ctx, cancel := context.WithCancel(context.Background())
	replica.cancel, replica.stopTransport = cancel, transporttest.Run(c.t, config.Transport)
	go func() {
		defer close(replica.done)
		replica.runErr = replica.Run(ctx)
	}()
	c.replicas[index].Store(replica)
	c.t.Cleanup(func() { c.killReplicas(index) })
}

// killReplicas disconnects each replica before stopping it, so that it hands nothing over.
func (c *testCluster) killReplicas(indexes ...int) {
	for _, index := range indexes {
		if replica := c.getReplica(index); replica != nil {
			replica.stopTransport()
			replica.cancel()
			if e := replica.engine.Load(); e != nil {
				e.stop(errStopped)
			}
			assert.NoError(c.t, c.waitForExit(index))
		}
	}
}

func (c *testCluster) waitForExit(index int) error {
	replica := c.replicas[index].Swap(nil)
	defer replica.stopTransport()
	defer replica.cancel()
	testutil.Receive(c.t, replica.done)
	return replica.runErr
}

// proposeCommand makes one attempt with a new command and records the outcome.
func (c *testCluster) proposeCommand(replica *testReplica) error {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	command := fmt.Sprintf("command-%06d", c.commandCount.Add(1)) + c.commandPadding
	offset, err := replica.Propose(ctx, []byte(command))
	switch {
	case err == nil:
		c.outcomes.Store(command, offset)
	case errors.Is(err, ErrRefused):
		c.outcomes.Store(command, refusedOffset)
	default:
		assert.ErrorIs(c.t, err, ErrUnknownOutcome)
	}
	return err
}

func (c *testCluster) commitCommands(index, count int) {
	for range count {
		testutil.WaitUntil(c.t, "a proposal commits", func() bool { return c.proposeCommand(c.getReplica(index)) == nil })
	}
}

// retryRequest repeats request until it succeeds, because any attempt can meet an election.
func (c *testCluster) retryRequest(description string, request func(context.Context) error) {
	testutil.WaitUntil(c.t, description, func() bool { return request(c.t.Context()) == nil })
}

// waitForConvergence waits until all running replicas are voters or relays with equal states, which must agree
// with every recorded outcome.
func (c *testCluster) waitForConvergence() {
	var commands []string
	testutil.WaitUntil(c.t, "all replicas are current voters", func() bool {
		for index, replica := range c.listRunning() {
			if replica.WaitCurrent(c.t.Context()) != nil || !slices.Contains([]Role{RoleLeader, RoleFollower, RoleRelay}, replica.GetStatus().Role) {
				return false
			}
			actual, _ := replica.list.getState()
			if index > 0 && (!slices.Equal(commands, actual) || replica.GetMembership().Index != c.listRunning()[0].GetMembership().Index) {
				return false
			}
			commands = actual
		}
		return true
	})
	require.Len(c.t, slices.Compact(slices.Sorted(slices.Values(commands))), len(commands), "a command was applied twice")
	for command, expectedOffset := range c.outcomes.Range {
		require.Equal(c.t, expectedOffset, slices.Index(commands, command.(string)), "offset of %s", command)
	}
}

func (c *testCluster) waitForRole(index int, role Role) {
	testutil.WaitUntil(c.t, fmt.Sprintf("replica %d has role %s", index, role), func() bool {
		return c.getReplica(index).GetStatus().Role == role
	})
}

func (c *testCluster) waitForLeader() (leaderIndex int) {
	testutil.WaitUntil(c.t, "a leader exists", func() bool {
		for leaderIndex = range c.replicas {
			if replica := c.getReplica(leaderIndex); replica != nil && replica.GetStatus().Role == RoleLeader {
				return true
			}
		}
		return false
	})
	return leaderIndex
}

// updateEngine calls change once, under the mutex of an engine that has role, knows the leader and has applied its whole log.
func (c *testCluster) updateEngine(role raft.StateType, change func(*engine)) {
	testutil.WaitUntil(c.t, "a current replica has role "+role.String(), func() bool {
		return slices.ContainsFunc(c.listRunning(), func(replica *testReplica) (isMatch bool) {
			e := replica.engine.Load()
			e.update(func() {
				isMatch = e.role == role && e.leaderID != raft.None && e.raft.BasicStatus().Applied == e.log.getLastIndex()
				if isMatch {
					change(e)
				}
			})
			return isMatch
		})
	})
}

// waitUntilStored waits until a replica has no state that killing it would discard.
func (c *testCluster) waitUntilStored(index int) {
	testutil.WaitUntil(c.t, fmt.Sprintf("replica %d has stored its state", index), func() (isStored bool) {
		e := c.getReplica(index).engine.Load()
		e.update(func() { isStored = !e.hasUnsavedState && !e.activeWrite.isRequired && !e.nextWrite.isRequired })
		return isStored
	})
}

func (c *testCluster) getLogPath(index int) string {
	return filepath.Join(c.getDirectory(index), "state", "log", "0000000000000000-0000000000000000.wal")
}

// readLog returns the start of a replica's log file, which holds all records of a test.
func (c *testCluster) readLog(index int) []byte {
	file, err := os.Open(c.getLogPath(index))
	require.NoError(c.t, err)
	defer file.Close()
	contents, err := io.ReadAll(io.LimitReader(file, 1<<20))
	require.NoError(c.t, err)
	return contents
}

// overwriteLog keeps the identity of the file.
func (c *testCluster) overwriteLog(index int, contents []byte) {
	file, err := os.OpenFile(c.getLogPath(index), os.O_WRONLY, 0)
	require.NoError(c.t, err)
	defer file.Close()
	_, err = file.Write(contents)
	require.NoError(c.t, err)
}

// captureDisk returns a function that has the effect of a rollback of the stopped replica's block device.
func (c *testCluster) captureDisk(index int) (rollBack func()) {
	log, markPath := c.readLog(index), filepath.Join(c.getDirectory(index), "state", "end-mark")
	mark, err := os.ReadFile(markPath)
	require.NoError(c.t, err)
	return func() {
		c.overwriteLog(index, log)
		require.NoError(c.t, os.WriteFile(markPath, mark, 0o600))
	}
}
