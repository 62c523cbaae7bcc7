package underlay

import (
	"net/netip"

	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

// probeSender is the pathmtu.Underlay of an Underlay.
type probeSender struct{ underlay *Underlay }

func (s probeSender) GetRouteMTU(peer netio.Address) int {
	mtu, err := netio.GetPathMTU(s.underlay.config.Address.Addr().As4(), peer)
	if err != nil {
		return s.underlay.GetMTU() // Without a route, the packets are counted as send_failed.
	}
	return min(mtu, s.underlay.GetMTU())
}

func (s probeSender) SendProbe(peer netio.Address, sourcePortIndex int, request packet.Probe) {
	request.ReplyPort = s.underlay.config.Address.Port()
	_ = s.underlay.sourcePorts[sourcePortIndex].SendTo(request.Encode(), peer) // A failed send is a lost probe.
}

func (u *Underlay) logSilentPeer(peer netio.Address) {
	u.config.Logger.Warn("a peer answers no probe; its switch is down, or a firewall drops the UDP port of either tunnel address",
		"peer", netip.AddrPortFrom(netip.AddrFrom4(peer.IP), peer.Port).String(), "tunnel_address", u.config.Address.String())
}

// ProbePeer starts a measurement of the path to peer, whose reply also shows the device that the peer's packets use.
func (u *Underlay) ProbePeer(peer netio.Address) { u.Prober.RefreshPath(u.Prober.GetPath(peer)) }

// HandleProbe takes a probe that arrived on a device. It answers any sender, because
// the peer may have a later table. A reply is never larger than its request.
func (u *Underlay) HandleProbe(sourceIP [4]byte, deviceIndex int, probe packet.Probe) {
	if !probe.IsReply {
		probe.IsReply = true
		peer := netio.Address{IP: sourceIP, Port: probe.ReplyPort}
		u.SendControlDatagram(peer, probe.Encode())
		u.Prober.HandleRequest(peer)
	} else if u.Prober.HandleReply(sourceIP, probe) && u.filter != nil && len(u.config.Devices) == 0 {
		u.filter.provenDevices.Store(deviceIndex, true)
	}
}
