package daemon

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// newFlagPrinter returns a program whose subcommand prints the flags that are set.
func newFlagPrinter(output io.Writer) *cobra.Command {
	root := &cobra.Command{Use: "program", SilenceErrors: true, SilenceUsage: true}
	root.SetOut(output)
	root.SetErr(io.Discard)
	root.PersistentFlags().StringP("tenant", "t", "", "")
	command := &cobra.Command{Use: "print", Run: func(command *cobra.Command, _ []string) {
		command.Flags().Visit(func(flag *pflag.Flag) { fmt.Fprint(output, flag.Value) })
	}}
	root.AddCommand(command)
	flags := command.Flags()
	flags.Int("priority", 0, "")
	flags.Uint16("port", 7443, "")
	flags.Bool("prune", false, "")
	flags.StringSlice("groups", nil, "")
	flags.StringArray("file", nil, "")
	flags.Duration("wait", 0, "")
	flags.Lookup("wait").NoOptDefVal = "0"
	flags.String("path", "default", "")
	AllowOverride(flags, "path")
	return root
}

func TestFlagsAreNeitherDroppedNorMisread(t *testing.T) {
	for arguments, expected := range map[string]string{
		"-t a --tenant b":           `already has "a"`,
		"--priority 1 --priority 2": `already has "1"`,
		"--prune --prune=false":     `already has "true"`,
		"-t a -t a":                 "^a$",
		"--path a --path b":         "^b$",
		"--groups a,b --groups c":   `^\[a,b,c]$`,
		"--file a --file b":         `^\[a,b]$`,
		"--groups a\nb":             "several lines",
		"--groups \nb":              "several lines",
		"--groups a\r\n":            `^\[a]$`,
		"--priority 0200":           "^200$",
		"--port=080":                "^80$",
		"--port 0x50":               "decimal",
		"--port 65536":              "out of range",
		"--wait 30":                 "ambiguous",
		"--wait 1.5s":               "ambiguous",
		"--prune false":             "ambiguous",
		"--groups --prune":          "lacks a value",
		"--path --wait=5s":          "lacks a value",
		"-t --prune":                "lacks a value",
		"--path -t a":               "lacks a value",
		"--path -ta":                "lacks a value",
		"--path --help":             "lacks a value",
		"--path -- a":               "lacks a value",
		"--path=--prune":            "^--prune$",
		"--path -":                  "^-$",
		"--path -xyz":               "^-xyz$",
		"--priority -1":             "^-1$",
		"--wait ssh":                "^0s$",
		"30 --wait":                 "^0s$",
		"--wait -- 30":              "^0s$",
		"--wait=5s 30":              "^5s$",
	} {
		var output strings.Builder
		if err := executeStrictly(t.Context(), newFlagPrinter(&output), strings.Split("print "+arguments, " ")); err != nil {
			output.WriteString(err.Error())
		}
		assert.Regexp(t, expected, output.String(), arguments)
	}
}

func TestStrictFlagsKeepHelpAndCompletion(t *testing.T) {
	for _, arguments := range [][]string{{"print", "--help"}, {cobra.ShellCompRequestCmd, "print", "-t", "a", "--groups", "a", "--"}} {
		var expected, actual strings.Builder
		plain := newFlagPrinter(&expected)
		plain.SetArgs(arguments)
		require.NoError(t, plain.Execute())
		require.NoError(t, executeStrictly(t.Context(), newFlagPrinter(&actual), arguments))
		require.Equal(t, expected.String(), actual.String())
	}
}
