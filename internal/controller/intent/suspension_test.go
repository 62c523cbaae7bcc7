package intent

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/wire/flowtable"
)

// newSuspensionFixture gives acme's port p1 the public address 203.0.113.1.
func newSuspensionFixture(t *testing.T) (administrator, acme *fixture) {
	f := newFixture(t)
	f.commit(`type: address_pool_create, name: pool, cidr: 203.0.113.0/28`,
		`type: public_ip_create, tenant: acme, public_ip: {name: own, address: 203.0.113.1, target: {port: p1}}`,
		`type: port_create, tenant: acme, port: {name: p2, network: db, host: h2}`)
	return f, f.createTenantActor("acme")
}

func (f *fixture) countMappedTargets() int {
	mapping, _ := f.BuildMapping(netip.MustParseAddr("203.0.113.1"), 0)
	return len(mapping.Targets)
}

func TestTenantCannotEvadeSuspension(t *testing.T) {
	for suspension, resumption := range map[string]string{
		`type: port_suspend, tenant: acme, name: p1`: `type: port_resume, tenant: acme, name: p1`,
		`type: tenant_suspend, tenant: acme`:         `type: tenant_resume, tenant: acme`,
	} {
		f, acme := newSuspensionFixture(t)
		change := f.commit(suspension).Change
		require.Zero(t, f.countMappedTargets())
		require.Equal(t, uint64(flowtable.GatewayTableID), change.Networks[len(change.Networks)-1].NetworkID)
		require.Contains(t, change.Networks[0].listEntryIDs(flowtable.KindPort), f.readPort("p1").ID)
		for _, operation := range []string{
			resumption,
			`type: port_delete, tenant: acme, name: p1`,
			`type: port_update, tenant: acme, name: p1, ip: 10.0.0.77`,
			`type: port_update, tenant: acme, name: p1, additional_ips: [10.0.0.77]`,
			`type: port_update, tenant: acme, name: p1, mac: "02:00:00:00:00:77"`,
			`type: public_ip_detach, tenant: acme, name: own`,
			`type: public_ip_delete, tenant: acme, name: own`,
			`type: public_ip_attach, tenant: acme, name: own, target: {network: db}`,
		} {
			acme.expectRejection(CodeForbidden, operation)
		}
		acme.commit(`type: port_update, tenant: acme, name: p1, disabled: false, ip: 10.0.0.2, labels: {a: b}`,
			`type: port_regroup, tenant: acme, name: p1, groups: []`)
		f.commit(`type: migration_begin, tenant: acme, name: p1, host: h3`, `type: migration_complete, tenant: acme, name: p1`)
		require.True(t, reloadState(t, f.State).IsPortBlocked(f.findPortRecord("p1")))

		f.commit(resumption)
		require.False(t, f.IsPortBlocked(f.findPortRecord("p1")))
		require.Equal(t, 1, f.countMappedTargets())
		f.commit(suspension, `type: port_delete, tenant: acme, name: p1`)
	}
}

func TestSuspensionsOfPortAndTenantAreIndependent(t *testing.T) {
	f, acme := newSuspensionFixture(t)
	f.commit(`type: port_suspend, tenant: acme, name: p1`, `type: tenant_suspend, tenant: acme`)
	acme.commit(`type: port_create, tenant: acme, port: {name: p3, network: web}`)
	require.True(t, f.IsPortBlocked(f.findPortRecord("p3")))
	require.True(t, acme.readPort("p3").TenantSuspended)

	f.commit(`type: tenant_resume, tenant: acme`)
	require.True(t, acme.readPort("p1").Suspended)
	require.True(t, f.IsPortBlocked(f.findPortRecord("p1")))
	require.False(t, f.IsPortBlocked(f.findPortRecord("p3")))
}

func TestRepeatedTenantSuspensionAwaitsTheSameHosts(t *testing.T) {
	f, _ := newSuspensionFixture(t)
	f.commit(`type: port_delete, tenant: acme, name: p2`)
	for range 2 {
		var hostIDs []uint64
		for _, requirement := range f.readRequirements(f.commit(`type: tenant_suspend, tenant: acme`).Version) {
			hostIDs = append(hostIDs, requirement.HostID)
		}
		require.Equal(t, []uint64{1, 2}, hostIDs, "host 2 may still forward for the deleted port")
	}
}
