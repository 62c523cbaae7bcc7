package cli

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/clustertest"
	"norvale.example/fabric/internal/lab/cluster/partition"
	"norvale.example/fabric/internal/testutil"
)

// requireExitCode returns the standard output and standard error of a fabricctl command that fails.
func (s shell) requireExitCode(expectedCode int, words string) string {
	s.t.Helper()
	output, err := s.newCommand("fabricctl", strings.Fields(timeoutFlag+" "+words)...).CombinedOutput()
	exitError, hasExited := errors.AsType[*exec.ExitError](err)
	require.True(s.t, hasExited, "error: %v; output: %s", err, output)
	require.Equal(s.t, expectedCode, exitError.ExitCode(), string(output))
	return string(output)
}

// startHAProxy runs the manual's configuration, and returns its URL. It prefers the first replica, and listens on
// that replica's IP address, for which the replica's certificate is valid.
func startHAProxy(t *testing.T, c *cluster.Cluster) string {
	manual, err := os.ReadFile("../../docs/load-balancer.md")
	require.NoError(t, err)
	first := c.Replicas[0]
	address := netip.AddrPortFrom(first.APIAddress.Addr(), 8443)
	replacements := []string{
		"mode tcp", "mode http\n    balance first",
		"192.0.2.10:443", fmt.Sprint(address, " ssl alpn h2 crt ", filepath.Join(first.DataDirectory, "node.pem")),
		"default-server", "default-server ssl",
		"timeout server 30s", "timeout server 3s",
		"/etc/fabric/ca.pem", c.CAFile,
	}
	for index, replica := range c.Replicas {
		replacements = append(replacements, fmt.Sprintf("10.0.0.%d:7443", index+1), replica.APIAddress.String())
	}
	example := regexp.MustCompile("(?s)```haproxy(.*?)```").FindSubmatch(manual)[1]
	path := filepath.Join(t.TempDir(), "haproxy.cfg")
	require.NoError(t, os.WriteFile(path, []byte(strings.NewReplacer(replacements...).Replace(string(example))), 0o600))

	var log testutil.Buffer
	proxy := exec.CommandContext(t.Context(), "/usr/sbin/haproxy", "-db", "-n", "100", "-f", path)
	proxy.Stderr = &log
	require.NoError(t, proxy.Start())
	t.Cleanup(func() { t.Log("haproxy:", proxy.Wait(), log.String()) })
	return fmt.Sprint("https://", address)
}

func TestCommandsFailOverBehindHAProxy(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Hosts: cluster.NameHosts(1)})
	s := newShell(t, c)
	s.environment = append(s.environment, "FABRIC_URLS="+startHAProxy(t, c))
	s.runFabricctl("tenant create acme --network web=10.0.0.0/24")
	require.NoError(t, c.GetSwitch("host-0000").Kill())
	output := s.requireExitCode(3, "port create web-1 -t acme --network web --host host-0000 --wait=3500ms")
	require.Regexp(t, `version \d+ is committed but not enforced`, output)

	_, lines := s.startWatch()
	require.NoError(t, c.Replicas[0].Pause())
	s.runFabricctl("tenant create after")
	require.True(t, lines.Scan())
	require.Contains(t, lines.Text(), "tenant_create after")
}

func TestPendingIsAnsweredByTheMajority(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Hosts: cluster.NameHosts(1)})
	s := newShell(t, c)
	s.runFabricctl("tenant create acme --network web=10.0.0.0/24")
	require.NoError(t, c.GetSwitch("host-0000").Kill())
	require.NoError(t, c.Replicas[0].PeerEndpoint.Block(partition.Both))
	s.runFabricctl("port create web-1 -t acme --network web --host host-0000 --url", strings.Join(c.GetURLs()[1:], ","))
	require.Contains(t, s.runFabricctl("pending"), "host-0000")

	require.NoError(t, c.Replicas[1].Kill())
	require.NoError(t, c.Replicas[2].Kill())
	require.Contains(t, s.requireExitCode(1, "pending"), "this answer is local")
}

func TestFollowerIsRemovedThroughItsOwnURL(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Hosts: cluster.NameHosts(1)})
	s := newShell(t, c)
	urls := c.GetURLs()
	testutil.WaitUntil(t, "no stalled replica prevents the removal", func() bool {
		output, err := s.newCommand("fabricctl", timeoutFlag, "replica", "remove", "replica-2", "--url",
			urls[2]+","+urls[0]).CombinedOutput()
		require.NotContains(t, string(output), "HTTP 404")
		return err == nil
	})
}

func TestConcurrentPrunesLeaveTheRulesOfOneFile(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{ReplicaCount: 1, Hosts: cluster.NameHosts(1)})
	s := newShell(t, c)
	s.runFabricctl("tenant create acme --network web=10.0.0.0/24")
	const rules = "rules: [{name: %s-%d, network: web, direction: ingress, priority: 1, action: allow}]"
	startApply := func(format, name string, round int) *exec.Cmd {
		command := s.newCommand("fabricctl", timeoutFlag, "apply", "-t", "acme", "--prune", "-f", "-")
		command.Stdin = strings.NewReader(fmt.Sprintf(format, name, round))
		require.NoError(t, command.Start())
		return command
	}
	for round := range 10 {
		first, second := startApply(rules, "first", round), startApply(rules, "second", round)
		unrelated := startApply("ports: [{name: %s-%d, network: web}]", "port", round)
		require.Contains(t, []error{first.Wait(), second.Wait()}, nil)
		require.NoError(t, unrelated.Wait())
		actual, err := c.Client.ListRules(t.Context(), "acme")
		require.NoError(t, err)
		require.Len(t, actual, 1)
		// Two commands that both delete a rule would conflict on that rule.
		s.runFabricctl("rule delete -t acme", actual[0].Name)
	}
}
