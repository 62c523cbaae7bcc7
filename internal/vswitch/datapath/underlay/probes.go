package underlay

import (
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

// SendProbe sends from each source port in turn, so that one failed ECMP path fails no check.
func (u *Underlay) SendProbe(peer netio.Address, probe packet.Probe) {
	_ = u.sourcePorts[u.probeCount.Add(1)%SourcePortCount].SendTo(probe.Encode(), peer) // A failed send is a lost probe.
}

// ProbePeer starts a measurement of the path to peer, whose reply also shows the device that the peer's packets use.
func (u *Underlay) ProbePeer(peer netio.Address) { u.Prober.RefreshPath(u.Prober.GetPath(peer)) }

// IsSwitchPort reports whether a packet from port counts as a switch's where the table does not say what its host uses.
func (u *Underlay) IsSwitchPort(port uint16) bool {
	return IsPrivilegedPort(port) || !u.config.HasPrivilegedSourcePorts
}

// HandleProbe takes a probe that arrived on a device. It answers any sender, because
// the peer may have a later table. A reply is never larger than its request.
func (u *Underlay) HandleProbe(source netio.Address, deviceIndex int, probe packet.Probe) {
	isFromSwitch := u.IsSwitchPort(source.Port) && u.AcceptsSource(source, deviceIndex)
	peer := netio.Address{IP: source.IP, Port: probe.ReplyPort}
	switch {
	case probe.IsReply:
		isExpected := u.Monitor.HandleReply(source.IP, probe, isFromSwitch) || u.Prober.HandleReply(source.IP, probe)
		if isExpected && u.filter != nil && len(u.config.Devices) == 0 {
			u.filter.provenDevices.Store(deviceIndex, true)
		}
	case probe.Status != nil:
		probe.IsReply, probe.Status = true, u.Monitor.AnswerRequest(peer, probe.Status, isFromSwitch)
		u.SendProbe(peer, probe)
	default:
		probe.IsReply = true
		u.SendControlDatagram(peer, probe.Encode())
		u.Prober.HandleRequest(peer)
	}
}
