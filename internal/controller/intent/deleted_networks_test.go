package intent

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent/span"
	"norvale.example/fabric/internal/testutil"
)

const createSpareNetwork = `type: network_create, tenant: acme, network: {name: spare, cidr: 198.19.0.0/24}`

// addDeletedNetworks adds what count deleted networks of acme leave in the state while host h1 acknowledges nothing.
func (f *fixture) addDeletedNetworks(count int) {
	for range count {
		f.metadata.LastID++
		id := f.metadata.LastID
		f.spans.AddInterval(span.Interval{NetworkID: id, HostID: f.FindHost("h1").ID, JoinedAt: f.Version() - 1, LeftAt: f.Version()})
		f.setNetworkVersion(networkVersion{f.tenantsByName.Find("acme").ID, id, f.Version()})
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

func TestUnacknowledgedNetworkDeletionsAreBoundedForEveryActorAndLevel(t *testing.T) {
	for _, f := range []*fixture{
		newFixture(t).createActor("portal", "role: administrator"), newFixtureAtLevel(t, Level2).createTenantActor("acme"),
	} {
		f.addDeletedNetworks(2 * deletedNetworkAllowance)
		_, err := f.Apply(f.newCommand("", createSpareNetwork))
		testutil.ExpectKnownBug(t, "deleted-networks-exhaust-replica-memory", err != nil)
	}
}
