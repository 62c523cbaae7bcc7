package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/clustertest"
	"norvale.example/fabric/internal/testutil"
)

// A shell runs the programs with the environment of one cluster.
type shell struct {
	t                testing.TB
	programDirectory string
	environment      []string
}

func newShell(t testing.TB, c *cluster.Cluster) shell {
	return shell{t, testutil.BuildPrograms(t), c.GetEnvironment()}
}

func (s shell) newCommand(program string, arguments ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(s.t.Context(), 5*testutil.Timeout)
	command := exec.CommandContext(ctx, filepath.Join(s.programDirectory, program), arguments...)
	command.Env = s.environment
	s.t.Cleanup(func() {
		cancel()
		_ = command.Wait() // Reaps a process that the test left running.
	})
	return command
}

// runProgram requires success and returns the standard output.
func (s shell) runProgram(program string, arguments ...string) string {
	s.t.Helper()
	command := s.newCommand(program, arguments...)
	var stderr strings.Builder
	command.Stderr = &stderr
	output, err := command.Output()
	require.NoError(s.t, err, "%s %q: %s", program, arguments, &stderr)
	return string(output)
}

// runFabricctl splits words at spaces and appends extraArguments unchanged.
func (s shell) runFabricctl(words string, extraArguments ...string) string {
	s.t.Helper()
	return s.runProgram("fabricctl", append(strings.Fields(timeoutFlag+" "+words), extraArguments...)...)
}

// startWatch returns the output of a watch that has printed one line, and so is connected.
func (s shell) startWatch() (*exec.Cmd, *bufio.Scanner) {
	var first client.TransactionResult
	require.NoError(s.t, json.Unmarshal([]byte(s.runFabricctl("tenant create before -o json")), &first))
	watch := s.newCommand("fabricctl", timeoutFlag, "watch", fmt.Sprint("--after=", first.Version-1))
	output, err := watch.StdoutPipe()
	require.NoError(s.t, err)
	require.NoError(s.t, watch.Start())
	lines := bufio.NewScanner(output)
	require.True(s.t, lines.Scan())
	require.Contains(s.t, lines.Text(), "tenant_create before")
	return watch, lines
}

func TestWatchAndWritesContinueOnAnotherReplica(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{Hosts: cluster.NameHosts(1)})
	s := newShell(t, c)
	watch, lines := s.startWatch()

	require.NoError(t, c.Replicas[0].Kill())
	s.runFabricctl("tenant create after")
	require.True(t, lines.Scan())
	require.Contains(t, lines.Text(), "tenant_create after")
	require.NoError(t, watch.Process.Signal(syscall.SIGTERM))
	require.NoError(t, watch.Wait())

	testutil.WaitUntil(t, "the removed replica is not listed", func() bool {
		// The removal is refused while another replica is stalled, so only its effect is checked.
		_ = s.newCommand("fabricctl", timeoutFlag, "replica", "remove", c.Replicas[0].Name).Run()
		return !strings.Contains(s.runFabricctl("replica list"), c.Replicas[0].Name)
	})
	require.NoError(t, c.Replicas[1].Kill())
	testutil.WaitUntil(t, "status reports the lost quorum", func() bool {
		message, err := s.newCommand("fabricctl", timeoutFlag, "status").CombinedOutput()
		return err != nil && strings.Contains(string(message), "has no quorum")
	})
}

func TestTenantWatchStartsAtCurrentVersion(t *testing.T) {
	s := newShell(t, clustertest.Start(t, cluster.Config{ReplicaCount: 1, Hosts: cluster.NameHosts(1)}))
	s.runFabricctl("tenant create acme --network web=10.0.0.0/24")
	s.environment = append(s.environment, "FABRIC_TOKEN="+s.runFabricctl("token create acme --role tenant -t acme"))
	output, err := os.Create(filepath.Join(t.TempDir(), "watch.jsonl"))
	require.NoError(t, err)
	defer output.Close()
	watch := s.newCommand("fabricctl", timeoutFlag, "watch", "-o", "json")
	watch.Stdout = output
	require.NoError(t, watch.Start())

	var entry client.HistoryEntry
	testutil.WaitUntil(t, "the watch prints an entry", func() bool {
		s.runFabricctl("network update web --mtu 1400")
		content, err := os.ReadFile(output.Name())
		require.NoError(t, err)
		return json.NewDecoder(strings.NewReader(string(content))).Decode(&entry) == nil
	})
	require.Equal(t, []client.OperationSummary{{Type: "network_update", Tenant: "acme", Name: "web"}}, entry.Operations)
}

func TestRestoreIsReviewedBeforeRelease(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{ReplicaCount: 1, Hosts: cluster.NameHosts(1)})
	s := newShell(t, c)
	s.runFabricctl("tenant create acme --network web=10.0.0.0/24")
	s.runFabricctl("port create web-1 -t acme --network web --host host-0000")
	s.runFabricctl("rule put revoked -t acme --network web --direction ingress --priority 1 --action allow")
	path := filepath.Join(t.TempDir(), "backup.zip")
	saved := s.runFabricctl("backup save", path)
	require.Equal(t, saved, shell{t, s.programDirectory, []string{}}.runFabricctl("backup verify", path))
	require.Equal(t, saved, s.runFabricctl("snapshot verify", path))
	s.runFabricctl("rule delete revoked -t acme --wait")

	former := c.Replicas[0]
	require.NoError(t, former.Kill())
	directory := filepath.Join(t.TempDir(), "restored")
	s.runProgram("fabric-controller", "restore", path, "--data-directory", directory, "--name=restored",
		fmt.Sprint("--address=", former.APIAddress.Addr()), fmt.Sprint("--api-port=", former.APIAddress.Port()),
		fmt.Sprint("--peer-port=", former.PeerAddress.Port()), fmt.Sprint("--switch-port=", former.StreamAddress.Port()))
	require.NoError(t, s.newCommand("fabric-controller", "run", "--data-directory", directory).Start())
	token, err := client.ReadTokenFile(filepath.Join(directory, "admin-token"))
	require.NoError(t, err)
	s.environment = append(s.environment, "FABRIC_TOKEN="+token)

	testutil.WaitUntil(t, "the report lists the revoked rule", func() bool {
		return strings.Contains(s.runFabricctl("backup restore-status"), "+ rule acme/web/revoked")
	})
	testutil.WaitUntil(t, "status reports a quorum and the held restore", func() bool {
		output, err := s.newCommand("fabricctl", timeoutFlag, "status").Output()
		return err == nil && strings.Contains(string(output), "backup release")
	})
	s.runFabricctl("backup supersede")
	s.runFabricctl("snapshot fence")
	require.Contains(t, s.runFabricctl("backup release --wait"), "enforced")
	testutil.WaitUntil(t, "the report lists no change", func() bool {
		return strings.Contains(s.runFabricctl("backup restore-status"), "0 of 1")
	})
}
