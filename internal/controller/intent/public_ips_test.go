package intent

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/wire/flowtable"
)

const gatewayID = 4

// newPublicFixture adds the gateway h4, and the pool 203.0.113.0/30.
func newPublicFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.commit(`type: host_update, name: h4, gateway: true`, `type: address_pool_create, name: public, cidr: 203.0.113.0/30`)
	return f
}

func formatPublicIPCreation(tenant, name, fields string) string {
	return fmt.Sprintf(`type: public_ip_create, tenant: %s, public_ip: {name: %s, %s}`, tenant, name, fields)
}

func (f *fixture) createPublicIP(tenant, name, fields string) apitypes.PublicIP {
	f.t.Helper()
	f.commit(formatPublicIPCreation(tenant, name, fields))
	return f.readPublicIP(tenant, name)
}

func (f *fixture) readPublicIP(tenant, name string) apitypes.PublicIP {
	f.t.Helper()
	value, err := getView[apitypes.PublicIP]().Get(f.State, f.actor, tenant, name)
	require.NoError(f.t, err)
	return value.(apitypes.PublicIP)
}

// listMappedHosts returns the hosts to which a gateway sends the packets for an address, or for its block at firstPort.
func (f *fixture) listMappedHosts(address string, firstPort int) (hostIDs []uint64) {
	mapping, _ := f.BuildMapping(netip.MustParseAddr(address), uint16(firstPort))
	for _, target := range mapping.Targets {
		for _, binding := range target.Bindings[:target.BindingCount] {
			hostIDs = append(hostIDs, binding.HostID)
		}
	}
	return hostIDs
}

func listHostIDs(requirements []Requirement) []uint64 {
	return collection.MapSlice(requirements, func(requirement Requirement) uint64 { return requirement.HostID })
}

func TestPoolErrorsNameTheirCause(t *testing.T) {
	f := newPublicFixture(t)
	for operation, expected := range map[string]string{
		`type: address_pool_create, name: other, cidr: 203.0.113.2/32`:      `overlaps 203.0.113.0/30 of address pool "public"`,
		`type: address_pool_create, name: other, cidr: 203.0.0.0/16`:        `overlaps 203.0.113.0/30 of address pool "public"`,
		`type: address_pool_create, name: other, cidr: 192.0.2.0/24`:        `contains the tunnel address 192.0.2.1:6081 of host "h1"`,
		`type: host_create, name: h5, tunnel_address: 203.0.113.1`:          `is in address pool "public"`,
		`type: public_ip_attach, tenant: acme, name: b, target: {port: p1}`: `target.port "p1" already has public IP "a"`,
		`type: address_pool_delete, name: public`:                           `still has 4 allocated and 0 quarantined`,
		`type: network_delete, tenant: acme, name: db`:                      `still has 1 public_ips`,
		formatPublicIPCreation("globex", "a", "pool: public"):               `address pool "public" is exhausted`,
		formatPublicIPCreation("globex", "a", "address: 203.0.113.1"):       `address 203.0.113.1 is already allocated`,
	} {
		if f.public.allocations.Len() == 0 {
			f.commit(formatPublicIPCreation("acme", "a", "target: {port: p1}"), formatPublicIPCreation("acme", "b", ""),
				formatPublicIPCreation("acme", "c", "target: {network: db}"), formatPublicIPCreation("acme", "d", ""))
		}
		require.Contains(t, f.expectRejection(CodeStateConflict, operation).Message, expected)
	}
	for _, operation := range []string{
		`type: address_pool_create, name: other, cidr: 127.1.0.0/24`, `type: address_pool_create, name: other, cidr: 198.51.100.1/24`,
		`type: public_ip_attach, tenant: acme, name: b, target: {}`, `type: public_ip_attach, tenant: acme, name: b, target: {port: p1, network: db}`,
		formatPublicIPCreation("globex", "a", "pool: public, address: 198.51.100.1"),
	} {
		f.expectRejection(CodeInvalid, operation)
	}
	f.expectRejection(CodeNotFound, formatPublicIPCreation("globex", "a", "address: 198.51.100.1"))
}

