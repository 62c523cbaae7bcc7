// Package cli tests the fabricctl binary against clusters of the real daemons.
package cli

import (
	"errors"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/clustertest"
	"norvale.example/fabric/internal/testutil"
)

// timeoutFlag precedes the arguments of every invocation, so that a stalled machine causes no failure.
var timeoutFlag = "--timeout=" + testutil.Timeout.String()

// TestScripts runs each script in testdata on its own cluster of one replica and three switches.
func TestScripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txtar")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			commands := scriptCommands{
				program: filepath.Join(testutil.BuildPrograms(t), "fabricctl"),
				cluster: clustertest.Start(t, cluster.Config{ReplicaCount: 1, Hosts: cluster.NameHosts(3)}),
			}
			testscript.Run(t, testscript.Params{
				Files: []string{path},
				Setup: commands.setUp,
				Cmds: map[string]func(*testscript.TestScript, bool, []string){
					"fabricctl": commands.runFabricctl, "expect_exit": commands.expectExit, "wait_for_output": commands.waitForOutput,
					"capture_output": captureOutput, "kill_switch": commands.killSwitch, "start_switch": commands.startSwitch,
				},
			})
		})
	}
}

type scriptCommands struct {
	t       testing.TB
	program string
	cluster *cluster.Cluster
}

func (c *scriptCommands) setUp(environment *testscript.Env) error {
	c.t = environment.T().(testing.TB)
	environment.Vars = append(environment.Vars, c.cluster.GetEnvironment()...)
	return nil
}

func (c *scriptCommands) getExitCode(script *testscript.TestScript, arguments []string) int {
	if !slices.Contains(arguments, "--timeout") {
		arguments = append([]string{timeoutFlag}, arguments...)
	}
	err := script.Exec(c.program, arguments...)
	if exitError, ok := errors.AsType[*exec.ExitError](err); ok {
		return exitError.ExitCode()
	}
	script.Check(err)
	return 0
}

// runFabricctl implements "[!] fabricctl ARGUMENT...". A negated command must exit with code 1.
func (c *scriptCommands) runFabricctl(script *testscript.TestScript, isNegated bool, arguments []string) {
	expectedCode := "0"
	if isNegated {
		expectedCode = "1"
	}
	c.expectExit(script, false, append([]string{expectedCode}, arguments...))
}

// expectExit implements "expect_exit CODE ARGUMENT...".
func (c *scriptCommands) expectExit(script *testscript.TestScript, _ bool, arguments []string) {
	if actual := c.getExitCode(script, arguments[1:]); strconv.Itoa(actual) != arguments[0] {
		script.Fatalf("exit code %d, expected %s", actual, arguments[0])
	}
}

// waitForOutput implements "wait_for_output PATTERN ARGUMENT...", for output that depends on switch connections.
func (c *scriptCommands) waitForOutput(script *testscript.TestScript, _ bool, arguments []string) {
	pattern := regexp.MustCompile("(?m)" + arguments[0])
	testutil.WaitUntil(c.t, "the output matches: "+strings.Join(arguments, " "), func() bool {
		return c.getExitCode(script, arguments[1:]) == 0 && pattern.MatchString(script.ReadFile("stdout"))
	})
}

// captureOutput implements "capture_output VARIABLE PATTERN", which stores the first group of the match.
func captureOutput(script *testscript.TestScript, _ bool, arguments []string) {
	match := regexp.MustCompile(arguments[1]).FindStringSubmatch(script.ReadFile("stdout"))
	if match == nil {
		script.Fatalf("the output does not match %q", arguments[1])
	}
	script.Setenv(arguments[0], match[1])
}

func (c *scriptCommands) killSwitch(script *testscript.TestScript, _ bool, arguments []string) {
	script.Check(c.cluster.GetSwitch(arguments[0]).Kill())
}

func (c *scriptCommands) startSwitch(script *testscript.TestScript, _ bool, arguments []string) {
	script.Check(c.cluster.GetSwitch(arguments[0]).Start())
}
