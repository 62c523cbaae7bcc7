// Package recovery_test follows the procedures of docs/recovery.md on the real programs.
package recovery_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/clustertest"
	"norvale.example/fabric/internal/lab/cluster/synthetic"
	"norvale.example/fabric/internal/testutil"
)

const tenantName, ruleName = "acme", "allow-all"

var revocation = client.Operation{Type: client.OperationRuleDelete, Tenant: tenantName, Name: ruleName}

// A fixture has three replicas, and two switches with one port each. One rule allows their traffic.
type fixture struct {
	*cluster.Cluster
	t *testing.T
}

func newFixture(t *testing.T) *fixture { return newFixtureWith(t, cluster.Config{}) }

func newFixtureWith(t *testing.T, config cluster.Config) *fixture {
	t.Parallel()
	config.Hosts = cluster.NameHosts(2)
	f := &fixture{Cluster: clustertest.Start(t, config), t: t}
	rule := client.Rule{Name: ruleName, Network: "main", Direction: client.DirectionIngress, Priority: 1, Action: client.ActionAllow}
	f.waitForEnforcement(f.Client, f.commitOperations(f.Client,
		client.Operation{
			Type: client.OperationTenantCreate, Tenant: tenantName, Networks: []client.Network{{Name: "main", CIDR: "10.0.0.0/24"}},
		},
		client.Operation{Type: client.OperationRulePut, Tenant: tenantName, Rule: &rule},
		f.buildPortCreation("source", 0), f.buildPortCreation("destination", 1)))
	require.NoError(t, f.WaitForVoters(t.Context(), f.Replicas...))
	return f
}

func (f *fixture) buildPortCreation(name string, hostIndex int) client.Operation {
	port := client.Port{Name: name, Network: "main", Host: f.Switches[hostIndex].Name}
	return client.Operation{Type: client.OperationPortCreate, Tenant: tenantName, Port: &port}
}

func (f *fixture) newClient(replicas ...*cluster.Replica) *client.Client {
	apiClient, err := f.NewClient(f.Token, replicas...)
	require.NoError(f.t, err)
	f.t.Cleanup(apiClient.Close)
	return apiClient
}

func (f *fixture) commitOperations(apiClient *client.Client, operations ...client.Operation) (version uint64) {
	options := client.CommitOptions{IdempotencyKey: rand.Text()}
	testutil.WaitUntil(f.t, "a transaction commits", func() bool {
		result, err := apiClient.CommitWithOptions(f.t.Context(), operations, options)
		version = result.Version
		return err == nil
	})
	return version
}

func (f *fixture) waitForEnforcement(apiClient *client.Client, version uint64) {
	testutil.WaitUntil(f.t, "the version is enforced", func() bool {
		enforcement, err := apiClient.GetEnforcement(f.t.Context(), version, client.EnforcementOptions{Wait: time.Second})
		return err == nil && enforcement.Enforced
	})
}

// waitForStatus returns the first status of replica, as it reports itself, that satisfies condition.
func (f *fixture) waitForStatus(
	replica *cluster.Replica, description string, condition func(client.ReplicaStatus) bool,
) (own client.ReplicaStatus) {
	apiClient := f.newClient(replica)
	testutil.WaitUntil(f.t, replica.Name+" "+description, func() bool {
		status, _ := apiClient.GetLocalStatus(f.t.Context())
		return slices.ContainsFunc(status.Replicas, func(member client.ReplicaStatus) bool {
			own = member
			return member.Name == replica.Name && condition(member)
		})
	})
	return own
}

func (f *fixture) waitForRole(replica *cluster.Replica, roles ...string) client.ReplicaStatus {
	return f.waitForStatus(replica, "has role "+roles[0], func(status client.ReplicaStatus) bool {
		return slices.Contains(roles, status.Role)
	})
}

func (f *fixture) getPort(apiClient *client.Client, name string) client.Port {
	port, err := apiClient.GetPort(f.t.Context(), tenantName, name)
	require.NoError(f.t, err)
	return port
}

// deliverPacket returns the version by which a packet between the two ports was delivered.
func (f *fixture) deliverPacket(apiClient *client.Client) (version uint64) {
	sender, err := f.Switches[0].DialSynthetic()
	require.NoError(f.t, err)
	defer sender.Close()
	receiver, err := f.Switches[1].DialSynthetic()
	require.NoError(f.t, err)
	defer receiver.Close()
	datagram := synthetic.NewUDPDatagram(f.getPort(apiClient, "source"), f.getPort(apiClient, "destination"), 1000, 2000, "payload")
	testutil.WaitUntil(f.t, "a packet is delivered", func() bool {
		require.NoError(f.t, sender.Send(datagram))
		delivered, err := receiver.Receive(100 * time.Millisecond)
		version = delivered.Version
		return err == nil
	})
	return version
}

// waitForLog waits until the output of node contains one of messages.
func (f *fixture) waitForLog(node *cluster.Node, messages ...string) {
	f.t.Helper()
	testutil.WaitUntil(f.t, fmt.Sprintf("%s logs one of %q", node.Name, messages), func() bool {
		log, _ := os.ReadFile(node.LogFile)
		return slices.ContainsFunc(messages, func(message string) bool { return strings.Contains(string(log), message) })
	})
}

// runController runs a subcommand of fabric-controller on the data directory of replica.
func (f *fixture) runController(replica *cluster.Replica, arguments ...string) (output string, err error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), testutil.Timeout)
	defer cancel()
	arguments = append(arguments, "--data-directory", replica.DataDirectory)
	combined, err := exec.CommandContext(ctx, replica.Program, arguments...).CombinedOutput()
	return string(combined), err
}

// recreateReplica erases replica, prepares it with a subcommand of fabric-controller and starts it.
func (f *fixture) recreateReplica(replica *cluster.Replica, arguments ...string) {
	require.NoError(f.t, replica.Kill())
	require.NoError(f.t, os.RemoveAll(replica.DataDirectory))
	arguments = append(arguments, "--name", replica.Name,
		"--address", replica.APIAddress.Addr().String(), "--switch-ip", replica.StreamAddress.Addr().String(),
		"--switch-port", strconv.Itoa(int(replica.StreamAddress.Port())))
	output, err := f.runController(replica, arguments...)
	require.NoError(f.t, err, "%s", output)
	require.NoError(f.t, replica.Start())
	require.NoError(f.t, f.WaitForVoters(f.t.Context(), replica))
}

func (f *fixture) listFiles(replica *cluster.Replica, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(replica.LogDirectory, pattern))
	require.NoError(f.t, err)
	return paths
}
