package consensus

import (
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"norvale.example/fabric/internal/controller/consensus/raftstore"
	"norvale.example/fabric/internal/controller/consensus/transport"
)

const (
	logStateTimeout = 3 * time.Second
	// A checked peer is called again after recheckDelayFactor times the duration of the last call. Each call costs a TLS
	// handshake, which would otherwise keep replicas that lost their quorum for lack of CPU from regaining it.
	recheckDelayFactor = 8
)

// A peerLogState is what one replica knows that could show another's disk to be out of date. It is both
// the request and the response of an exchange.
type peerLogState struct {
	ClusterID       uint64                     `json:"cluster_id"`
	Committed       Position                   `json:"committed"`
	Membership      Membership                 `json:"membership"`
	Acknowledgments []raftstore.Acknowledgment `json:"acknowledgments"`
	LastCommand     commandReference           `json:"last_command"`
	// Only release 0.3.0 reads these three. It needs AcceptsIdle in a request to answer without an engine.
	EchoesProbes  bool `json:"echoes_probes"`
	MonitorsLinks bool `json:"monitors_links,omitzero"`
	AcceptsIdle   bool `json:"accepts_idle,omitzero"`
	// IsCallerDiverged is set in a response if the request showed other commits than the responder's.
	IsCallerDiverged bool `json:"is_caller_diverged"`
	// HasQuorumContact is set in a response. It keeps a restored cluster from superseding one that works.
	HasQuorumContact *bool `json:"has_quorum_contact,omitzero"`
	// MinimumEpoch is set in a response. It is the highest epoch that the responder has heard of.
	MinimumEpoch uint64 `json:"minimum_epoch,omitzero"`
	// MembershipEndIndex is the last committed index at which Membership is known to be current.
	MembershipEndIndex uint64 `json:"membership_end_index,omitzero"`
	// LogEnd is the last entry, committed or not.
	LogEnd Position `json:"log_end,omitzero"`
	// UnstoredCommitCount is by how much the commit index on disk is below Committed.
	UnstoredCommitCount uint64 `json:"unstored_commit_count,omitzero"`
	// IsIdle is set in the response of a replica without an engine. With IsReadingDisk, its log state is yet to come.
	IsIdle        bool `json:"is_idle,omitzero"`
	IsReadingDisk bool `json:"is_reading_disk,omitzero"`
	// ProbedMembers is set in a request. The response names those that the responder cannot work with in UnusableNames.
	ProbedMembers []Member `json:"probed_members,omitzero"`
	UnusableNames []string `json:"unusable_names,omitzero"`
	// IsStorageUnchecked is set in the response to ProbedMembers, unless the responder was the leader throughout its check.
	IsStorageUnchecked bool `json:"is_storage_unchecked,omitzero"`
	// ContactName is set in a request. The response has HasContact if a message of that replica arrived during the call.
	ContactName string `json:"contact_name,omitzero"`
	HasContact  bool   `json:"has_contact,omitzero"`
	// ForwardedProof covers the commit proofs that a relay has received. With IsCollectingProofs, more may follow.
	ForwardedProof     Position `json:"forwarded_proof,omitzero"`
	IsCollectingProofs bool     `json:"is_collecting_proofs,omitzero"`
}

type verification struct {
	// isVerified is false while a restarted engine waits for the log states of its peers, without taking part in Raft.
	isVerified bool
	// isFirstStart means that the disk shows no run since Bootstrap, and that no peer is configured.
	isFirstStart bool
	// hasCampaigned is set once the engine has scheduled its first campaign.
	hasCampaigned bool
	// By name: the peers whose log state agreed with this log, and those with a call in progress.
	checkedPeers, calledPeers map[string]bool
	recheckTimes              map[string]time.Time
	// divergedPeers have committed other entries than this replica.
	divergedPeers map[string]bool
	// peerLogs holds what each peer last reported about its log, by name.
	peerLogs map[string]peerLog
	// firstLeaderTerm is the first term in which this engine knew a leader, or 0.
	firstLeaderTerm uint64
	// recoveredIndex is the last index of the log that the engine started with.
	recoveredIndex uint64
	// recoveredChangeIndex is that log's last committed membership change. Until it is replayed, not all voters are known.
	recoveredChangeIndex uint64
}

func newVerification(contents raftstore.Contents) verification {
	v := verification{
		checkedPeers: map[string]bool{}, calledPeers: map[string]bool{}, divergedPeers: map[string]bool{},
		recheckTimes: map[string]time.Time{}, peerLogs: map[string]peerLog{},
	}
	v.recoveredIndex = contents.Snapshot.Index + uint64(len(contents.Entries))
	for _, entry := range contents.Entries {
		if isMembershipChange(entry) && entry.GetIndex() <= contents.Commit {
			v.recoveredChangeIndex = entry.GetIndex()
		}
	}
	return v
}

