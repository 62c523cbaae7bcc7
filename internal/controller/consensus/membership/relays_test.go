package membership

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRelaysHaveTheirOwnLimitAndAreNeverPromoted(t *testing.T) {
	m, err := New(Member{Name: "first", PeerAddress: "first:1"}, 1)
	require.NoError(t, err)
	add := func(name string, isRelay bool) (err error) {
		m, err = m.Apply(Change{Action: Add, Member: Member{Name: name, PeerAddress: name + ":1", Relay: isRelay}}, m.Index+1)
		return err
	}
	for index := range MaxRelayCount {
		require.NoError(t, add(fmt.Sprint("relay-", index), true))
	}
	require.ErrorIs(t, add("excess", true), ErrInvalid)
	require.NoError(t, add("second", false))

	relay := Member{Name: "relay-0", PeerAddress: "relay-0:1", Relay: true, JoinNonce: "nonce", ID: m.NextID}
	for _, action := range []Action{Join, Promote} {
		m, err = m.Apply(Change{Action: action, Member: relay}, m.Index+1)
		require.NoError(t, err)
	}
	require.Equal(t, []uint64{relay.ID}, m.GetConfState().Learners)
}
