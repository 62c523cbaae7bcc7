package recovery_test

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/deployment"
	"norvale.example/fabric/internal/lab/cluster/partition"
	"norvale.example/fabric/internal/testutil"
)

// startWatch requires one watch on replica to show every version above afterVersion once and in order. The returned function
// waits for a version.
func (f *fixture) startWatch(replica *cluster.Replica, afterVersion uint64) (waitForVersion func(uint64)) {
	apiClient, err := client.New(client.Config{URLs: []string{replica.URL}, Token: f.Token, CAFile: f.CAFile, RetryTimeout: 10 * time.Minute})
	require.NoError(f.t, err)
	f.t.Cleanup(apiClient.Close)
	ctx, cancel := context.WithCancel(context.Background())
	var watcher sync.WaitGroup
	var lastVersion atomic.Uint64
	lastVersion.Store(afterVersion)
	watcher.Go(func() {
		for entry, err := range apiClient.Watch(ctx, client.HistoryOptions{After: afterVersion}) {
			if ctx.Err() == nil && assert.NoError(f.t, err) {
				assert.Equal(f.t, lastVersion.Swap(entry.Version)+1, entry.Version)
			}
		}
	})
	f.t.Cleanup(func() {
		cancel()
		watcher.Wait()
	})
	return func(version uint64) {
		testutil.WaitUntil(f.t, "the watch has shown the version", func() bool { return lastVersion.Load() >= version })
	}
}

// newDownloadLimitCommand limits the packets to destination to 2 Mbit/s.
func newDownloadLimitCommand(destination string) *exec.Cmd {
	script := "ip link set lo mtu 1500 gso_max_segs 1 && tc qdisc add dev lo root handle 1: htb && " +
		"tc class add dev lo parent 1: classid 1:1 htb rate 2mbit && " +
		"tc qdisc add dev lo parent 1:1 bfifo limit 64k && " +
		"tc filter add dev lo parent 1: protocol ip u32 match ip dst " + destination + " flowid 1:1"
	return exec.Command("sh", "-c", script)
}

// requireCatchUpBySnapshot cuts off a replica with an open watch during commitBacklog. It then returns over a slow link during
// writes, and must receive a snapshot, become ready, and complete the watch.
func requireCatchUpBySnapshot(t *testing.T, commitBacklog func(f *fixture, current []*cluster.Replica)) {
	if err := deployment.RunIsolated(newDownloadLimitCommand("127.0.0.1")); err != nil {
		t.Skipf("user namespaces and tc's htb, bfifo and u32 are required: %v", err)
	}
	if !enterNetworkNamespace(t) {
		return
	}
	f := newFixture(t)
	current, lagging := f.Replicas[:2], f.Replicas[2]
	writer, reader := f.newClient(current...), f.newClient(lagging)
	waitForVersion := f.startWatch(lagging, 1)
	waitForVersion(f.commitOperations(writer, buildPadding(1)...))

	require.NoError(t, lagging.PeerEndpoint.Block(partition.Both))
	commitBacklog(f, current)

	output, err := newDownloadLimitCommand(lagging.PeerAddress.Addr().String()).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NoError(t, lagging.PeerEndpoint.Unblock(partition.Both))
	testutil.WaitUntil(t, "the lagging replica is ready", func() bool {
		f.commitOperations(writer, buildPadding(1)...)
		return reader.CheckReady(t.Context()) == nil
	})
	waitForVersion(f.commitOperations(writer, buildPadding(1)...))
	f.waitForLog(lagging.Node, "received a snapshot")
}

// The backlog has 39 MB and the state 23 MB, both before compression.
func TestFollowerWithLargeBacklogCatchesUpOverASlowLink(t *testing.T) {
	requireCatchUpBySnapshot(t, func(f *fixture, current []*cluster.Replica) {
		writer := f.newClient(current...)
		for roundIndex := range 30 {
			var operations []client.Operation
			for index := range 2000 {
				operations = append(operations, client.Operation{Type: client.OperationRulePut, Tenant: tenantName, Rule: &client.Rule{
					Name: fmt.Sprintf("%d-%d", roundIndex%5, index), Network: "main", Direction: client.DirectionIngress, Priority: 100,
					Action: client.ActionAllow, TargetGroup: fmt.Sprintf("%0250d", index), RemoteGroup: fmt.Sprintf("%0250d", roundIndex),
				}})
			}
			f.commitOperations(writer, operations...)
		}
		f.waitForLargeSnapshots(current)
	})
}

func TestWatchIsCompleteAcrossASnapshotOverASlowLink(t *testing.T) {
	requireCatchUpBySnapshot(t, func(f *fixture, current []*cluster.Replica) {
		writer := f.newClient(current...)
		f.growState(writer, 4)
		rule := client.Rule{Name: "short", Network: "main", Direction: client.DirectionIngress, Priority: 2, Action: client.ActionAllow}
		for range 17 { // These make a snapshot due, and add little to its size.
			f.commitOperations(writer, slices.Repeat([]client.Operation{
				{Type: client.OperationRulePut, Tenant: tenantName, Rule: &rule}, {Type: client.OperationRuleDelete, Tenant: tenantName, Name: rule.Name},
			}, 2000)...)
		}
		f.waitForLargeSnapshots(current)
		// After a restart, a replica has no entry before its snapshot.
		require.NoError(t, errors.Join(current[0].Kill(), current[1].Kill(), current[0].Start(), current[1].Start()))
		f.commitOperations(writer, buildPadding(1)...)
	})
}
