// Package membership is the replicated list of controller replicas. It does no I/O.
//
// Invariants:
//   - A Raft id is assigned once, to one data directory, and never reused.
//   - A change adds or removes at most one voter, and at least one voter remains.
//   - A member is a relay from its addition to its removal, or never. A relay is never a voter.
//   - Applying a change twice in a row has the effect of applying it once.
package membership

import (
	"hash/crc32"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// A Member is one replica. Its name and addresses outlive its data directory.
type Member struct {
	Name          string `json:"name"`
	APIAddress    string `json:"api_address"`
	PeerAddress   string `json:"peer_address"`
	SwitchAddress string `json:"switch_address"`
	// ID is the Raft id of the current data directory, or 0 until the replica first joins.
	ID    uint64 `json:"id,omitzero"`
	Voter bool   `json:"voter,omitzero"`
	// Relay marks a member that serves switches and never votes. It requires feature level 4.
	Relay bool `json:"relay,omitzero"`
	// JoinNonce identifies the request that obtained ID, so that its retry obtains no other.
	JoinNonce string `json:"join_nonce,omitzero"`
}

// A Membership is an immutable list of members.
type Membership struct {
	Members []Member `json:"members"`
	// Index is the log index of the last change.
	Index  uint64 `json:"index"`
	NextID uint64 `json:"next_id"`
	// FormerMembers are the replicas of the cluster whose backup this cluster was restored from.
	FormerMembers []Member `json:"former_members,omitzero"`
	// RetiredNameHashes identifies the names of up to maxRetiredNameCount replicas that were removed or replaced. No result
	// of Apply depends on it, because an earlier release drops it. That release also accepts names of any size, hence the hashes.
	RetiredNameHashes []uint32 `json:"retired_name_hashes,omitzero"`
}

// maxRetiredNameCount bounds the size of a snapshot's header. From this count on, every name counts as retired.
const maxRetiredNameCount = 64

func hashName(name string) uint32 { return crc32.ChecksumIEEE([]byte(name)) }

// MayHaveRetiredName reports whether a replica with name may have been removed or replaced.
func (m Membership) MayHaveRetiredName(name string) bool {
	return len(m.RetiredNameHashes) >= maxRetiredNameCount || slices.Contains(m.RetiredNameHashes, hashName(name)) ||
		slices.ContainsFunc(m.FormerMembers, func(member Member) bool { return member.Name == name })
}

// FindByName returns the member that has name.
func (m Membership) FindByName(name string) (Member, bool) {
	return m.findMember(func(member Member) bool { return member.Name == name })
}

// FindByID returns the member that has the Raft id.
func (m Membership) FindByID(id uint64) (Member, bool) {
	return m.findMember(func(member Member) bool { return id != 0 && member.ID == id })
}

func (m Membership) findMember(matches func(Member) bool) (Member, bool) {
	if index := slices.IndexFunc(m.Members, matches); index >= 0 {
		return m.Members[index], true
	}
	return Member{}, false
}

// IsRetired reports whether id was assigned and no longer belongs to a member.
func (m Membership) IsRetired(id uint64) bool {
	_, found := m.FindByID(id)
	return id < m.NextID && !found
}

// ListVoters returns the members that count toward a majority.
func (m Membership) ListVoters() []Member {
	return slices.DeleteFunc(slices.Clone(m.Members), func(member Member) bool { return !member.Voter })
}

// ListRelays returns the members that never vote.
func (m Membership) ListRelays() []Member {
	return slices.DeleteFunc(slices.Clone(m.Members), func(member Member) bool { return !member.Relay })
}

// ListNonRelays returns the voters, and the members that will vote once they have caught up.
func (m Membership) ListNonRelays() []Member {
	return slices.DeleteFunc(slices.Clone(m.Members), func(member Member) bool { return member.Relay })
}

// GetConfState returns the Raft configuration.
func (m Membership) GetConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for _, member := range m.Members {
		if member.Voter {
			state.Voters = append(state.Voters, member.ID)
		} else if member.ID != 0 {
			state.Learners = append(state.Learners, member.ID)
		}
	}
	return state
}

// ListConfChanges returns the steps from m's Raft configuration to that of next.
func (m Membership) ListConfChanges(next Membership) []*raftpb.ConfChange {
	var changes []*raftpb.ConfChange
	addChange := func(changeType raftpb.ConfChangeType, id uint64) {
		changes = append(changes, &raftpb.ConfChange{Type: &changeType, NodeId: &id})
	}
	for _, member := range m.Members {
		if member.ID != 0 && next.IsRetired(member.ID) {
			addChange(raftpb.ConfChangeRemoveNode, member.ID)
		}
	}
	for _, member := range next.Members {
		previous, found := m.FindByID(member.ID)
		if member.Voter && !previous.Voter {
			addChange(raftpb.ConfChangeAddNode, member.ID)
		} else if member.ID != 0 && !found {
			addChange(raftpb.ConfChangeAddLearnerNode, member.ID)
		}
	}
	return changes
}
