package consensus

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"norvale.example/fabric/internal/controller/consensus/raftstore"
	"norvale.example/fabric/internal/controller/consensus/transport"
)

// quorumContactTimeout is how long a replica counts as part of a working cluster after its last contact with a majority.
const quorumContactTimeout = 2 * time.Second

// ErrFormerQuorum means that the cluster whose backup was restored still works.
var ErrFormerQuorum = errors.New("the former cluster has a quorum")

type supersessionRequest struct {
	Epoch uint64 `json:"epoch"`
	// IsForced also stops a replica that has a quorum.
	IsForced bool `json:"is_forced"`
}

type supersessionResponse struct {
	// Members are those that the stopped replica knows. Without an engine, its log state did not name them.
	Members []Member `json:"members"`
}

// A formerCluster collects the replicas of the cluster whose backup was restored.
type formerCluster struct {
	current Membership
	// members has those of the backup and those added later, without any whose address the current cluster uses.
	members []Member
}

func (f *formerCluster) isAddressReused(former Member) bool {
	hasSameAddress := func(member Member) bool { return member.ID != 0 && member.PeerAddress == former.PeerAddress }
	return slices.ContainsFunc(f.current.Members, hasSameAddress)
}

func (f *formerCluster) addMembers(members []Member) {
	for _, member := range members {
		hasSameAddress := func(known Member) bool { return known.PeerAddress == member.PeerAddress }
		if !f.isAddressReused(member) && !slices.ContainsFunc(f.members, hasSameAddress) {
			f.members = append(f.members, member)
		}
	}
}

// callMembers runs call for each member, including those that a call returns. It returns those for which it failed.
func (f *formerCluster) callMembers(ctx context.Context, call func(Member) ([]Member, error)) (failed []Member) {
	var mutex sync.Mutex
	for calledCount := 0; calledCount < len(f.members); {
		uncalled := f.members[calledCount:]
		calledCount = len(f.members)
		failed = append(failed, listUnreachable(ctx, uncalled, func(_ context.Context, member Member) error {
			members, err := call(member)
			mutex.Lock()
			defer mutex.Unlock()
			f.addMembers(members)
			return err
		})...)
	}
	return failed
}

// SupersessionOptions configure SupersedeFormerMembers.
type SupersessionOptions struct {
	// IsForced stops every reachable former replica.
	IsForced bool
	// HasSwitchContact reports whether a switch of the former cluster has dialed this cluster. IsForced makes it optional.
	HasSwitchContact func() bool
	// Preconditions run after the wait for the former replicas' status, and before any is stopped.
	Preconditions []func() error
}

// A SupersessionResult lists the former replicas that may still commit, without those whose address is in use here.
type SupersessionResult struct {
	Unconfirmed []Member
	// Skipped is the part of Unconfirmed that answered and was not asked to stop, because the restore may be a rehearsal.
	Skipped []Member
}

var errPossibleRehearsal = errors.New("no switch of the former cluster has dialed this one")

