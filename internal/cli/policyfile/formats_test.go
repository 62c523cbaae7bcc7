package policyfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil/fixtures"
)

func TestExportOfFormatVersion1(t *testing.T) {
	file, err := os.Open(filepath.Join(fixtures.ExtractFiles(t, 1), "acme.yaml"))
	require.NoError(t, err)
	defer file.Close()
	var set Set
	require.NoError(t, set.AddFile("acme.yaml", file))
	require.Len(t, set.Policies, 1)

	plan := Plan{Options: Options{Prune: true, IsAdministrator: true}}
	require.NoError(t, plan.AddPolicy(set.Policies[0], fixtures.ReadResponse[client.Policy](t, 1, "/v1/tenants/acme/policy")))
	assert.Empty(t, plan.Changes, "difference between the export and the state that it was made from")
}
