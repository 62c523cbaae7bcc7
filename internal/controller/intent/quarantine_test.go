package intent

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/apitypes"
)

// Each test in this file follows the counterexample of a wrong variant of test/models/quarantine.pml.

const releasedAddress = "203.0.113.0"

var allocateReleasedAddress = formatPublicIPCreation("globex", "www", "address: "+releasedAddress)

func (f *fixture) observe(observation Observation) {
	_, err := f.Apply(f.logCommand(&Command{Observation: &observation}))
	require.NoError(f.t, err)
}

// endQuarantine does what a replica does if every host has the latest version, except those in laggingHosts.
func (f *fixture) endQuarantine(laggingHosts map[uint64]uint64) {
	f.pruneSpans(laggingHosts)
	scope, _ := f.GetQuarantineScope()
	if !slices.ContainsFunc(f.ListRequirements(scope), func(r Requirement) bool {
		applied, isLagging := laggingHosts[r.HostID]
		return isLagging && applied < r.Version
	}) {
		f.observe(Observation{GatewayVersion: scope.Version})
	}
}

func (f *fixture) requireQuarantined() {
	f.t.Helper()
	require.Contains(f.t, f.expectRejection(CodeStateConflict, allocateReleasedAddress).Message, "is quarantined")
}

func TestAddressIsQuarantinedUntilTheGatewaysAcknowledge(t *testing.T) {
	for _, release := range []string{`type: public_ip_delete, tenant: acme, name: www`, `type: tenant_delete, tenant: acme`} {
		f := newPublicFixture(t)
		first := f.createPublicIP("acme", "www", "target: {port: p1}")
		f.expectRejection(CodeStateConflict, release, allocateReleasedAddress)
		f.commit(release)
		f.endQuarantine(map[uint64]uint64{1: first.Version, gatewayID: first.Version})
		f.requireQuarantined()
		f.expectRejection(CodeStateConflict, `type: address_pool_delete, name: public`)

		f.endQuarantine(map[uint64]uint64{1: first.Version}) // A dead hypervisor blocks nothing.
		require.NotEqual(t, first.ID, f.createPublicIP("globex", "www", "address: "+releasedAddress).ID)
	}
}

func TestFormerGatewayIsAwaitedUntilItIsDecommissioned(t *testing.T) {
	f := newPublicFixture(t)
	laggingHosts := map[uint64]uint64{gatewayID: f.createPublicIP("acme", "www", "").Version}
	for _, operation := range []string{
		`type: host_update, name: h4, gateway: false`, `type: public_ip_delete, tenant: acme, name: www`, `type: host_fence, name: h4`,
	} {
		f.commit(operation)
		f.endQuarantine(laggingHosts)
	}
	f.requireQuarantined()
	f.commit(`type: host_decommission, name: h4`)
	f.endQuarantine(laggingHosts)
	f.commit(allocateReleasedAddress)
}

func TestAddressesAreReusedInTheOrderOfTheirRelease(t *testing.T) {
	f := newPublicFixture(t)
	for _, name := range []string{"a0", "a1", "a2"} {
		f.createPublicIP("acme", name, "")
	}
	f.commit(`type: public_ip_delete, tenant: acme, name: a2`, `type: public_ip_delete, tenant: acme, name: a0`)
	f.endQuarantine(nil)
	f.commit(`type: public_ip_delete, tenant: acme, name: a1`)
	pools, _, err := f.ListAddressPools(f.actor, Page{})
	require.NoError(t, err)
	require.Equal(t, &apitypes.PoolUsage{QuarantinedCount: 1, FreeCount: 3}, pools[0].Usage)
	for _, expected := range []string{"203.0.113.3", "203.0.113.2", "203.0.113.0"} {
		require.Equal(t, expected, f.createPublicIP("globex", expected, "").Address)
	}
	require.Contains(t, f.expectRejection(CodeStateConflict, formatPublicIPCreation("globex", "last", "")).Message, "are quarantined")
}

func TestRestoreDisablesUnconfirmedAddressesAndAwaitsEveryHost(t *testing.T) {
	f := newPublicFixture(t)
	reassigned, kept := f.createPublicIP("acme", "reassigned", "target: {port: p1}"), f.createPublicIP("acme", "kept", "")
	backup := reloadState(t, f.State)
	lost := f.createPublicIP("globex", "lost", "")
	f.State = backup
	f.AdvanceForRestore(testTime.Add(time.Hour))
	requireRefusals := func() {
		f.expectRejection(CodeStateConflict, formatPublicIPCreation("acme", "new", ""))
		f.expectRejection(CodeStateConflict, `type: public_ip_enable, tenant: acme, name: reassigned`)
	}
	f.observe(Observation{GatewayVersion: f.Version(), ConfirmedAddresses: AppendAddress(nil, netip.MustParseAddr(reassigned.Address))})
	f.observe(Observation{ConfirmedAddresses: AppendAddress(nil, netip.MustParseAddr(kept.Address))}) // A gateway with a later table has answered.
	f.State = reloadState(t, f.State)
	requireRefusals()

	f.commit(`type: restore_release`)
	require.True(t, f.readPublicIP("acme", "reassigned").Disabled)
	require.False(t, f.readPublicIP("acme", "kept").Disabled)
	require.Equal(t, apitypes.OutsideAddressDisabled, f.readPort("p1").Outside.Status)
	require.Empty(t, f.listMappedHosts(reassigned.Address, 0))
	f.endQuarantine(map[uint64]uint64{3: lost.Version}) // It may have become a gateway after the backup.
	requireRefusals()

	f.endQuarantine(nil)
	f.commit(`type: public_ip_enable, tenant: acme, name: reassigned`)
	require.Equal(t, []uint64{1}, f.listMappedHosts(reassigned.Address, 0))
	require.Greater(t, f.createPublicIP("acme", "new", "address: "+lost.Address).ID, lost.ID)
}
