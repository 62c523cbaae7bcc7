// Package architecture_test enforces the import rules of docs/architecture.md.
package architecture_test

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

const modulePrefix = "norvale.example/fabric/"

// listPackages returns the import paths in a list field of `go list`, without modulePrefix.
func listPackages(t *testing.T, field, patterns string) []string {
	arguments := []string{"list", "-buildvcs=false", "-f", `{{join .` + field + ` " "}}`}
	command := exec.Command("go", append(arguments, strings.Fields(patterns)...)...)
	command.Dir = testutil.GetModuleRoot(t)
	command.Stderr = t.Output()
	output, err := command.Output()
	require.NoError(t, err)
	packages := strings.Fields(strings.ReplaceAll(string(output), modulePrefix, ""))
	require.NotEmpty(t, packages)
	return packages
}

func TestImportRules(t *testing.T) {
	for _, rule := range []struct{ name, field, patterns, forbidden string }{
		{"switch has no controller code", "Deps", "./cmd/fabric-switch",
			`^internal/(api|intent|compiler|consensus|peer|reconciler|enforcement|replica|controller)\b`},
		{"controller has no switch code", "Deps", "./cmd/fabric-controller",
			`^internal/(agent|tablestore|datapath|vswitch)\b`},
		{"product has no test code", "Deps", "./cmd/fabric-switch ./cmd/fabric-controller ./cmd/fabricctl",
			`^internal/(lab/|testutil|.*/\w+test$)`},
		{"client has no server code", "Deps", "./client",
			`^internal/(api|intent|flowtable|consensus|pki)\b`},
		{"checker is independent", "Deps", "./internal/lab/model ./internal/lab/checker",
			`^internal/(intent|compiler|flowtable|datapath)\b`},
		{"deterministic packages do no I/O", "Imports", "./internal/intent ./internal/compiler ./internal/flowtable",
			`^(os|net/http|syscall|log/slog|crypto/rand|math/rand(/v2)?|internal/(wallclock|durable))$`},
	} {
		t.Run(rule.name, func(t *testing.T) {
			forbidden := regexp.MustCompile(rule.forbidden)
			for _, importPath := range listPackages(t, rule.field, rule.patterns) {
				assert.NotRegexp(t, forbidden, importPath, "imported by %s", rule.patterns)
			}
		})
	}
}
