package schedule

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/cluster/synthetic"
	"norvale.example/fabric/internal/lab/run/schedule/oracle"
)

const (
	probeInterval = 100 * time.Millisecond
	// canaryInterval is shorter than a resync, so that a flush is noticed even if a resync follows at once.
	canaryInterval = 20 * time.Millisecond
	// deliveryDuration is how long a step waits for its probes. A later delivery is evaluated after the next step.
	deliveryDuration = 10 * time.Millisecond
	probeSourcePort  = 40000
	// tunnelSourcePort is the first of a switch's. A running switch holds it, so the prober uses a raw socket.
	tunnelSourcePort = 272
	udpHeaderSize    = 8
	// outsidePortID is the synthetic port of a gateway's uplink.
	outsidePortID = 0
	// A probe's payload is the index of its round and that of its flow.
	probePayloadSize = 8
	// A synthetic datagram has a port id and a version before its frame.
	datagramPrefixSize = 16
)

// geneveHeader precedes the two port ids of a tunnel packet; see docs/datapath.md.
var geneveHeader = []byte{5, 0x40, 0x65, 0x58, 0, 0, 0, 0, 0xff, 0x00, 0x81, 4}

// A flow is a packet that the prober injects.
type flow struct {
	oracle.Flow
	// onlyMachine, if set, is the only machine on which the flow is injected.
	onlyMachine *machine
	// These, if set, replace the addresses of the ports.
	sourceIP, destinationIP netip.Addr
	datagram                synthetic.Datagram
}

func (f *flow) String() string {
	if f.IsInbound {
		return fmt.Sprintf("%s to %s of %s by %s", f.sourceIP, f.destinationIP, describeTarget(f.Destination.Deletion), f.Rule.Deletion.Name)
	}
	return fmt.Sprintf("%s to %s by %s", describeTarget(f.Source.Deletion), describeTarget(f.Destination.Deletion), f.Rule.Deletion.Name)
}

// A round is the injection of all flows on one machine.
type round struct {
	sender *machine
	// bypassesSender means that the prober sent tunnel packets from the sender's address.
	bypassesSender  bool
	hasOnlyCanaries bool
	// sequence counts the sender's rounds that do not bypass it.
	sequence int
	sendTime time.Duration
	// overflowCount is the result of countOverflows before the round.
	overflowCount int
}

// A delivery is a probe that a machine has delivered to a port.
type delivery struct {
	*round
	flow         *flow
	receiver     *machine
	tableVersion uint64
}

// A prober injects every flow that was ever allowed on every running machine, wherever its ports
// are or were. It is safe for concurrent use.
type prober struct {
	ctx   context.Context
	tasks *sync.WaitGroup
	// segments receives the delivered TCP packets, which are no probes.
	segments chan synthetic.Datagram
	// clusterTag is the VNI of the tunnel packets. Without it, a switch drops them whether or not their sender is fenced.
	clusterTag atomic.Uint32

	// sendMutex serializes the rounds, and guards the fields up to mutex.
	sendMutex     sync.Mutex
	machines      []*machine
	sequences     map[*machine]int
	tunnelSockets map[*machine]*net.IPConn
	sentCount     int

	mutex      sync.Mutex
	flows      []*flow
	rounds     []*round
	deliveries []delivery
}

func newProber(ctx context.Context, tasks *sync.WaitGroup) *prober {
	p := &prober{
		ctx: ctx, tasks: tasks, segments: make(chan synthetic.Datagram, 1024),
		sequences: map[*machine]int{}, tunnelSockets: map[*machine]*net.IPConn{},
	}
	tasks.Go(func() {
		for elapsed := canaryInterval; clock.Sleep(ctx, canaryInterval) == nil; elapsed += canaryInterval {
			p.sendRounds(elapsed%probeInterval != 0)
		}
	})
	return p
}

