package datapath

import (
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/vswitch/datapath/pathmtu"
)

// pathCacheSize is the number of paths that a worker finds without a lock.
const pathCacheSize = 256

// probeUnderlay is the pathmtu.Underlay of a Datapath.
type probeUnderlay struct {
	datapath *Datapath
}

func (u probeUnderlay) GetRouteMTU(peer netio.Address) int {
	underlayMTU := u.datapath.GetGuestMTU() + packet.TunnelOverhead
	mtu, err := netio.GetPathMTU(u.datapath.config.TunnelAddress.Addr().As4(), peer)
	if err != nil {
		return underlayMTU // Without a route, the packets are counted as send_failed.
	}
	return min(mtu, underlayMTU)
}

func (u probeUnderlay) SendProbe(peer netio.Address, sourcePortIndex int, request packet.Probe) {
	request.ReplyPort = u.datapath.config.TunnelAddress.Port()
	_ = u.datapath.sourceSockets[sourcePortIndex].SendTo(request.Encode(), peer) // A failed send is a lost probe.
}

// getPath returns the path that f takes to remote, or nil if it needs no measurement.
func (t *geneveTunnel) getPath(f *frame, remote netio.Address) *pathmtu.Path {
	d := t.worker.datapath
	isLarge := f.getPacketSize()+packet.TunnelOverhead > pathmtu.MinMTU
	// A guest's first small packet starts a measurement, which then ends before its handshake does. Synthetic
	// ports wait for a large one, because a lab has thousands of switches per machine.
	if remote.IsLoopback() || !isLarge && !d.config.EnableTAP {
		return nil
	}
	cached := &t.paths[remote.IP[2]*31+remote.IP[3]]
	if *cached == nil || (*cached).Peer != remote {
		*cached = d.prober.GetPath(remote)
	}
	if isLarge {
		d.prober.RefreshPath(*cached)
	}
	return *cached
}

// handleProbe answers any sender, because the peer may have a later table. A reply is never larger than its request.
func (t *geneveTunnel) handleProbe(source netio.Address, message []byte) {
	d, deviceIndex := t.worker.datapath, t.worker.receiver.GetDeviceIndex()
	probe, ok := packet.ParseProbe(message)
	switch {
	case !ok:
		t.worker.counters.add(dropUnexpectedControl, 1)
	case probe.IsReply:
		if d.prober.HandleReply(source.IP, probe) {
			d.underlay.recordProbeReply(deviceIndex)
		}
	default:
		probe.IsReply = true
		reply := probe.Encode()
		peer := netio.Address{IP: source.IP, Port: probe.ReplyPort}
		copy(t.sender.Reserve(0, peer, len(reply)), reply)
		d.prober.HandleRequest(peer)
	}
}
