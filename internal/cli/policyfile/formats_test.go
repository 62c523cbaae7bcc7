package policyfile

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil/fixtures"
)

// A storedPolicy is a Cluster with one tenant.
type storedPolicy struct {
	Cluster
	policy client.Policy
}

func (s storedPolicy) GetPolicy(context.Context, string) (client.Policy, error) { return s.policy, nil }

func TestExportOfEachRelease(t *testing.T) {
	fixtures.RunForEachVersion(t, checkReleasedExport)
}

func checkReleasedExport(t *testing.T, formatVersion int) {
	file, err := os.Open(filepath.Join(fixtures.ExtractFiles(t, formatVersion), "acme.yaml"))
	require.NoError(t, err)
	defer file.Close()
	var set Set
	require.NoError(t, set.AddFile("acme.yaml", file))
	require.Len(t, set.Policies, 1)

	cluster := storedPolicy{policy: fixtures.ReadResponse[client.Policy](t, formatVersion, "/v1/tenants/acme/policy")}
	plan, err := set.BuildPlan(t.Context(), cluster, Options{Prune: true, IsAdministrator: true, MovePorts: true})
	require.NoError(t, err)
	assert.Empty(t, plan.Changes, "difference between the export and the state that it was made from")
}
