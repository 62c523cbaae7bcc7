package recovery_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/testutil"
)

func TestRestoreKeepsOnlyThePublicIPsThatAGatewayConfirms(t *testing.T) {
	const kept, reassigned = "203.0.113.1", "203.0.113.2"
	f := newFixtureWith(t, cluster.Config{ReplicaCount: 1})
	buildCreation := func(tenant, name, address string) client.Operation {
		return client.Operation{Type: client.OperationPublicIPCreate, Tenant: tenant, PublicIP: &client.PublicIP{Name: name, Address: address}}
	}
	f.commitOperations(f.Client, client.Operation{Type: client.OperationHostUpdate, Name: f.Switches[1].Name, Gateway: new(true)},
		client.Operation{Type: client.OperationAddressPoolCreate, Name: "public", CIDR: "203.0.113.0/24"},
		client.Operation{Type: client.OperationTenantCreate, Tenant: "globex"},
		buildCreation(tenantName, "kept", kept), buildCreation(tenantName, "reassigned", reassigned))
	path, _ := f.saveBackup(f.Client, client.SnapshotOptions{})
	f.waitForEnforcement(f.Client, f.commitOperations(f.Client,
		client.Operation{Type: client.OperationPublicIPDelete, Tenant: tenantName, Name: "reassigned"}))
	f.waitForEnforcement(f.Client, f.commitOperations(f.Client, buildCreation("globex", "www", reassigned)))

	f.recreateReplica(f.Replicas[0], "restore", path)
	var report client.RestoreReport
	testutil.WaitUntil(t, "the report covers both switches", func() (isComplete bool) {
		var err error
		report, err = f.Client.GetRestoreReport(t.Context())
		return err == nil && !slices.ContainsFunc(report.Hosts, func(host client.HostImpact) bool { return host.Error != "" })
	})
	require.Equal(t, []client.RestoredAddress{{Tenant: tenantName, Name: "reassigned", Address: reassigned}}, report.DisabledPublicIPs)
	require.Equal(t, []client.RestoredAddress{{Tenant: "globex", Address: reassigned}}, report.LostPublicIPs)

	require.NoError(t, f.Switches[0].Kill()) // It is no gateway in the backup, but the cluster cannot know its table.
	f.commitOperations(f.Client, client.Operation{Type: client.OperationRestoreRelease, DisconnectPorts: true})
	publicIPs, err := f.Client.ListPublicIPs(t.Context(), tenantName)
	require.NoError(t, err)
	require.Equal(t, []bool{false, true}, []bool{publicIPs[0].Disabled, publicIPs[1].Disabled})
	enabling := client.Operation{Type: client.OperationPublicIPEnable, Tenant: tenantName, Name: "reassigned"}
	for _, operation := range []client.Operation{enabling, buildCreation("globex", "other", "")} {
		_, err = f.Client.Commit(t.Context(), operation)
		require.ErrorContains(t, err, "until every host has acknowledged the restore")
	}
	require.NoError(t, f.Switches[0].Start())
	testutil.WaitUntil(t, "the public IP is enabled", func() bool {
		_, err := f.Client.Commit(t.Context(), enabling)
		return err == nil
	})
}
