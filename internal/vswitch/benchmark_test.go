package vswitch

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/platform"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/flowtable/flowtabletest"
	"norvale.example/fabric/internal/wire/framing"
	"norvale.example/fabric/internal/wire/protocol"
)

const (
	benchmarkSwitchCount = 100
	heartbeatInterval    = 500 * time.Millisecond
)

// newMedianTable returns 800 entries in 20 networks.
func newMedianTable() (sets []*flowtable.EntrySet) {
	for networkID := uint64(1); networkID <= 20; networkID++ {
		entries := []flowtable.Entry{flowtable.Network{ID: networkID}.Encode()}
		for index := range uint64(27) {
			entries = append(entries, flowtabletest.NewPort(networkID, networkID*100+index,
				(networkID*27+index)%benchmarkSwitchCount+1, "web").Encode())
		}
		for port := uint16(1); port <= 12; port++ {
			rule := flowtable.Rule{
				ID: uint64(port), Name: "service", Priority: port, Family: flowtable.IPv4, RemoteGroup: "web", PortMin: port, PortMax: port,
			}
			entries = append(entries, rule.Encode())
		}
		set, _ := flowtable.NewEntrySet(networkID).Apply(entries, nil)
		sets = append(sets, set)
	}
	return sets
}

func startSwitchProcess(b *testing.B, program string, config Config) procfs.Proc {
	command := exec.Command(program, "run", "--credentials-directory", config.CredentialsDirectory,
		"--state-directory", config.StateDirectory,
		"--controllers", config.ReplicaAddresses[0], "--tunnel-address", config.Datapath.TunnelAddress.String())
	command.Env = append(os.Environ(), "GOMAXPROCS=1")
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(b, command.Start())
	b.Cleanup(func() {
		require.NoError(b, command.Process.Signal(syscall.SIGTERM))
		require.NoError(b, command.Wait())
	})
	process, err := procfs.NewProc(command.Process.Pid)
	require.NoError(b, err)
	return process
}

// A usageMeter reports the CPU time and the wake-ups of all threads since its previous report.
type usageMeter struct {
	processes []procfs.Proc
	previous  procfs.ProcSchedstat
}

func (m *usageMeter) reportUsage(b *testing.B, event string, eventsPerProcess int) {
	var total procfs.ProcSchedstat
	for _, process := range m.processes {
		threads, err := procfs.AllThreads(process.PID)
		require.NoError(b, err)
		for _, thread := range threads {
			usage, err := thread.Schedstat()
			require.NoError(b, err)
			total.RunningNanoseconds += usage.RunningNanoseconds
			total.RunTimeslices += usage.RunTimeslices
		}
	}
	eventCount := float64(eventsPerProcess * len(m.processes))
	b.ReportMetric(float64(total.RunningNanoseconds-m.previous.RunningNanoseconds)/1000/eventCount, "cpu-µs/"+event)
	b.ReportMetric(float64(total.RunTimeslices-m.previous.RunTimeslices)/eventCount, "wake-ups/"+event)
	m.previous = total
}

func reportFootprint(b *testing.B, process procfs.Proc, phase string) {
	memory, err := process.ProcSMapsRollup()
	require.NoError(b, err)
	status, err := process.Stat()
	require.NoError(b, err)
	b.ReportMetric(float64(memory.Pss)/(1<<20), "PSS-MiB-"+phase)
	b.ReportMetric(float64(status.NumThreads), "threads")
}

// BenchmarkColdSwitches measures real switch processes that take turns, so that
// each event finds its process asleep and its memory out of the CPU caches.
// Run it with -benchtime 1x.
func BenchmarkColdSwitches(b *testing.B) {
	const idleSeconds, deltaCount = 5, 600
	program := filepath.Join(testutil.BuildPrograms(b), "fabric-switch")
	replica, sets := newFakeReplica(b), newMedianTable()
	var meter usageMeter
	var streams []*fakeStream
	for hostID := 1; hostID <= benchmarkSwitchCount; hostID++ {
		meter.processes = append(meter.processes, startSwitchProcess(b, program, replica.newHostConfig(hostID)))
		s := replica.synchronizeSwitch(sets...)
		streams = append(streams, s)
		go func() {
			for framing.WriteMessage(s, new(protocol.ReplicaMessage)) == nil {
				time.Sleep(heartbeatInterval)
			}
		}()
	}
	meter.reportUsage(b, "start", 1)
	time.Sleep(idleSeconds * time.Second)
	meter.reportUsage(b, "idle-s", idleSeconds)
	reportFootprint(b, meter.processes[0], "idle")

	var latencies []time.Duration
	digest := flowtable.BuildTable(0, 1, sets...).Digest()
	for version := uint64(1); version <= deltaCount; version++ {
		index := version % uint64(len(sets))
		var update flowtable.Update
		sets[index], update = sets[index].Apply([]flowtable.Entry{
			flowtabletest.NewPort(index+1, (index+1)*100, version, "web").Encode(),
		}, nil)
		digest = digest.Add(update.DigestChange)
		for _, s := range streams {
			start := time.Now()
			require.NoError(b, s.exchangeDelta(flowtable.Delta{
				BaseVersion: version, Version: version + 1, Digest: digest, Updates: update.Encoded,
			}))
			latencies = append(latencies, time.Since(start))
		}
	}
	meter.reportUsage(b, "delta", deltaCount)
	reportFootprint(b, meter.processes[0], "after-deltas")
	slices.Sort(latencies)
	b.ReportMetric(float64(platform.GetPercentile(latencies, 0.5).Microseconds()), "p50-µs")
	b.ReportMetric(float64(platform.GetPercentile(latencies, 0.99).Microseconds()), "p99-µs")
}
