package migration

import (
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

// A simulation has a controller, five switches and two guests, on a virtual clock.
// The rules allow UDP in both directions, and TCP only from the client.
type simulation struct {
	hosts          [5]*simulatedHost
	client, server *simulatedPort
	flows          []*simulatedFlow
	history        []string
}

type simulatedHost struct {
	testHost
	// mutex guards the Replicator field against a restart, and isIsolated, which means that control messages are lost.
	mutex      sync.Mutex
	isIsolated bool
	// losesPackets means that the tunneled packets of guests do not reach the host.
	losesPackets bool
}

// A simulatedPort has the controller's record of a port, and the host on which its guest runs.
type simulatedPort struct {
	id, moveCount           uint64
	host, target, guestHost *simulatedHost
	// formerHosts starts with the previous host.
	formerHosts []*simulatedHost
	// hasReturned means that the port was unbound and then bound to the same host, which leaves it no previous host.
	hasReturned bool
}

type simulatedFlow struct {
	key conntrack.Key
	// These have the ends of each sender's data, by port id. A guest retransmits what is unacknowledged.
	deliveredEnds, acknowledgedEnds map[uint64]uint32
}

// runSimulation starts with the client on the first host and the server on the second.
func runSimulation(t *testing.T, test func(t *testing.T, s *simulation)) {
	synctest.Test(t, func(t *testing.T) {
		s, start := new(simulation), time.Now()
		for index := range s.hosts {
			host, address := new(simulatedHost), netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(index)}), packet.GenevePort)
			s.hosts[index] = host
			host.binding = flowtable.Binding{HostID: uint64(index + 1), TunnelAddress: address}
			host.connections = conntrack.Open(conntrack.Config{Capacity: 1000, PortLimit: 1000})
			host.table = datapathtest.PutEntries(flowtable.NewTable(host.binding.HostID), 1, datapathtest.NewNetwork(1, "10.0.0.0/24").Encode())
			host.Replicator = NewReplicator(Config{
				Connections: host.connections, ClusterID: clusterID, TunnelAddress: netio.NewAddress(address),
				GetTime: func() conntrack.Seconds {
					return conntrack.Seconds(time.Since(start).Seconds() + 1000.2*float64(index+1))
				},
				Send: func(peer netio.Address, portID uint64, data []byte) {
					// Each link and port has its own delay, which orders the messages.
					delay := time.Millisecond + time.Duration(1009*index+10007*int(peer.IP[3])+int(portID))
					if host.getReachableReplicator() != nil {
						time.AfterFunc(delay, func() { s.hosts[peer.IP[3]].deliverMessage(address, portID, data) })
					}
				},
			})
		}
		defer func() {
			for _, host := range s.hosts {
				host.setIsolated(true)
				host.Close()
				synctest.Wait()
				host.connections.Close()
			}
		}()
		s.client, s.server = &simulatedPort{id: clientPortID}, &simulatedPort{id: serverPortID}
		s.movePort(s.client, s.hosts[0])
		s.movePort(s.server, s.hosts[1])
		test(t, s)
	})
}

func (h *simulatedHost) String() string { return fmt.Sprint("host ", h.binding.HostID) }

func (h *simulatedHost) setIsolated(isIsolated bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isIsolated = isIsolated
}

func (h *simulatedHost) getReachableReplicator() *Replicator {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isIsolated {
		return nil
	}
	return h.Replicator
}

func (h *simulatedHost) deliverMessage(source netip.AddrPort, portID uint64, data []byte) {
	if receiver := h.getReachableReplicator(); receiver != nil {
		_ = receiver.HandleMessage(Source{IP: source.Addr().As4()}, portID, data) // Hosts with different tables refuse some messages.
	}
}

func (s *simulation) recordEvent(words ...any) { s.history = append(s.history, fmt.Sprintln(words...)) }

func (s *simulation) advanceTime(duration time.Duration) {
	s.recordEvent("sleep", duration)
	time.Sleep(duration)
	synctest.Wait()
}

func (s *simulation) restartHost(host *simulatedHost) {
	s.recordEvent("restart", host)
	host.Close()
	host.mutex.Lock()
	config := host.config
	config.StoredTable = host.Replicator.table
	host.Replicator = NewReplicator(config)
	host.mutex.Unlock()
	host.UpdatePorts(host.table, host.table.ListChangedLocalPorts(nil))
	synctest.Wait()
}

// movePort also completes or aborts a migration, and unbinds the port if host is nil.
func (s *simulation) movePort(port *simulatedPort, host *simulatedHost) {
	s.recordEvent("bind", port.id, "to", host)
	if port.host != nil && port.host != host {
		port.moveCount++
		if port.target != nil {
			port.formerHosts = slices.DeleteFunc(port.formerHosts, func(former *simulatedHost) bool { return former == port.target })
			port.formerHosts = slices.Insert(port.formerHosts, 0, port.target)
		}
		port.formerHosts = slices.Insert(port.formerHosts, 0, port.host)
	}
	if port.host != host {
		port.hasReturned = slices.Index(port.formerHosts, host) == 0
	}
	port.formerHosts = slices.DeleteFunc(port.formerHosts, func(former *simulatedHost) bool { return former == host })
	port.host, port.target, port.guestHost = host, nil, host
	s.publishTables()
}

func (s *simulation) beginMigration(port *simulatedPort, target *simulatedHost) {
	s.recordEvent("migrate", port.id, "to", target)
	port.target = target
	s.publishTables()
}

