package runner

import (
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/clock"
)

// A usageMonitor records one history.Usage per local process for the measured period. A node's CPU
// time is the sum over its restarts. It is safe for concurrent use.
type usageMonitor struct {
	writer *history.Writer

	mutex sync.Mutex
	// usages has the key nil for the lab itself.
	usages map[*cluster.Node]*history.Usage
}

func newUsageMonitor(c *cluster.Cluster, writer *history.Writer, shardIndex int) *usageMonitor {
	usages := map[*cluster.Node]*history.Usage{nil: {Role: history.RoleLab, Node: shardIndex}}
	for _, replica := range c.ListMembers() {
		usages[replica.Node] = &history.Usage{Role: getRole(replica), Node: replica.Index}
	}
	for _, s := range cluster.ListRealSwitches(c.Switches) {
		usages[s.Node] = &history.Usage{Role: history.RoleSwitch, Node: s.Index}
	}
	for _, emulator := range c.Emulators {
		usages[emulator.Node] = &history.Usage{Role: history.RoleEmulator, Node: shardIndex*cluster.MaxHostCount + emulator.Index}
	}
	return &usageMonitor{writer: writer, usages: usages}
}

func getRole(replica *cluster.Replica) string {
	if replica.IsRelay {
		return history.RoleRelay
	}
	return history.RoleReplica
}

func (monitor *usageMonitor) startPeriod() {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	for node, usage := range monitor.usages {
		usage.Start = clock.Now()
		addCounters(usage, getPID(node), -1)
	}
}

// saveCounters saves the counters of a process that is about to be killed.
func (monitor *usageMonitor) saveCounters(node *cluster.Node) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	addCounters(monitor.usages[node], getPID(node), 1)
}

func (monitor *usageMonitor) endPeriod() {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	for node, usage := range monitor.usages {
		usage.End = clock.Now()
		addCounters(usage, getPID(node), 1)
	}
	for node, usage := range monitor.usages {
		if readSize(getPID(node), usage) == nil {
			monitor.writer.AddRecord(history.Record{Usage: usage})
		}
	}
}

// recordSamples records a history.CPUSample of each role for each sampleInterval from origin. It omits the last interval of a
// process that is killed.
func (monitor *usageMonitor) recordSamples(ctx context.Context, origin time.Duration) error {
	var startTime time.Duration
	cpuTimes := map[int]time.Duration{} // By process id.
	for sampleTime := origin; ; sampleTime += sampleInterval {
		if err := clock.SleepUntil(ctx, sampleTime); err != nil {
			return err
		}
		endTime, increases := clock.Now(), map[string]time.Duration{}
		for node, usage := range monitor.usages { // Neither the map nor the roles change.
			pid := getPID(node)
			cpuTime := readCPUTime(pid)
			increases[usage.Role] += max(cpuTime-cpuTimes[pid], 0)
			cpuTimes[pid] = cpuTime
		}
		for role, increase := range increases {
			if sampleTime > origin {
				sample := history.CPUSample{Interval: history.Interval{Start: startTime, End: endTime}, Role: role, CPUTime: increase}
				monitor.writer.AddRecord(history.Record{CPUSample: &sample})
			}
		}
		startTime = endTime
	}
}

func getPID(node *cluster.Node) int {
	if node == nil {
		return os.Getpid()
	}
	return node.GetPID()
}

// addCounters adds the counters of process pid, multiplied by sign, to usage. Each is 0 unless the process exists.
func addCounters(usage *history.Usage, pid, sign int) {
	const tickDuration = 10 * time.Millisecond // 1 / USER_HZ
	usage.CPUTime += time.Duration(sign) * readCPUTime(pid)
	process, err := procfs.NewProc(pid)
	if err != nil {
		return
	}
	statistics, _ := process.Stat()
	usage.UserTime += time.Duration(sign*int(statistics.UTime)) * tickDuration
	usage.SystemTime += time.Duration(sign*int(statistics.STime)) * tickDuration
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		scheduling, _ := thread.Schedstat()
		usage.RunDelay += time.Duration(sign * int(scheduling.WaitingNanoseconds))
	}
	io, _ := process.IO()
	if usage.Role != history.RoleLab { // Its count includes those of the children that it has killed.
		usage.DiskWriteBytes += uint64(sign) * io.WriteBytes
	}
	if usage.Role == history.RoleEmulator { // It reads and writes no file but its log.
		usage.NetworkBytes += uint64(sign) * (io.RChar + io.WChar)
	}
}

// readCPUTime returns 0 unless process pid exists. It reads the process's CPU clock, because the
// times in /proc have a resolution of 10 ms.
func readCPUTime(pid int) time.Duration {
	const schedulerClock = 2 // CPUCLOCK_SCHED; the id is that of clock_getcpuclockid(3).
	var value unix.Timespec
	if pid == 0 || unix.ClockGettime(int32(^pid<<3|schedulerClock), &value) != nil {
		return 0
	}
	return time.Duration(value.Nano())
}

func readSize(pid int, usage *history.Usage) error {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return err
	}
	statistics, statisticsErr := process.Stat()
	status, statusErr := process.NewStatus()
	memory, memoryErr := process.ProcSMapsRollup()
	usage.PeakRSS, usage.PSS, usage.ThreadCount = status.VmHWM, memory.Pss, statistics.NumThreads
	return errors.Join(statisticsErr, statusErr, memoryErr)
}
