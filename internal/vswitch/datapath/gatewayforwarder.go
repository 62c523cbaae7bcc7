package datapath

import (
	"cmp"
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/vswitch/datapath/shedding"
	"norvale.example/fabric/internal/vswitch/datapath/underlay"
	"norvale.example/fabric/internal/wire/flowtable"
)

// A worker sends at most maxErrorCount ICMP errors in each errorInterval for one tenant's addresses. That is the default rate of
// net.ipv4.icmp_msgs_per_sec. A common limit would let one tenant stop the path MTU discovery of the others.
const maxErrorCount, errorInterval = 100, 100 * time.Millisecond

var (
	dropUnallocatedAddress = newDropCounter("unallocated_address")
	dropProtectedAddress   = newDropCounter("protected_address")
	dropGatewayDown        = newDropCounter("gateway_down")
	dropGatewayQueue       = newDropCounter("gateway_queue")
)

// A gatewayForwarder is the part of a worker that forwards between the tunnel and the TUN device. It has no flow or connection
// state. Both directions use Ethernet frames within the worker.
type gatewayForwarder struct {
	worker   *worker
	device   gatewayDevice
	mappings mappingCache
	// The shedders take the place of the scheduler, which would copy packets and split the batches of the uplink.
	inboundShedder, outboundShedder shedding.Shedder
	// errorCounts holds, by tenant id, the errors of the interval that ends at errorsExpireAt.
	errorCounts         map[uint64]int
	errorsExpireAt      time.Duration
	current, errorFrame frame
}

// handleHostFrame takes a tunnel packet for the outside. data must stay valid until the next flush.
func (g *gatewayForwarder) handleHostFrame(origin *flowcache.Origin, data []byte) {
	w, f := g.worker, &g.current
	w.poller.CountBytes(len(data))
	if w.state.attachment == nil {
		w.counters.add(dropGatewayDown, 1)
		return
	}
	if f.data, f.segmentSize = data, 0; f.header.Parse(data) != nil {
		w.counters.add(dropMalformedFrame, 1)
		return
	}
	mark, publicIP := packet.GetGatewayMark(data), f.header.SourceIP
	if mark.Stage == packet.StageLocated {
		publicIP = f.header.DestinationIP
	}
	mapping := g.mappings.findForTarget(w.state.table, publicIP, mark.BlockPort, origin.SourcePortID)
	host, reason := mapping.checkSender(origin)
	if reason != flowtable.DropNone {
		w.counters.addTableDrop(reason)
		return
	}
	w.datapath.underlay.Monitor.NoteGatewayUser(host)
	if !w.datapath.hasUnderlayContact.Load() {
		w.datapath.hasUnderlayContact.Store(true)
	}
	isShared := flowtable.IsSharedID(mapping.outsideID)
	switch {
	case !g.outboundShedder.Admit(mapping.tenantID, len(data), w.timer.now):
		w.counters.add(dropOverload, 1)
	case mark.Stage == packet.StageLocated && isShared && f.header.IsFragment():
		if w.checkUplink() {
			g.sendToTarget(f, g.mappings.find(w.state.table, publicIP, mark.DestinationPort), packet.GatewayMark{})
		}
	case mark.Stage != 0 || isShared && f.header.FragmentOffset == 0 && !mapping.containsPort(getPublicPort(f, packet.SourceEnd)):
		w.counters.addTableDrop(flowtable.DropSpoofedSource)
	default:
		g.routeFrame(f, true)
	}
}

// getPublicPort returns the port of an end of f. That of an ICMP error is in the quoted packet, at the opposite end.
func getPublicPort(f *frame, end packet.End) uint16 {
	tuple := f.header.Tuple
	if f.header.IsICMPError() {
		quoted, _ := f.header.ParseQuoted(f.data)
		tuple = quoted.Reverse()
	}
	if end == packet.SourceEnd {
		return tuple.SourcePort
	}
	return tuple.DestinationPort
}

// routeFrame sends on a frame from a public address. One for another public address takes the path of a packet from the outside.
func (g *gatewayForwarder) routeFrame(f *frame, canJoin bool) {
	w, destination := g.worker, f.header.DestinationIP.ToAddr()
	switch {
	case w.state.outside.isInPool(destination):
		if w.checkUplink() {
			g.forwardInbound(f)
		}
	case w.state.attachment.Protected.Contains(destination):
		w.counters.add(dropProtectedAddress, 1)
	case w.synthetic != nil:
		w.ports.addFrame(f, syntheticOutsideID)
	default:
		g.device.addFrame(f, canJoin)
	}
}

// handleOutsideFrame takes a frame of the TUN device.
func (g *gatewayForwarder) handleOutsideFrame(data []byte, segmentSize int) {
	w, f := g.worker, &g.current
	switch {
	case !f.parseWhole(data, segmentSize):
		w.counters.add(dropMalformedFrame, 1)
	case w.state.outside.isInPool(f.header.SourceIP.ToAddr()):
		w.counters.addTableDrop(flowtable.DropSpoofedSource) // Traffic between public addresses never leaves a gateway.
	default:
		if mapping, mark := g.findTarget(f); mapping == nil || g.inboundShedder.Admit(mapping.tenantID, len(data), w.timer.now) {
			g.sendToTarget(f, mapping, mark)
		} else {
			w.counters.add(dropOverload, 1)
		}
	}
}

