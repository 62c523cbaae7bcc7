package runner

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/clock"
)

const (
	memoryIntervalCount = 10
	minMemoryInterval   = 5 * time.Second
)

// monitorMemory records the daemons' resident memory just before the replay, and at even intervals during it.
func (r *run) monitorMemory(ctx context.Context) {
	nodesByRole := map[string][]*cluster.Node{}
	for _, replica := range r.cluster.ListMembers() {
		nodesByRole[getRole(replica)] = append(nodesByRole[getRole(replica)], replica.Node)
	}
	for _, s := range r.cluster.Switches {
		nodesByRole[history.RoleSwitch] = append(nodesByRole[history.RoleSwitch], s.Node)
	}
	duration := r.workload.Traffic.Duration.Duration()
	r.startTask(ctx, func(ctx context.Context) error {
		for elapsed := time.Duration(0); elapsed <= duration; elapsed += max(duration/memoryIntervalCount, minMemoryInterval) {
			if err := clock.SleepUntil(ctx, r.manifest.Origin+elapsed-startDelay); err != nil {
				return err
			}
			for role, nodes := range nodesByRole {
				sample := readMemory(nodes)
				sample.Role, sample.Elapsed = role, elapsed
				r.writer.AddRecord(history.Record{Memory: &sample})
			}
		}
		return nil
	})
}

// readMemory omits the nodes that do not run on this machine.
func readMemory(nodes []*cluster.Node) (sample history.Memory) {
	for _, node := range nodes {
		if !node.IsRunning() {
			continue
		}
		process, err := procfs.NewProc(node.GetPID())
		if err != nil {
			continue
		}
		if statistics, err := process.Stat(); err == nil {
			sample.NodeCount++
			sample.TotalRSS += statistics.ResidentMemory()
			sample.MaxRSS = max(sample.MaxRSS, statistics.ResidentMemory())
		}
	}
	return sample
}

// recordBackgroundWork records the garbage collections and snapshots of this shard's replicas.
func (r *run) recordBackgroundWork() error {
	for _, replica := range r.cluster.ListMembers() {
		if !replica.IsLocal {
			continue
		}
		works, err := replica.ListBackgroundWork()
		if err != nil {
			return err
		}
		for index := range works {
			r.writer.AddRecord(history.Record{BackgroundWork: &works[index]})
		}
	}
	return nil
}
