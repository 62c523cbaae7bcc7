package api_test

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller"
	"norvale.example/fabric/internal/controller/controllertest"
	"norvale.example/fabric/internal/testutil"
)

func TestTenantWaitFailsIfRestoreDiscardedItsChanges(t *testing.T) {
	testutil.Simulate(t, testTenantWaitFailsIfRestoreDiscardedItsChanges)
}

func testTenantWaitFailsIfRestoreDiscardedItsChanges(t *testing.T) {
	f := newFixture(t)
	readTarget := func() string {
		enforcement, err := f.Client.GetTenantEnforcement(t.Context(), "acme", client.EnforcementOptions{})
		require.NoError(t, err)
		return "/v1/tenants/acme/enforcement?cursor=" + enforcement.Cursor
	}
	retainedTarget := readTarget()
	var backup bytes.Buffer
	require.NoError(t, f.Client.DownloadSnapshot(t.Context(), &backup, client.SnapshotOptions{}))
	path, directory := filepath.Join(t.TempDir(), "backup.zip"), t.TempDir()
	require.NoError(t, os.WriteFile(path, backup.Bytes(), 0o600))
	f.commit(client.Operation{Type: client.OperationRuleDelete, Tenant: "acme", Name: "acme-rule"})
	discardedTarget := readTarget()

	f.Cluster = controllertest.StartFromDirectory(t, directory, f.Token, func(settings controller.Settings) {
		_, err := controller.Restore(t.Context(), directory, settings, path, 0, nil)
		require.NoError(t, err)
	})
	for _, token := range []string{f.Token, f.tokens[client.RoleTenant]} {
		require.Equal(t, http.StatusOK, f.send(token, http.MethodGet, retainedTarget, "").status)
		require.Equal(t, http.StatusGone, f.send(token, http.MethodGet, discardedTarget, "").status)
	}
}
