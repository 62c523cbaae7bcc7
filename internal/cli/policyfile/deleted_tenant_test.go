package policyfile

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
)

// An archivedController has only the deletion of each deleted tenant, like the history's archive.
type archivedController struct{ *controller }

func (c archivedController) ListHistory(_ context.Context, options client.HistoryOptions) ([]client.HistoryEntry, error) {
	if options.Before <= 9 {
		return nil, nil
	}
	return []client.HistoryEntry{{Version: 9, Operations: []client.OperationSummary{{Type: client.OperationTenantDelete, Tenant: "acme"}}}}, nil
}

func TestArchivedDeletionStillRefusesStaleExport(t *testing.T) {
	for text, isRefusalExpected := range map[string]bool{
		"{tenant: acme, expected_version: 5}": true, "{tenant: acme, expected_version: 20}": false, "{tenant: staging, expected_version: 5}": false,
	} {
		c, set := archivedController{newController(t)}, Set{}
		require.NoError(t, set.AddFile("policy.yaml", strings.NewReader(text)))
		plan, err := set.BuildPlan(t.Context(), c, administrator)
		require.NoError(t, err)
		require.Equal(t, isRefusalExpected, c.commit(plan.Operations...) != nil, text)
	}
}
