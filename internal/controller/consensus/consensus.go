// Package consensus replicates a state machine with Raft, and recovers a replica whose disk is
// empty, corrupt, full or rolled back.
//
// A Node owns a data directory. While the directory is usable it runs an engine, which is one Raft
// participant. Otherwise it joins the cluster under a new Raft id and starts another engine.
//
// Invariants:
//   - A vote, a request for votes or an append response leaves only after the state behind it is
//     durable, so a committed entry is durable on a majority.
//   - A proposal commits at most once.
//   - An engine exchanges Raft messages with a peer only after it has checked that peer's log state
//     against its own log.
//   - No vote goes to a candidate whose log ends before an entry that a commit proof covers.
//   - The state machine only moves forward, and the calls that use its state never run concurrently.
package consensus

import (
	"errors"
	"io"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"norvale.example/fabric/internal/controller/consensus/membership"
	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/platform/durable"
)

// maxCommandSize is the size limit of a proposal, in bytes.
const maxCommandSize = 64 << 20

var (
	// ErrRefused means that the request had no effect and never will.
	ErrRefused = errors.New("request refused")
	// ErrUnknownOutcome means that the proposal may have committed, or may commit later.
	ErrUnknownOutcome = errors.New("outcome unknown")
	// ErrRemoved means that the cluster no longer lists this replica.
	ErrRemoved = errors.New("replica is not a member of the cluster")
	// ErrDiverged means that two nodes hold different committed entries at one log index.
	ErrDiverged = errors.New("committed histories diverge")
	// ErrExists means that the data directory already holds a replica's state.
	ErrExists = errors.New("data directory is already initialized")
	// ErrUnknownMember means that no member has the given name.
	ErrUnknownMember = membership.ErrUnknownMember
	// ErrInvalidMembership means that a membership change was rejected.
	ErrInvalidMembership = membership.ErrInvalid

	errMembershipChanged = errors.New("another membership change came first")
	errLeaderUnreachable = errors.New("cannot send proposals to the leader")
	errNoQuorum          = errors.New("no contact with a majority of replicas")
)

type (
	// A Member is one replica of the cluster.
	Member = membership.Member
	// A Membership is the list of replicas at some log index.
	Membership = membership.Membership
)

// A Position identifies a log entry.
type Position struct {
	// Epoch is 0 for an original cluster, and rises with each restore from a backup.
	Epoch uint64 `json:"epoch"`
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// An Entry is a committed command.
type Entry struct {
	Position
	// Command is immutable and may be retained.
	Command []byte
	// Decoded is the result of StateMachine.Decode for Command.
	Decoded any
	// Result is set by the state machine, and returned by Propose on the proposing replica.
	Result any
	// TransactionCount is set by the state machine. It measures the work of replaying the entry.
	TransactionCount int
	// NeedsSnapshot is set by the state machine, to start a snapshot that includes the entry.
	NeedsSnapshot bool
}

// A StateMachine is the deterministic state that a cluster replicates.
type StateMachine interface {
	// Decode parses a command. It must not use the state, because it runs concurrently with all methods.
	Decode(command []byte) any
	// Apply executes entries in order. It must not retain the slice.
	Apply(entries []Entry)
	// Snapshot captures the current state cheaply. The returned function runs concurrently with Apply.
	Snapshot() func(io.Writer) error
	// CaptureIncrement is like Snapshot, for the changes since its previous call or since the installation of a loaded state. It returns
	// nil if it cannot tell them.
	CaptureIncrement() func(io.Writer) error
	// LoadSnapshot decodes a later state, unless that is an empty initial one, from a snapshot and the increments that continue it up to
	// position. Like Decode, it must not use the current state. The returned function, which may never be called, replaces that state.
	LoadSnapshot(position Position, state io.Reader, increments ...[]byte) (install func(), err error)
}

// A DiskOperation is the argument of Config.DiskHook.
type DiskOperation int

// The operations that a test can delay or fail.
const (
	// DiskRead reads the stored state.
	DiskRead DiskOperation = iota
	// DiskAppend writes and syncs one group commit.
	DiskAppend
	// DiskStage writes a part of a fetched snapshot.
	DiskStage
)

// Config configures a Node.
type Config struct {
	// Directory holds only Raft state. If it is empty, the replica joins the cluster.
	Directory string
	// Transport must not be running yet, and must keep running until Node.Run has returned.
	Transport *transport.Transport
	// Seeds are the peer addresses of the last known members, this one included. It joins through them, and
	// through replicas that connect to it.
	Seeds []string
	// IsRelay must equal Member.Relay of this replica, or its join is rejected.
	IsRelay      bool
	StateMachine StateMachine
	Logger       *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer
	// CommitProofTimeout is how long a restarted replica waits for unreachable peers, and for switches,
	// to contradict its disk. It must exceed the switches' redial interval. The default is 2 s.
	CommitProofTimeout time.Duration
	// ExpectedVoterCount, if above 1, makes Propose fail until the cluster has had that many voters.
	ExpectedVoterCount int
	// CompletionIndex is the result of GetCompletionIndex in an earlier run, or 0. With it, voters may be removed again.
	CompletionIndex uint64
	// SnapshotEntryCount is the most log entries after a snapshot or an increment. Half as many stay in memory after a snapshot.
	// The default is 50,000.
	SnapshotEntryCount int
	// GetCommandSize returns the size of a command after decompression. It may be nil.
	GetCommandSize func(command []byte) int
	// OnSupersession runs before the replica confirms its supersession, when CheckSupersession already fails. It may be nil.
	OnSupersession func()
	// OnSnapshotRequest runs before the replica with name gets a snapshot, and reports whether the state machine's state is
	// disputed. An error fails the transfer. It may be nil.
	OnSnapshotRequest func(name string) (isDisputed bool, _ error)
	// RequiredPaths are the files outside Directory that the next start needs. No engine or join starts without them.
	RequiredPaths []string
	// DiskHook runs before each DiskOperation. Tests block in it to delay the operation, or return an error to fail it. It may be nil.
	DiskHook func(DiskOperation) error

	// incrementTransactionCount replaces defaultIncrementTransactionCount unless it is 0.
	incrementTransactionCount int
	// isDiskFull replaces raftstore.IsDiskFull unless it is nil.
	isDiskFull func(*durable.Directory) bool
}
