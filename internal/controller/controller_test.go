package controller_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller"
	"norvale.example/fabric/internal/controller/controllertest"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/pki"
)

func createTenant(t *testing.T, apiClient *client.Client, name string) (version uint64) {
	operations := []client.Operation{{Type: client.OperationTenantCreate, Tenant: name}}
	result, err := apiClient.CommitWithOptions(t.Context(), operations, client.CommitOptions{IdempotencyKey: name})
	require.NoError(t, err)
	return result.Version
}

func TestEveryReplicaObservesCompletedWritesAndRevocations(t *testing.T) {
	testutil.Simulate(t, testEveryReplicaObservesCompletedWritesAndRevocations)
}

func testEveryReplicaObservesCompletedWritesAndRevocations(t *testing.T) {
	cluster := controllertest.StartCluster(t, 3)
	for index := range 12 {
		name := fmt.Sprint("tenant-", index)
		writer := cluster.NewClient(cluster.Token, cluster.Replicas[index%3])
		createTenant(t, writer, name)
		secret, err := writer.CreateToken(t.Context(), client.Token{Name: name, Role: client.RoleTenant, Tenant: name})
		require.NoError(t, err)

		reader := cluster.NewClient(secret, cluster.Replicas[(index+1)%3])
		_, err = reader.GetTenant(t.Context(), name)
		require.NoError(t, err)
		_, err = writer.Commit(t.Context(), client.Operation{Type: client.OperationTokenDelete, Name: name})
		require.NoError(t, err)
		_, err = reader.GetTenant(t.Context(), name)
		require.True(t, client.HasStatus(err, http.StatusUnauthorized), "error: %v", err)
	}
}

func TestMinorityRefusesRequestsAndReportsStatus(t *testing.T) {
	testutil.Simulate(t, testMinorityRefusesRequestsAndReportsStatus)
}

func testMinorityRefusesRequestsAndReportsStatus(t *testing.T) {
	cluster := controllertest.StartCluster(t, 3)
	version := createTenant(t, cluster.NewClient(cluster.Token, cluster.Replicas[0]), "acme")
	require.NoError(t, errors.Join(cluster.Replicas[1].Stop(), cluster.Replicas[2].Stop()))

	minority, err := client.New(client.Config{
		DialContext: testutil.GetDialFunc(t),
		URLs:        []string{cluster.Replicas[0].URL}, Token: cluster.Token, CAFile: cluster.CAFile, DisableRetry: true,
	})
	require.NoError(t, err)
	defer minority.Close()
	isRefusal := func(_ any, err error) bool {
		require.Error(t, err)
		problem, ok := errors.AsType[*client.Problem](err)
		return ok && problem.Status == http.StatusServiceUnavailable && problem.Outcome == client.OutcomeRefused
	}
	testutil.WaitUntil(t, "a write and a read are refused", func() bool {
		return isRefusal(minority.Commit(t.Context(), client.Operation{Type: client.OperationTenantCheck, Tenant: "acme"})) &&
			isRefusal(minority.GetTenant(t.Context(), "acme"))
	})
	status, err := cluster.Client.GetStatus(t.Context())
	require.NoError(t, err)
	require.False(t, status.Quorum)
	require.Equal(t, client.ReplicaRoleUnreachable, status.Replicas[2].Role)

	cluster.Replicas[1].Start()
	require.Equal(t, version, createTenant(t, cluster.NewClient(cluster.Token, cluster.Replicas[1]), "acme"), "a retry on another replica")
}

func TestFirstReplicaRejoinsAfterLosingItsLog(t *testing.T) {
	testutil.Simulate(t, testFirstReplicaRejoinsAfterLosingItsLog)
}

func testFirstReplicaRejoinsAfterLosingItsLog(t *testing.T) {
	cluster := controllertest.StartCluster(t, 3)
	createTenant(t, cluster.Client, "acme")
	first := cluster.Replicas[0]
	testutil.WaitUntil(t, "the settings list the last replica", func() bool {
		settings, err := os.ReadFile(filepath.Join(first.Config.Directory, controller.SettingsFileName))
		return err == nil && strings.Contains(string(settings), cluster.Replicas[2].Settings.Address.String())
	})
	require.NoError(t, first.Stop())
	require.NoError(t, os.RemoveAll(filepath.Join(first.Config.Directory, controller.ConsensusDirectoryName)))
	first.Start()
	cluster.WaitUntilVoter(first)
	_, err := cluster.NewClient(cluster.Token, first).GetTenant(t.Context(), "acme")
	require.NoError(t, err)
}