// SupersedeFormerMembers permanently stops the replicas of the cluster whose backup this cluster was restored from.
//
// Unless options.IsForced, it stops none and returns ErrFormerQuorum if one has a quorum. That is decided for all of them
// first, because a superseded replica supersedes its peers. The lack of a quorum may be temporary, so it also needs proof
// that this cluster is the successor: a switch has dialed it, or the former replica already knows its epoch.
func (n *Node) SupersedeFormerMembers(ctx context.Context, options SupersessionOptions) (result SupersessionResult, _ error) {
	e, err := n.getEngine()
	if err != nil {
		return result, err
	}
	former := formerCluster{current: n.GetMembership()}
	former.addMembers(former.current.FormerMembers)
	status := n.fetchFormerStatus(ctx, &former, e)
	// A former cluster that dials an address of this one is about to be stopped by that contact, unless a firewall prevents it.
	isContactExpected := func() bool {
		if status.quorumMember != nil {
			return status.isAddressShared
		}
		return len(status.running) > 0 && !options.HasSwitchContact()
	}
	for deadline := time.Now().Add(logStateTimeout); !options.IsForced && isContactExpected() && time.Now().Before(deadline); {
		if err := sleep(ctx, joinRetryInterval); err != nil {
			break
		}
		status = n.fetchFormerStatus(ctx, &former, e)
	}
	if member := status.quorumMember; member != nil && !options.IsForced {
		return result, fmt.Errorf("%w with replica %q (%s)", ErrFormerQuorum, member.Name, member.PeerAddress)
	}
	for _, checkPrecondition := range options.Preconditions {
		if err := checkPrecondition(); err != nil {
			return result, err
		}
	}
	isSuccessor := options.IsForced || options.HasSwitchContact()
	if !isSuccessor {
		result.Skipped = status.running
	}
	request := supersessionRequest{Epoch: e.epoch, IsForced: options.IsForced}
	result.Unconfirmed = former.callMembers(ctx, func(member Member) ([]Member, error) {
		if !isSuccessor && !slices.Contains(status.superseded, member) {
			return nil, errPossibleRehearsal
		}
		ctx, cancel := n.config.Transport.WithCallTimeout(ctx, 2*logStateTimeout) // The replica may ask its peers first.
		defer cancel()
		var response supersessionResponse
		err := n.callReplica(ctx, transport.Request{Address: member.PeerAddress, Kind: transport.KindSupersession}, request, &response)
		return response.Members, err
	})
	return result, nil
}

// A formerStatus is what the reachable members of a formerCluster report.
type formerStatus struct {
	// superseded holds those that know the restored cluster's epoch, and running the others.
	superseded, running []Member
	quorumMember        *Member // nil unless one has a quorum.
	isAddressShared     bool
}