func TestMappingFollowsItsPort(t *testing.T) {
	f := newPublicFixture(t)
	address := f.createPublicIP("acme", "www", "target: {port: p1}").Address
	require.Equal(t, []uint64{1}, f.listMappedHosts(address, 0))
	for _, step := range []struct {
		operation string
		expected  []uint64
	}{
		{`type: migration_begin, tenant: acme, name: p1, host: h2`, []uint64{1, 2}},
		{`type: migration_complete, tenant: acme, name: p1`, []uint64{2}},
		{`type: port_update, tenant: acme, name: p1, disabled: true`, nil},
		{`type: port_update, tenant: acme, name: p1, disabled: false`, []uint64{2}},
		{`type: port_unbind, tenant: acme, name: p1`, nil},
		{`type: port_move, tenant: acme, name: p1, host: h3`, []uint64{3}},
		{`type: host_fence, name: h3`, []uint64{3}},
		{`type: port_delete, tenant: acme, name: p1`, nil},
	} {
		version := f.commit(step.operation).Version
		require.Equal(t, step.expected, f.listMappedHosts(address, 0), step.operation)
		require.Contains(t, listHostIDs(f.readRequirements(version)), uint64(gatewayID), step.operation)
	}
	require.Nil(t, f.readPublicIP("acme", "www").Target)
	require.Equal(t, []uint64{gatewayID}, slices.Collect(f.SpanHosts(flowtable.GatewayListID)))
}

func TestMappingFollowsTheCandidatesOfAVirtualIP(t *testing.T) {
	f := newPublicFixture(t)
	const putVirtualIP = `type: virtual_ip_put, tenant: acme, virtual_ip: {name: v, network: web, ports: [%s]}`
	f.commit(`type: port_create, tenant: acme, port: {name: p2, network: web, host: h2}`, fmt.Sprintf(putVirtualIP, "p1"))
	address := f.createPublicIP("acme", "www", "target: {virtual_ip: v}").Address
	for _, step := range []struct {
		operation string
		expected  []uint64
	}{
		{fmt.Sprintf(putVirtualIP, "p1, p2"), []uint64{1, 2}},
		{`type: port_move, tenant: acme, name: p2, host: h3`, []uint64{1, 3}},
		{`type: port_delete, tenant: acme, name: p1`, []uint64{3}},
		{`type: virtual_ip_delete, tenant: acme, name: v`, nil},
	} {
		version := f.commit(step.operation).Version
		f.State = reloadState(t, f.State)
		require.Equal(t, step.expected, f.listMappedHosts(address, 0), step.operation)
		require.Equal(t, append(step.expected, gatewayID), slices.Collect(f.SpanHosts(flowtable.GatewayListID)), step.operation)
		require.Contains(t, listHostIDs(f.readRequirements(version)), uint64(gatewayID), step.operation)
	}
	require.Nil(t, f.readPublicIP("acme", "www").Target)
}

func TestChangesAwaitOnlyTheHostsThatTheyConcern(t *testing.T) {
	f := newPublicFixture(t)
	f.commit(`type: port_create, tenant: globex, port: {name: p1, network: web, host: h2}`, formatPublicIPCreation("globex", "www", "target: {port: p1}"))
	acme := f.createTenantActor("acme")
	version := acme.commit(formatPublicIPCreation("acme", "www", "target: {port: p1}")).Version
	requirements, err := f.listVersionRequirements(acme.actor, version)
	require.NoError(t, err)
	require.Equal(t, []uint64{1, gatewayID}, listHostIDs(requirements))
	require.Equal(t, []uint64{1}, listHostIDs(f.readRequirements(acme.commit(regroupPort).Version)))
	require.Contains(t, f.readTenantRequirements("acme"), Requirement{HostID: gatewayID, Version: version})
	require.Equal(t, []uint64{1, gatewayID}, listHostIDs(f.readRequirements(f.commit(`type: host_fence, name: h1`).Version)))
	require.Equal(t, []uint64{1, 2, gatewayID}, listHostIDs(f.readRequirements(f.commit(`type: host_fence, name: h4`).Version)))
	require.Empty(t, f.readRequirements(f.commit(`type: host_update, name: h4, rack: r2`).Version))
}

