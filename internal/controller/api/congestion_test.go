package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/admission"
	"norvale.example/fabric/internal/controller/intent"
)

func TestCongestionSeparatesGrowthFromWhatMayRevoke(t *testing.T) {
	state := intent.NewState()
	newPort := client.Operation{Type: client.OperationPortCreate, Tenant: "acme", Port: &client.Port{Name: "vm", Network: "web"}}
	result, err := state.Apply(&intent.Command{Actor: intent.SystemActor, Operations: []client.Operation{
		{Type: client.OperationTenantCreate, Tenant: "acme", Networks: []client.Network{{Name: "web", CIDR: "10.0.0.0/24"}}}, newPort,
	}})
	require.NoError(t, err)
	networkID := result.Change.Networks[0].NetworkID
	networkIDs, operator := []uint64{networkID}, &request{actor: intent.SystemActor}
	tenant := &request{actor: intent.Actor{Role: client.RoleTenant, TenantID: state.GetNetworkByID(networkID).TenantID, TenantName: "acme"}}
	update := client.Operation{Type: client.OperationPortUpdate, Tenant: "acme", Name: "vm"}
	deletion := client.Operation{Type: client.OperationPortDelete, Tenant: "acme", Name: "vm"}
	for name, test := range map[string]struct {
		operations []client.Operation
		expected   admission.NetworkWrite
	}{
		"growth":     {[]client.Operation{newPort, newPort}, admission.NetworkWrite{NetworkIDs: networkIDs, OperationCount: 2, IsGrowth: true}},
		"update":     {[]client.Operation{update}, admission.NetworkWrite{NetworkIDs: networkIDs, OperationCount: 1}},
		"mixed":      {[]client.Operation{deletion, newPort}, admission.NetworkWrite{NetworkIDs: networkIDs, OperationCount: 2}},
		"revocation": {[]client.Operation{deletion}, admission.NetworkWrite{}},
	} {
		require.Equal(t, test.expected, tenant.describeNetworkWrite(state, test.operations), name)
		test.expected.IsTrusted = test.expected.OperationCount > 0
		require.Equal(t, test.expected, operator.describeNetworkWrite(state, test.operations), name)
	}
}
