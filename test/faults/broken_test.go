package faults

import (
	"cmp"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/tools/imports"

	"norvale.example/fabric/internal/lab/check/report"
	"norvale.example/fabric/internal/lab/workload"
	"norvale.example/fabric/internal/testutil"
)

// defectVariable names the environment variable that enables one defect of the broken build.
const defectVariable = "FABRIC_TEST_DEFECT"

// A defect is code that the broken build runs at the start of a function. It exists only in a build
// overlay, so the shipped programs cannot reach it.
type defect struct {
	name                string
	directory, function string
	code                string

	profile         string
	addEvents       func(w *workload.Workload)
	sendsOneAtATime bool
	expectedCheck   string
	// minLatencyWithRejoins replaces expectedCheck for a defect that breaks no promise.
	minLatencyWithRejoins workload.Milliseconds
	// stopsCluster means that the run ends only by a timeout of the lab, which therefore is not extended.
	stopsCluster bool
}

func (d *defect) isShownBy(r *report.Report) bool {
	if d.expectedCheck == "" {
		return r.LatencyWithRejoins.P99 >= d.minLatencyWithRejoins
	}
	return slices.ContainsFunc(r.Checks, func(c report.Check) bool { return c.Name == d.expectedCheck && c.Status == report.StatusViolated })
}

func TestChecksCatchBrokenBuilds(t *testing.T) {
	t.Parallel()
	programDirectory := testutil.BuildVariant(t, "broken", "-overlay", writeOverlay(t))
	for _, d := range defects {
		t.Run(d.name, func(t *testing.T) {
			t.Parallel()
			// A defect shows only if the cluster makes progress between the workload's steps, which on a
			// slow machine takes a longer workload.
			for duration := 3 * time.Second; duration <= 2*testutil.Timeout; duration *= 3 {
				w := generateWorkload(t, d.profile, duration)
				if d.addEvents != nil {
					d.addEvents(w)
				}
				options := runOptions{sendsOneAtATime: d.sendsOneAtATime, defectName: d.name}
				if d.stopsCluster {
					options.timeBoundFactor = "1"
				}
				actual, err := runWorkload(t, programDirectory, w, options)
				if d.isShownBy(actual) {
					require.Equal(t, actual.Passed, err == nil, "fabric-lab run must fail on a violation")
					return
				}
			}
			t.Fatalf("no report shows the defect; expected_check=%q", d.expectedCheck)
		})
	}
}

// writeOverlay returns the path of a `go build -overlay` file that inserts all defects.
func writeOverlay(t *testing.T) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for index, d := range defects {
		path, source := insertDefect(t, d, replacements)
		replacements[path] = filepath.Join(directory, fmt.Sprintf("%d.go", index))
		require.NoError(t, os.WriteFile(replacements[path], source, 0o644))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o644))
	return overlayPath
}

// insertDefect returns the path of the file that declares d's function, and its source with the defect.
// replacements holds the files that already have other defects.
func insertDefect(t *testing.T, d defect, replacements map[string]string) (path string, source []byte) {
	paths, err := filepath.Glob(filepath.Join(testutil.GetModuleRoot(t), d.directory, "*.go"))
	require.NoError(t, err)
	for _, path := range paths {
		source, err := os.ReadFile(cmp.Or(replacements[path], path))
		require.NoError(t, err)
		file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
		require.NoError(t, err)
		for _, declaration := range file.Decls {
			if function, isFunction := declaration.(*ast.FuncDecl); isFunction && function.Name.Name == d.function && !strings.HasSuffix(path, "_test.go") {
				bodyStart := function.Body.Lbrace + 1 - file.FileStart
				source = fmt.Appendf(nil, "%s if os.Getenv(%q) == %q { %s }; %s", source[:bodyStart], defectVariable, d.name, d.code, source[bodyStart:])
				source, err = imports.Process(path, source, nil)
				require.NoError(t, err)
				return path, source
			}
		}
	}
	t.Fatalf("defect %q: %s has no function %s", d.name, d.directory, d.function)
	return "", nil
}
