package main

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"text/tabwriter"
	"time"

	"github.com/gopacket/gopacket/layers"
	"github.com/insomniacslk/dhcp/dhcpv4"
	"github.com/insomniacslk/dhcp/iana"
	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

// tableFillTime lets a flood of new flows fill the connection table.
const tableFillTime = 10 * time.Second

// A frameSequence returns the frame with an index, after a virtio-net header. The next call may overwrite it.
type frameSequence func(index int) []byte

// A flood is one way in which a tenant loads both switches, as fast as one CPU can send.
type flood struct {
	label  string
	policy *floodPolicy
	// newSequence is nil for a TCP stream of the tenant of the other groups of rows.
	newSequence func(datapathtest.Flow) frameSequence
	// portCount defaults to 1, and warmUpTime to the constant of that name.
	portCount  int
	warmUpTime time.Duration
}

var floods = []flood{
	{label: "One TCP stream", policy: &floodPolicy{label: "800 rules"}},
	{label: "New flows", policy: oneRulePolicy, newSequence: generateNewFlows},
	{label: "65 ports, full table", policy: oneRulePolicy, newSequence: generateNewFlows,
		portCount: floodPortCount, warmUpTime: tableFillTime},
	{label: "New flows", policy: groupPolicy, newSequence: generateNewFlows},
	{label: "New flows", policy: portRangePolicy, newSequence: generateNewFlows},
	{label: "New flows", policy: worstPolicy, newSequence: generateNewFlows},
	{label: "65 ports, new flows", policy: worstPolicy, newSequence: generateNewFlows, portCount: floodPortCount},
	{label: "One flow", policy: worstPolicy, newSequence: generateOneFlow},
	{label: "DHCP", policy: worstPolicy, newSequence: generateDHCP},
	{label: "Fragments", policy: worstPolicy, newSequence: generateFragments},
	{label: "65 ports, fragments", policy: worstPolicy, newSequence: generateFragments, portCount: floodPortCount},
	{label: "gso_size 8", policy: worstPolicy, newSequence: generateTinySegments},
	{label: "Also 1 MiB frames", policy: worstPolicy, newSequence: generatePaddedFrames},
}

func repeatFrames(frames ...[]byte) frameSequence {
	return func(index int) []byte { return frames[index%len(frames)] }
}

func buildFloodFrame(flow datapathtest.Flow) []byte {
	return datapathtest.PrependVirtioHeader(flow.BuildUDP(1024, firstSinkPort, make([]byte, 24)), 0)
}

func generateOneFlow(flow datapathtest.Flow) frameSequence {
	return repeatFrames(buildFloodFrame(flow))
}

func generateNewFlows(flow datapathtest.Flow) frameSequence {
	frame := buildFloodFrame(flow)
	return func(index int) []byte {
		setFlowPorts(frame[packet.VirtioHeaderSize:], index, 0)
		return frame
	}
}

// generateFragments sends the second fragment of each datagram, and then the first fragment of every other one.
func generateFragments(flow datapathtest.Flow) frameSequence {
	const secondFragment, firstFragment = 32 / 8, 0x2000
	getFrame := generateNewFlows(flow)
	return func(index int) []byte {
		frame := getFrame(index)
		ip := frame[packet.VirtioHeaderSize+packet.EthernetHeaderSize:]
		binary.BigEndian.PutUint16(ip[4:], uint16(2*index/3))
		binary.BigEndian.PutUint16(ip[6:], [...]uint16{secondFragment, firstFragment, secondFragment}[index%3])
		return frame
	}
}

func generateDHCP(flow datapathtest.Flow) frameSequence {
	request := dhcpv4.DHCPv4{
		OpCode: dhcpv4.OpcodeBootRequest, HWType: iana.HWTypeEthernet, ClientHWAddr: flow.SourceMAC[:],
		Options: dhcpv4.OptionsFromList(dhcpv4.OptMessageType(dhcpv4.MessageTypeDiscover)),
	}
	flow.SourceIP, flow.DestinationIP = netip.IPv4Unspecified(), netip.MustParseAddr("255.255.255.255")
	return repeatFrames(datapathtest.PrependVirtioHeader(flow.BuildUDP(dhcpv4.ClientPort, dhcpv4.ServerPort, request.ToBytes()), 0))
}