func (p *prober) addFlows(flows ...*flow) {
	for _, f := range flows {
		f.datagram = synthetic.NewUDPDatagram(f.Source.Port, f.Destination.Port, probeSourcePort, uint16(*f.Rule.Rule.PortMin), "")
		f.datagram.SourceIP, f.datagram.DestinationIP = cmp.Or(f.sourceIP, f.datagram.SourceIP), cmp.Or(f.destinationIP, f.datagram.DestinationIP)
		if f.IsInbound {
			f.datagram.PortID = outsidePortID
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.flows = append(p.flows, flows...)
}

func (p *prober) listFlows() []*flow {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.flows
}

func (p *prober) addMachine(m *machine) {
	p.sendMutex.Lock()
	defer p.sendMutex.Unlock()
	p.machines = append(p.machines, m)
	p.tasks.Go(func() { p.receivePackets(m) })
}

// addTunnelSender makes later rounds also send every flow from the address of m to every other machine.
func (p *prober) addTunnelSender(m *machine) error {
	p.sendMutex.Lock()
	defer p.sendMutex.Unlock()
	if p.tunnelSockets[m] != nil {
		return nil
	}
	socket, err := net.ListenIP("ip4:udp", &net.IPAddr{IP: m.IP.AsSlice()})
	if err != nil {
		return err
	}
	context.AfterFunc(p.ctx, func() { socket.Close() })
	p.tunnelSockets[m] = socket
	return nil
}

// probeNow sends a round on every machine and waits briefly for the deliveries.
func (p *prober) probeNow() {
	p.sendRounds(false)
	_ = clock.Sleep(p.ctx, deliveryDuration)
}

// takeDeliveries returns the deliveries since its last call.
func (p *prober) takeDeliveries() []delivery {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	deliveries := p.deliveries
	p.deliveries = nil
	return deliveries
}

func (p *prober) sendRounds(hasOnlyCanaries bool) {
	p.sendMutex.Lock()
	defer p.sendMutex.Unlock()
	running, sockets := filterItems(p.machines, func(m *machine) bool { return m.IsRunning() }), listSockets()
	for _, m := range running {
		p.sequences[m]++
		next := &round{sender: m, hasOnlyCanaries: hasOnlyCanaries, sequence: p.sequences[m], overflowCount: m.countOverflows(sockets)}
		p.sendRound(next, func(_ *flow, probe synthetic.Datagram) error { return m.Ports.Send(probe) })
	}
	if hasOnlyCanaries {
		return
	}
	for sender, socket := range p.tunnelSockets {
		for _, receiver := range filterItems(running, func(m *machine) bool { return m.IP != sender.IP && m.original == nil }) {
			p.sendRound(&round{sender: sender, bypassesSender: true}, func(f *flow, probe synthetic.Datagram) error {
				packet := p.encapsulateProbe(probe, f.Destination.Port.ID, receiver.GetTunnelAddress().Port())
				_, err := socket.WriteToIP(packet, &net.IPAddr{IP: receiver.IP.AsSlice()})
				return err
			})
		}
	}
}

// encapsulateProbe returns a UDP datagram without a checksum.
func (p *prober) encapsulateProbe(probe synthetic.Datagram, destinationPortID uint64, tunnelPort uint16) []byte {
	packet := append(make([]byte, udpHeaderSize), geneveHeader...)
	binary.BigEndian.PutUint32(packet[udpHeaderSize+4:], p.clusterTag.Load()<<8)
	packet = binary.BigEndian.AppendUint64(packet, probe.PortID)
	packet = binary.BigEndian.AppendUint64(packet, destinationPortID)
	packet = append(packet, probe.Append(nil)[datagramPrefixSize:]...)
	binary.BigEndian.PutUint16(packet, tunnelSourcePort)
	binary.BigEndian.PutUint16(packet[2:], tunnelPort)
	binary.BigEndian.PutUint16(packet[4:], uint16(len(packet)))
	return packet
}

func (p *prober) sendRound(next *round, send func(*flow, synthetic.Datagram) error) {
	p.mutex.Lock()
	roundIndex, flows := len(p.rounds), p.flows
	next.sendTime = clock.Now()
	p.rounds = append(p.rounds, next)
	p.mutex.Unlock()
	for flowIndex, f := range flows {
		isOwnCanary := f.onlyMachine == next.sender && !next.bypassesSender
		if !isOwnCanary && (f.onlyMachine != nil || next.hasOnlyCanaries) || f.IsInbound && next.bypassesSender {
			continue
		}
		probe := f.datagram
		probe.Payload = binary.BigEndian.AppendUint64(nil, uint64(roundIndex)<<32|uint64(flowIndex))
		if send(f, probe) == nil {
			p.sentCount++
		}
	}
}

func (p *prober) receivePackets(m *machine) {
	for {
		datagram, err := m.Ports.Receive(time.Hour)
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case datagram.Protocol == synthetic.TCP:
			select {
			case p.segments <- datagram:
			default: // The sender retransmits.
			}
		case datagram.PortID == outsidePortID: // A guest's packet has left the fabric.
		case datagram.Protocol == synthetic.UDP && len(datagram.Payload) == probePayloadSize:
			roundIndex, flowIndex := binary.BigEndian.Uint32(datagram.Payload), binary.BigEndian.Uint32(datagram.Payload[4:])
			p.mutex.Lock()
			d := delivery{round: p.rounds[roundIndex], flow: p.flows[flowIndex], receiver: m, tableVersion: datagram.Version}
			p.deliveries = append(p.deliveries, d)
			p.mutex.Unlock()
		}
	}
}

// listSockets returns the namespace's UDP sockets. If they cannot be read, the result is empty and exempts nothing.
func listSockets() (sockets procfs.NetUDP) {
	if fileSystem, err := procfs.NewDefaultFS(); err == nil {
		sockets, _ = fileSystem.NetUDP()
	}
	return sockets
}

// countOverflows returns the number of packets that those of sockets have dropped which can carry the canary of m.
func (m *machine) countOverflows(sockets procfs.NetUDP) (dropCount int) {
	for _, socket := range sockets {
		if socket.LocalAddr.Equal(m.IP.AsSlice()) && socket.LocalPort != uint64(m.GetTunnelAddress().Port()) && socket.Drops != nil {
			dropCount += int(*socket.Drops)
		}
	}
	return dropCount
}
