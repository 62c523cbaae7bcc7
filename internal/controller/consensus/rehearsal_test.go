package consensus

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/testutil"
)

func TestSharedAddressDoesNotForceASupersession(t *testing.T) {
	c := startCluster(t, 1, Config{})
	c.retryRequest("replica 1 is added", func(ctx context.Context) error { return c.getReplica(0).AddMember(ctx, c.getMember(1)) })
	// A firewall keeps the former cluster from dialing the restored one, which has the address of one of its members.
	c.blockTransfers(func(t transfer) bool { return t.destinationIndex == 1 && !t.isResponse })
	require.NoError(t, Bootstrap(BootstrapConfig{
		Directory: c.getDirectory(1), Member: c.getMember(1), Epoch: 1000, FormerMembers: c.getReplica(0).GetMembers(),
	}))
	c.startReplica(1)
	c.waitForRole(1, RoleLeader)
	_, _ = c.getReplica(1).SupersedeFormerMembers(t.Context(), false)
	require.NoError(t, c.getReplica(0).CheckSupersession())
}

func TestVotersWithFailedStorageAreNoQuorumContact(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.failStorage(1)
	c.failStorage(2)
	testutil.WaitUntil(t, "replica 0 hears a majority and has no quorum contact", func() bool {
		c.getReplica(1).config.Transport.Broadcast(transport.KindStateSummary, nil)
		return !c.getReplica(0).hasQuorumContact() && c.getReplica(0).countReachableVoters() > 1
	})
}
