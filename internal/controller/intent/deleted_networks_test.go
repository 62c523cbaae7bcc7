package intent

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent/span"
)

const createSpareNetwork = `type: network_create, tenant: acme, network: {name: spare, cidr: 198.19.0.0/24}`

// addDeletedNetworks adds what count deleted networks of acme leave in the state while host h1 acknowledges nothing.
func (f *fixture) addDeletedNetworks(count int) { f.addDeletedNetworksOfTenant("acme", count) }

func (f *fixture) addDeletedNetworksOfTenant(name string, count int) {
	for range count {
		f.metadata.LastID++
		id := f.metadata.LastID
		f.spans.AddInterval(span.Interval{NetworkID: id, HostID: f.FindHost("h1").ID, JoinedAt: f.Version() - 1, LeftAt: f.Version()})
		f.setNetworkVersion(networkVersion{f.tenantsByName.Find(name).ID, id, f.Version()})
	}
}

func TestUnacknowledgedNetworkDeletionsAreBounded(t *testing.T) {
	f := newFixture(t).createTenantActor("acme")
	f.commit(listSpokeCreations(3)...)
	f.addDeletedNetworks(deletedNetworkAllowance + 100 - 1)
	f.commit(`type: network_delete, tenant: acme, name: spoke0`)
	_, err := f.DryRun(f.newCommand("", createSpareNetwork))
	require.NoError(t, err, "at the limit")
	deletion := f.commit(`type: network_delete, tenant: acme, name: spoke1`)
	f.expectRejection(CodeQuotaExceeded, createSpareNetwork)
	f.commit(`type: network_delete, tenant: acme, name: spoke2`, denyAll)
	require.Contains(t, f.readRequirements(deletion.Version), Requirement{HostID: f.FindHost("h1").ID, Version: deletion.Version})

	f.State, err = DecodeSnapshot(bytes.NewReader(encodeSnapshot(t, f.Snapshot())))
	require.NoError(t, err)
	command := f.newCommand("", createSpareNetwork)
	if reservation := f.GetMissingReservation(command); reservation != nil {
		f.reserveIDs(reservation)
	}
	f.ForkForTransaction(command).Prepare(command)
	requireCode(t, CodeQuotaExceeded, command.GetPreparedRejection())

	_, err = f.Apply(&Command{Prune: &Prune{FloorVersion: f.Version()}})
	require.NoError(t, err)
	_, err = f.Apply(command)
	require.NoError(t, err, "the acknowledgments outdate the prepared rejection")
}

func TestUnacknowledgedNetworkDeletionsOfAnAdministratorAreBounded(t *testing.T) {
	f := newFixtureAtLevel(t, Level3).createActor("portal", "role: administrator")
	f.addDeletedNetworks(2 * deletedNetworkAllowance)
	_, err := f.DryRun(f.newCommand("", createSpareNetwork))
	require.NoError(t, err, "the result of release 0.3.0")
	f.commit(`type: feature_level_set, feature_level: 4`)
	f.expectRejection(CodeQuotaExceeded, createSpareNetwork)
}

func TestUnacknowledgedNetworkDeletionsOfAllTenantsAreBounded(t *testing.T) {
	const createTenant, createNetwork = `type: tenant_create, tenant: new`, `type: network_create, tenant: globex, network: {name: n, cidr: 10.7.0.0/24}`
	f := newFixture(t)
	isAccepted := func(operation string) bool {
		_, err := f.DryRun(f.newCommand("", operation))
		return err == nil
	}
	f.addDeletedNetworks(maxDeletedNetworkCount + 1)
	f.addDeletedNetworksOfTenant("globex", defaultMaxNetworkCount)
	require.True(t, isAccepted(createTenant) && isAccepted(createNetwork), "one tenant's deletions block no other")
	f.addDeletedNetworksOfTenant("globex", 1)
	f.expectRejection(CodeQuotaExceeded, createNetwork)

	f.commit(`type: tenant_delete, tenant: acme`)
	f.expectRejection(CodeQuotaExceeded, createTenant)
	require.Equal(t, f.lastChanges.ownerlessCount, reloadState(t, f.State).lastChanges.ownerlessCount)
	_, err := f.Apply(&Command{Prune: &Prune{FloorVersion: f.Version()}})
	require.NoError(t, err)
	require.Zero(t, f.lastChanges.ownerlessCount)
	f.commit(createTenant, createNetwork)
}
