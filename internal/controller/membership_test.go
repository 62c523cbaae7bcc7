package controller_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller"
	"norvale.example/fabric/internal/controller/controllertest"
	"norvale.example/fabric/internal/testutil"
)

func TestFirstReplicaRefusesRequestsUntilTheExpectedReplicasVote(t *testing.T) {
	t.Parallel()
	directory, token := t.TempDir(), client.NewTokenSecret()
	cluster := controllertest.StartFromDirectory(t, directory, token, func(settings controller.Settings) {
		settings.ExpectedReplicaCount = 2
		require.NoError(t, controller.Initialize(directory, settings, controller.ClusterCredentials{Token: token}))
	})
	// The second token may have been created after the image to which the disk was rolled back.
	for _, secret := range []string{token, client.NewTokenSecret()} {
		first, err := client.New(client.Config{URLs: []string{cluster.Replicas[0].URL}, Token: secret, CAFile: cluster.CAFile, DisableRetry: true})
		require.NoError(t, err)
		defer first.Close()
		testutil.WaitUntil(t, "the refusals name the flag", func() bool {
			_, writeErr := first.Commit(t.Context(), client.Operation{Type: client.OperationTenantCreate, Tenant: "acme"})
			_, readErr := first.GetTenant(t.Context(), "acme")
			for _, err := range []error{writeErr, readErr} {
				require.True(t, client.HasStatus(err, http.StatusServiceUnavailable), "error: %v", err)
			}
			return strings.Contains(readErr.Error(), "--expected-replicas")
		})
	}
	cluster.AddReplica("replica-1")
	createTenant(t, cluster.NewClient(token, cluster.Replicas[0]), "acme")
}

func TestReplicaWithUnusableNameOrAddressIsRefused(t *testing.T) {
	t.Parallel()
	cluster := controllertest.StartCluster(t, 1)
	address := cluster.Loopback.GetAddress(1).String() + ":1"
	for name, apiAddress := range map[string]string{
		strings.Repeat("n", 254): address, "..": address, "a/b": address, "a\nb": address,
		"long-zone": "[::1%" + strings.Repeat("z", 300) + "]:1",
	} {
		_, err := cluster.Client.AddReplica(t.Context(),
			client.Replica{Name: name, APIAddress: apiAddress, PeerAddress: address, SwitchAddress: address})
		require.ErrorContains(t, err, "invalid value", "name %q", name)
	}
}

func TestJoinRefusesNameAndAddressOfRunningReplica(t *testing.T) {
	t.Parallel()
	cluster := controllertest.StartCluster(t, 1)
	require.ErrorContains(t, controller.Join(t.Context(), t.TempDir(), cluster.Replicas[0].Settings, cluster.Client), "is running")
}
