package runner

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/impairment"
)

const maxTimeBoundFactor = 1000

// Config describes a run, or one shard of it.
type Config struct {
	WorkloadDirectory, OutputDirectory string
	// These fields are those of cluster.Config.
	ProgramDirectory                                          string
	ReplicaCount, RelayCount, ReplicaCPUCount, SwitchCPUCount int
	SwitchNiceIncrement, SwitchProcessorCount                 int
	// RealHostCount, if positive, is the number of hosts that run as processes. The others are emulated.
	RealHostCount int
	// StoreDirectory gets a temporary subdirectory with the switches' table stores. The default is
	// OutputDirectory.
	StoreDirectory string
	// ClusterDirectory holds the Raft logs, the credentials and the output of the daemons. The default is in OutputDirectory.
	ClusterDirectory string
	// TimeBoundFactor multiplies the time bounds of the checks and the lab's timeouts. The default is 1.
	TimeBoundFactor float64
	// BurstInterval is that of traffic.Config.
	BurstInterval time.Duration
	// These fields are those of changes.Config.
	SendsOneAtATime, UsesTenantTokens bool
	// RotatesAuthority replaces the CA during the replay. It needs real hosts on one machine.
	RotatesAuthority bool
	// FinalTableCount, if positive, limits the final comparison to the tables of about that many hosts, and of those with a fault.
	FinalTableCount int
	// Impairment applies to all connections of the replicas during the replay.
	Impairment impairment.Config
	Profiling  ProfilingConfig

	// Addresses holds the IP address or host name of each shard. It is empty on a single machine.
	Addresses  []string
	ShardIndex int
	// HasDedicatedMachines gives the API client shard 0 and each voter and relay one of the next shards, all without switches.
	HasDedicatedMachines bool
	// SecretFile authenticates the shards to each other. Without it, knowing the workload suffices.
	SecretFile string
	// ExternalFaultFile, if set, must hold an externalFault on shard 0 by the end of the replay.
	ExternalFaultFile string

	// Progress receives a line for each stage, and every few seconds. It may be nil.
	Progress io.Writer
}

// complete fills in the defaults and validates config.
func (config *Config) complete() (err error) {
	config.Progress = cmp.Or(config.Progress, io.Discard)
	config.ClusterDirectory = cmp.Or(config.ClusterDirectory, filepath.Join(config.OutputDirectory, "cluster"))
	config.SwitchProcessorCount = cmp.Or(config.SwitchProcessorCount, cluster.DefaultSwitchProcessorCount)
	config.TimeBoundFactor = cmp.Or(config.TimeBoundFactor, 1)
	if isInRange := config.TimeBoundFactor >= 1 && config.TimeBoundFactor <= maxTimeBoundFactor; !isInRange {
		return fmt.Errorf("time bound factor is %v, expected 1 to %d", config.TimeBoundFactor, maxTimeBoundFactor)
	}
	if config.RealHostCount < 0 {
		return fmt.Errorf("real host count is %d, expected at least 0", config.RealHostCount)
	}
	if config.BurstInterval < 0 || config.BurstInterval > time.Second {
		return fmt.Errorf("burst interval is %s, expected 0 to 1s", config.BurstInterval)
	}
	if config.ShardIndex < 0 || config.ShardIndex >= config.getShardCount() {
		return fmt.Errorf("shard index is %d, expected 0 to %d with %d addresses", config.ShardIndex, config.getShardCount()-1, len(config.Addresses))
	}
	if len(config.Addresses) == 1 {
		config.Addresses = nil
	}
	if config.NeedsNamespace() && len(config.Addresses) > 0 {
		return errors.New("jitter and loss need a single machine")
	}
	if config.RotatesAuthority && (len(config.Addresses) > 0 || config.RealHostCount > 0) {
		return errors.New("a rotation of the CA needs a single machine, and no emulated hosts")
	}
	if config.ExternalFaultFile != "" && len(config.Addresses) == 0 {
		return errors.New("an external fault needs several machines")
	}
	if config.ProgramDirectory == "" {
		config.ProgramDirectory, err = cluster.GetDefaultProgramDirectory()
	}
	return err
}

func (config *Config) getShardCount() int { return max(1, len(config.Addresses)) }

func (config *Config) getDedicatedShardCount() int {
	if !config.HasDedicatedMachines {
		return 0
	}
	return 1 + cmp.Or(config.ReplicaCount, cluster.DefaultReplicaCount) + config.RelayCount
}

func (config *Config) runsOnlyReplica() bool {
	return config.ShardIndex > 0 && config.ShardIndex < config.getDedicatedShardCount()
}

// NeedsNamespace reports whether Run must be called in a process that deployment.RunIsolated started.
func (config *Config) NeedsNamespace() bool { return config.Impairment != impairment.Config{} }

func (config *Config) scaleTimeout(timeout time.Duration) time.Duration {
	return time.Duration(float64(timeout) * config.TimeBoundFactor)
}
