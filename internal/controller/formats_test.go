package controller_test

import (
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller"
	"norvale.example/fabric/internal/controller/controllertest"
	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/testutil/fixtures"
	"norvale.example/fabric/internal/wire/pki"
)

func assertListMatchesFixture[Item any](t *testing.T, fixtureName, path string, actual []Item, err error) {
	t.Helper()
	require.NoError(t, err)
	fixtures.AssertIncludes(t, fixtures.ReadNamedResponse[client.List[any]](t, fixtureName, path).Items, actual, path)
}

func assertResourcesMatchFixture(t *testing.T, fixtureName string, api *client.Client) {
	for _, tenant := range []string{"acme", "globex"} {
		expected := fixtures.ReadNamedResponse[map[string]any](t, fixtureName, "/v1/tenants/"+tenant+"/policy")
		delete(expected, "version") // A restore advances it.
		actual, err := api.GetPolicy(t.Context(), tenant)
		require.NoError(t, err)
		fixtures.AssertIncludes(t, expected, actual, tenant)
		groups, err := api.ListGroups(t.Context(), tenant)
		assertListMatchesFixture(t, fixtureName, "/v1/tenants/"+tenant+"/groups", groups, err)
	}
	tenants, err := api.ListTenants(t.Context())
	assertListMatchesFixture(t, fixtureName, "/v1/tenants", tenants, err)
	hosts, err := api.ListHosts(t.Context())
	require.NoError(t, err)
	fixtures.AssertIncludes(t, fixtures.ReadNamedResponse[client.List[client.Host]](t, fixtureName, "/v1/hosts").Items, hosts, "hosts")
}

func TestReplicaDirectoryOfEachRelease(t *testing.T) {
	fixtures.RunForEachVersion(t, checkReleasedReplicaDirectory)
}

// startFixtureReplica starts the fixture's replica, and compares its resources and history with the recorded ones.
func startFixtureReplica(t *testing.T, fixtureName string) (*client.Client, []client.HistoryEntry) {
	directory := filepath.Join(fixtures.ExtractNamedFiles(t, fixtureName), "replica")
	api := controllertest.StartFromDirectory(t, directory, fixtures.AdministratorToken, func(settings controller.Settings) {
		// The replica moves to the address that this test has reserved.
		settingsPath := filepath.Join(directory, controller.SettingsFileName)
		stored, err := durable.ReadJSON[controller.Settings](settingsPath, 1)
		require.NoError(t, err)
		assert.Equal(t, []string{"controller.example"}, stored.DNSNames)
		stored.Address = settings.Address
		require.NoError(t, durable.WriteJSON(settingsPath, stored, 0o600))
		authority, err := pki.LoadAuthority(directory)
		require.NoError(t, err)
		credentials, err := pki.LoadCredentials(directory)
		require.NoError(t, err)
		bundle, err := authority.Issue(pki.Subject{Identity: credentials.Identity(), Addresses: []string{settings.Address.String()}})
		require.NoError(t, err)
		require.NoError(t, bundle.Save(directory))
		require.NoError(t, controller.AcceptCopy(directory))
	}).Client

	assertResourcesMatchFixture(t, fixtureName, api)
	testutil.WaitUntil(t, "the state has at least level 3", func() bool {
		status, err := api.GetStatus(t.Context())
		return err == nil && status.FeatureLevel >= 3
	})
	history, err := api.ListHistory(t.Context(), client.HistoryOptions{})
	history = slices.DeleteFunc(history, func(entry client.HistoryEntry) bool {
		return entry.Actor == "system" && entry.Operations[0].Type == client.OperationFeatureLevelSet
	})
	assertListMatchesFixture(t, fixtureName, "/v1/history", history, err)
	return api, history
}

func TestReplicaDirectoryWithARaiseInItsLog(t *testing.T) {
	fixtures.RunForEachRaise(t, func(t *testing.T, fixtureName string) {
		api, _ := startFixtureReplica(t, fixtureName)
		status, err := api.GetStatus(t.Context())
		require.NoError(t, err)
		assert.Equal(t, 3, status.FeatureLevel)
	})
}