func buildLargeSegment(flow datapathtest.Flow, segmentSize uint16) []byte {
	flow.Flags = layers.IPv4DontFragment
	return datapathtest.PrependVirtioHeader(flow.BuildTCP(layers.TCP{SrcPort: 1, DstPort: 1, ACK: true}, make([]byte, 65_000)), segmentSize)
}

func generateTinySegments(flow datapathtest.Flow) frameSequence {
	return repeatFrames(buildLargeSegment(flow, 8))
}

func generatePaddedFrames(flow datapathtest.Flow) frameSequence {
	padded := make([]byte, 1<<20)
	copy(padded, buildLargeSegment(flow, 0))
	return repeatFrames(buildLargeSegment(flow, 8), padded)
}

// measureFloods prints a table of the victim's service during each flood.
func (e *environment) measureFloods(ctx context.Context, f *fabricSystem, output io.Writer) error {
	v, victimErr := startVictim(ctx, e, f)
	ports, portErr := e.startFloodPorts(ctx, f)
	if err := errors.Join(victimErr, portErr); err != nil {
		return err
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "Flood\tPolicy\tFrames/s\tProbes lost\tRTT p99, ms\tRTT max\tTCP, Gbit/s\tRevocation, ms\tIdle\tConnections lost")
	idleCells, err := v.measureService(ctx)
	if err != nil {
		return err
	}
	fmt.Fprintf(table, "None\t-\t0\t%s\t-\t-\n", idleCells)
	for index, current := range floods {
		if index == 0 || current.policy != floods[index-1].policy {
			if err := current.policy.putRules(ctx, f); err != nil {
				return err
			}
		}
		if err := current.printRow(ctx, v, ports[:cmp.Or(current.portCount, 1)], table); err != nil {
			return fmt.Errorf("flood %q with policy %q: %w", current.label, current.policy.label, err)
		}
	}
	fmt.Fprintln(table)
	return nil
}

func (f flood) start(ctx context.Context, e *environment, ports []floodPort) (stop func() (sentCount int, err error)) {
	if f.newSequence == nil {
		var stream errgroup.Group
		stream.Go(func() error {
			_, err := runTCPClient(ctx, e.guests[0], e.cpus.guests[0], 3*e.duration+2*time.Second, guestPorts[1].IP) // It outlasts measureService.
			return err
		})
		return func() (int, error) { return 0, stream.Wait() }
	}
	var sequences []frameSequence
	for _, port := range ports {
		sequences = append(sequences, f.newSequence(port.flow))
	}
	return e.startSender(ctx, unlimitedRate, func(index int) error {
		portIndex := index % len(ports)
		return writeFrame(ports[portIndex].fd, sequences[portIndex](index/len(ports)))
	})
}

func (f flood) printRow(ctx context.Context, v *victim, ports []floodPort, table io.Writer) error {
	idleRevocationTime, err := v.measureRevocation(ctx)
	if err := errors.Join(err, v.establishConnections()); err != nil {
		return err
	}
	start := time.Now()
	stop := f.start(ctx, v.env, ports)
	time.Sleep(cmp.Or(f.warmUpTime, warmUpTime))
	cells, serviceErr := v.measureService(ctx)
	sentCount, sendErr := stop()
	rate := float64(sentCount) / time.Since(start).Seconds()
	time.Sleep(time.Second) // The backlog must be gone before the next idle measurement.
	lostCount, replyErr := countUnusableConnections(v.replies)
	fmt.Fprintf(table, "%s\t%s\t%.0f\t%s\t%.1f\t%d\n", f.label, f.policy.label, rate, cells, idleRevocationTime, lostCount)
	return errors.Join(serviceErr, sendErr, replyErr)
}

// measureService returns the table cells from "Probes lost" to "Revocation".
func (v *victim) measureService(ctx context.Context) (string, error) {
	times, lostCount, err := measureRoundTrips(ctx, v.guests[0], guestPorts[1].IP, 2*v.env.duration)
	if err != nil {
		return "", err
	}
	revocationTime, revocationErr := v.measureRevocation(ctx)
	// The flood occupies the first guest's CPU.
	throughput, tcpErr := runTCPClient(ctx, v.guests[0], v.env.cpus.controller, v.env.duration, guestPorts[1].IP)
	cells := fmt.Sprintf("%d\t%.1f\t%.1f\t%.2f\t%.1f", lostCount, times[len(times)*99/100], times[len(times)-1], throughput, revocationTime)
	return cells, errors.Join(revocationErr, tcpErr)
}
