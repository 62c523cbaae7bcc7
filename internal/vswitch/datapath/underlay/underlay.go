// Package underlay owns a switch's attachment to the network between the hosts: its UDP sockets, the MTU of its link and of
// the paths to its peers, and the devices on which tunnel packets may arrive. It does not depend on what the packets carry.
package underlay

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"os"
	"sync/atomic"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/internal/platform/daemon"
	"norvale.example/fabric/internal/vswitch/datapath/liveness"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/pathmtu"
)

// Config configures an Underlay.
type Config struct {
	// Address receives the tunnel packets.
	Address netip.AddrPort
	// HolderPath, if set, is where daemon.RunHolder may keep the socket of Address open between two processes.
	HolderPath string
	// StoredSocket is the descriptor DescriptorName of systemd's store, or nil.
	StoredSocket *os.File
	// HasPrivilegedSourcePorts selects the source ports of IsPrivilegedPort. Otherwise they are ephemeral.
	HasPrivilegedSourcePorts bool
	// HasGuests means that real guests run on the host. Their packets must not pass for a peer's, and they run while the underlay is down.
	HasGuests   bool
	WorkerCount int
	// MTU limits the packets between hosts. Zero means netio.MTUTracker.
	MTU int
	// Devices, if not empty, replaces the routes as the source of the devices that may carry tunnel packets.
	Devices []string
	// ClusterTag and OnValueChange are liveness.Config.ClusterTag and OnChange.
	ClusterTag    uint32
	OnValueChange func(subjectID uint64)
	Logger        *slog.Logger
}

// An Underlay is safe for concurrent use, except as its methods say.
type Underlay struct {
	// Worker i reads ReceiveSockets[i].
	ReceiveSockets []*netio.Socket
	Prober         *pathmtu.Prober
	Monitor        *liveness.Monitor

	config      Config
	sourcePorts []*netio.SourcePort
	probeCount  atomic.Uint32
	// initialQdiscDropCount belongs to earlier processes.
	initialQdiscDropCount uint64
	// filter is nil unless Config.HasGuests is set.
	filter *deviceFilter
	mtu    atomic.Int32
	// Only InitializeMTU and UpdateMTU use mtuTracker.
	mtuTracker netio.MTUTracker
	// holder is nil unless a process at Config.HolderPath accepted a connection at the start.
	holder *daemon.HolderClient
	// stopHolderUpdates, if set, ends daemon.KeepDescriptorHeld, which owns holder.
	stopHolderUpdates func()
}

// Open binds the sockets. The caller must then call InitializeMTU.
func Open(config Config) (*Underlay, error) {
	u := &Underlay{config: config}
	u.initialQdiscDropCount = u.CountQdiscDrops()
	u.Prober = pathmtu.NewProber(probeSender{u}, SourcePortCount)
	u.Monitor = liveness.NewMonitor(liveness.Config{
		ClusterTag: config.ClusterTag, TunnelPort: config.Address.Port(), MonitorsTunnels: config.HasGuests,
		Send: u.SendProbe, OnChange: config.OnValueChange, Logger: config.Logger,
	})
	for _, step := range []func() error{u.openReceiveSockets, u.openSourcePorts, u.createFilter} {
		if err := step(); err != nil {
			return nil, errors.Join(err, u.Close())
		}
	}
	return u, nil
}

// FollowRoutes keeps AcceptsSource current, in group, until ctx ends.
func (u *Underlay) FollowRoutes(ctx context.Context, group *errgroup.Group) {
	if u.filter != nil {
		u.filter.followRoutes(ctx, group)
	}
}

// CheckHost returns an error while the host lacks Config.Address, or lets other users bind the source ports.
func (u *Underlay) CheckHost() error {
	_, err := netio.FindAddressLink(u.config.Address.Addr())
	return cmp.Or(u.checkSourcePorts(), err)
}

// CountQdiscDrops returns the number of UDP messages that the host's qdiscs have refused since Open, or 0 without Config.HasGuests.
// It includes those of other programs. A count per socket needs IP_RECVERR, with which one peer's ICMP error fails a send to another.
func (u *Underlay) CountQdiscDrops() uint64 {
	if !u.config.HasGuests {
		return 0
	}
	process, _ := procfs.Self() // Without /proc, Snmp fails too.
	counters, err := process.Snmp()
	if err != nil || counters.Udp.SndbufErrors == nil {
		return 0
	}
	return uint64(*counters.Udp.SndbufErrors) - u.initialQdiscDropCount
}

// Close closes the sockets. No other call may be in progress.
func (u *Underlay) Close() error {
	u.Prober.Close()
	u.Monitor.Close()
	var errs []error
	if u.stopHolderUpdates != nil {
		u.stopHolderUpdates()
	} else if u.holder != nil {
		errs = append(errs, u.holder.Close())
	}
	for _, socket := range u.ReceiveSockets {
		errs = append(errs, socket.Close())
	}
	for _, port := range u.sourcePorts {
		errs = append(errs, port.Close())
	}
	return errors.Join(errs...)
}