func listBindings(hosts ...*simulatedHost) (bindings []flowtable.Binding) {
	for _, host := range hosts {
		if host != nil {
			bindings = append(bindings, host.binding)
		}
	}
	return bindings
}

func (p *simulatedPort) encodeEntry() flowtable.Entry {
	port := newPort(p.id, nil)
	port.Bindings, port.MoveCount = listBindings(p.host, p.target), p.moveCount
	if former := listBindings(p.formerHosts...); p.hasReturned {
		port.EarlierBindings = former[:min(len(former), 3)]
	} else if len(former) > 0 {
		port.PreviousBinding, port.EarlierBindings = former[0], former[1:min(len(former), 4)]
	}
	return port.Encode()
}

func (s *simulation) publishTables() {
	for _, host := range s.hosts {
		if !host.isCutOff.Load() {
			host.applyTable(datapathtest.PutEntries(host.table, 1, s.client.encodeEntry(), s.server.encodeEntry()))
		}
	}
}

// trackPacket is the policy stage of h for a packet that a guest on origin sent.
func (h *simulatedHost) trackPacket(tracked *conntrack.Packet, origin *simulatedHost) bool {
	source, destination := h.findPort(tracked.SourcePortID), h.findPort(tracked.DestinationPortID)
	if !slices.Contains(source.Bindings, origin.binding) || len(destination.Bindings) == 0 || h != origin && !h.isLocal(destination.ID) {
		return false
	}
	tracked.IsSourceLocal, tracked.IsMigrating = h == origin, len(source.Bindings) > 1 || len(destination.Bindings) > 1
	var changed conntrack.Entry
	verdict, isChanged := h.connections.Track(tracked, h.config.GetTime(), &changed)
	if isChanged {
		h.Replicate(&changed, map[bool]uint64{true: source.ID}[h == origin])
	}
	return verdict.Passes()
}

// sendPacket reports whether the other guest receives the packet. Each TCP segment with data fills the window.
func (s *simulation) sendPacket(flow *simulatedFlow, sender *simulatedPort, flags uint8) (isDelivered bool) {
	isUDP, receiver, origin := flow.key.Protocol == packet.ProtocolUDP, s.server, sender.guestHost
	sent := conntrack.Packet{Key: flow.key, IsAllowed: true, IsReverseAllowed: isUDP}
	if sender == s.server {
		sent, receiver = conntrack.Packet{Key: flow.key.Reverse(), IsAllowed: isUDP, IsReverseAllowed: true}, s.client
	}
	sent.TCP = packet.TCPSegment{
		Sequence: flow.acknowledgedEnds[sender.id], Acknowledgment: flow.deliveredEnds[receiver.id], Flags: flags, Window: 1000,
	}
	if flags == packet.FlagACK {
		sent.TCP.PayloadLength = 1000
	}
	if origin == nil || !origin.trackPacket(&sent, origin) {
		return false
	}
	sent.PeerDirection = sent.Direction
	for _, binding := range origin.findPort(receiver.id).Bindings {
		host := s.hosts[binding.HostID-1]
		if (host == origin || !host.losesPackets && host.trackPacket(&sent, origin)) && host == receiver.guestHost {
			flow.deliveredEnds[sender.id], flow.acknowledgedEnds[receiver.id], isDelivered = sent.TCP.GetEnd(), sent.TCP.Acknowledgment, true
		}
	}
	synctest.Wait()
	return isDelivered
}

func newSimulatedFlow(protocol uint8, sourcePort uint16) *simulatedFlow {
	tuple := packet.Tuple{
		SourceIP: packet.MapIPv4([4]byte{10, 0, 0, clientPortID}), DestinationIP: packet.MapIPv4([4]byte{10, 0, 0, serverPortID}), SourcePort: sourcePort, Protocol: protocol,
	}
	return &simulatedFlow{conntrack.NewKey(clientPortID, serverPortID, &tuple), map[uint64]uint32{}, map[uint64]uint32{}}
}

// openFlows opens a flow of each protocol, and keeps those whose handshake completes.
func (s *simulation) openFlows() {
	s.recordEvent("open source port", len(s.history)+1)
	for _, protocol := range []uint8{packet.ProtocolTCP, packet.ProtocolUDP} {
		flow := newSimulatedFlow(protocol, uint16(len(s.history)))
		if s.sendPacket(flow, s.client, packet.FlagSYN) && s.sendPacket(flow, s.server, packet.FlagSYN|packet.FlagACK) &&
			s.sendPacket(flow, s.client, packet.FlagACK) {
			s.flows = append(s.flows, flow)
		}
	}
}

// sendRequest begins a UDP flow, and keeps it if the server receives the request. The server answers in a later step.
func (s *simulation) sendRequest() {
	s.recordEvent("request from source port", len(s.history)+1)
	if flow := newSimulatedFlow(packet.ProtocolUDP, uint16(len(s.history))); s.sendPacket(flow, s.client, 0) {
		s.flows = append(s.flows, flow)
	}
}

// sendData sends one packet of each flow, and returns the source ports of the flows that lose it.
func (s *simulation) sendData(sender *simulatedPort) (stalledPorts []uint16) {
	s.recordEvent("send from", sender.id)
	for _, flow := range s.flows {
		if !s.sendPacket(flow, sender, packet.FlagACK) {
			stalledPorts = append(stalledPorts, flow.key.SourcePort)
		}
	}
	return stalledPorts
}
