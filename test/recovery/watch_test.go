package recovery_test

import (
	"context"
	"errors"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/deployment"
	"norvale.example/fabric/internal/lab/cluster/partition"
	"norvale.example/fabric/internal/testutil"
)

// startWatch requires every version above afterVersion once and in order. The returned function waits for a version.
func (f *fixture) startWatch(apiClient *client.Client, afterVersion uint64) (waitForVersion func(uint64)) {
	ctx, cancel := context.WithCancel(context.Background())
	var watcher sync.WaitGroup
	var lastVersion atomic.Uint64
	lastVersion.Store(afterVersion)
	watcher.Go(func() {
		for ctx.Err() == nil { // A watch ends if its replica stays unavailable beyond the client's timeout.
			for entry, err := range apiClient.Watch(ctx, client.HistoryOptions{After: lastVersion.Load()}) {
				if err == nil {
					assert.Equal(f.t, lastVersion.Swap(entry.Version)+1, entry.Version)
				}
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

func TestWatchIsCompleteAcrossASnapshotOverASlowLink(t *testing.T) {
	if err := deployment.RunIsolated(newDownloadLimitCommand("127.0.0.1")); err != nil {
		t.Skipf("user namespaces and tc's htb, bfifo and u32 are required: %v", err)
	}
	if !enterNetworkNamespace(t) {
		return
	}
	f := newFixture(t)
	current, lagging := f.Replicas[:2], f.Replicas[2]
	writer, reader := f.newClient(current...), f.newClient(lagging)
	waitForVersion := f.startWatch(reader, 1)
	waitForVersion(f.commitOperations(writer, buildPadding(1)...))

	require.NoError(t, lagging.PeerEndpoint.Block(partition.Both))
	for range 6 {
		f.commitOperations(writer, buildPadding(2000)...)
	}
	rule := client.Rule{Name: "short", Network: "main", Direction: client.DirectionIngress, Priority: 2, Action: client.ActionAllow}
	for range 7 { // These make a snapshot due, and add little to its size.
		f.commitOperations(writer, slices.Repeat([]client.Operation{
			{Type: client.OperationRulePut, Tenant: tenantName, Rule: &rule}, {Type: client.OperationRuleDelete, Tenant: tenantName, Name: rule.Name},
		}, 2000)...)
	}
	f.waitForLargeSnapshots(current)
	// After a restart, a replica has no entry before its snapshot.
	require.NoError(t, errors.Join(current[0].Kill(), current[1].Kill(), current[0].Start(), current[1].Start()))
	f.commitOperations(writer, buildPadding(1)...)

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