// advanceVerification ends the wait for log states when every other voter has reported its own, or after the
// timeout. A sole voter always waits, because only switches can give it a commit proof.
func (e *engine) advanceVerification() {
	if epoch := e.node.commitProofs.getLatest().Epoch; epoch > e.epoch {
		e.stopSuperseded(epoch)
	}
	e.isVerified = e.isVerified || e.isLogStateWaitOver()
	if !e.isVerified && e.tickCount >= logStateGraceTicks {
		e.node.commitProofGate.open()
	}
	// Raft ignores a campaign while the log's committed membership changes are still being replayed. No write could
	// be answered during the rest of the replay either, and a commit proof that arrives then can still prevent the election.
	if e.isVerified && !e.hasCampaigned && (e.leaderID != raft.None || e.applied.Index >= e.state.Commit && !e.awaitsRelays()) {
		e.hasCampaigned = true
		if e.leaderID == raft.None {
			e.scheduleCampaign()
		}
	}
}

// hasAllLogState reports whether there are other voters, and all of them have reported their log state.
func (e *engine) hasAllLogState() bool {
	voters := e.latestMembers.ListVoters()
	isUnchecked := func(voter Member) bool { return voter.ID != e.id && !e.checkedPeers[voter.Name] }
	return e.applied.Index >= e.recoveredChangeIndex && len(voters) > 1 && !slices.ContainsFunc(voters, isUnchecked)
}

func (e *engine) isLogStateWaitOver() bool {
	// Switches get the whole timeout. Peers need a running engine, so half of it is also counted in ticks.
	timeout := e.node.config.CommitProofTimeout
	hasExpired := e.node.commitProofGate.getOpenDuration() >= timeout && time.Duration(e.tickCount)*tickInterval >= timeout/2
	// A disk can be rolled back to before its first start too. The replicas that joined since then dial this one.
	isNewCluster := e.isFirstStart && e.tickCount >= firstStartTicks && len(e.transport.ListKnownPeers()) == 0
	// A relay has no vote that an outdated disk could repeat, so it waits only to learn the membership.
	isCheckedRelay := e.node.config.IsRelay && len(e.checkedPeers) > 0
	return e.hasAllLogState() || hasExpired || isNewCluster || isCheckedRelay
}

// requestLogState calls the unchecked peers. Without a quorum it calls all of them, which is how a
// replica learns of its removal.
func (e *engine) requestLogState() {
	for name, address := range e.transport.ListKnownPeers() {
		// A relay without a quorum calls the voters itself.
		needsRecheck := e.ticksSinceQuorum >= electionTicks && !e.isRelay(name) || e.peerLogs[name].isCollectingProofs && e.isRelayWaitOpen()
		if !e.checkedPeers[name] || (needsRecheck && time.Now().After(e.recheckTimes[name])) {
			e.callPeer(name, address)
		}
	}
}

// callPeer exchanges log states in the background, unless a call is in progress.
func (e *engine) callPeer(name, address string) {
	if e.calledPeers[name] {
		return
	}
	e.calledPeers[name] = true
	e.workers.Go(func() {
		startTime := time.Now()
		// The transport reports unreachable peers.
		if e.exchangeLogState(e.ctx, Member{Name: name, PeerAddress: address}) == nil {
			recheckTime := time.Now().Add(recheckDelayFactor * time.Since(startTime))
			e.update(func() { e.recheckTimes[name] = recheckTime })
		}
		_ = sleep(e.ctx, retryTicks*tickInterval)
		e.update(func() { delete(e.calledPeers, name) })
	})
}

func (e *engine) exchangeLogState(ctx context.Context, member Member) error {
	ctx, cancel := e.transport.WithAddressTimeout(ctx, member.PeerAddress, logStateTimeout)
	defer cancel()
	_, err := e.exchangeAndProbe(ctx, member, nil)
	return err
}

// exchangeAndProbe exchanges log states with member, whose response names the members in probed that it cannot work with.
// It fails unless member runs an engine.
func (e *engine) exchangeAndProbe(ctx context.Context, member Member, probed []Member) (remote peerLogState, _ error) {
	call := transport.Request{Name: member.Name, Address: member.PeerAddress, Kind: transport.KindLogState}
	request := e.getLogState()
	request.AcceptsIdle, request.ProbedMembers = true, probed
	request.ForwardedProof, request.IsCollectingProofs = e.node.getForwardedProof(), e.node.isCollectingProofs()
	err := e.node.callReplica(ctx, call, request, &remote)
	switch {
	case err != nil:
		e.update(func() { e.recordFailedCall(member.Name) })
	case remote.IsIdle:
		e.update(func() { e.checkIdleLogState(member.Name, remote) })
		err = errStopped
	default:
		e.update(func() { e.checkLogState(member.Name, remote) })
	}
	return remote, err
}

