package cli_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/cli"
	"norvale.example/fabric/internal/controller"
	"norvale.example/fabric/internal/controller/controllertest"
	"norvale.example/fabric/internal/testutil"
)

// A fixture runs fabricctl inside the test's process, as the administrator of a cluster without switches.
type fixture struct {
	*controllertest.Cluster
	t *testing.T
	// url is that of the first replica, unless the test has set another.
	url string
}

func newFixture(t *testing.T, replicaCount int) *fixture {
	return wrapCluster(t, controllertest.StartCluster(t, replicaCount))
}

func wrapCluster(t *testing.T, cluster *controllertest.Cluster) *fixture {
	return &fixture{Cluster: cluster, t: t, url: cluster.Replicas[0].URL}
}

// newCommand returns fabricctl with the words of commandLine as its arguments. It writes both of its streams to output.
func (f *fixture) newCommand(commandLine string) (command *cobra.Command, output *bytes.Buffer) {
	command, output = cli.NewCommand(client.Config{DialContext: testutil.GetDialFunc(f.t)}), &bytes.Buffer{}
	arguments := append(strings.Fields(commandLine), "--url", f.url, "--ca-file", f.CAFile,
		"--token-file", f.Replicas[0].Config.Directory+"/"+controller.TokenFileName)
	if !strings.Contains(commandLine, "--timeout") {
		arguments = append(arguments, "--timeout", testutil.Timeout.String())
	}
	command.SetArgs(arguments)
	command.SetOut(output)
	command.SetErr(output)
	command.SilenceErrors, command.SilenceUsage = true, true
	return command, output
}

func (f *fixture) executeCommand(commandLine, input string) (string, error) {
	command, output := f.newCommand(commandLine)
	command.SetIn(strings.NewReader(input))
	err := command.ExecuteContext(f.t.Context())
	return output.String(), err
}

func (f *fixture) requireSuccess(commandLine string, inputLines ...string) string {
	f.t.Helper()
	output, err := f.executeCommand(commandLine, strings.Join(inputLines, "\n"))
	require.NoError(f.t, err, "%s: %s", commandLine, output)
	return output
}

func (f *fixture) requireFailure(expectedMessage, commandLine string, inputLines ...string) {
	f.t.Helper()
	output, err := f.executeCommand(commandLine, strings.Join(inputLines, "\n"))
	require.ErrorContains(f.t, err, expectedMessage, "%s: %s", commandLine, output)
}
