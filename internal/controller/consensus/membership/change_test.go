package membership

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"norvale.example/fabric/internal/testutil"
)

func TestChangesKeepInvariants(t *testing.T) {
	testutil.CheckProperty(t, func(t *rapid.T) {
		current, err := New(Member{Name: "0", PeerAddress: "host:0"}, 1)
		require.NoError(t, err)
		for index := range uint64(60) {
			number := rapid.IntRange(0, 3).Draw(t, "number")
			member, _ := current.FindByName(fmt.Sprint(number))
			member.Name, member.PeerAddress, member.JoinNonce = fmt.Sprint(number), fmt.Sprint("host:", number), fmt.Sprint(index)
			change := Change{Action: rapid.SampledFrom([]Action{Add, Join, Promote, Remove}).Draw(t, "action"), Member: member}
			change.ReplacedIndex = rapid.SampledFrom([]uint64{0, current.Index}).Draw(t, "replacedIndex")
			next, _ := current.Apply(change, index+2)
			repeated, _ := next.Apply(change, index+3)
			require.Equal(t, next, repeated)
			require.NotEmpty(t, next.ListVoters())
			require.NotContains(t, next.GetConfState().Voters, uint64(0))
			require.InDelta(t, len(current.ListVoters()), len(next.ListVoters()), 1)
			for _, member := range next.Members {
				require.False(t, member.ID != 0 && current.IsRetired(member.ID), "id %d was reused", member.ID)
			}
			current = next
		}
	})
}

func TestInvalidChangesAreRejected(t *testing.T) {
	current, err := New(Member{Name: "a", PeerAddress: "a:1"}, 1)
	require.NoError(t, err)
	current, err = current.Apply(Change{Action: Add, Member: Member{Name: "b", PeerAddress: "b:1"}}, 2)
	require.NoError(t, err)
	for expected, change := range map[string]Change{
		`replica "a" is the only voter`:  {Action: Remove, Member: Member{Name: "a"}},
		`unknown replica "c"`:            {Action: Join, Member: Member{Name: "c"}},
		"that name is registered at b:1": {Action: Join, Member: Member{Name: "b", PeerAddress: "c:1"}},
		"already has peer address a:1":   {Action: Add, Member: Member{Name: "c", PeerAddress: "a:1"}},
		"missing port":                   {Action: Add, Member: Member{Name: "c", PeerAddress: "c"}},
	} {
		actual, err := current.Apply(change, 3)
		require.ErrorContains(t, err, expected)
		require.Equal(t, current, actual)
	}
}

func TestRemovalsAndReplacementsRetireTheName(t *testing.T) {
	current, err := New(Member{Name: "a", PeerAddress: "a:1"}, 1)
	require.NoError(t, err)
	applyChange := func(m Membership, action Action, member Member) Membership {
		next, err := m.Apply(Change{Action: action, Member: member}, m.Index+1)
		require.NoError(t, err)
		return next
	}
	for _, action := range []Action{Add, Add, Join, Join, Promote} {
		current = applyChange(current, action, Member{Name: "b", PeerAddress: "b:1", JoinNonce: "first", ID: 2})
		require.False(t, current.MayHaveRetiredName("b"), action)
	}
	for action, address := range map[Action]string{Add: "b:2", Join: "b:1", Remove: "b:1"} {
		next := applyChange(current, action, Member{Name: "b", PeerAddress: address, JoinNonce: "second"})
		require.True(t, next.MayHaveRetiredName("b"), action)
		require.False(t, next.MayHaveRetiredName("a"), action)
	}
	for number := range 2 * maxRetiredNameCount {
		member := Member{Name: fmt.Sprint(number), PeerAddress: "c:1"}
		current = applyChange(applyChange(current, Add, member), Remove, member)
		require.True(t, current.MayHaveRetiredName(member.Name))
	}
	require.Len(t, current.RetiredNameHashes, maxRetiredNameCount)
}