func TestBlocksFollowPortsAndAddresses(t *testing.T) {
	f := newPublicFixture(t)
	createPort := func(index int) {
		f.commit(fmt.Sprintf(`type: port_create, tenant: acme, port: {name: p%d, network: web, host: h2}`, index))
	}
	first := f.createPublicIP("acme", "first", "target: {network: web}").Address
	for index := 2; index <= blocksPerAddress+3; index++ {
		createPort(index)
	}
	getBlock := func(name string) string {
		outside := f.readPort(name).Outside
		return fmt.Sprint(outside.Status, " ", outside.PublicIP, " ", outside.FirstPort, " ", outside.LastPort)
	}
	require.Equal(t, "active first 1024 2047", getBlock("p1"))
	require.Equal(t, "active first 64512 65535", getBlock("p63"))
	require.Equal(t, "blocks_exhausted  0 0", getBlock("p64"))
	require.Equal(t, &apitypes.SharedUsage{UsedBlockCount: 63, WaitingPortCount: 3}, f.readPublicIP("acme", "first").SharedUsage)

	f.commit(`type: port_delete, tenant: acme, name: p1`)
	require.Equal(t, "active first 1024 2047", getBlock("p64"))
	require.Equal(t, []uint64{2}, f.listMappedHosts(first, 1024))
	f.State = reloadState(t, f.State)
	f.createPublicIP("acme", "own", "target: {port: p2}")
	require.Equal(t, []string{"active own 0 0", "active first 2048 3071"}, []string{getBlock("p2"), getBlock("p65")})
	f.createPublicIP("acme", "second", "target: {network: web}")
	require.Equal(t, "active second 1024 2047", getBlock("p66"))

	f.commit(`type: public_ip_attach, tenant: acme, name: first, target: {network: web}`)
	require.Equal(t, "active first 64512 65535", getBlock("p63"), "a repeated attachment keeps the blocks")
	f.commit(`type: public_ip_detach, tenant: acme, name: first`)
	require.Empty(t, f.listMappedHosts(first, 1024))
	require.Equal(t, &apitypes.SharedUsage{UsedBlockCount: 63, WaitingPortCount: 1}, f.readPublicIP("acme", "second").SharedUsage)
	f.commit(`type: public_ip_delete, tenant: acme, name: second`)
	require.Nil(t, f.readPort("p63").Outside)
}

func TestAttachingManySharedAddressesTakesLinearWork(t *testing.T) {
	measureWork := func(addressCount int) Work {
		f := newFixture(t)
		operations := []string{`type: address_pool_create, name: public, cidr: 203.0.113.0/24`}
		for index := range addressCount * blocksPerAddress {
			operations = append(operations, fmt.Sprintf(`type: port_create, tenant: initech, port: {name: p%d, network: web}`, index))
		}
		f.commit(operations...)
		start := f.GetWork()
		for index := range addressCount {
			f.commit(formatPublicIPCreation("initech", fmt.Sprint("a", index), "target: {network: web}"))
		}
		require.Zero(t, f.readPublicIP("initech", "a0").SharedUsage.WaitingPortCount)
		return f.GetWork() - start
	}
	require.Less(t, measureWork(40), 11*measureWork(4))
}

func TestQuotaLimitsAllocatedAndQuarantinedAddresses(t *testing.T) {
	f := newPublicFixture(t)
	f.commit(`type: tenant_update, tenant: acme, quota: {max_public_ips: 1}`)
	acme := f.createTenantActor("acme")
	for range 2 {
		acme.createPublicIP("acme", "a", "")
		require.Contains(t, acme.expectRejection(CodeQuotaExceeded, formatPublicIPCreation("acme", "b", "")).Message, "max_public_ips is 1")
		acme.commit(`type: public_ip_delete, tenant: acme, name: a`)
	}
	require.Contains(t, acme.expectRejection(CodeQuotaExceeded, formatPublicIPCreation("acme", "a", "")).Message, "2 released addresses in quarantine")
	pools, _, err := f.ListAddressPools(acme.actor, Page{})
	require.NoError(t, err)
	require.Nil(t, pools[0].Usage)
	f.endQuarantine(nil)
	acme.State = f.State
	acme.createPublicIP("acme", "a", "")
}

func TestFeatureIsRefusedWhileAHostMayHaveAnOlderSwitch(t *testing.T) {
	f := newFixtureAtLevel(t, Level3)
	f.commit(`type: feature_level_set, feature_level: 4`)
	f.State = reloadState(t, f.State)
	f.observe(Observation{UpgradedHostIDs: []uint64{2}})
	require.Contains(t, f.expectRejection(CodeStateConflict, `type: host_update, name: h1, gateway: true`).Message, "upgrade or fence h1")
	f.commit(`type: host_create, name: h5, tunnel_address: 192.0.2.5`, `type: host_fence, name: h3`)
	for _, name := range []string{"h2", "h3", "h5"} {
		f.commit(`type: host_update, gateway: true, name: ` + name)
	}
}
