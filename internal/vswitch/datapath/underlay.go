package datapath

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

var dropForeignDevice = newDropCounter("foreign_device")

// An underlayFilter rejects the tunnel packets that arrive on other devices than the underlay's. A guest behind the host's NAT
// can send with a peer's address to the host itself, and the underlay never sees that packet. It is safe for concurrent use.
type underlayFilter struct {
	config *Config
	paths  atomic.Pointer[netio.ReversePaths]
	// provenDevices has the indexes of the devices on which a peer has answered a probe. No guest sees the id of a probe.
	provenDevices sync.Map
}

func (f *underlayFilter) loadPaths() error {
	paths, err := netio.LoadReversePaths(f.config.TunnelAddress.Addr(), f.config.UnderlayDevices)
	if err == nil {
		f.paths.Store(paths)
	}
	return err
}

func (f *underlayFilter) followRoutes(ctx context.Context, group *errgroup.Group) {
	changed, hasError := make(chan struct{}, 1), false
	group.Go(func() error { return netio.WatchRoutes(ctx, func() { sendSignal(changed) }) })
	group.Go(func() error {
		return runOnSignal(ctx, changed, func() {
			err := f.loadPaths()
			if err != nil {
				sendSignal(changed)
			}
			if err != nil && !hasError {
				f.config.Logger.Warn("cannot update the underlay devices", "error", err)
			}
			hasError = err != nil
		})
	})
}

// acceptsSource accepts everything if f is nil.
func (f *underlayFilter) acceptsSource(source netio.Address, deviceIndex int) bool {
	if f == nil || f.paths.Load().IsFeasible(source.IP, deviceIndex) {
		return true
	}
	_, isProven := f.provenDevices.Load(deviceIndex)
	return isProven
}

func (f *underlayFilter) recordProbeReply(deviceIndex int) {
	if f != nil && len(f.config.UnderlayDevices) == 0 {
		f.provenDevices.Store(deviceIndex, true)
	}
}

// probeSender probes the host from which a rejected frame claims to come, if the table agrees. The reply shows which device it uses.
func (t *geneveTunnel) probeSender(source netio.Address, destinationPortID uint64, data []byte) {
	var header packet.Header
	if header.Parse(data) != nil {
		return
	}
	table := t.worker.state.table
	destination, _ := table.GetLocalEndpoint(destinationPortID)
	sender, _ := table.FindEndpoint(destination.NetworkID, netip.AddrFrom4(header.SourceIP))
	index := slices.IndexFunc(sender.Bindings[:sender.BindingCount], func(binding flowtable.Binding) bool {
		return binding.TunnelAddress.Addr() == netip.AddrFrom4(source.IP)
	})
	if index >= 0 {
		t.worker.datapath.probePeer(netio.NewAddress(sender.Bindings[index].TunnelAddress))
	}
}

func (d *Datapath) probePeer(peer netio.Address) { d.prober.RefreshPath(d.prober.GetPath(peer)) }
