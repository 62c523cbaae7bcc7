// Package models_test checks the protocol models in this directory with Spin. The header of a model lists its cases:
//
//   - "pass FLAGS": the search must be exhaustive and find no error.
//   - "fail PROPERTY FLAGS": the search must find a violation of the assertion named PROPERTY.
//
// Without flags a model is the product's design. A DESIGN_ flag selects a wrong variant, and a NO_ flag removes a safeguard.
// With -v, each violation's steps are printed. Each search should take about a second.
package models_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	casePattern = regexp.MustCompile(`(?m)^ \*   ((?:pass|fail)(?: .*)?)$`)
	// Spin reports an invalid array index as an assertion whose text starts with a dash.
	violationPattern  = regexp.MustCompile(`(?m)^pan:1: assertion violated +[^ -]`)
	incompletePattern = regexp.MustCompile(`not completed|too small|MEMLIM|out of memory`)
	stepPattern       = regexp.MustCompile(`(?m)^> .*$`)
)

func TestModels(t *testing.T) {
	paths, err := filepath.Glob("*.pml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		var outcomes []string
		for _, match := range casePattern.FindAllStringSubmatch(string(source), -1) {
			fields := strings.Fields(match[1])
			outcomes = append(outcomes, fields[0])
			t.Run(path+"/"+match[1], func(t *testing.T) {
				t.Parallel()
				if fields[0] == "pass" {
					requireNoError(t, path, fields[1:])
				} else {
					requireViolation(t, path, append([]string{"-DPROPERTY=" + fields[1]}, fields[2:]...))
				}
			})
		}
		require.Subset(t, outcomes, []string{"pass", "fail"}, "cases of model=%s", path)
	}
}

func requireNoError(t *testing.T, path string, flags []string) {
	// Only a model with an acceptance label needs the search for cycles.
	compilerFlags := []string{"-O1", "-DSAFETY"}
	if source, _ := os.ReadFile(path); strings.Contains(string(source), "\naccept:") {
		compilerFlags = compilerFlags[:1]
	}
	output, _ := runSearch(t, path, flags, compilerFlags...)
	require.Contains(t, output, "errors: 0\n")
	require.NotRegexp(t, incompletePattern, output)
	t.Log(regexp.MustCompile(`\S+ states, stored`).FindString(output))
}

func requireViolation(t *testing.T, path string, flags []string) {
	output, directory := runSearch(t, path, flags, "-O0", "-DSAFETY", "-DBFS")
	require.Regexp(t, violationPattern, output)
	trace := runProgram(t, directory, "spin", slices.Concat(flags, []string{"-t", "-T", path})...)
	t.Log("\n" + strings.Join(stepPattern.FindAllString(trace, -1), "\n"))
}

// runSearch returns the verifier's output, and the directory that has its trail.
func runSearch(t *testing.T, path string, flags []string, compilerFlags ...string) (output, directory string) {
	directory = t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(".")))
	runProgram(t, directory, "spin", slices.Concat(flags, []string{"-a", path})...)
	runProgram(t, directory, "gcc", append(compilerFlags, "-w", "-DNOREDUCE", "-DMEMLIM=2000", "-o", "pan", "pan.c")...)
	searchFlags := []string{"-n", "-m1000000", "-w22"}
	if !slices.Contains(compilerFlags, "-DSAFETY") {
		searchFlags = append(searchFlags, "-a")
	}
	return runProgram(t, directory, "./pan", searchFlags...), directory
}

func runProgram(t *testing.T, directory, program string, arguments ...string) string {
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s\n%s", command, output)
	return string(output)
}
