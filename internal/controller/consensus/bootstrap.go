package consensus

import (
	"fmt"
	"io"
	"math/rand/v2"

	"norvale.example/fabric/internal/controller/consensus/membership"
	"norvale.example/fabric/internal/controller/consensus/raftstore"
	"norvale.example/fabric/internal/platform/durable"
)

const bootstrapTerm = 1

// BootstrapConfig describes a new cluster.
type BootstrapConfig struct {
	// Directory is the data directory of Member, the first replica. Others join through AddMember.
	Directory string
	Member    Member
	// State writes the initial state of the state machine. It may be nil.
	State func(io.Writer) error
	// Epoch and FormerMembers are set for a cluster that is restored from a backup.
	Epoch         uint64
	FormerMembers []Member
}

// Bootstrap creates a cluster. It has a random id, so repeating the call on an erased replica never
// yields a voter of the earlier cluster.
func Bootstrap(config BootstrapConfig) error {
	// A restored log starts at the epoch, so log indexes also rise across restores.
	index := config.Epoch + 1
	members, err := membership.New(config.Member, index)
	if err != nil {
		return err
	}
	members.FormerMembers = config.FormerMembers
	if config.State == nil {
		config.State = func(io.Writer) error { return nil }
	}
	directory, err := durable.LockDirectory(config.Directory)
	if err != nil {
		return err
	}
	defer directory.Close()
	if raftstore.HasState(directory) {
		return fmt.Errorf("%w: %s", ErrExists, config.Directory)
	}
	// The id is exact as a JSON number.
	header := raftstore.Header{
		ClusterID: 1 + rand.Uint64N(1<<53-1), Epoch: config.Epoch, Term: bootstrapTerm, Index: index, Membership: members,
	}
	snapshot, err := raftstore.StageSnapshot(directory, func(file io.Writer) error {
		return raftstore.EncodeSnapshot(file, header, config.State)
	})
	if err != nil {
		return err
	}
	return raftstore.Create(directory, members.Members[0].ID, snapshot)
}

// AcceptCopy lets a stopped replica keep its Raft id after its data directory was moved or copied
// to path. It is safe only if the replica has not run since the copy was made. acceptsLogEnd also
// accepts a log that its end mark does not show to be complete, which can lose commits.
func AcceptCopy(path string, acceptsLogEnd bool) error {
	directory, err := durable.LockDirectory(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	return raftstore.AcceptCopy(directory, acceptsLogEnd)
}
