// Package runner runs a workload on a cluster of the real daemons and records its history.
//
// Every shard starts its own nodes and runs its own share of the traffic and the faults. Shard 0
// also makes all API calls.
package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/cluster/impairment"
	"norvale.example/fabric/internal/lab/cluster/injection"
	"norvale.example/fabric/internal/lab/run/changes"
	"norvale.example/fabric/internal/lab/run/faults"
	"norvale.example/fabric/internal/lab/run/plan"
	"norvale.example/fabric/internal/lab/run/traffic"
	"norvale.example/fabric/internal/lab/workload"
)

const (
	startupTimeout = 15 * time.Minute
	leaderTimeout  = 20 * time.Second
)

// ErrAborted means that a run failed after its start-up. Its partial history can be checked.
var ErrAborted = errors.New("run aborted")

// A run is the state of one shard.
type run struct {
	config            Config
	start, trafficEnd time.Duration
	workload          *workload.Workload
	plan              *plan.Plan
	isEmulated        []bool // By host index.
	writer            *history.Writer
	manifest          history.Manifest
	lastHandshakeTime atomic.Int64 // Of an emulated host, as a time.Duration.
	hasStarted        atomic.Bool
	// endMeasurement records the resources used since the start of the replay. Later calls have no effect.
	endMeasurement func()

	shard     shard
	cluster   *cluster.Cluster
	traffic   *traffic.Driver
	injector  *faults.Injector
	overflows *overflowMonitor
	usage     *usageMonitor
	metrics   map[*cluster.Node]*metricsMonitor
	link      *impairment.Link // Nil without an impairment.
	// changes is nil except on shard 0.
	changes *changes.Driver
	// initialLeader is nil except on shard 0 of a run with an external fault.
	initialLeader *cluster.Replica

	// abort cancels the run's context. cleanups run in reverse order when the run ends.
	abort    context.CancelCauseFunc
	cleanups []func() error
}

// Run records a history in config.OutputDirectory, where shard 0 also collects those of the other shards. It returns
// an error only if a history is incomplete; whether the promises held is for the checker to say.
func Run(ctx context.Context, config Config) error {
	if err := config.complete(); err != nil {
		return err
	}
	r := &run{config: config, start: clock.Now()}
	err := r.recordHistory(ctx)
	if r.hasStarted.Load() {
		err = errors.Join(err, r.collectHistories(ctx))
	}
	if r.shard.collector != nil {
		err = errors.Join(err, r.shard.collector.Close())
	}
	return err
}

func (r *run) recordHistory(ctx context.Context) (err error) {
	ctx, r.abort = context.WithCancelCause(ctx)
	defer r.abort(nil)
	r.printProgress("reading the workload")
	if err := r.loadWorkload(); err != nil {
		return err
	}
	startupTimer := time.AfterFunc(startupTimeout, func() { r.abort(fmt.Errorf("start-up took more than %s", startupTimeout)) })
	err = runStages(ctx, r.prepareImpairment, r.connectShards, r.trimWorkload, r.prepareReplay, r.findInitialLeader)
	startupTimer.Stop()
	if err == nil {
		if err = runStages(ctx, r.replayWithImpairment, r.recordExternalFault, r.recordFinalState); err != nil {
			err = fmt.Errorf("%w: %w", ErrAborted, err)
		}
	}
	if err != nil {
		r.abort(err)
	}
	r.printProgress("stopping the cluster")
	for _, cleanup := range slices.Backward(r.cleanups) {
		err = errors.Join(err, cleanup())
	}
	if err != nil {
		r.recordFailure(err)
	}
	r.manifest.ShardCount, r.manifest.End = r.config.getShardCount(), clock.Now()
	r.manifest.DedicatedShardCount = r.config.getDedicatedShardCount()
	r.manifest.TimeBoundFactor, r.manifest.Settings = r.config.TimeBoundFactor, r.listSettings()
	return errors.Join(err, r.writer.Close(r.manifest))
}

