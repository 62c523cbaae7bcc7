package cluster

import (
	"cmp"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/controller/consensus/membership"
	"norvale.example/fabric/internal/lab/cluster/topiclog"
)

const (
	// DefaultReplicaCount is the size of a typical cluster.
	DefaultReplicaCount = 3
	hostsPerRack        = 40
	// MaxHostCount leaves a part of the loopback block for changes of tunnel address.
	MaxHostCount = 50000
	// DefaultSwitchProcessorCount is the smallest GOMAXPROCS with which a switch runs the same code as on a real host.
	DefaultSwitchProcessorCount = 2
)

// A HostConfig describes one host.
type HostConfig struct {
	Name, Rack string
	// Deferred means that Start registers and enrolls the host but does not start its switch.
	Deferred bool
	// SyntheticPeerAddress defaults to an address that belongs to this host alone.
	SyntheticPeerAddress netip.AddrPort
	// Partitionable must be set in a sharded cluster if the host's StreamEndpoint is to be blocked.
	Partitionable bool
	// ObserveSyncs must be set if the host's syncs are to be delayed.
	ObserveSyncs bool
	// Monitored gives the switch a MonitoringAddress.
	Monitored bool
	// Emulated runs the host in an Emulator. Partitionable, ObserveSyncs and Monitored then have no effect.
	Emulated bool
}

// NameHosts returns count hosts named host-0000, host-0001 and so on.
func NameHosts(count int) []HostConfig {
	hosts := make([]HostConfig, count)
	for index := range hosts {
		hosts[index] = HostConfig{Name: fmt.Sprintf("host-%04d", index), Rack: fmt.Sprintf("rack-%02d", index/hostsPerRack)}
	}
	return hosts
}

// Config describes a cluster.
type Config struct {
	// Directory holds all state and logs. A cluster that is stored there is restarted.
	Directory string
	// ProgramDirectory holds the two daemons. The default is the directory of this executable.
	ProgramDirectory string
	// EmulatorProgram accepts EmulatorCommand. The default is this executable.
	EmulatorProgram string
	// StoreDirectory holds the switches' table stores. The default is within Directory.
	StoreDirectory string
	// ReplicaCount is 1, 3 or 5. The default is 3.
	ReplicaCount int
	RelayCount   int
	Hosts        []HostConfig
	// PreparesRotation sets Cluster.NextAuthority, and adds it to Cluster.CAFile.
	PreparesRotation bool
	// ReplicaArguments and SwitchArguments are appended to the daemons' run commands.
	ReplicaArguments, SwitchArguments []string
	// SwitchNiceIncrement lowers the switches' scheduling priority; see process.Scheduling.
	SwitchNiceIncrement int
	// SwitchProcessorCount is the GOMAXPROCS of each switch. The default is DefaultSwitchProcessorCount.
	SwitchProcessorCount int
	// TraceCollections makes each replica log its garbage collections.
	TraceCollections bool
	// ObserveSyncs records what the daemons have synced, which a simulated power loss requires. It slows every sync.
	ObserveSyncs bool
	// ReplicaCPUCount, if positive, gives the replicas that many CPUs of their own, as on real hosts.
	// It is off by default because a small machine has no CPU to spare; see journal/lab-cost.md.
	ReplicaCPUCount int
	// SwitchCPUCount, if positive, confines all switches to that many CPUs.
	SwitchCPUCount int

	// Machines holds the address of each shard. It is empty if the cluster runs on one machine.
	Machines   []netip.Addr
	ShardIndex int
	// DedicatedShardCount is 0, or 1 + ReplicaCount + RelayCount if the API client, each voter and each relay have a shard without switches.
	DedicatedShardCount int
	// TopicLog connects the shards. It is required if Machines is set.
	TopicLog *topiclog.Log
}

// GetDefaultProgramDirectory returns the directory of this executable.
func GetDefaultProgramDirectory() (string, error) {
	executable, err := os.Executable()
	return filepath.Dir(executable), err
}

// complete fills in the defaults and validates config.
func (config *Config) complete() (err error) {
	config.ReplicaCount = cmp.Or(config.ReplicaCount, DefaultReplicaCount)
	if count := config.ReplicaCount; count != 1 && count != 3 && count != 5 {
		return fmt.Errorf("replica count is %d, expected 1, 3 or 5", count)
	}
	if config.RelayCount < 0 || config.RelayCount > membership.MaxRelayCount {
		return fmt.Errorf("relay count is %d, expected 0 to %d", config.RelayCount, membership.MaxRelayCount)
	}
	config.SwitchProcessorCount = cmp.Or(config.SwitchProcessorCount, DefaultSwitchProcessorCount)
	if config.SwitchProcessorCount < 1 {
		return fmt.Errorf("switch processor count is %d, expected at least 1", config.SwitchProcessorCount)
	}
	if count := config.DedicatedShardCount; count > 0 && len(config.Machines) <= count {
		return fmt.Errorf("address count is %d, expected more than the %d dedicated machines", len(config.Machines), count)
	}
	if len(config.Hosts) > MaxHostCount {
		return fmt.Errorf("host count is %d, expected at most %d", len(config.Hosts), MaxHostCount)
	}
	if config.Directory, err = filepath.Abs(config.Directory); err != nil {
		return err
	}
	if config.ProgramDirectory == "" {
		if config.ProgramDirectory, err = GetDefaultProgramDirectory(); err != nil {
			return err
		}
	}
	if config.EmulatorProgram == "" {
		if config.EmulatorProgram, err = os.Executable(); err != nil {
			return err
		}
	}
	config.StoreDirectory = cmp.Or(config.StoreDirectory, filepath.Join(config.Directory, "stores"))
	if config.TopicLog == nil {
		config.TopicLog = topiclog.New(true)
	}
	return nil
}

// divideCPUs gives the replicas the first ReplicaCPUCount CPUs of this process, and leaves a third as many to the lab.
// The switches get the rest, or the last SwitchCPUCount of them. A nil set is no restriction.
func (config *Config) divideCPUs() (replicaCPUs, switchCPUs *unix.CPUSet, err error) {
	replicaCPUs, switchCPUs = &unix.CPUSet{}, &unix.CPUSet{}
	if err := unix.SchedGetaffinity(0, switchCPUs); err != nil {
		return nil, nil, os.NewSyscallError("sched_getaffinity", err)
	}
	remainingCount := switchCPUs.Count() - config.ReplicaCPUCount - config.ReplicaCPUCount/3
	if config.ReplicaCPUCount < 0 || remainingCount < 1 {
		return nil, nil, fmt.Errorf("replica CPU count is %d, expected 0 to less than three quarters of %d",
			config.ReplicaCPUCount, switchCPUs.Count())
	}
	if config.SwitchCPUCount < 0 || config.SwitchCPUCount > remainingCount {
		return nil, nil, fmt.Errorf("switch CPU count is %d, expected 0 to %d", config.SwitchCPUCount, remainingCount)
	}
	for cpu := 0; switchCPUs.Count() > cmp.Or(config.SwitchCPUCount, remainingCount); cpu++ {
		if switchCPUs.IsSet(cpu) && replicaCPUs.Count() < config.ReplicaCPUCount {
			replicaCPUs.Set(cpu)
		}
		switchCPUs.Clear(cpu)
	}
	if config.ReplicaCPUCount == 0 {
		replicaCPUs = nil
	}
	return replicaCPUs, switchCPUs, nil
}
