package recovery_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/cluster/deployment"
	"norvale.example/fabric/internal/lab/cluster/injection"
	"norvale.example/fabric/internal/testutil"
)

func (f *fixture) setSyncDelay(delay time.Duration, replicas ...*cluster.Replica) {
	for _, replica := range replicas {
		require.NoError(f.t, injection.SetSyncDelay(replica.Directory, delay))
	}
}

// buildPadding returns incompressible operations that leave the policy as it is.
func buildPadding(ruleCount int) (operations []client.Operation) {
	for range ruleCount {
		rule := client.Rule{Name: generateLongName(), Network: "main", Direction: client.DirectionIngress, Priority: 2, Action: client.ActionAllow}
		operations = append(operations, client.Operation{Type: client.OperationRulePut, Tenant: tenantName, Rule: &rule},
			client.Operation{Type: client.OperationRuleDelete, Tenant: tenantName, Name: rule.Name})
	}
	return operations
}

// generateLongName returns a name with 130 random bytes.
func generateLongName() (name string) {
	for range 8 {
		name += strings.ToLower(rand.Text())
	}
	return name
}

// growState adds tenantCount tenants without ports. Each adds 780 kB to a compressed snapshot.
func (f *fixture) growState(writer *client.Client, tenantCount int) {
	for index := range tenantCount {
		tenant := fmt.Sprintf("padding-%d", index)
		operations := []client.Operation{
			{Type: client.OperationTenantCreate, Tenant: tenant},
			{Type: client.OperationNetworkCreate, Tenant: tenant, Network: &client.Network{Name: "main", CIDR: "10.0.0.0/24"}},
		}
		for range 2000 {
			operations = append(operations, client.Operation{Type: client.OperationRulePut, Tenant: tenant, Rule: &client.Rule{
				Name: generateLongName(), Network: "main", Direction: client.DirectionIngress, Priority: 2,
				Action: client.ActionAllow, TargetGroup: generateLongName(), RemoteGroup: generateLongName(),
			}})
		}
		f.commitOperations(writer, operations...)
	}
}

// startWriters commits small transactions until the test ends. The returned function waits for count further commits.
func (f *fixture) startWriters() (waitForCommits func(count int64)) {
	ctx, cancel := context.WithCancel(context.Background())
	var writers sync.WaitGroup
	var commitCount atomic.Int64
	for range 8 {
		writers.Go(func() {
			for clock.Sleep(ctx, 20*time.Millisecond) == nil {
				if _, err := f.Client.Commit(ctx, buildPadding(1)...); err == nil {
					commitCount.Add(1)
				}
			}
		})
	}
	f.t.Cleanup(func() {
		cancel()
		writers.Wait()
	})
	return func(count int64) {
		for range count {
			previous := commitCount.Load()
			testutil.WaitUntil(f.t, "a write commits", func() bool { return commitCount.Load() > previous })
		}
	}
}

func TestSlowDisksStillCommit(t *testing.T) {
	f := newFixtureWith(t, cluster.Config{ObserveSyncs: true})
	f.setSyncDelay(1700*time.Millisecond, f.Replicas...)
	defer f.setSyncDelay(0, f.Replicas...)
	f.startWriters()(3)
}

// enterNetworkNamespace repeats the test in a process with a network namespace of its own, and returns true only there.
func enterNetworkNamespace(t *testing.T) (isInside bool) {
	const variable = "FABRIC_TEST_NETWORK_NAMESPACE"
	if os.Getenv(variable) != "" {
		require.NoError(t, deployment.EnableLoopback())
		return true
	}
	t.Parallel()
	if err := deployment.RunIsolated(newRateLimitCommand()); err != nil {
		t.Skipf("user namespaces and tc's tbf are required: %v", err)
	}
	var output strings.Builder
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), variable+"=1"), &output, &output
	require.NoError(t, deployment.RunIsolated(command), "%s", &output)
	return false
}

// newRateLimitCommand limits the sum of all traffic in the namespace.
func newRateLimitCommand() *exec.Cmd {
	return exec.Command("sh", "-c", "ip link set lo gso_max_segs 1 && tc qdisc add dev lo root tbf rate 12mbit burst 32k latency 50ms")
}

func (f *fixture) waitForLargeSnapshots(replicas []*cluster.Replica) {
	for _, replica := range replicas {
		testutil.WaitUntil(f.t, replica.Name+" has stored a snapshot", func() bool {
			attributes, err := os.Stat(f.listFiles(replica, "state/snapshot")[0])
			return err == nil && attributes.Size() > 1<<20
		})
	}
}

func TestSlowClusterWithOneReplicaDownMakesProgress(t *testing.T) {
	if !enterNetworkNamespace(t) {
		return
	}
	f := newFixtureWith(t, cluster.Config{ReplicaCount: 5, ObserveSyncs: true})
	current, lagging, erased, failed, staleSwitch := f.Replicas[:2], f.Replicas[2], f.Replicas[3], f.Replicas[4], f.Switches[1]
	require.NoError(t, errors.Join(lagging.Kill(), failed.Kill(), staleSwitch.Kill()))
	f.growState(f.Client, 8)
	for range 24 { // These make a snapshot due.
		f.commitOperations(f.Client, buildPadding(2000)...)
	}
	isDeletion := func(operation client.Operation) bool { return operation.Rule == nil }
	version := f.commitOperations(f.Client, slices.DeleteFunc(buildPadding(500), isDeletion)...)
	f.waitForLargeSnapshots(current)
	// After a restart, a replica has no entry before its snapshot.
	require.NoError(t, errors.Join(current[0].Kill(), current[1].Kill(), erased.Kill(), os.RemoveAll(erased.LogDirectory)))

	output, err := newRateLimitCommand().CombinedOutput()
	require.NoError(t, err, "%s", output)
	f.setSyncDelay(10*time.Millisecond, f.Replicas...)
	f.setSyncDelay(200*time.Millisecond, erased)
	require.NoError(t, errors.Join(current[0].Start(), current[1].Start(), lagging.Start()))
	waitForCommits := f.startWriters()
	// The majority needs the lagging replica, whose snapshot takes longer than the leader's timeouts.
	f.waitForLog(lagging.Node, "received a snapshot")
	waitForCommits(10)
	require.NoError(t, errors.Join(erased.Start(), staleSwitch.Start()))
	f.waitForEnforcement(f.Client, version)
	f.waitForRole(erased, "learner", "follower", "leader")
	f.waitForRole(erased, "follower", "leader")
	waitForCommits(10)
}
