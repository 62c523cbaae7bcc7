package datapath

import (
	"cmp"
	"encoding/binary"

	"norvale.example/fabric/internal/vswitch/datapath/accounting"
	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/vswitch/datapath/underlay"
	"norvale.example/fabric/internal/wire/flowtable"
)

var (
	dropUntranslatable = newDropCounter("untranslatable")
	dropPortsExhausted = newDropCounter("nat_ports_exhausted")
	dropNoGateway      = newDropCounter("no_gateway")
)

// trackOutsideFrame is trackFrame for a frame to or from a public address. The header of an inbound one gets the guest's address
// and port here, so that rules and connection entries see what the guest sees. The data changes only in the output stage.
func (w *worker) trackOutsideFrame(f *frame, result *flowcache.Result) {
	isInbound := f.origin.IsTunnel
	switch {
	case isInbound && f.header.DestinationIP != packet.MapIPv4(result.Translation.NAT.PublicIP):
		w.countTableDrop(f, flowtable.DropStaleTunnel)
	case isInbound && packet.GetGatewayMark(f.data).Stage == packet.StageUnlocated:
		w.locateFragment(f, *result)
	case f.header.IsICMPError():
		w.trackOutsideError(f, *result) // The next lookup may evict the entry.
	case !isInbound:
		w.trackFrame(f, result)
	case !result.Translation.NAT.IsShared():
		f.header.DestinationIP = packet.MapIPv4(result.Translation.NAT.PrivateIP)
		w.trackFrame(f, result)
	case f.header.FragmentOffset > 0:
		w.trackFrame(f, result) // It gets the tuple of its first fragment.
	case !w.restorePrivateEnd(f, &result.Translation.NAT, &f.header.Tuple):
		w.countDrop(f, dropUntranslatable)
	default:
		// The port may have lost the connection's address.
		if result = w.lookUpFlow(f, &f.header.Tuple); result.NextHop == flowtable.NextHopEndpoint {
			w.trackFrame(f, result)
		} else {
			w.countTableDrop(f, result.Drop)
		}
	}
}

// restorePrivateEnd replaces the public destination of tuple, which has the direction of the inbound frame f.
func (w *worker) restorePrivateEnd(f *frame, nat *flowtable.NAT, tuple *packet.Tuple) (found bool) {
	if !nat.IsShared() {
		tuple.DestinationIP = packet.MapIPv4(nat.PrivateIP)
		return true
	}
	if !getPortBlock(nat).Contains(tuple.DestinationPort) {
		return false
	}
	key := conntrack.NewKey(f.origin.SourcePortID, f.origin.DestinationPortID, tuple)
	tuple.DestinationIP, tuple.DestinationPort, found = w.datapath.connections.FindPrivateEnd(&key, w.now)
	if tuple.Protocol == packet.ProtocolICMP {
		tuple.SourcePort = tuple.DestinationPort
	}
	return found
}

func getPortBlock(nat *flowtable.NAT) conntrack.PortBlock {
	return conntrack.PortBlock{First: nat.FirstPort, Last: nat.LastPort}
}

// trackOutsideError passes an ICMP error only if its quoted packet can be translated too. Any router may send an inbound one.
func (w *worker) trackOutsideError(f *frame, result flowcache.Result) {
	nat := &result.Translation.NAT
	quoted, isTranslatable := f.header.ParseQuoted(f.data)
	tuple := quoted.Reverse()
	if f.origin.IsTunnel {
		isTranslatable = isTranslatable && tuple.DestinationIP == f.header.DestinationIP && w.restorePrivateEnd(f, nat, &tuple) &&
			w.lookUpFlow(f, &tuple).NextHop == flowtable.NextHopEndpoint // The outside must not report on a connection within the network.
		f.header.DestinationIP, f.header.DestinationPort = tuple.DestinationIP, tuple.DestinationPort
	} else {
		isTranslatable = isTranslatable && tuple.SourceIP == f.header.SourceIP && tuple.DestinationIP == f.header.DestinationIP
	}
	if isTranslatable && !f.origin.IsTunnel && nat.IsShared() {
		key := conntrack.NewKey(f.origin.SourcePortID, result.DestinationPortID, &tuple)
		f.publicPort = w.datapath.connections.FindPublicPort(&key, w.now)
		isTranslatable = getPortBlock(nat).Contains(f.publicPort)
	}
	switch {
	case !isTranslatable:
		w.countDrop(f, dropUntranslatable)
	case result.Drop == flowtable.DropNone:
		w.outputFrame(f, &result)
	default:
		w.applyVerdict(f, &result, w.evaluateQuotedPacket(f, &tuple, quoted.ICMPType))
	}
}

