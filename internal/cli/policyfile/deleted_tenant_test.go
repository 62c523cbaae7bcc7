package policyfile

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
)

// An archivedController has only the deletion of each deleted tenant, like the history's archive. Version 6 is a peer's
// operation, which has lost the deleted tenant's part.
type archivedController struct{ *controller }

func (c archivedController) ListHistory(_ context.Context, options client.HistoryOptions) ([]client.HistoryEntry, error) {
	return slices.DeleteFunc([]client.HistoryEntry{
		{Version: 9, OperationCount: 1, Operations: []client.OperationSummary{{Type: client.OperationTenantDelete, Tenant: "acme"}}},
		{Version: 6, OperationCount: 1, Operations: []client.OperationSummary{{Type: client.OperationNetworkDelete, Tenant: "globex"}}},
	}, func(entry client.HistoryEntry) bool { return entry.Version >= options.Before }), nil
}

func TestRenamedExportReplacesDeletedCopy(t *testing.T) {
	c := newController(t)
	c.requireApplied("tenant: staging", administrator)
	c.requireApplied(samplePolicy, administrator)
	renamed := strings.ReplaceAll(c.exportYAML("acme"), "acme", "staging")
	for range 2 { // The first copy is older than the export, and the second is newer.
		require.NoError(t, c.commit(client.Operation{Type: client.OperationTenantDelete, Tenant: "staging"}))
		c.requireApplied(renamed, administrator)
	}
}

func TestArchivedDeletionStillRefusesStaleExport(t *testing.T) {
	for text, isRefusalExpected := range map[string]bool{
		"{tenant: acme, expected_version: 5}": true, "{tenant: acme, expected_version: 20}": false, "{tenant: staging, expected_version: 5}": false,
		"{tenant: acme, expected_version: 6}": true,
	} {
		c, set := archivedController{newController(t)}, Set{}
		require.NoError(t, set.AddFile("policy.yaml", strings.NewReader(text)))
		plan, err := set.BuildPlan(t.Context(), c, administrator)
		require.NoError(t, err)
		require.Equal(t, isRefusalExpected, c.commit(plan.Operations...) != nil, text)
	}
}

func TestExpiredDeletionStillRefusesStaleExport(t *testing.T) {
	c, set := archivedController{newController(t)}, Set{} // Its history has no record of initech.
	c.clusterID = "first"
	c.requireApplied("tenant: initech", administrator)
	require.NoError(t, set.AddFile("policy.yaml", strings.NewReader(c.exportYAML("initech"))))
	require.NoError(t, c.commit(client.Operation{Type: client.OperationTenantDelete, Tenant: "initech"}))
	plan, err := set.BuildPlan(t.Context(), c, administrator)
	require.NoError(t, err)
	require.ErrorContains(t, c.commit(plan.Operations...), "expected_version")
}

func TestExportCreatesItsTenantInAnotherClusterAndAfterARestore(t *testing.T) {
	c, other, restored := newController(t), newController(t), newController(t)
	c.clusterID, other.clusterID = "first", "second"
	for _, cluster := range []*controller{c, other, restored} {
		cluster.requireApplied("tenant: first", administrator)
	}
	other.requireApplied("tenant: second", administrator)
	c.requireApplied("tenant: initech", administrator)
	export := c.exportYAML("initech")
	require.Contains(t, export, "origin: sha256-")
	other.requireApplied(export, administrator)

	c.state = restored.state
	c.state.AdvanceForRestore(time.Now())
	require.NoError(t, c.commit(client.Operation{Type: client.OperationRestoreRelease}))
	c.requireApplied(export, administrator)
}
