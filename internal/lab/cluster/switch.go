package cluster

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"

	"norvale.example/fabric/internal/lab/cluster/partition"
	"norvale.example/fabric/internal/lab/cluster/synthetic"
)

// A Switch is one fabric-switch process, or an emulated host, whose Node never runs.
type Switch struct {
	*Node
	Index                                                 int
	HostID                                                uint64
	Rack                                                  string
	CredentialsDirectory, StoreDirectory                  string
	TunnelAddress, SyntheticAddress, SyntheticPeerAddress netip.AddrPort
	// MonitoringAddress is valid only with HostConfig.Monitored.
	MonitoringAddress netip.AddrPort
	// StreamEndpoint connects to the replicas, and TunnelEndpoint to the other switches.
	StreamEndpoint, TunnelEndpoint *partition.Endpoint
	IsEmulated                     bool
	// Emulated is set if the host is emulated on this shard.
	Emulated *EmulatedHost

	addressChangeCount int
}

// DialSynthetic binds the switch's synthetic peer address.
func (s *Switch) DialSynthetic() (*synthetic.Conn, error) {
	return synthetic.Dial(s.SyntheticPeerAddress, s.SyntheticAddress)
}

// GetSwitch returns the switch of the named host, or nil.
func (cluster *Cluster) GetSwitch(name string) *Switch {
	if index := slices.IndexFunc(cluster.Switches, func(s *Switch) bool { return s.Name == name }); index >= 0 {
		return cluster.Switches[index]
	}
	return nil
}

// ListRealSwitches returns those of switches that are not emulated.
func ListRealSwitches(switches []*Switch) []*Switch {
	return slices.DeleteFunc(slices.Clone(switches), func(s *Switch) bool { return s.IsEmulated })
}

// StartSwitches starts those of switches that are local. On shard 0 it then waits for all of them.
func (cluster *Cluster) StartSwitches(ctx context.Context, switches []*Switch) error {
	if err := forEach(ListRealSwitches(switches), (*Switch).Start); err != nil {
		return err
	}
	if err := cluster.startEmulatedHosts(ctx, switches); err != nil || cluster.config.ShardIndex != 0 {
		return err
	}
	return cluster.WaitForVersion(ctx, switches, 0)
}

// WaitForVersion waits until the API lists all of switches as connected and at version or later.
func (cluster *Cluster) WaitForVersion(ctx context.Context, switches []*Switch, version uint64) error {
	var nodes []*Node
	for _, s := range switches {
		nodes = append(nodes, s.Node)
	}
	return waitUntil(ctx, nodes, func() error {
		hosts, err := cluster.Client.ListHosts(ctx)
		if err != nil {
			return err
		}
		isCurrent := make(map[string]bool, len(hosts))
		for _, host := range hosts {
			isCurrent[host.Name] = host.Connected && host.AppliedVersion != nil && *host.AppliedVersion >= version
		}
		lagging := slices.DeleteFunc(slices.Clone(nodes), func(node *Node) bool { return isCurrent[node.Name] })
		if len(lagging) > 0 {
			return fmt.Errorf("%d of %d switches, such as %s, are disconnected or below version %d",
				len(lagging), len(nodes), lagging[0].Name, version)
		}
		return nil
	})
}

// ChangeTunnelAddress gives a stopped switch a new TunnelAddress, which the caller must register.
func (cluster *Cluster) ChangeTunnelAddress(s *Switch) (err error) {
	s.addressChangeCount++
	if s.TunnelAddress, err = cluster.layout.getTunnelAddress(s.Index, s.addressChangeCount); err != nil {
		return err
	}
	s.Arguments[slices.Index(s.Arguments, "--tunnel-address")+1] = s.TunnelAddress.String()
	s.TunnelEndpoint.SetAddress(s.TunnelAddress)
	s.StreamEndpoint.SetAddress(s.getStreamSource())
	return nil
}

func (s *Switch) getStreamSource() netip.AddrPort {
	return netip.AddrPortFrom(s.TunnelAddress.Addr(), 0)
}

func (cluster *Cluster) defineSwitch(host HostConfig) (err error) {
	index := len(cluster.Switches)
	directory, loopbackIP := filepath.Join(cluster.config.Directory, "hosts", host.Name), cluster.layout.getHostLoopbackIP(index)
	s := &Switch{
		Node:                 NewNode(directory, filepath.Join(cluster.config.ProgramDirectory, "fabric-switch"), cluster.switchLauncher),
		Index:                index,
		Rack:                 host.Rack,
		IsEmulated:           host.Emulated,
		CredentialsDirectory: filepath.Join(directory, "credentials"),
		StoreDirectory:       filepath.Join(cluster.config.StoreDirectory, host.Name),
		SyntheticAddress:     netip.AddrPortFrom(loopbackIP, syntheticPort),
		SyntheticPeerAddress: cmp.Or(host.SyntheticPeerAddress, netip.AddrPortFrom(loopbackIP, syntheticPeerPort)),
	}
	s.Name, s.ShardIndex = host.Name, cluster.layout.getHostShard(index)
	s.IsLocal = s.ShardIndex == cluster.config.ShardIndex
	s.Environment = []string{fmt.Sprintf("GOMAXPROCS=%d", cluster.config.SwitchProcessorCount)}
	if host.ObserveSyncs {
		s.launcher = cluster.observedLauncher
	}
	if host.Monitored && !host.Emulated {
		s.MonitoringAddress = netip.AddrPortFrom(loopbackIP, monitoringPort)
		s.Arguments = append(s.Arguments, "--monitoring-address", s.MonitoringAddress.String())
	}
	if s.TunnelAddress, err = cluster.layout.getTunnelAddress(index, 0); err != nil {
		return err
	}
	s.TunnelEndpoint = s.addEndpoint(cluster.TunnelChannel, s.TunnelAddress)
	s.StreamEndpoint = s.addEndpoint(cluster.streamChannel, s.getStreamSource())
	var controllers []string
	for _, replica := range cluster.ListMembers() {
		controllers = append(controllers, replica.StreamAddress.String())
	}
	if cluster.layout.isSharded() && host.Partitionable && !host.Emulated {
		if controllers, err = cluster.startProxies(s); err != nil {
			return err
		}
	}
	s.Arguments = slices.Concat([]string{
		"run", "--credentials-directory", s.CredentialsDirectory, "--state-directory", s.StoreDirectory,
		"--controllers", strings.Join(controllers, ","), "--tunnel-address", s.TunnelAddress.String(), "--unprivileged-tunnel",
		"--synthetic-address", s.SyntheticAddress.String(), "--synthetic-peer-address", s.SyntheticPeerAddress.String(),
	}, s.Arguments, cluster.config.SwitchArguments)
	cluster.Switches = append(cluster.Switches, s)
	return nil
}