func (e *engine) serveLogState(ctx context.Context, from string, remote peerLogState) (peerLogState, error) {
	isCallerDiverged := false
	isRunning := e.update(func() {
		isSameCluster := remote.ClusterID == e.clusterID
		isCallerDiverged = isSameCluster && e.hasOtherCommits(remote)
		// A caller with a higher commit index could have diverged too. Its response to this replica's own call tells.
		isUndecided := isSameCluster && remote.Committed.Index > e.state.Commit && e.hasCommittedNewEntries()
		if !isUndecided {
			e.checkLogState(from, remote)
		} else if caller, isMember := remote.Membership.FindByName(from); isMember {
			e.callPeer(from, caller.PeerAddress)
		} else if address, isKnown := e.transport.ListKnownPeers()[from]; isKnown {
			e.callPeer(from, address)
		}
	})
	if !isRunning {
		// Without the comparison, the caller would take commits of a diverged history for a commit proof, and never vote again.
		return peerLogState{}, errStopped
	}
	response := e.getLogState()
	response.IsCallerDiverged = isCallerDiverged
	response.HasQuorumContact = new(e.node.hasQuorumContact())
	response.HasContact = remote.ContactName != "" && e.waitForContact(ctx, remote.ContactName)
	response.UnusableNames, response.IsStorageUnchecked = e.listUnusableNames(ctx, remote.ProbedMembers)
	return response, nil
}

func (e *engine) getLogState() peerLogState {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	lastIndex := e.log.getLastIndex()
	return peerLogState{
		ClusterID:       e.clusterID,
		Committed:       Position{e.epoch, e.log.getTerm(e.state.Commit), e.state.Commit},
		Membership:      e.members,
		Acknowledgments: slices.Clone(e.state.PeerAcknowledgments),
		LastCommand:     e.findLastCommand(),
		EchoesProbes:    true,
		MonitorsLinks:   true,
		LogEnd:          Position{e.epoch, e.log.getTerm(lastIndex), lastIndex},

		MembershipEndIndex:  e.getMembershipEndIndex(e.state.Commit),
		UnstoredCommitCount: e.state.Commit - e.storedCommit,
	}
}

func (e *engine) checkLogState(name string, remote peerLogState) {
	switch {
	case remote.Committed.Epoch > e.epoch:
		e.stopSuperseded(remote.Committed.Epoch)
	case remote.ClusterID == e.clusterID && e.compareHistories(name, remote) && name != e.transport.Name():
		e.updateRoutes(remote.Membership)
		e.recordPeerLog(name, remote)
		e.checkedPeers[name] = true
		delete(e.divergedPeers, name)
		e.startLinkTests(name)
		e.advanceVerification()
		e.learnMembershipCommit(remote)
	}
}

// compareHistories takes the commit index of a peer of this cluster as a commit proof if its log state agrees with this replica's log.
// Otherwise it excludes the peer or stops the engine.
func (e *engine) compareHistories(name string, remote peerLogState) (isConsistent bool) {
	switch {
	case e.lacksOwnMembershipChange(remote):
		e.stopAsOutdatedSoleVoter(name, remote)
	case remote.Membership.IsRetired(e.id):
		e.updateRoutes(remote.Membership)
		e.stop(&raftstore.SuspectError{
			Reason: fmt.Sprintf("replica %s reports that Raft id %d was removed", name, e.id), MinimumEpoch: e.epoch,
			Retirement: &raftstore.Header{
				ClusterID: e.clusterID, Epoch: e.epoch, Term: remote.Committed.Term, Index: remote.Committed.Index, Membership: remote.Membership,
			},
		})
	case remote.IsCallerDiverged || e.hasOtherCommits(remote):
		e.excludeDivergedPeer(name)
	case slices.ContainsFunc(remote.Acknowledgments, e.lacksAcknowledgedState) && !e.hasCommittedNewEntries():
		e.stop(e.newSuspectError("replica %s saw this replica acknowledge state that its disk lacks", name))
	default:
		e.node.commitProofs.addPosition(remote.Committed)
		e.addForwardedProof(remote)
		return true
	}
	return false
}

// learnMembershipCommit takes over a peer's commit index if the leader failed before it announced
// the commit of a membership change here. Under the old membership this replica could need the
// failed leader's vote, while its longer log keeps the new voter from winning.
func (e *engine) learnMembershipCommit(remote peerLogState) {
	committed := remote.Committed
	isMissed := e.leaderID == raft.None && remote.Membership.Index > e.state.Commit
	if isMissed && e.log.getTerm(committed.Index) == committed.Term {
		// A heartbeat without a sender advances the commit index and names no leader.
		e.stepRaft(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(e.state.Term), Commit: &committed.Index})
	}
}

// hasCommittedNewEntries reports whether a majority has committed changes on top of the recovered log. From
// then on, giving up an outdated log saves no commit, and could leave both histories without a majority.
func (e *engine) hasCommittedNewEntries() bool {
	entries, isComplete := e.log.listEntriesAfter(e.recoveredIndex)
	isCommittedChange := func(entry *raftpb.Entry) bool { return entry.GetIndex() <= e.state.Commit && len(entry.Data) > 0 }
	return !isComplete || slices.ContainsFunc(entries, isCommittedChange)
}