func runStages(ctx context.Context, stages ...func(context.Context) error) error {
	for _, stage := range stages {
		if err := stage(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) loadWorkload() (err error) {
	if r.workload, err = workload.Load(r.config.WorkloadDirectory); err != nil {
		return err
	}
	if err := injection.CheckPrograms(r.config.ProgramDirectory, r.workload.Events); err != nil {
		return err
	}
	if r.plan, err = plan.New(r.workload); err != nil {
		return err
	}
	r.isEmulated = selectEmulatedHosts(r.plan, r.config.RealHostCount)
	// The report of an earlier run must not pass for the result of this one.
	if err := os.RemoveAll(filepath.Join(r.config.OutputDirectory, "report.json")); err != nil {
		return err
	}
	r.writer, err = history.Create(r.config.OutputDirectory, r.config.ShardIndex, r.workload)
	return err
}

// prepareReplay draws the flows while the cluster starts.
func (r *run) prepareReplay(ctx context.Context) (err error) {
	r.traffic, err = traffic.NewDriver(traffic.Config{
		Plan: r.plan, Writer: r.writer, BurstInterval: r.config.BurstInterval, IsEmulated: r.isEmulated,
		ShardCount: max(1, r.config.getShardCount()-r.config.getDedicatedShardCount()),
	})
	if err != nil {
		return err
	}
	r.addCleanup(r.traffic.Close)
	var flows errgroup.Group
	flows.Go(r.traffic.PrepareFlows)
	return errors.Join(runStages(ctx, r.startCluster, r.recordReports, r.recordEmulators, r.loadTopology, r.startSwitches, r.waitForStandbys, r.collectEmulatorGarbage), flows.Wait())
}

// startCluster starts the replicas and enrolls the hosts.
func (r *run) startCluster(ctx context.Context) (err error) {
	r.printProgress("starting the replicas and enrolling %d hosts", len(r.workload.Topology.Hosts))
	config := cluster.Config{
		Directory: r.config.ClusterDirectory, ProgramDirectory: r.config.ProgramDirectory,
		ReplicaCount: r.config.ReplicaCount, RelayCount: r.config.RelayCount, ReplicaCPUCount: r.config.ReplicaCPUCount,
		SwitchNiceIncrement:  r.config.SwitchNiceIncrement,
		SwitchProcessorCount: r.config.SwitchProcessorCount, ObserveSyncs: injection.HasPowerLoss(r.workload.Events),
		Machines: r.shard.machines, ShardIndex: r.config.ShardIndex, TopicLog: r.shard.topicLog,
		DedicatedShardCount: r.config.getDedicatedShardCount(), SwitchCPUCount: r.config.SwitchCPUCount,
	}
	if err := cluster.Remove(config.Directory); err != nil {
		return err
	}
	if config.StoreDirectory, err = os.MkdirTemp(cmp.Or(r.config.StoreDirectory, r.config.OutputDirectory), "stores-"); err != nil {
		return err
	}
	r.addCleanup(func() error { return os.RemoveAll(config.StoreDirectory) })
	isPartitioned := faults.FindHosts(r.workload, workload.EventHostPartition)
	hasSlowDisk := faults.FindHosts(r.workload, workload.EventHostDiskSlow)
	realCount := 0
	for index, host := range r.workload.Topology.Hosts {
		config.Hosts = append(config.Hosts, cluster.HostConfig{
			Name: host.Name, Rack: host.Rack, Deferred: true, ObserveSyncs: hasSlowDisk[host.Name],
			SyntheticPeerAddress: r.traffic.GetPeerAddress(index), Partitionable: isPartitioned[host.Name],
			Monitored: realCount < r.config.Profiling.SwitchCount, Emulated: r.isEmulated[index],
		})
		if !r.isEmulated[index] {
			realCount++
		}
	}
	config.TraceCollections, config.PreparesRotation = true, r.config.RotatesAuthority
	if r.cluster, err = cluster.Start(ctx, config); err != nil {
		return err
	}
	r.addCleanup(r.cluster.Close)
	r.manifest.ReplicaCount, r.manifest.RelayCount = len(r.cluster.Replicas), len(r.cluster.Relays)
	return nil
}

// loadTopology precedes startSwitches, so that each switch gets its table in one message.
func (r *run) loadTopology(ctx context.Context) (err error) {
	if r.config.ShardIndex != 0 {
		return r.followIdentities(ctx)
	}
	r.printProgress("loading %d tenants with %d ports", len(r.workload.Topology.Tenants), len(r.plan.Topology.CreatedPorts))
	config := changes.Config{
		Plan: r.plan, Cluster: r.cluster, Writer: r.writer, TimeBoundFactor: r.config.TimeBoundFactor,
		SendsOneAtATime: r.config.SendsOneAtATime, UsesTenantTokens: r.config.UsesTenantTokens,
	}
	if len(r.shard.machines) > 0 {
		config.TopicLog = r.shard.topicLog
	}
	r.changes, err = changes.NewDriver(config)
	if err != nil {
		return err
	}
	r.addCleanup(r.changes.Close)
	return r.changes.LoadTopology(ctx)
}

// startSwitches returns, on shard 0, when the topology is enforced on all shards.
func (r *run) startSwitches(ctx context.Context) error {
	hasRealSwitch := slices.ContainsFunc(cluster.ListRealSwitches(r.cluster.Switches), func(s *cluster.Switch) bool { return s.IsLocal })
	r.overflows = newOverflowMonitor(r.cluster, r.writer, len(r.shard.machines) > 0 && hasRealSwitch)
	r.usage = newUsageMonitor(r.cluster, r.writer, r.config.ShardIndex)
	r.injector = faults.NewInjector(faults.Config{
		Workload: r.workload, Cluster: r.cluster, Writer: r.writer, TopicLog: r.shard.topicLog,
		LeaderTimeout: r.config.scaleTimeout(leaderTimeout), CommitOperation: r.commitHostOperation, BeforeKill: r.sampleNode,
	})
	switches := r.injector.ListPresentSwitches()
	r.printProgress("starting %d switches, of which %d are emulated", len(switches), len(switches)-len(cluster.ListRealSwitches(switches)))
	for _, s := range cluster.ListRealSwitches(r.cluster.Switches) {
		if s.IsLocal {
			r.traffic.AddSwitch(s.Index, s.SyntheticAddress)
		}
	}
	if err := r.cluster.StartSwitches(ctx, switches); err != nil {
		return err
	}
	if slices.ContainsFunc(r.workload.Events, func(event workload.Event) bool { return event.Scope == workload.ScopeAll }) {
		if err := r.cluster.TunnelChannel.Activate(); err != nil {
			return err
		}
	}
	if r.changes == nil {
		return nil
	}
	return r.cluster.WaitForVersion(ctx, switches, r.changes.GetLastVersion())
}

func (r *run) addCleanup(cleanup func() error) { r.cleanups = append(r.cleanups, cleanup) }

// startTask runs task until the run's cleanup. An earlier error of task aborts the run.
func (r *run) startTask(ctx context.Context, task func(context.Context) error) {
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan error, 1)
	go func() {
		err := task(ctx)
		if err != nil && ctx.Err() == nil {
			r.abort(err)
		}
		result <- err
	}()
	r.addCleanup(func() error {
		cancel()
		if err := <-result; !errors.Is(err, context.Cause(ctx)) {
			return err
		}
		return nil
	})
}

// startPeriodicTask calls action after every interval, and once more at the run's cleanup.
func (r *run) startPeriodicTask(ctx context.Context, interval time.Duration, action func() error) {
	r.startTask(ctx, func(ctx context.Context) (err error) {
		for isLast := false; !isLast && err == nil; err = action() {
			isLast = clock.Sleep(ctx, interval) != nil
		}
		return err
	})
}

func (r *run) recordFailure(err error) {
	r.writer.AddRecord(history.Record{Failure: &history.Failure{Message: err.Error()}})
}

func (r *run) printProgress(format string, arguments ...any) {
	fmt.Fprintf(r.config.Progress, "[%5.1f s] %s\n", (clock.Now() - r.start).Seconds(), fmt.Sprintf(format, arguments...))
}