func TestReplaceAndRemoveReplica(t *testing.T) {
	testutil.Simulate(t, testReplaceAndRemoveReplica)
}

func testReplaceAndRemoveReplica(t *testing.T) {
	cluster := controllertest.StartCluster(t, 3)
	require.NoError(t, cluster.Replicas[1].Stop())
	replacement := cluster.AddReplica("replica-1")
	survivors := cluster.NewClient(cluster.Token, replacement, cluster.Replicas[2])
	// A removal is rejected while a remaining voter is stalled. After one that succeeded, there is no such replica.
	testutil.WaitUntil(t, "the replica is removed", func() bool {
		return client.HasStatus(survivors.RemoveReplica(t.Context(), "replica-0"), http.StatusNotFound)
	})
	createTenant(t, survivors, "acme")
	testutil.WaitUntil(t, "two replicas remain", func() bool {
		status, err := survivors.GetStatus(t.Context())
		return err == nil && status.Quorum && len(status.Replicas) == 2
	})
}

func TestJoinRefusesNameOfRunningReplica(t *testing.T) {
	testutil.Simulate(t, testJoinRefusesNameOfRunningReplica)
}

func testJoinRefusesNameOfRunningReplica(t *testing.T) {
	cluster := controllertest.StartCluster(t, 1)
	settings := cluster.Replicas[0].Settings
	settings.Address = cluster.Loopback.GetAddress(1)
	require.ErrorContains(t, controller.Join(t.Context(), t.TempDir(), settings, cluster.Client), `replica "replica-0" is running`)
}

func TestReplicaRenewsExpiredCertificate(t *testing.T) {
	testutil.Simulate(t, testReplicaRenewsExpiredCertificate)
}

func testReplicaRenewsExpiredCertificate(t *testing.T) {
	replica := controllertest.StartCluster(t, 1).Replicas[0]
	require.NoError(t, replica.Stop())
	credentials, err := pki.LoadCredentials(replica.Config.Directory)
	require.NoError(t, err)
	authority, err := pki.LoadAuthority(replica.Config.Directory)
	require.NoError(t, err)
	expired, err := authority.Issue(pki.Subject{Identity: credentials.Identity(), Lifetime: time.Nanosecond})
	require.NoError(t, err)
	require.NoError(t, expired.Save(replica.Config.Directory))

	replica.Start()
	testutil.WaitUntil(t, "the API presents a valid certificate", func() bool {
		connection, err := testutil.GetDialFunc(t)(t.Context(), "tcp", strings.TrimPrefix(replica.URL, "https://"))
		if err != nil {
			return false
		}
		defer connection.Close()
		return tls.Client(connection, credentials.NewClientConfig()).Handshake() == nil
	})
}

func TestDataDirectoryErrors(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	config := controller.Config{Directory: directory, Logger: testutil.NewLogger(t)}
	require.ErrorContains(t, controller.Run(t.Context(), config), "fabric-controller init")

	settings := controller.Settings{Name: "a", Address: netip.IPv4Unspecified(), APIPort: 1, PeerPort: 2, SwitchPort: 2}
	initialize := func(token string) error {
		return controller.Initialize(directory, settings, controller.ClusterCredentials{Token: token})
	}
	require.ErrorContains(t, initialize(""), "invalid replica address 0.0.0.0")
	settings.Address = netip.MustParseAddr("::ffff:127.0.0.1")
	require.ErrorContains(t, initialize(""), "IPv4-mapped")
	settings.Address = netip.MustParseAddr("127.0.0.1")
	require.ErrorContains(t, initialize(""), "three different non-zero ports")
	settings.SwitchPort = 3
	require.ErrorContains(t, initialize("short"), "expected at least 16")
	require.NoError(t, initialize(""))
	require.ErrorContains(t, initialize(""), "already has replica.json")

	require.NoError(t, os.WriteFile(filepath.Join(directory, controller.SettingsFileName), []byte(`{"format_version":2}`), 0o600))
	require.ErrorContains(t, controller.Run(t.Context(), config), "format_version 2, expected 1")

	// An interrupted init or restore leaves the same files.
	require.NoError(t, os.Remove(filepath.Join(directory, controller.SettingsFileName)))
	require.ErrorContains(t, initialize(""), "move it and repeat this command")
}
