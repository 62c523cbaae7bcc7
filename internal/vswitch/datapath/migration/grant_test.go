package migration

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/wire/pki"
)

// requestGrant stands in for a controller that is at the version of the host's table.
func (h *testHost) requestGrant(t *testing.T, portID uint64) {
	if !h.isCutOff.Load() {
		grant := h.signGrant(t, portID, h.Replicator.table.Version())
		go h.HandleGrant(portID, grant)
	}
}

func (h *testHost) signGrant(t *testing.T, portID, version uint64) pki.Grant {
	grant, err := h.authority.SignGrant(portID, h.binding.TunnelAddress, version)
	assert.NoError(t, err)
	return grant
}

// advanceTable applies changes to another port until the table has version.
func (h *testHost) advanceTable(version uint64) {
	for h.table.Version() < version {
		h.bindPort(clientPortID+1, nil)
	}
}

func (h *testHost) removePort() {
	h.applyTable(datapathtest.DeleteEntry(h.table, 1, newPort(clientPortID, nil).Encode()))
}

// runWithGrants runs test once for each state in which the first host's table cannot name the port's next host.
// The first host knows the port up to lastVersion.
func runWithGrants(t *testing.T, test func(t *testing.T, first, second, third *testHost, lastVersion uint64)) {
	const lastVersion = 10
	for name, prepareHost := range map[string]func(*testHost){
		"cut off": func(host *testHost) { host.isCutOff.Store(true) },
		"unbound": func(host *testHost) { host.bindPort(clientPortID, host) },
		"absent":  (*testHost).removePort,
		"absent after a restart": func(host *testHost) {
			host.config.StoredTable = host.table
			host.removePort()
			host.advanceTable(2 * lastVersion)
			host.restartSwitch()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithHosts(t, func(t *testing.T, first, second, third *testHost) {
				if name == "unbound" {
					first.advanceTable(lastVersion - 1)
				} else {
					first.advanceTable(lastVersion)
				}
				prepareHost(first)
				defer first.Close()
				test(t, first, second, third, lastVersion)
			})
		})
	}
}

func TestHostWithoutCurrentGrantGetsNoAnswer(t *testing.T) {
	runWithGrants(t, func(t *testing.T, first, requester, third *testHost, lastVersion uint64) {
		outdated := requester.signGrant(t, clientPortID, lastVersion)
		relabeled := slices.Clone(outdated)
		relabeled[0]++
		foreign, err := newAuthority(t).SignGrant(clientPortID, requester.binding.TunnelAddress, lastVersion+1)
		require.NoError(t, err)
		for name, grant := range map[string]pki.Grant{
			"none": nil, "outdated": outdated, "changed version": relabeled, "another authority": foreign, "truncated": {1},
			"another host": third.signGrant(t, clientPortID, lastVersion+1), "another port": requester.signGrant(t, serverPortID, lastVersion+1),
		} {
			sent := newRequestMessage(grant)
			first.receiveMessage(requester, clientPortID, sent.encode())
			time.Sleep(time.Second)
			require.Zero(t, requester.receivedCount.Load(), name)
			require.Empty(t, first.sessions, name)
		}
	})
}

func TestNextHostGetsEntriesWithItsGrant(t *testing.T) {
	runWithGrants(t, func(t *testing.T, first, next, _ *testHost, lastVersion uint64) {
		next.advanceTable(lastVersion)
		next.bindPort(clientPortID, first, next)
		require.Equal(t, entryCount, next.connections.Len())
	})
}

func TestPullRequestsGrantUntilItHasCurrentOne(t *testing.T) {
	runWithGrants(t, func(t *testing.T, first, next, _ *testHost, lastVersion uint64) {
		next.isCutOff.Store(true)
		next.bindPort(clientPortID, first, next)
		time.Sleep(time.Minute)
		next.isCutOff.Store(false)
		time.Sleep(time.Minute)
		require.Zero(t, next.connections.Len())
		next.advanceTable(lastVersion + 1)
		time.Sleep(grantRenewalInterval + time.Second)
		require.Equal(t, entryCount, next.connections.Len())
	})
}

func TestGrantOfPortWithoutRecordGetsEmptyTransfer(t *testing.T) {
	runWithHosts(t, func(t *testing.T, peerHost, requester, _ *testHost) {
		requester.bindPort(serverPortID, peerHost, requester)
		require.Zero(t, requester.connections.Len())
		requireSessionsClosed(t, peerHost, requester)
	})
}

func TestGrantOfDecommissionedHostIsRefused(t *testing.T) {
	require.Zero(t, countEntriesOfDecommissionedHost(t, false))
}

func TestKnownBugGrantOutlivesItsBinding(t *testing.T) {
	testutil.ExpectKnownBug(t, "decommissioned-host-pulls-entries", countEntriesOfDecommissionedHost(t, true) == 0)
}

func countEntriesOfDecommissionedHost(t *testing.T, isHolderCutOff bool) (pulledCount int) {
	runWithHosts(t, func(t *testing.T, first, requester, _ *testHost) {
		first.removePort()
		grant := requester.signGrant(t, clientPortID, first.table.Version())
		// The requester is decommissioned in one of these versions, which a table without the port does not show.
		first.advanceTable(100)
		first.isCutOff.Store(isHolderCutOff)
		requester.isDecommissioned.Store(true)
		requester.isCutOff.Store(true)
		time.Sleep(pullTimeout - time.Minute)
		requester.bindPort(clientPortID, first, requester)
		require.Zero(t, requester.connections.Len())
		requester.HandleGrant(clientPortID, grant)
		time.Sleep(time.Second)
		pulledCount = requester.connections.Len()
	})
	return pulledCount
}
