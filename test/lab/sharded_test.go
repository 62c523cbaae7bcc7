package lab_test

import (
	"flag"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/lab/cluster/testbed"
)

var shardedWorkload = flag.String("sharded-workload", "", "workload directory for TestShardedWorkload")

// A shardedRun has one shard per network namespace. Each namespace has one address on a common bridge.
type shardedRun struct {
	machines                     []*testbed.Namespace
	shards                       []*program
	addresses, outputDirectories []string
}

func startShards(t *testing.T, shardCount int, arguments ...string) shardedRun {
	if err := testbed.CheckRequirements(); err != nil {
		t.Skipf("SKIPPED the sharded run: %v", err)
	}
	nsenter, err := exec.LookPath("nsenter")
	require.NoError(t, err)
	bed, err := testbed.New(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, bed.Close()) })
	bridge, err := bed.AddNamespace()
	require.NoError(t, err)
	require.NoError(t, bridge.RunScript("ip link add switch0 up type bridge"))
	var machines []*testbed.Namespace
	var addresses, outputDirectories []string
	for index := range shardCount {
		machine, err := bed.AddNamespace()
		require.NoError(t, err)
		machines, addresses = append(machines, machine), append(addresses, fmt.Sprintf("192.0.2.%d", index+1))
		require.NoError(t, bridge.RunScript("ip link add port%d up master switch0 type veth peer name eth0 netns %s", index, machine.GetPath()))
		require.NoError(t, machine.RunScript("ip address add %s/24 dev eth0; ip link set eth0 up", addresses[index]))
	}

	var shards []*program
	for index, machine := range machines {
		outputDirectories = append(outputDirectories, t.TempDir())
		shards = append(shards, startProgram(t, nsenter, append([]string{
			"--net=" + machine.GetPath(), getLabPath(t), "run", "--output-directory", outputDirectories[index],
			"--shard-index", strconv.Itoa(index), "--addresses", strings.Join(addresses, ","),
		}, arguments...)...))
	}
	return shardedRun{machines, shards, addresses, outputDirectories}
}

// runShards checks the merged history.
func runShards(t *testing.T, shardCount int, arguments ...string) {
	run := startShards(t, shardCount, arguments...)
	outputDirectories := run.outputDirectories
	for _, shard := range run.shards {
		require.NoError(t, shard.waitForExit())
	}

	actual := readReport(t, outputDirectories[0])
	require.Contains(t, runFailingLab(t, "check", outputDirectories[0]), fmt.Sprintf("shard 0 of %d", shardCount))
	t.Log(runLab(t, append([]string{"check"}, outputDirectories...)...))
	require.Equal(t, actual.PacketCounts, readReport(t, outputDirectories[0]).PacketCounts, "the collected histories must equal the shards' own")
	require.Len(t, actual.Machines, shardCount)
	require.Equal(t, shardCount, actual.ShardCount)
	require.Zero(t, actual.FailedChangeCount)
	require.Positive(t, actual.PacketCounts["delivered"])
	require.NotEmpty(t, actual.FaultCounts)
}

func TestShardsReplayEveryEventType(t *testing.T) {
	runShards(t, 4, "--workload", allEventsWorkload, relaxedTimeBounds)
}

func TestFewerShardsThanReplicasRunReference(t *testing.T) {
	directory := t.TempDir()
	runLab(t, "generate", "reference", "--scale", "0.01", "--seed", "5", "--duration", "5s", "--output-directory", directory)
	runShards(t, 2, "--workload", directory, "--replicas", "5", relaxedTimeBounds)
}

func TestDedicatedMachinesReplayEveryEventType(t *testing.T) {
	t.Parallel()
	runShards(t, 6, "--workload", allEventsWorkload, "--dedicated-machines", relaxedTimeBounds)
}

func TestDedicatedRelaysReplayEveryEventType(t *testing.T) {
	t.Parallel()
	runShards(t, 8, "--workload", allEventsWorkload, "--dedicated-machines", "--relays", "2", relaxedTimeBounds)
}

func TestShardsEmulateHosts(t *testing.T) {
	t.Parallel()
	runShards(t, 3, "--workload", allEventsWorkload, "--real-hosts", "2", relaxedTimeBounds)
}

// TestShardedWorkload runs a workload of any size with exact time bounds.
func TestShardedWorkload(t *testing.T) {
	if *shardedWorkload == "" {
		t.Skip("-sharded-workload is not set")
	}
	runShards(t, 4, "--workload", *shardedWorkload)
}
