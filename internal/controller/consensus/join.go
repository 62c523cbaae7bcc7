package consensus

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"norvale.example/fabric/internal/controller/consensus/membership"
	"norvale.example/fabric/internal/controller/consensus/raftstore"
	"norvale.example/fabric/internal/controller/consensus/transport"
)

const (
	joinRetryInterval = 200 * time.Millisecond
	// joinTimeout, plus the time for log writes, limits the commits of one call. The caller then tries another replica or a repair.
	joinTimeout = 15 * time.Second
)

type joinRequest struct {
	PeerAddress  string `json:"peer_address"`
	Nonce        string `json:"nonce"`
	MinimumEpoch uint64 `json:"minimum_epoch"`
	IsRelay      bool   `json:"is_relay,omitzero"`
}

type joinResponse struct {
	// Rejection is set if the cluster has no member with the caller's name and address.
	Rejection string `json:"rejection,omitzero"`
}

// joinCluster obtains a new Raft id and a snapshot, because of cause. The other replicas commit the
// retirement of the old id without this one, so their majority holds every entry that it lost.
// A corrupt state is repaired instead if possible. hasJoined is false if it was.
func (n *Node) joinCluster(ctx context.Context, cause error) (hasJoined bool, _ error) {
	transport := n.config.Transport
	request := joinRequest{PeerAddress: transport.Address(), Nonce: rand.Text(), IsRelay: n.config.IsRelay}
	if suspicion, isSuspect := errors.AsType[*raftstore.SuspectError](cause); isSuspect {
		request.MinimumEpoch = suspicion.MinimumEpoch
	}
	logLimiter := rate.Sometimes{Interval: 10 * time.Second}
	repairs := n.newRepairSchedule(cause)
	isRejected := false
	for {
		err := n.prepareDirectory()
		if err != nil {
			return false, err
		}
		if request.MinimumEpoch, err = n.synchronizeMinimumEpoch(request.MinimumEpoch); err != nil {
			logLimiter.Do(func() { n.config.Logger.Error("cannot store the minimum epoch", "error", err) })
		}
		role, reason := RoleJoining, cause
		addresses := n.listPeerAddresses()
		if isRejected {
			addresses = nil
		}
		addresses, isRepaired := repairs.attemptRepair(ctx, addresses)
		if isRepaired {
			return false, nil
		}
		if repairs.storageErr != nil {
			role, reason = RoleStorageFailed, repairs.storageErr
		}
		for _, address := range addresses {
			err := n.joinThrough(ctx, address, request)
			_, isFatal := errors.AsType[fatalError](err)
			if isRejected = isFatal && n.CheckSupersession() != nil; isRejected {
				// The state may be the only copy of the changes that the restore has discarded.
				n.config.Logger.Warn("the replica keeps running only for a stale backup", "reason", err)
				transport.SetPeers(nil) // Another replica may join under this name.
				break
			}
			if err == nil || isFatal {
				return err == nil, err
			}
			logLimiter.Do(func() { n.config.Logger.Warn("cannot join the cluster yet", "error", err) })
			if errors.Is(err, raftstore.ErrStorage) {
				role, reason = RoleStorageFailed, err
				break
			}
		}
		n.setIdleStatus(role, reason)
		if err := sleep(ctx, joinRetryInterval); err != nil {
			return false, err
		}
	}
}

// listPeerAddresses returns the seeds and the addresses of the known peers, without those of this replica and of known relays.
func (n *Node) listPeerAddresses() []string {
	addresses := slices.AppendSeq(slices.Clone(n.config.Seeds), maps.Values(n.config.Transport.ListKnownPeers()))
	slices.Sort(addresses)
	excluded := []string{n.config.Transport.Address()}
	for _, relay := range n.GetMembership().ListRelays() {
		excluded = append(excluded, relay.PeerAddress)
	}
	return slices.DeleteFunc(slices.Compact(addresses), func(address string) bool { return slices.Contains(excluded, address) })
}

func (n *Node) joinThrough(ctx context.Context, address string, request joinRequest) error {
	var response joinResponse
	if err := n.callReplica(ctx, transport.Request{Address: address, Kind: transport.KindJoin}, request, &response); err != nil {
		return err
	}
	if response.Rejection != "" {
		return fatalError{fmt.Errorf("%w: %s", ErrRemoved, response.Rejection)}
	}
	snapshot, err := n.fetchSnapshot(ctx, ctx, address)
	if err != nil {
		return err
	}
	member, _ := snapshot.Membership.FindByName(n.config.Transport.Name())
	if member.JoinNonce != request.Nonce {
		snapshot.Discard()
		return fmt.Errorf("the snapshot from %s does not list this join request", address)
	}
	if err := raftstore.Create(n.directory, member.ID, snapshot); err != nil {
		return err
	}
	n.metrics.joinCount.Inc()
	n.config.Logger.Info("joined the cluster", "raft_id", member.ID, "index", snapshot.Index)
	return nil
}

func (n *Node) serveJoin(ctx context.Context, from string, request joinRequest) (joinResponse, error) {
	e, err := n.getEngine()
	if err != nil {
		return joinResponse{}, err
	}
	if e.epoch < request.MinimumEpoch {
		e.stopSuperseded(request.MinimumEpoch)
		return joinResponse{}, newSupersededError(request.MinimumEpoch)
	}
	if n.config.IsRelay {
		return joinResponse{}, fmt.Errorf("%w: replica %q is a relay, and admits no replica", ErrRefused, n.config.Transport.Name())
	}
	if listed, found := n.GetMembership().FindByName(from); found && listed.ID != 0 &&
		listed.JoinNonce == request.Nonce && listed.PeerAddress == request.PeerAddress {
		return joinResponse{}, nil // The join of an earlier call has committed, possibly after that call's timeout.
	}
	ctx, cancel := n.WithCommitTimeout(ctx, joinTimeout, 3) // Raft can also log a repetition of the first change.
	defer cancel()
	member := Member{Name: from, PeerAddress: request.PeerAddress, JoinNonce: request.Nonce, Relay: request.IsRelay}
	// A promotion without an id changes nothing. Its commit shows that a majority works without the caller. Otherwise the
	// join would stay in the log, and the caller would commit its own retirement after a repair.
	if err = e.changeMembership(ctx, membership.Change{Action: membership.Promote, Member: member}); err == nil {
		err = e.changeMembership(ctx, membership.Change{Action: membership.Join, Member: member})
	}
	if errors.Is(err, ErrUnknownMember) {
		return joinResponse{Rejection: err.Error()}, nil
	}
	return joinResponse{}, err
}
