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
