package api_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
)

func TestEnforcementQueryIsChargedForItsScope(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	version := f.commit(slices.Repeat([]client.Operation{
		{Type: client.OperationNetworkCreate, Tenant: "acme", Network: &client.Network{Name: "scratch", CIDR: "10.1.0.0/24"}},
		{Type: client.OperationNetworkDelete, Tenant: "acme", Name: "scratch"},
	}, 5000)...)
	before := f.getWorkSeconds("read")
	actual := f.send(f.tokens[client.RoleTenant], http.MethodGet, fmt.Sprintf("/v1/versions/%d/enforcement", version), "")
	require.Equal(t, http.StatusOK, actual.status)
	require.Greater(t, f.getWorkSeconds("read")-before, 200e-6)
}

func TestTenantsQueryDoesNotListItsPendingHosts(t *testing.T) {
	f := newFixture(t)
	var operations []client.Operation
	for index := range 250 {
		name := fmt.Sprint("down-", index)
		operations = append(operations,
			client.Operation{Type: client.OperationHostCreate, Name: name, TunnelAddress: fmt.Sprint("127.1.0.", index+1)},
			client.Operation{Type: client.OperationPortCreate, Tenant: "acme", Port: &client.Port{Name: name, Network: "wide", Host: name}})
	}
	f.commit(client.Operation{Type: client.OperationNetworkCreate, Tenant: "acme", Network: &client.Network{Name: "wide", CIDR: "10.9.0.0/16"}})
	body := encodeJSON(t, client.VersionList{Versions: slices.Repeat([]uint64{f.commit(operations...)}, 1000)})
	before, allocatedSize := f.getWorkSeconds("read", "preparation"), readMemoryStatistics().TotalAlloc
	actual := f.send(f.tokens[client.RoleTenant], http.MethodPost, "/v1/enforcement", body)
	require.Equal(t, http.StatusOK, actual.status)
	require.Less(t, readMemoryStatistics().TotalAlloc-allocatedSize, uint64(12<<20))
	chargedSeconds := f.getWorkSeconds("read", "preparation") - before
	require.Less(t, chargedSeconds, 30e-3, "a high charge would delay the tenant's other waits")
	require.Greater(t, chargedSeconds, 5e-3, "each version costs at least 5 µs")
}

func TestHistoryReadIsChargedForTheWholeRecord(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	operations := []client.Operation{newRulePut("acme", "imported", client.ActionAllow)}
	for index := range 4000 {
		operations = append(operations, client.Operation{Type: client.OperationTenantCreate, Tenant: fmt.Sprint("imported-", index)})
	}
	target := fmt.Sprintf("/v1/history?limit=1&after=%d", f.commit(operations...)-1)
	before := f.getWorkSeconds("read")
	require.Equal(t, http.StatusOK, f.send(f.tokens[client.RoleTenant], http.MethodGet, target, "").status)
	require.Greater(t, f.getWorkSeconds("read")-before, 1e-3)
}
