package membership

import (
	"errors"
	"fmt"
	"net"
	"slices"
)

const (
	// MaxMemberCount leaves room to add replacements to a cluster of five. Relays do not count.
	MaxMemberCount = 7
	// MaxRelayCount bounds the leader's work for each commit.
	MaxRelayCount = 24
)

// The errors of a rejected change.
var (
	ErrUnknownMember = errors.New("unknown replica")
	ErrInvalid       = errors.New("invalid membership change")
)

// An Action is the type of a Change.
type Action string

// The actions, with the fields of Change.Member that they use.
const (
	// Add registers Name and Relay, or updates the addresses of the member that has it.
	Add Action = "add"
	// Join retires the id of the member with Name, PeerAddress and Relay, and assigns a new one, without a
	// vote, to JoinNonce.
	Join Action = "join"
	// Promote makes the member with Name and ID a voter, unless it is a relay.
	Promote Action = "promote"
	// Remove deletes the member with Name.
	Remove Action = "remove"
)

// A Change is the content of a membership log entry.
type Change struct {
	Action Action `json:"action"`
	Member Member `json:"member"`
	// ExpectedIndex, unless 0, is the Index of the only membership that the change may apply to. The leader checks
	// it before logging the change. Apply does not, so replicas of the previous release get the same result.
	ExpectedIndex uint64 `json:"expected_index,omitzero"`
	// ReplacedIndex, unless 0, is the Index of a membership that the change advances even if all members stay equal, as they do
	// when a replacement has its predecessor's addresses. Earlier releases ignore it, so it requires feature level 3.
	ReplacedIndex uint64 `json:"replaced_index,omitzero"`
}

// New returns the membership of a new cluster at log index, whose only voter is first.
func New(first Member, index uint64) (Membership, error) {
	first.ID, first.Voter = 1, true
	m := Membership{Members: []Member{first}, Index: index, NextID: 2}
	return m, m.validateMember(first)
}

// Apply returns the membership after change, which has log index. With an error it returns m.
func (m Membership) Apply(change Change, index uint64) (Membership, error) {
	next := m
	next.Members = slices.Clone(m.Members)
	isReplacement := change.ReplacedIndex != 0 && change.ReplacedIndex == m.Index
	if err := next.applyChange(change); err != nil || (slices.Equal(next.Members, m.Members) && !isReplacement) {
		return m, err
	}
	if len(next.ListVoters()) == 0 {
		return m, fmt.Errorf("%w: replica %q is the only voter", ErrInvalid, change.Member.Name)
	}
	next.Index = index
	previous, wasMember := m.FindByName(change.Member.Name)
	isSameReplica := change.Action == Promote || (change.Action == Join && previous.ID == 0)
	if wasMember && !isSameReplica && !m.MayHaveRetiredName(previous.Name) {
		next.RetiredNameHashes = append(slices.Clip(m.RetiredNameHashes), hashName(previous.Name))
	}
	return next, nil
}

func (m *Membership) applyChange(change Change) error {
	subject := change.Member
	index := slices.IndexFunc(m.Members, func(member Member) bool { return member.Name == subject.Name })
	if index < 0 && change.Action == Add {
		index, m.Members = len(m.Members), append(m.Members, Member{Name: subject.Name, Relay: subject.Relay})
	}
	if index < 0 {
		return fmt.Errorf("%w %q", ErrUnknownMember, subject.Name)
	}
	member := &m.Members[index]
	switch change.Action {
	case Add:
		if member.Relay != subject.Relay {
			return fmt.Errorf("%w: replica %q has relay=%t: remove it before it joins with relay=%t", ErrInvalid, member.Name, member.Relay, subject.Relay)
		}
		member.APIAddress, member.PeerAddress, member.SwitchAddress = subject.APIAddress, subject.PeerAddress, subject.SwitchAddress
		return m.validateMember(*member)
	case Join:
		if member.PeerAddress != subject.PeerAddress {
			return fmt.Errorf("%w %q at %s: that name is registered at %s",
				ErrUnknownMember, subject.Name, subject.PeerAddress, member.PeerAddress)
		}
		if member.Relay != subject.Relay {
			return fmt.Errorf("%w %q with relay=%t: that name is registered with relay=%t", ErrUnknownMember, subject.Name, subject.Relay, member.Relay)
		}
		if member.JoinNonce != subject.JoinNonce {
			member.ID, member.Voter, member.JoinNonce = m.NextID, false, subject.JoinNonce
			m.NextID++
		}
	case Promote:
		member.Voter = member.Voter || (member.ID != 0 && member.ID == subject.ID && !member.Relay)
	case Remove:
		m.Members = slices.Delete(m.Members, index, index+1)
	default:
		return fmt.Errorf("%w: unknown action %q", ErrInvalid, change.Action)
	}
	return nil
}

func (m *Membership) validateMember(member Member) error {
	if member.Name == "" {
		return fmt.Errorf("%w: name is empty", ErrInvalid)
	}
	if _, _, err := net.SplitHostPort(member.PeerAddress); err != nil {
		return fmt.Errorf("%w: peer address of replica %q: %w", ErrInvalid, member.Name, err)
	}
	if count := len(m.ListNonRelays()); count > MaxMemberCount {
		return fmt.Errorf("%w: %d replicas, expected at most %d", ErrInvalid, count, MaxMemberCount)
	}
	if count := len(m.ListRelays()); count > MaxRelayCount {
		return fmt.Errorf("%w: %d relays, expected at most %d", ErrInvalid, count, MaxRelayCount)
	}
	for _, other := range m.Members {
		if other.Name != member.Name && other.PeerAddress == member.PeerAddress {
			return fmt.Errorf("%w: replica %q already has peer address %s", ErrInvalid, other.Name, other.PeerAddress)
		}
	}
	return nil
}