func checkReleasedReplicaDirectory(t *testing.T, formatVersion int) {
	api, history := startFixtureReplica(t, fixtures.FormatName(formatVersion))
	tokens, err := api.ListTokens(t.Context())
	assertListMatchesFixture(t, fixtures.FormatName(formatVersion), "/v1/tokens", tokens, err)

	repeatTransaction := func(key string) (client.TransactionResult, error) {
		operations := fixtures.ReadInput[client.Transaction](t, formatVersion, key).Operations
		return api.CommitWithOptions(t.Context(), operations, client.CommitOptions{IdempotencyKey: key})
	}
	// From format version 2, a switch's first connection commits its host's attributes.
	history = slices.DeleteFunc(history, func(entry client.HistoryEntry) bool { return len(entry.Operations) == 1 })
	for index, key := range []string{"in-snapshot", "in-log"} {
		result, err := repeatTransaction(key)
		require.NoError(t, err)
		assert.Equal(t, history[len(history)-2+index].Version, result.Version, key)
	}
	// The conflicting rule has been deleted since, so only the stored rejection can name it.
	_, err = repeatTransaction("rejected")
	var problem *client.Problem
	require.ErrorAs(t, err, &problem)
	assert.Equal(t, "revoked", problem.ConflictsWith)
}

func TestBackupOfEachRelease(t *testing.T) {
	fixtures.RunForEachVersion(t, checkReleasedBackup)
}

func checkReleasedBackup(t *testing.T, formatVersion int) {
	directory := t.TempDir()
	cluster := controllertest.StartFromDirectory(t, directory, fixtures.AdministratorToken, func(settings controller.Settings) {
		_, err := controller.Restore(t.Context(), directory, settings, filepath.Join(fixtures.ExtractFiles(t, formatVersion), "backup"), 0, nil)
		require.NoError(t, err)
	})
	assertResourcesMatchFixture(t, fixtures.FormatName(formatVersion), cluster.Client)
	status, err := cluster.Client.GetStatus(t.Context())
	require.NoError(t, err)
	assert.Equal(t, max(formatVersion, 3), status.FeatureLevel)
}

func TestRefusalOfARaiseIsStoredWithItsKey(t *testing.T) {
	api, _ := startFixtureReplica(t, fixtures.FormatName(3))
	raise := func(key string) error {
		operations := []client.Operation{{Type: client.OperationFeatureLevelSet, FeatureLevel: 4}}
		_, err := api.CommitWithOptions(t.Context(), operations, client.CommitOptions{IdempotencyKey: key})
		return err
	}
	address := testutil.ReserveLoopback(t).GetAddress(0).String()
	_, err := api.AddReplica(t.Context(), client.Replica{
		Name: "stopped", APIAddress: address + ":7443", PeerAddress: address + ":7444", SwitchAddress: address + ":7445",
	})
	require.NoError(t, err)
	require.ErrorContains(t, raise("refused"), "did not report its feature level")
	check := []client.Operation{{Type: client.OperationTenantCheck, Tenant: "acme"}}
	_, err = api.CommitWithOptions(t.Context(), check, client.CommitOptions{IdempotencyKey: "refused"})
	require.True(t, client.HasStatus(err, http.StatusUnprocessableEntity), "the key is used: %v", err)
}

func TestReplicaDirectoryOfEachReleaseIsRaisedToLevel4(t *testing.T) {
	fixtures.RunForEachVersion(t, func(t *testing.T, formatVersion int) {
		api, _ := startFixtureReplica(t, fixtures.FormatName(formatVersion))
		expected, err := api.ListHistory(t.Context(), client.HistoryOptions{})
		require.NoError(t, err)
		_, err = api.Commit(t.Context(), client.Operation{Type: client.OperationFeatureLevelSet, FeatureLevel: 4})
		require.NoError(t, err)
		assertResourcesMatchFixture(t, fixtures.FormatName(formatVersion), api)
		for range 10 { // A commit frees the history that has moved to disk.
			time.Sleep(100 * time.Millisecond)
			_, err = api.Commit(t.Context(), client.Operation{Type: client.OperationTenantCheck, Tenant: "acme"})
			require.NoError(t, err)
			actual, err := api.ListHistory(t.Context(), client.HistoryOptions{Limit: len(expected)})
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}
