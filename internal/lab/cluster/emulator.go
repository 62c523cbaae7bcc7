package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/cluster/emulator"
	"norvale.example/fabric/internal/wire/pki"
)

const (
	// EmulatorCommand is the argument with which Config.EmulatorProgram calls emulator.Serve on descriptor 3.
	EmulatorCommand = "emulate"
	// maxEmulatorProcessorCount is about the number of processors that one network poller keeps busy.
	maxEmulatorProcessorCount = 6
	minEmulatorProcessorCount = 3
	// maxStartingHostCount, of each emulator, keeps the start-up from being a reconnection storm, which a workload causes on purpose.
	maxStartingHostCount = 32
)

// An Emulator is a process that runs some of this shard's emulated hosts.
type Emulator struct {
	*Node
	*emulator.Client
	Index             int
	MonitoringAddress netip.AddrPort

	switches []*Switch
}

// An EmulatedHost controls one host of an Emulator. It is safe for concurrent use.
type EmulatedHost struct {
	emulator   *Emulator
	index      int
	mutex      sync.Mutex
	conditions emulator.Conditions
}

// UpdateConditions applies change, and returns once the result is in force.
func (host *EmulatedHost) UpdateConditions(change func(*emulator.Conditions)) error {
	host.mutex.Lock()
	defer host.mutex.Unlock()
	change(&host.conditions)
	return host.emulator.SetConditions(host.index, host.conditions)
}

// startEmulators divides this shard's emulated hosts among as few processes as their descriptors allow.
func (cluster *Cluster) startEmulators(ctx context.Context, authority *pki.Authority) error {
	switches := slices.DeleteFunc(slices.Clone(cluster.Switches), func(s *Switch) bool { return !s.IsEmulated || !s.IsLocal })
	processCount := (len(switches) + emulator.MaxHostCount - 1) / emulator.MaxHostCount
	// The emulators have three quarters of the machine's CPUs. Each further processor would mostly be woken for one delta, which costs as much.
	processorCount := min(max(runtime.NumCPU()*3/4/max(processCount, 1), minEmulatorProcessorCount), maxEmulatorProcessorCount)
	for index := range processCount {
		hosts := switches[index*len(switches)/processCount : (index+1)*len(switches)/processCount]
		if err := cluster.startEmulator(hosts, processorCount); err != nil {
			return err
		}
	}
	common := emulator.Config{AuthorityPEM: authority.CertificatePEM(), AuthorityKeyPEM: authority.KeyPEM(), UnixOffset: clock.GetUnixOffset()}
	for _, replica := range cluster.ListMembers() {
		common.ReplicaAddresses = append(common.ReplicaAddresses, replica.StreamAddress.String())
	}
	return forEach(cluster.Emulators, func(e *Emulator) error {
		config := common
		for _, s := range e.switches {
			config.Hosts = append(config.Hosts, emulator.HostConfig{Index: s.Index, Identity: s.getIdentity()})
		}
		if err := e.Configure(ctx, config); err != nil {
			return e.DescribeFailure(err)
		}
		return nil
	})
}

func (cluster *Cluster) startEmulator(switches []*Switch, processorCount int) error {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socketpair", err)
	}
	own, inherited := os.NewFile(uintptr(descriptors[0]), "emulator"), os.NewFile(uintptr(descriptors[1]), "lab")
	defer own.Close()
	defer inherited.Close()
	connection, err := net.FileConn(own)
	if err != nil {
		return err
	}
	index, ip := len(cluster.Emulators), cluster.layout.getHostLoopbackIP(switches[0].Index)
	directory := filepath.Join(cluster.config.Directory, "emulators", fmt.Sprintf("emulator-%d", index))
	e := &Emulator{
		Node: NewNode(directory, cluster.config.EmulatorProgram, cluster.switchLauncher), Client: emulator.NewClient(connection),
		Index: index, MonitoringAddress: netip.AddrPortFrom(ip, monitoringPort), switches: switches,
	}
	e.Arguments = []string{EmulatorCommand, "--monitoring-address", e.MonitoringAddress.String()}
	e.Environment, e.inheritedFiles = []string{fmt.Sprintf("GOMAXPROCS=%d", processorCount)}, []*os.File{inherited}
	// A replica's partition reaches the hosts' sockets through this endpoint, which no connection names as its source.
	e.addEndpoint(cluster.streamChannel, netip.AddrPortFrom(netip.IPv4Unspecified(), 0))
	for _, s := range switches {
		s.Emulated = &EmulatedHost{emulator: e, index: s.Index}
	}
	cluster.Emulators, cluster.closers = append(cluster.Emulators, e), append(cluster.closers, e.Close)
	return e.Start()
}

// startEmulatedHosts returns when the local emulated hosts among switches have synchronized.
func (cluster *Cluster) startEmulatedHosts(ctx context.Context, switches []*Switch) error {
	return forEach(cluster.Emulators, func(e *Emulator) error {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(maxStartingHostCount)
		for _, s := range switches {
			if s.Emulated != nil && s.Emulated.emulator == e && ctx.Err() == nil {
				group.Go(func() error { return errors.Join(s.StartEmulated(false), e.WaitForResync(ctx, s.Index)) })
			}
		}
		return group.Wait()
	})
}

// StartEmulated starts a local emulated host, unless it is running.
func (s *Switch) StartEmulated(erasesStore bool) error {
	return s.Emulated.UpdateConditions(func(c *emulator.Conditions) {
		c.IsRunning, c.TunnelAddress, c.ErasesStore = true, s.TunnelAddress, erasesStore
	})
}

// RecordEmulatedTables records the published table of each local emulated host among switches.
func (cluster *Cluster) RecordEmulatedTables(ctx context.Context, switches []*Switch, writer *history.Writer) error {
	registrations, hostIndexes := map[emulator.Registration]int{}, map[*Emulator][]int{}
	for _, s := range cluster.Switches {
		registrations[emulator.Registration{HostID: s.HostID, TunnelAddress: s.TunnelAddress}] = s.Index
	}
	for _, s := range switches {
		if s.Emulated != nil {
			hostIndexes[s.Emulated.emulator] = append(hostIndexes[s.Emulated.emulator], s.Index)
		}
	}
	return forEach(cluster.Emulators, func(e *Emulator) error {
		tables, err := e.ListTables(ctx, emulator.TableRequest{HostIndexes: hostIndexes[e], Registrations: registrations})
		for index := range tables {
			writer.AddRecord(history.Record{Table: &tables[index]})
		}
		return err
	})
}
