// Package architecture_test enforces the import rules of docs/development/architecture.md.
package architecture_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

const (
	modulePrefix   = "norvale.example/fabric/"
	intentPath     = "./internal/controller/intent"
	intentPackages = intentPath + " " + intentPath + "/collection " + intentPath + "/hashchain " + intentPath + "/span " +
		intentPath + "/syntax " + intentPath + "/record " + intentPath + "/history " + intentPath + "/idempotency"
	deterministicPackages = intentPackages + " ./internal/controller/compiler ./internal/controller/updatelog ./internal/wire/flowtable" +
		" ./internal/wire/packed"
)

// listField returns the elements of a list field of `go list`, without modulePrefix.
func listField(t *testing.T, field, patterns string) []string {
	arguments := []string{"list", "-buildvcs=false", "-f", `{{join .` + field + ` " "}}`}
	command := exec.Command("go", append(arguments, strings.Fields(patterns)...)...)
	command.Dir = testutil.GetModuleRoot(t)
	command.Stderr = t.Output()
	output, err := command.Output()
	require.NoError(t, err)
	// The standard library has internal packages too, such as internal/platform.
	output = regexp.MustCompile(`(?m)(^| )internal/\S+`).ReplaceAll(output, nil)
	packages := strings.Fields(strings.ReplaceAll(string(output), modulePrefix, ""))
	require.NotEmpty(t, packages)
	return packages
}

func TestImportRules(t *testing.T) {
	for _, rule := range []struct{ name, field, patterns, forbidden string }{
		{"switch", "Deps", "./cmd/fabric-switch", `^internal/(controller|cli)\b`},
		{"controller", "Deps", "./cmd/fabric-controller", `^internal/(vswitch|cli)\b`},
		{"wire", "Deps", "./internal/wire/...", `^internal/(controller|vswitch|cli)\b`},
		{"platform", "Deps", "./internal/platform/...", `^internal/(controller|vswitch|cli|wire|lab)\b`},
		{"client", "Deps", "./client", `^internal/(controller|vswitch|cli|wire|lab|platform)\b`},
		{"API types do no I/O", "Deps", "./client/apitypes", `^(net/http|client|client/internal/.*)$`},
		{"client transport", "Deps", "./client/internal/transport", `^client$`},
		{"enforcement", "Deps", "./internal/controller/enforcement", `^internal/controller/(intent$|consensus|reconciler|replica)`},
		{"agreement", "Deps", "./internal/controller/replica/agreement", `^internal/controller/(replica|reconciler|enforcement|api)\b`},
		{"replica", "Deps", "./internal/controller/replica", `^internal/controller/(api|replica/(status|diagnostics|restore))$`},
		{"status", "Imports", "./internal/controller/replica/status", `^internal/controller/(api|compiler|reconciler|replica/.*)$`},
		{"diagnostics", "Deps", "./internal/controller/replica/diagnostics", `^internal/controller/(api|replica/(status|restore))$`},
		{"restore", "Deps", "./internal/controller/replica/restore", `^internal/controller/(api|replica/status)$`},
		{"TAP lifecycle", "Deps", "./internal/vswitch/tap", `^internal/vswitch/(agent|tablestore|datapath($|/(conntrack|flowcache|migration|packet|underlay)))`},
		{"underlay knows no ports", "Deps", "./internal/vswitch/datapath/underlay",
			`^internal/(wire|vswitch/(agent|tablestore|tap|datapath($|/(conntrack|flowcache|migration|scheduler))))`},
		{"product has no test code", "Deps", "./cmd/fabric-switch ./cmd/fabric-controller ./cmd/fabricctl",
			`^internal/(lab/|testutil|.*/\w+test$)`},
		{"checker is independent", "Deps", "./internal/lab/check/...", `^internal/(controller|vswitch|wire/flowtable)\b`},
		{"lab frame codec is independent", "Deps", "./internal/lab/cluster/synthetic", `^internal/vswitch\b`},
		{"oracle is independent", "Deps", "./internal/lab/run/schedule/oracle", `^(internal/|client$|net/http$)`},
		{"the state machine has no HTTP client", "Deps", intentPackages, `^client(/internal/.*)?$`},
		{"deterministic packages do no I/O", "Imports", deterministicPackages,
			`^(os|net/http|syscall|log/slog|crypto/rand|math/rand(/v2)?|internal/platform/.*)$`},
	} {
		t.Run(rule.name, func(t *testing.T) {
			forbidden := regexp.MustCompile(rule.forbidden)
			for _, importPath := range listField(t, rule.field, rule.patterns) {
				assert.NotRegexp(t, forbidden, importPath, "imported by %s", rule.patterns)
			}
		})
	}
}

func TestSubpackagesOfIntentImportOnlyLowerOnes(t *testing.T) {
	for name, allowed := range map[string]string{
		"collection": "", "hashchain": "", "syntax": "", "span": "collection", "record": "collection storedpb flowtable packed",
		"history": "collection record storedpb", "idempotency": "collection record storedpb syntax",
	} {
		for _, importPath := range listField(t, "Imports", intentPath+"/"+name) {
			if strings.HasPrefix(importPath, "internal/") {
				assert.Contains(t, strings.Fields(allowed), filepath.Base(importPath), "imported by %s", name)
			}
		}
	}
}

// The import rules cannot check this, because these packages need the type time.Time.
func TestDeterministicPackagesReadNoClock(t *testing.T) {
	clockCall := regexp.MustCompile(`\btime\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)\b`)
	moduleRoot := testutil.GetModuleRoot(t)
	for directory := range strings.FieldsSeq(deterministicPackages) {
		for _, fileName := range listField(t, "GoFiles", directory) {
			source, err := os.ReadFile(filepath.Join(moduleRoot, directory, fileName))
			require.NoError(t, err)
			assert.Empty(t, string(clockCall.Find(source)), "%s/%s", directory, fileName)
		}
	}
}

// Feature levels 1 and 2 are only replayed, so no other package may behave differently at them.
func TestOnlyTheStateMachineKnowsTheReplayOnlyLevels(t *testing.T) {
	for _, importPath := range listField(t, "Deps", "./cmd/...") {
		if !strings.HasPrefix(importPath, "internal/") || strings.HasPrefix("./"+importPath, intentPath) {
			continue
		}
		paths, err := filepath.Glob(filepath.Join(testutil.GetModuleRoot(t), importPath, "*.go"))
		require.NoError(t, err)
		for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			assert.Empty(t, string(regexp.MustCompile(`intent\.Level[123]\b`).Find(source)), path)
		}
	}
}