// locateFragment returns the fragments of a datagram for a shared address to a gateway, each with the port of the first.
func (w *worker) locateFragment(f *frame, result flowcache.Result) {
	tracker, added := &w.datapath.unlocatedFragments, describeFragment(f, &result)
	first, heldFrames := newFirstFragment(f, conntrack.Allowed), [][]byte(nil)
	if f.header.FragmentOffset == 0 {
		heldFrames = tracker.AddFirst(added, first, w.now)
	} else if known, found := tracker.AddLater(added, w.now); found {
		first = known
	} else {
		return
	}
	mark := packet.GatewayMark{Stage: packet.StageLocated, BlockPort: result.Translation.NAT.FirstPort, DestinationPort: first.DestinationPort}
	packet.SetDestinationMAC(f.data, mark.Encode())
	header := packet.TunnelHeader{SourcePortID: f.origin.DestinationPortID, DestinationPortID: f.origin.SourcePortID}
	if gateway, found := w.selectGateway(f, uint32(f.header.FragmentID)); found && w.checkUplink() {
		w.observer.NoteSent(gateway, w.timer.now)
		w.tunnel.sendFrame(f, header, gateway, result.Hash, w.limitOutsideMTU(0))
	}
	for _, held := range heldFrames {
		w.processFrame(&frame{data: held, origin: f.origin})
	}
}

// checkUplink counts a drop if the uplink is full. It is for the frames that have no port's queue to wait in.
func (w *worker) checkUplink() (canSend bool) {
	if canSend = w.uplink.CanSend(w.timer.now); !canSend {
		w.counters.add(dropUplinkFull, 1)
	}
	return canSend
}

// outputOutsideFrame leaves f.rewrite to the writers, because an ICMP error and the joining of segments need the data as it arrived.
func (w *worker) outputOutsideFrame(f *frame, result *flowcache.Result) {
	nat := &result.Translation.NAT
	f.rewrite = packet.Rewrite{HasPort: nat.IsShared(), MTU: uint16(w.limitOutsideMTU(nat.MTU))}
	if f.origin.IsTunnel {
		if packet.GetGatewayMark(f.data).IsCopy {
			f.charge.outcome = accounting.Copied
		}
		f.rewrite.End, f.rewrite.Address, f.rewrite.Port = packet.DestinationEnd, f.header.DestinationIP.As4(), f.header.DestinationPort
		f.rewrite.DestinationMAC = result.Translation.DestinationMAC
		w.ports.addFrame(f, result.DestinationPortID)
	} else if gateway, found := w.selectGateway(f, result.Hash); found {
		f.rewrite.End, f.rewrite.Address, f.rewrite.Port = packet.SourceEnd, nat.PublicIP, f.publicPort
		f.rewrite.DestinationMAC = packet.GatewayMark{BlockPort: nat.FirstPort}.Encode()
		w.tunnel.addFrame(f, result, &flowcache.Output{Remote: gateway, RemoteMTU: w.state.outside.gatewayMTU})
	}
	f.rewrite.End = 0
}

// limitOutsideMTU returns the largest packet that mtu, this host and every gateway carry. An mtu of 0 sets no limit.
func (w *worker) limitOutsideMTU(mtu uint16) int {
	guestMTU := w.datapath.GetGuestMTU()
	limit := min(guestMTU, cmp.Or(int(mtu), guestMTU), cmp.Or(int(w.state.outside.gatewayMTU), guestMTU))
	return max(limit, underlay.MinMTU-w.tunnel.getOverhead())
}

// selectGateway uses rendezvous hashing, so that the loss of a gateway moves only its own flows. It counts a drop if there is none.
func (w *worker) selectGateway(f *frame, flowHash uint32) (selected netio.Address, found bool) {
	var maxWeight uint64
	for _, gateway := range w.datapath.underlay.Monitor.GetLiveGateways() {
		address := uint64(binary.BigEndian.Uint32(gateway.IP[:]))<<16 | uint64(gateway.Port)
		if weight := mixBits(mixBits(address) + uint64(flowHash)); weight >= maxWeight {
			selected, maxWeight, found = gateway, weight, true
		}
	}
	if !found {
		w.countDrop(f, dropNoGateway)
	}
	return selected, found
}

// mixBits is the finalizer of SplitMix64. Every switch computes the same value.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
