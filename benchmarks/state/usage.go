package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"

	"github.com/prometheus/procfs"

	"norvale.example/fabric/internal/lab/cluster"
)

var snapshotBytesPattern = regexp.MustCompile(`(?m)^fabric_consensus_snapshot_bytes_total\S* (\S+)$`)

// A usage holds the means of the replicas' counters, and the highest RSS that any has had.
type usage struct {
	cpuSeconds, snapshotByteCount float64
	peakRSS                       uint64
}

func readMonitoringPage(replica *cluster.Replica, path string) ([]byte, error) {
	response, err := http.Get("http://" + replica.MonitoringAddress.String() + path)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

// readUsage omits a replica that has exited, which Cluster.CheckExits reports.
func (b *benchmark) readUsage() (sum usage) {
	replicaCount := float64(len(b.fabric.Replicas))
	for _, replica := range b.fabric.Replicas {
		process, _ := procfs.NewProc(replica.GetPID())
		statistics, statisticsErr := process.Stat()
		status, statusErr := process.NewStatus()
		metrics, metricsErr := readMonitoringPage(replica, "/metrics")
		if errors.Join(statisticsErr, statusErr, metricsErr) != nil {
			continue
		}
		sum.cpuSeconds, sum.peakRSS = sum.cpuSeconds+statistics.CPUTime()/replicaCount, max(sum.peakRSS, status.VmHWM)
		for _, match := range snapshotBytesPattern.FindAllSubmatch(metrics, -1) {
			byteCount, _ := strconv.ParseFloat(string(match[1]), 64)
			sum.snapshotByteCount += byteCount / replicaCount
		}
	}
	return sum
}

// readCPUSeconds returns the machine's stolen and total CPU time.
func readCPUSeconds() (stolen, total float64) {
	files, _ := procfs.NewDefaultFS()
	statistics, _ := files.Stat()
	cpu := statistics.CPUTotal
	return cpu.Steal, cpu.User + cpu.Nice + cpu.System + cpu.Idle + cpu.Iowait + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
}

// reportStep prints the figures of measure, with the memory and the CPU steal.
func (b *benchmark) reportStep(ctx context.Context, name string, measure func(context.Context) (string, error)) error {
	var profiling sync.WaitGroup
	defer profiling.Wait()
	if b.profileDirectory != "" && (name == "load" || name == "commit" || name == "tenants") {
		profiling.Go(func() { b.saveProfile(name+".pprof", "profile?seconds=10") })
		profiling.Go(func() { b.saveProfile(name+".allocs", "allocs?seconds=10") })
	}
	stolenBefore, totalBefore := readCPUSeconds()
	figures, err := measure(ctx)
	if err != nil {
		return err
	}
	stolen, total := readCPUSeconds()
	if b.profileDirectory != "" {
		b.saveProfile(name+".heap", "heap")
		for _, replica := range b.fabric.Replicas {
			content, err := os.ReadFile(replica.LogFile)
			if err = cmp.Or(err, os.WriteFile(filepath.Join(b.profileDirectory, replica.Name+".log"), content, 0o644)); err != nil {
				return err
			}
		}
	}
	fmt.Printf("%s: %s; peak RSS %d MiB; steal %.1f%%\n", name, figures, b.readUsage().peakRSS>>20, 100*(stolen-stolenBefore)/(total-totalBefore))
	return nil
}

func (b *benchmark) saveProfile(fileName, page string) {
	content, err := readMonitoringPage(b.fabric.Replicas[0], "/debug/pprof/"+page)
	if err == nil {
		err = os.WriteFile(filepath.Join(b.profileDirectory, fileName), content, 0o644)
	}
	if err != nil {
		fmt.Fprintf(os.Stderr, "cannot save %s: %v\n", fileName, err)
	}
}
