package consensus

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"

	"norvale.example/fabric/internal/controller/consensus/transport/transporttest"
	"norvale.example/fabric/internal/testutil"
)

func TestFollowerWhoseDiskHangsIsNoSuccessor(t *testing.T) {
	c := startCluster(t, 5, Config{})
	var leader *engine
	var hungName string
	c.updateEngine(raft.StateLeader, func(e *engine) {
		followers := slices.DeleteFunc(e.members.ListVoters(), func(voter Member) bool { return voter.ID == e.id })
		leader, hungName = e, followers[0].Name // The first of equal candidates is selected.
	})
	hungIndex := slices.IndexFunc(c.listRunning(), func(replica *testReplica) bool { return replica.GetStatus().Name == hungName })
	c.suspendWrites(hungIndex)
	ctx, cancel := context.WithTimeout(t.Context(), testutil.Timeout)
	defer cancel()
	require.NotEqual(t, c.getReplica(hungIndex).GetStatus().ID, leader.waitForSuccessor(ctx))
}

func TestPeerReportsAReplicaBehindACutLink(t *testing.T) {
	c := startCluster(t, 3, Config{})
	leader := c.waitForLeader()
	server, running := (leader+1)%3, (leader+2)%3
	c.blockTransfers(func(t transfer) bool { return t.sourceIndex != leader && t.destinationIndex != leader })
	hasContact := func() bool { return c.getReplica(server).HasPeerContact(t.Context(), transporttest.GetName(running)) }
	testutil.WaitUntil(t, "the leader reports the running replica", hasContact)
	c.killReplicas(running)
	testutil.WaitUntil(t, "the leader does not report the stopped replica", func() bool { return !hasContact() })
}
