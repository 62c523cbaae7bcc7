package consensus

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/consensus/raftstore"
	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/testutil"
)

func TestSharedAddressDoesNotForceASupersession(t *testing.T) {
	testutil.Simulate(t, testSharedAddressDoesNotForceASupersession)
}

func testSharedAddressDoesNotForceASupersession(t *testing.T) {
	c := startCluster(t, 1, Config{})
	c.retryRequest("replica 1 is added", func(ctx context.Context) error { return c.getReplica(0).AddMember(ctx, c.getMember(1), 0) })
	// A firewall keeps the former cluster from dialing the restored one, which has the address of one of its members.
	c.blockTransfers(func(t transfer) bool { return t.destinationIndex == 1 && !t.isResponse })
	require.NoError(t, Bootstrap(BootstrapConfig{
		Directory: c.getDirectory(1), Member: c.getMember(1), Epoch: 1000, FormerMembers: c.getReplica(0).GetMembers(),
	}))
	c.startReplica(1)
	c.waitForRole(1, RoleLeader)
	_, _ = c.getReplica(1).SupersedeFormerMembers(t.Context(), SupersessionOptions{HasSwitchContact: func() bool { return true }})
	require.NoError(t, c.getReplica(0).CheckSupersession())
}

func TestVotersWithFailedStorageAreNoQuorumContact(t *testing.T) {
	testutil.Simulate(t, testVotersWithFailedStorageAreNoQuorumContact)
}

func testVotersWithFailedStorageAreNoQuorumContact(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.failStorage(1)
	c.failStorage(2)
	testutil.WaitUntil(t, "replica 0 hears a majority and has no quorum contact", func() bool {
		c.getReplica(1).config.Transport.Broadcast(transport.KindStateSummary, nil)
		return !c.getReplica(0).hasQuorumContact() && c.getReplica(0).countReachableVoters() > 1
	})
}

const restoredEpoch = 1000

// restoreReplica replaces the stopped replica at index by a cluster that is restored from the membership of replica 0.
func (c *testCluster) restoreReplica(index int) {
	require.NoError(c.t, os.RemoveAll(c.getDirectory(index)))
	require.NoError(c.t, Bootstrap(BootstrapConfig{
		Directory: c.getDirectory(index), Member: c.getMember(index), Epoch: restoredEpoch, FormerMembers: c.getReplica(0).GetMembers(),
	}))
	c.startReplica(index)
	c.waitForRole(index, RoleLeader)
}

func TestReplicaWithoutQuorumIsSupersededOnlyAfterSwitchContact(t *testing.T) {
	testutil.Simulate(t, testReplicaWithoutQuorumIsSupersededOnlyAfterSwitchContact)
}

func testReplicaWithoutQuorumIsSupersededOnlyAfterSwitchContact(t *testing.T) {
	c := startCluster(t, 2, Config{})
	c.killReplicas(1)
	c.blockTransfers(func(t transfer) bool { return t.destinationIndex == 1 && !t.isResponse })
	c.restoreReplica(1)
	hasSwitchContact := false
	options := SupersessionOptions{HasSwitchContact: func() bool { return hasSwitchContact }}
	testutil.WaitUntil(t, "replica 0 is skipped", func() bool {
		result, _ := c.getReplica(1).SupersedeFormerMembers(t.Context(), options)
		require.NoError(t, c.getReplica(0).CheckSupersession())
		return len(result.Skipped) == 1 && len(result.Unconfirmed) == 1
	})
	revoked := SupersessionOptions{IsForced: true, Preconditions: []func() error{func() error { return os.ErrPermission }}}
	_, err := c.getReplica(1).SupersedeFormerMembers(t.Context(), revoked)
	require.ErrorIs(t, err, os.ErrPermission)
	require.NoError(t, c.getReplica(0).CheckSupersession())
	hasSwitchContact = true
	testutil.WaitUntil(t, "replica 0 confirms", func() bool {
		result, err := c.getReplica(1).SupersedeFormerMembers(t.Context(), options)
		return err == nil && len(result.Unconfirmed) == 0
	})
	require.Error(t, c.getReplica(0).CheckSupersession())
}

func TestReplicaWithFailedStorageStoresTheEpochOfARestoredPeer(t *testing.T) {
	testutil.Simulate(t, testReplicaWithFailedStorageStoresTheEpochOfARestoredPeer)
}

func testReplicaWithFailedStorageStoresTheEpochOfARestoredPeer(t *testing.T) {
	c := startCluster(t, 2, Config{})
	c.failStorage(0)
	c.killReplicas(1)
	c.restoreReplica(1)
	testutil.WaitUntil(t, "replica 0 has stored the epoch", func() bool {
		epoch, _ := raftstore.LoadMinimumEpoch(c.getReplica(0).directory)
		return epoch == restoredEpoch
	})
	require.Error(t, c.getReplica(0).CheckSupersession())
}

func TestRestoredReplicaWithFailedStorageSupersedesItsCaller(t *testing.T) {
	testutil.Simulate(t, testRestoredReplicaWithFailedStorageSupersedesItsCaller)
}

func testRestoredReplicaWithFailedStorageSupersedesItsCaller(t *testing.T) {
	c := startCluster(t, 2, Config{})
	c.killReplicas(1)
	c.blockTransfers(func(t transfer) bool { return t.destinationIndex == 1 })
	c.restoreReplica(1)
	c.failStorage(1)
	c.unblockTransfers()
	testutil.WaitUntil(t, "replica 0 is superseded", func() bool { return c.getReplica(0).CheckSupersession() != nil })
}
