package architecture_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/testutil"
)

func TestEveryOperationHasACommand(t *testing.T) {
	sources, err := filepath.Glob(filepath.Join(testutil.GetModuleRoot(t), "internal/cli/*.go"))
	require.NoError(t, err)
	// The client builds token_create, fabric-switch enrolls, and only policy files need tenant_check. restore_confirm is another name.
	used := []string{"OperationTokenCreate", "OperationHostEnroll", "OperationTenantCheck", "OperationRestoreConfirm"}
	used = append(used, "OperationAuthorityStep") // POST /v1/authority commits it.
	for _, source := range slices.DeleteFunc(sources, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
		used = append(used, collectMatches(t, `\bclient\.(Operation[A-Z]\w+)`, ".go", "internal/cli/"+filepath.Base(source))...)
	}
	for _, name := range collectMatches(t, `\b(Operation[A-Z]\w+) += "`, ".go", "client/apitypes") {
		assert.True(t, slices.Contains(used, name), "fabricctl has no command for %s", name)
	}
}

func TestManualHasEveryOperationAndList(t *testing.T) {
	words := collectMatches(t, `([a-z][a-z_-]+)`, ".md", "docs/api.md")
	for _, operationType := range collectMatches(t, `\bOperation[A-Z]\w+ += "(\w+)"`, ".go", "client/apitypes") {
		assert.True(t, slices.Contains(words, operationType), "docs/api.md lacks %s", operationType)
	}
	for _, view := range intent.ResourceViews {
		assert.True(t, slices.Contains(words, view.Collection), "docs/api.md lacks %s", view.Collection)
	}
}
