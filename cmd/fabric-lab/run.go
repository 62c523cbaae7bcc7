package main

import (
	"errors"
	"os"
	"os/exec"
	"time"

	"github.com/spf13/cobra"

	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/deployment"
	"norvale.example/fabric/internal/lab/run/collection"
	"norvale.example/fabric/internal/lab/run/runner"
)

func newRunCommand() *cobra.Command {
	var config runner.Config
	var isIsolated bool
	command := &cobra.Command{
		Use:   "run --workload DIR --output-directory DIR",
		Short: "Replay a workload on a new cluster, check its history and write report.json",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if config.NeedsNamespace() && !isIsolated {
				return repeatInNamespace(command)
			}
			config.Progress = command.ErrOrStderr()
			err := runner.Run(command.Context(), config)
			switch {
			case err != nil && (!errors.Is(err, runner.ErrAborted) || command.Context().Err() != nil):
				return err
			case config.ShardIndex != 0:
				command.PrintErrln("shard 0 checks the history")
				return err
			}
			command.PrintErrln("checking the history")
			return errors.Join(err, checkHistories(collection.ListDirectories(config.OutputDirectory, len(config.Addresses)), config.OutputDirectory, command.OutOrStdout()))
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.WorkloadDirectory, "workload", "", "directory of topology.json, events.jsonl and traffic.json")
	flags.StringVar(&config.OutputDirectory, "output-directory", "", "directory of the report, the history and the daemons' logs")
	flags.IntVar(&config.ReplicaCount, "replicas", 3, "number of controller replicas: 1, 3 or 5")
	flags.IntVar(&config.RelayCount, "relays", 0, "number of relays, which serve the switches instead of the replicas")
	flags.IntVar(&config.RealHostCount, "real-hosts", 0, "if positive, run only this many hosts as processes, and emulate the others")
	flags.StringVar(&config.StoreDirectory, "store-directory", "", "existing directory for the switches' table stores, such as a tmpfs (default: the output directory)")
	flags.StringVar(&config.ClusterDirectory, "cluster-directory", "",
		"directory of the Raft logs and the daemons' output, which a run replaces (default: cluster in the output directory)")
	flags.StringVar(&config.ProgramDirectory, "program-directory", "", "directory of fabric-controller and fabric-switch (default: that of fabric-lab)")
	flags.IntVar(&config.ReplicaCPUCount, "replica-cpus", 0, "if positive, reserve this many CPUs for the replicas and a third as many for the lab")
	flags.IntVar(&config.SwitchCPUCount, "switch-cpus", 0, "if positive, confine all switches to this many CPUs")
	flags.IntVar(&config.SwitchNiceIncrement, "switch-nice", 5, "if positive, run the switches under SCHED_BATCH with this much lower priority")
	flags.IntVar(&config.SwitchProcessorCount, "switch-processors", cluster.DefaultSwitchProcessorCount,
		"GOMAXPROCS of each switch; 1 needs less CPU, but then no packet is forwarded in parallel with a change")
	flags.DurationVar(&config.BurstInterval, "burst-interval", 250*time.Millisecond, "send each host's packets, except probes, in one burst per interval; 0 sends each at once")
	flags.Float64Var(&config.TimeBoundFactor, "time-bound-factor", 1, "multiplies the time bounds of the promises, for overloaded machines")
	// It exercises POST /v1/transactions, but limits a tenant to one change per round trip; see journal/lab-queues.md.
	flags.BoolVar(&config.SendsOneAtATime, "one-at-a-time", false,
		"send each change in its own request after its tenant's previous result, instead of through the client's queue")
	flags.BoolVar(&config.UsesTenantTokens, "tenant-tokens", false, "send each change with its tenant's token, where the operation permits that")
	flags.BoolVar(&config.RotatesAuthority, "rotate-ca", false, "rotate the cluster's CA during the replay")
	// It saves most of a large run's fixed time, and is off because it checks less; see journal/lab-cost.md.
	flags.IntVar(&config.FinalTableCount, "final-tables", 0,
		"if positive, compare only about this many final tables, and those of all hosts with a fault")
	flags.DurationVar(&config.Impairment.Jitter, "jitter", 0, "delay each TCP segment to or from a replica by a random time up to this")
	flags.Float64Var(&config.Impairment.LossPercent, "loss-percent", 0, "drop this percentage of the TCP segments to or from a replica")
	flags.BoolVar(&isIsolated, "isolated", false, "this process has a new network namespace")
	cobra.CheckErr(flags.MarkHidden("isolated"))
	flags.BoolVar(&config.Profiling.IncludesReplicas, "profile-replicas", false, "write a CPU profile of each replica to the output directory")
	flags.IntVar(&config.Profiling.SwitchCount, "profile-switches", 0, "write a CPU profile of each of this many switches")
	flags.BoolVar(&config.Profiling.IncludesLab, "profile-lab", false, "write a CPU profile of this process and of each emulator")
	flags.DurationVar(&config.Profiling.Interval, "profile-interval", 0, "write a separate CPU profile for each interval of this many whole seconds")
	flags.DurationVar(&config.Profiling.TraceDuration, "trace-duration", 0,
		"also write an execution trace of each profiled process, this long")
	flags.DurationVar(&config.Profiling.TraceStart, "trace-start", 0, "time of the replay at which the traces start (default: its middle)")
	flags.StringSliceVar(&config.Addresses, "addresses", nil, "IP address or host name of every machine of a sharded run")
	flags.IntVar(&config.ShardIndex, "shard-index", 0, "index of this machine in --addresses")
	flags.BoolVar(&config.HasDedicatedMachines, "dedicated-machines", false,
		"run only the API client on the first machine, and only a replica on each of the next")
	flags.StringVar(&config.SecretFile, "secret-file", "", "file with a secret that all shards share")
	flags.StringVar(&config.ExternalFaultFile, "external-fault", "", "JSON file on shard 0 that describes, by the end of the replay, a fault of whole machines")
	requireFlags(command, "workload", "output-directory")
	return command
}

// repeatInNamespace runs this command line in new user and network namespaces.
func repeatInNamespace(command *cobra.Command) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	child := exec.CommandContext(command.Context(), executable, os.Args[1:]...)
	child.Args = append(child.Args, "--isolated")
	child.Stdout, child.Stderr = command.OutOrStdout(), command.ErrOrStderr()
	child.Cancel = func() error { return child.Process.Signal(os.Interrupt) }
	return deployment.RunIsolated(child)
}