// fetchFormerStatus also adds to former the members that the reachable ones name.
func (n *Node) fetchFormerStatus(ctx context.Context, former *formerCluster, e *engine) (status formerStatus) {
	var mutex sync.Mutex
	former.callMembers(ctx, func(member Member) ([]Member, error) {
		remote, err := n.fetchLogState(ctx, member.PeerAddress)
		if err != nil || remote.ClusterID == e.clusterID {
			return nil, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		status.isAddressShared = status.isAddressShared || slices.ContainsFunc(remote.Membership.Members, former.isAddressReused)
		if remote.mayHaveQuorum() {
			status.quorumMember = &member
		}
		if remote.MinimumEpoch >= e.epoch {
			status.superseded = append(status.superseded, member)
		} else {
			status.running = append(status.running, member)
		}
		return remote.Membership.Members, nil
	})
	return status
}

// fetchLogState asks whichever replica is at address, which may be idle. The request names no cluster, so it has no effect there.
func (n *Node) fetchLogState(ctx context.Context, address string) (remote peerLogState, err error) {
	ctx, cancel := n.config.Transport.WithAddressTimeout(ctx, address, logStateTimeout)
	defer cancel()
	err = n.callReplica(ctx, transport.Request{Address: address, Kind: transport.KindLogState}, peerLogState{AcceptsIdle: true}, &remote)
	return remote, err
}

// mayHaveQuorum is also true for a response without HasQuorumContact, so that no restore stops a cluster that may work.
func (s peerLogState) mayHaveQuorum() bool {
	return !s.IsIdle && (s.HasQuorumContact == nil || *s.HasQuorumContact)
}

// hasQuorumContact is also true during an election, unlike Status.HasQuorum. The caller does not hold the engine's mutex.
func (n *Node) hasQuorumContact() bool {
	e := n.engine.Load()
	if e == nil {
		return false
	}
	e.mutex.Lock()
	// A voter without an engine still sends messages.
	voters := n.GetMembership().ListVoters()
	contactCount := len(slices.DeleteFunc(slices.Clone(voters), func(voter Member) bool {
		return e.peerLogs[voter.Name].isIdle || time.Since(e.transport.GetContactTime(voter.Name)) >= quorumContactTimeout
	}))
	e.mutex.Unlock()
	return n.GetStatus().HasQuorum || 2*contactCount > len(voters)
}

// serveSupersession answers when this replica has stopped, and would stay stopped after a restart.
func (n *Node) serveSupersession(ctx context.Context, _ string, body []byte) ([]byte, error) {
	var request supersessionRequest
	if err := json.Unmarshal(body, &request); err != nil {
		return nil, err
	}
	if epoch := n.stateEpoch.Load(); epoch != nil && *epoch >= request.Epoch {
		return nil, fmt.Errorf("the replica has epoch %d, which epoch %d does not supersede", *epoch, request.Epoch)
	}
	if !request.IsForced && (n.hasQuorumContact() || n.hasPeerWithQuorum(ctx, request.Epoch)) {
		return nil, ErrFormerQuorum
	}
	n.commitProofs.addPosition(Position{Epoch: request.Epoch})
	if n.config.OnSupersession != nil {
		n.config.OnSupersession()
	}
	if err := raftstore.StoreMinimumEpoch(n.directory, request.Epoch); err != nil {
		return nil, err
	}
	for n.engine.Load() != nil {
		if err := sleep(ctx, pollInterval); err != nil {
			return nil, err
		}
	}
	return json.Marshal(supersessionResponse{n.listKnownMembers()})
}

// listKnownMembers returns the members, or only their last known addresses if the replica has no usable state.
func (n *Node) listKnownMembers() []Member {
	members := n.GetMembers()
	if len(members) == 0 {
		for _, address := range n.config.Seeds {
			members = append(members, Member{PeerAddress: address})
		}
	}
	return members
}

// hasPeerWithQuorum reports whether a cluster before epoch works without this replica, which would supersede it.
func (n *Node) hasPeerWithQuorum(ctx context.Context, epoch uint64) bool {
	var isFound atomic.Bool
	listUnreachable(ctx, n.listKnownMembers(), func(ctx context.Context, member Member) error {
		remote, err := n.fetchLogState(ctx, member.PeerAddress)
		if err == nil && remote.Committed.Epoch < epoch && remote.mayHaveQuorum() {
			isFound.Store(true)
		}
		return err
	})
	return isFound.Load()
}

// compareEpochs handles a replica that has a peer's address but another name. It may belong to a restored cluster.
func (n *Node) compareEpochs(ctx context.Context, address string) {
	if remote, err := n.fetchLogState(ctx, address); err == nil {
		n.commitProofs.addPosition(Position{Epoch: remote.Committed.Epoch})
	}
}

func (n *Node) checkEpoch(epoch uint64) error { return raftstore.CheckEpoch(n.directory, epoch) }

// synchronizeMinimumEpoch returns the highest of knownEpoch, the commit proofs' epoch and the stored one, and stores it.
// An idle replica calls it before each attempt, so a failed write is repeated.
func (n *Node) synchronizeMinimumEpoch(knownEpoch uint64) (uint64, error) {
	storedEpoch, err := raftstore.LoadMinimumEpoch(n.directory)
	n.commitProofs.addPosition(Position{Epoch: max(storedEpoch, knownEpoch)})
	epoch := n.commitProofs.getLatest().Epoch
	if err == nil && epoch > storedEpoch {
		err = raftstore.StoreMinimumEpoch(n.directory, epoch)
	}
	return epoch, err
}

// CheckSupersession returns an error that wraps ErrRefused if a restore has discarded the state machine's history.
func (n *Node) CheckSupersession() error {
	if epoch, latest := n.stateEpoch.Load(), n.commitProofs.getLatest().Epoch; epoch != nil && *epoch < latest {
		return fmt.Errorf("%w: replica %q: %w", ErrRefused, n.config.Transport.Name(), newSupersededError(latest))
	}
	return nil
}

// stopSuperseded stops the engine because a cluster with the later epoch exists.
func (e *engine) stopSuperseded(epoch uint64) {
	e.node.commitProofs.addPosition(Position{Epoch: epoch})
	e.stop(newSupersededError(epoch))
}

func newSupersededError(epoch uint64) error { return raftstore.NewSupersededError(epoch) }
