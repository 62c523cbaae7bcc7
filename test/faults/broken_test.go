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

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/checker"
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

	profile       string
	addEvents     func(w *workload.Workload)
	expectedCheck string
}

var defects = []defect{
	{
		name: "idempotency keys are ignored", directory: "internal/controller/intent", function: "findResult", code: "return 0, nil",
		profile: "reuse", expectedCheck: checker.CheckSingleApplication,
	},
	{
		name: "no conflict check", directory: "internal/controller/intent", function: "checkRuleConflicts", code: "return nil",
		profile: "reuse", addEvents: addConflict, expectedCheck: checker.CheckConflicts,
	},
	{
		name: "no durable write before an acknowledgment", directory: "internal/vswitch/tablestore", function: "appendRecord", code: "return nil",
		profile: "stale-cache", addEvents: addPowerLossWhileCutOff, expectedCheck: checker.CheckAppliedVersions,
	},
	{
		name: "no revision check on a cache hit", directory: "internal/wire/flowtable", function: "IsCurrent", code: "return true",
		profile: "stale-cache", expectedCheck: checker.CheckPacketVerdicts,
	},
	{
		name: "the receiver ignores the source port id", directory: "internal/wire/flowtable", function: "resolveTunnelPath",
		code: `destination, _ := t.GetLocalEndpoint(flow.DestinationPortID)
			owner, _ := t.FindEndpoint(destination.NetworkID, flow.SourceIP)
			altered := *flow
			altered.SourcePortID, flow = owner.PortID, &altered`,
		profile: "reuse", expectedCheck: checker.CheckIsolation,
	},
	{
		name: "no switch is ever pending", directory: "internal/controller/enforcement", function: "satisfies", code: "return true",
		profile: "reuse", expectedCheck: checker.CheckEnforcementStatus,
	},
	{
		name: "wipe on reconnect", directory: "internal/vswitch/agent", function: "exchangeMessages",
		code: `a.mutex.Lock()
			hostID, version := a.state.Table.HostID(), a.state.Table.Version()
			if a.isPublished {
				a.config.Forwarder.Publish(flowtable.BuildTable(hostID, version), appliedreport.Report{Event: appliedreport.Applied, HostID: hostID, Version: version})
			}
			a.mutex.Unlock()`,
		profile: "reuse", expectedCheck: checker.CheckAllowedTraffic,
	},
}

func addConflict(w *workload.Workload) {
	tenant := w.Topology.Tenants[len(w.Topology.Tenants)-1]
	rule := tenant.Rules[0]
	rule.Name, rule.Action = "conflicting", client.ActionDeny
	operation := client.Operation{Type: client.OperationRulePut, Tenant: tenant.Name, Rule: &rule}
	w.Events = slices.Insert(w.Events, 0, workload.Event{Operation: operation, Expect: workload.ExpectConflict})
}

// addPowerLossWhileCutOff makes a switch forward by the table that it stored.
func addPowerLossWhileCutOff(w *workload.Workload) {
	for _, eventType := range []string{workload.EventHostPartition, workload.EventHostRestart} {
		operation := client.Operation{Type: eventType, Host: w.Topology.Hosts[0].Name}
		w.Events = append(w.Events, workload.Event{At: w.Traffic.Duration / 4, Operation: operation, Disk: workload.DiskUnsyncedLost})
	}
}

func TestChecksCatchBrokenBuilds(t *testing.T) {
	t.Parallel()
	programDirectory := testutil.BuildVariant(t, "broken", "-tags", "faultinject", "-overlay", writeOverlay(t))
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
				actual, err := runWorkload(t, programDirectory, w, defectVariable+"="+d.name)
				if slices.ContainsFunc(actual.Checks, func(c report.Check) bool { return c.Name == d.expectedCheck && c.Status == report.StatusViolated }) {
					require.Error(t, err, "fabric-lab run must fail on a violation")
					return
				}
			}
			t.Fatalf("%s found no violation", d.expectedCheck)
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
				packageEnd, bodyStart := file.Name.End()-file.FileStart, function.Body.Lbrace+1-file.FileStart
				alias := "osFor" + d.function
				return path, fmt.Appendf(nil, `%s; import %s "os"%s if %s.Getenv(%q) == %q { %s }; %s`,
					source[:packageEnd], alias, source[packageEnd:bodyStart], alias, defectVariable, d.name, d.code, source[bodyStart:])
			}
		}
	}
	t.Fatalf("defect %q: %s has no function %s", d.name, d.directory, d.function)
	return "", nil
}
