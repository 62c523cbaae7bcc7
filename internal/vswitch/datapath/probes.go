package datapath

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/vswitch/datapath/pathmtu"
	"norvale.example/fabric/internal/wire/flowtable"
)

// pathCacheSize is the number of paths that a worker finds without a lock.
const pathCacheSize = 256

// getPath returns the path that f takes to remote, or nil if it needs no measurement.
func (t *geneveTunnel) getPath(f *frame, remote netio.Address) *pathmtu.Path {
	d := t.worker.datapath
	isLarge := f.getPacketSize()+t.getOverhead() > pathmtu.MinMTU
	// A guest's first small packet starts a measurement, which then ends before its handshake does. Synthetic
	// ports wait for a large one, because a lab has thousands of switches per machine.
	if remote.IsLoopback() || !isLarge && !d.config.EnableTAP {
		return nil
	}
	cached := &t.paths[remote.IP[2]*31+remote.IP[3]]
	if *cached == nil || (*cached).Peer != remote {
		*cached = d.underlay.Prober.GetPath(remote)
	}
	if isLarge {
		d.underlay.Prober.RefreshPath(*cached)
	}
	return *cached
}

// probeSender probes the host from which a rejected frame claims to come, if the table agrees. The reply shows which device it uses.
func (t *geneveTunnel) probeSender(source netio.Address, tunnel packet.TunnelHeader, data []byte) {
	if flowtable.IsOutsideID(tunnel.SourcePortID) {
		gateways := t.worker.state.outside.gateways
		if index := slices.IndexFunc(gateways, func(gateway netio.Address) bool { return gateway.IP == source.IP }); index >= 0 {
			t.worker.datapath.underlay.ProbePeer(gateways[index])
		}
		return
	}
	var header packet.Header
	if header.Parse(data) != nil {
		return
	}
	sender, _ := t.worker.state.table.FindSender(tunnel.DestinationPortID, tunnel.SourcePortID, header.SourceIP.ToAddr())
	index := slices.IndexFunc(sender.Bindings[:sender.BindingCount], func(binding flowtable.Binding) bool {
		return binding.TunnelAddress.Addr() == netip.AddrFrom4(source.IP)
	})
	if index >= 0 {
		t.worker.datapath.underlay.ProbePeer(netio.NewAddress(sender.Bindings[index].TunnelAddress))
	}
}

// maxCheckTime ends a check that no timer ends, as after Close.
const maxCheckTime = 3 * time.Second

// IsReachable implements protocol.Prober.
func (d *Datapath) IsReachable(tunnelAddress netip.AddrPort) bool {
	ctx, cancel := context.WithTimeout(context.Background(), maxCheckTime)
	defer cancel()
	isReachable, err := d.underlay.Monitor.CheckPeer(ctx, netio.NewAddress(tunnelAddress))
	return isReachable || err != nil
}

// ListUnreachablePeers implements protocol.Prober.
func (d *Datapath) ListUnreachablePeers() []netip.AddrPort {
	return d.underlay.Monitor.ListUnreachablePeers()
}
