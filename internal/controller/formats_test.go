package controller_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller"
	"norvale.example/fabric/internal/controller/controllertest"
	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/testutil/fixtures"
	"norvale.example/fabric/internal/wire/pki"
)

func assertListMatchesFixture[Item any](t *testing.T, path string, actual []Item, err error) {
	t.Helper()
	require.NoError(t, err)
	fixtures.AssertIncludes(t, fixtures.ReadResponse[client.List[any]](t, 1, path).Items, actual, path)
}

func assertResourcesMatchFixture(t *testing.T, api *client.Client) {
	for _, tenant := range []string{"acme", "globex"} {
		expected := fixtures.ReadResponse[map[string]any](t, 1, "/v1/tenants/"+tenant+"/policy")
		delete(expected, "version") // A restore advances it.
		actual, err := api.GetPolicy(t.Context(), tenant)
		require.NoError(t, err)
		fixtures.AssertIncludes(t, expected, actual, tenant)
		groups, err := api.ListGroups(t.Context(), tenant)
		assertListMatchesFixture(t, "/v1/tenants/"+tenant+"/groups", groups, err)
	}
	tenants, err := api.ListTenants(t.Context())
	assertListMatchesFixture(t, "/v1/tenants", tenants, err)
	hosts, err := api.ListHosts(t.Context())
	require.NoError(t, err)
	fixtures.AssertIncludes(t, fixtures.ReadResponse[client.List[client.Host]](t, 1, "/v1/hosts").Items, hosts, "hosts")
}

func TestReplicaDirectoryOfFormatVersion1(t *testing.T) {
	directory := filepath.Join(fixtures.ExtractFiles(t, 1), "replica")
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

	assertResourcesMatchFixture(t, api)
	tokens, err := api.ListTokens(t.Context())
	assertListMatchesFixture(t, "/v1/tokens", tokens, err)
	history, err := api.ListHistory(t.Context(), client.HistoryOptions{})
	assertListMatchesFixture(t, "/v1/history", history, err)

	repeatTransaction := func(key string) (client.TransactionResult, error) {
		operations := fixtures.ReadInput[client.Transaction](t, key).Operations
		return api.CommitWithOptions(t.Context(), operations, client.CommitOptions{IdempotencyKey: key})
	}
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

func TestBackupOfFormatVersion1(t *testing.T) {
	directory := t.TempDir()
	cluster := controllertest.StartFromDirectory(t, directory, fixtures.AdministratorToken, func(settings controller.Settings) {
		_, err := controller.Restore(directory, settings, filepath.Join(fixtures.ExtractFiles(t, 1), "backup"))
		require.NoError(t, err)
	})
	assertResourcesMatchFixture(t, cluster.Client)
	status, err := cluster.Client.GetStatus(t.Context())
	require.NoError(t, err)
	assert.Equal(t, 1, status.FeatureLevel)
}
