package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
)

func TestQuotaOfPortsRaisesTheLimitOnABody(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.commit(client.Operation{Type: client.OperationNetworkCreate, Tenant: "acme", Network: &client.Network{Name: "large", CIDR: "10.1.0.0/16"}})
		tenant := f.NewClient(f.tokens[client.RoleTenant])
		operations := make([]client.Operation, 1000) // Of 4 kB each.
		groups := make([]string, 16)
		for index := range groups {
			groups[index] = fmt.Sprint(strings.Repeat("g", 250), index)
		}
		for index := range operations {
			port := &client.Port{Name: fmt.Sprint(strings.Repeat("p", 200), index), Network: "large", Groups: groups}
			operations[index] = client.Operation{Type: client.OperationPortCreate, Tenant: "acme", Port: port}
		}
		_, err := tenant.Commit(t.Context(), operations...)
		require.True(t, client.HasStatus(err, http.StatusRequestEntityTooLarge), "%v", err)
		f.commit(client.Operation{Type: client.OperationTenantUpdate, Tenant: "acme", Quota: &client.Quota{MaxPorts: 64_000}})
		_, err = tenant.Commit(t.Context(), operations...)
		require.NoError(t, err)
	})
}
