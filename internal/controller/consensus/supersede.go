package consensus

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"norvale.example/fabric/internal/controller/consensus/raftstore"
	"norvale.example/fabric/internal/controller/consensus/transport"
)

// SupersedeFormerMembers permanently stops the replicas of the cluster whose backup this cluster was
// restored from. It returns those that did not confirm it and whose address is not in use here.
func (n *Node) SupersedeFormerMembers(ctx context.Context) (unreachable []Member) {
	current := n.GetMembership()
	former := slices.DeleteFunc(slices.Clone(current.FormerMembers), func(former Member) bool {
		hasSameAddress := func(member Member) bool { return member.ID != 0 && member.PeerAddress == former.PeerAddress }
		return slices.ContainsFunc(current.Members, hasSameAddress)
	})
	e := n.engine.Load()
	if e == nil {
		return former
	}
	ctx, cancel := context.WithTimeout(ctx, evidenceTimeout)
	defer cancel()
	return listUnreachable(ctx, former, func(ctx context.Context, member Member) error {
		call := transport.Request{Address: member.PeerAddress, Kind: transport.KindSupersession}
		return n.callReplica(ctx, call, Position{Epoch: e.epoch}, &struct{}{})
	})
}

// serveSupersession answers when this replica has given up its state, also if its disk had failed.
func (n *Node) serveSupersession(ctx context.Context, _ string, request []byte) ([]byte, error) {
	var position Position
	if err := json.Unmarshal(request, &position); err != nil {
		return nil, err
	}
	n.witnesses.addPosition(position)
	for n.GetStatus().Role != RoleJoining {
		if err := sleep(ctx, pollInterval); err != nil {
			return nil, err
		}
	}
	return []byte("{}"), nil
}

func newSupersededError(epoch uint64) error {
	reason := fmt.Sprintf("superseded by a cluster that was restored from a backup at version %d", epoch)
	return &raftstore.SuspectError{Reason: reason, MinimumEpoch: epoch}
}