func (f *frame) parseWhole(data []byte, segmentSize int) (isValid bool) {
	f.data, f.segmentSize = data, segmentSize
	if isValid = f.header.Parse(data) == nil; isValid && segmentSize > 0 {
		f.tso, isValid = packet.NewTSOFrame(data, &f.header, segmentSize)
	}
	return isValid
}

// releaseFrame forwards a frame that sendToTarget has held.
func (g *gatewayForwarder) releaseFrame(held *inputFrame) {
	if g.current.parseWhole(held.data, held.segmentSize) && g.worker.checkUplink() {
		g.forwardInbound(&g.current)
	}
}

func (g *gatewayForwarder) forwardInbound(f *frame) {
	mapping, mark := g.findTarget(f)
	g.sendToTarget(f, mapping, mark)
}

// findTarget returns nil if the destination of f is not allocated.
func (g *gatewayForwarder) findTarget(f *frame) (mapping *gatewayMapping, mark packet.GatewayMark) {
	table := g.worker.state.table
	if !f.header.IsFragment() {
		return g.mappings.find(table, f.header.DestinationIP, getPublicPort(f, packet.DestinationEnd)), mark
	}
	if mapping = g.mappings.findForFragment(table, &f.header); mapping != nil && flowtable.IsSharedID(mapping.outsideID) {
		mark.Stage = packet.StageUnlocated
	}
	return mapping, mark
}

// sendToTarget tunnels f to the hosts of mapping, which may be nil.
func (g *gatewayForwarder) sendToTarget(f *frame, mapping *gatewayMapping, mark packet.GatewayMark) {
	w := g.worker
	if mapping == nil {
		w.counters.add(dropUnallocatedAddress, 1)
		return
	}
	if virtualIPID, publicIP := mapping.virtualIPID, f.header.DestinationIP; virtualIPID != 0 {
		ownerID, _ := w.owners.GetOwner(w.state.table, virtualIPID, publicIP.ToAddr())
		if ownerID == 0 {
			w.holdFrame(f, virtualIPID, publicIP.ToAddr())
			return
		}
		mapping = g.mappings.findForTarget(w.state.table, publicIP, 0, ownerID)
	}
	hosts := mapping.hosts[:mapping.hostCount]
	if len(hosts) == 0 {
		w.counters.addTableDrop(flowtable.DropNoDestination)
		return
	}
	if mark.Stage == packet.StageUnlocated {
		hosts = hosts[:1]
	}
	mtu := g.getMTU(f, hosts)
	if f.header.DontFragment && f.getPacketSize() > mtu {
		g.refuseOversized(f, mapping.tenantID, mtu)
		return
	}
	header := packet.TunnelHeader{SourcePortID: mapping.outsideID, DestinationPortID: mapping.portID}
	for index := range hosts {
		mark.IsCopy = index > 0
		packet.SetIPv4EthernetHeader(f.data, flowtable.GatewayMAC, mark.Encode())
		// One source port for each host lets the packets of different flows share a GSO message. The routers and
		// the TUN device have already spread the flows over gateways and workers, so the underlay's ECMP still gets many paths.
		remote := hosts[index].Remote
		w.tunnel.sendFrame(f, header, remote, uint32(remote.IP[2])+uint32(remote.IP[3])+uint32(g.device.queueIndex), mtu)
	}
}

// getMTU measures only the paths that carry large packets, because a gateway may have every host as a peer.
func (g *gatewayForwarder) getMTU(f *frame, hosts []mappingHost) int {
	w := g.worker
	minMTU := underlay.MinMTU - w.tunnel.getOverhead()
	if f.getPacketSize() <= minMTU {
		return minMTU
	}
	mtu := w.datapath.GetGuestMTU()
	for index := range hosts {
		_, pathMTU := w.tunnel.findPathMTU(f, hosts[index].Remote)
		mtu = min(mtu, pathMTU, cmp.Or(int(hosts[index].RemoteMTU), mtu))
	}
	return max(mtu, minMTU)
}

// refuseOversized drops f, and tells its sender the MTU. The error comes from the public address, because the gateway's own may be private.
func (g *gatewayForwarder) refuseOversized(f *frame, tenantID uint64, mtu int) {
	w := g.worker
	w.counters.add(dropExceedsMTU, 1)
	if w.timer.now >= g.errorsExpireAt {
		g.errorCounts, g.errorsExpireAt = make(map[uint64]int), w.timer.now+errorInterval
	}
	if f.header.IsICMPError() || f.header.FragmentOffset > 0 || g.errorCounts[tenantID] == maxErrorCount { // RFC 1122, section 3.2.2.
		return
	}
	g.errorCounts[tenantID]++
	addresses := packet.Addresses{SourceIP: f.header.DestinationIP.As4(), DestinationIP: f.header.SourceIP.As4()}
	reply := &g.errorFrame
	reply.data = addresses.AppendFragmentationNeeded(reply.data[:0], f.data, &f.header, mtu)
	_ = reply.header.Parse(reply.data) // It has just been built.
	w.counters.add(localReplies, 1)
	g.routeFrame(reply, false)
}
