// Package conntrack_test sends the same packets through the switch and through Linux nf_conntrack.
package conntrack_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of the random sequences")
	seedCount = flag.Uint64("seed-count", 10, "the number of seeds")
)

const (
	flowCount, stepCount = 100, 40
	// A marker is a packet that always passes. It follows each datagram, so that a drop needs no timeout.
	markerProtocol = 253
	// maxFlowDuration is below the shortest timeout of either firewall.
	maxFlowDuration = 8 * time.Second
)

type firewall interface {
	sendFrame(sender int, frame []byte)
	// receivePacket returns the next IP packet that passed.
	receivePacket(buffer []byte) []byte
	getState(flow) state
}

// A state is zero if the flow has no entry.
type state struct {
	initiator, name string
}

type outcome struct {
	// passedLength is the length of the IP payload of all fragments that passed.
	passedLength int
	state
}

func runStep(target firewall, f flow, next step) (result outcome) {
	for _, frame := range next.frames {
		target.sendFrame(next.sender, frame)
	}
	target.sendFrame(next.sender, getDirection(next.sender).BuildIPv4(markerProtocol, &layers.UDP{}, nil))
	for buffer := make([]byte, 2048); ; {
		ip := target.receivePacket(buffer)
		if ip[9] == markerProtocol {
			result.state = target.getState(f)
			return result
		}
		result.passedLength += int(binary.BigEndian.Uint16(ip[2:])) - 20
	}
}

// isReversingSYN describes a deliberate difference that the generator reaches: see TestDeliberateDifferences.
func isReversingSYN(f flow, before state, next step) bool {
	return next.isSYN && f.ports[1-next.sender] <= maxAllowedPort && before.initiator == addresses[1-next.sender].String() &&
		(before.name == "close" || before.name == "last_ack")
}

// isIgnoredReversingSYN describes the same difference in time_wait, where it depends on a flag that an invalid SYN-ACK clears.
// Linux then passes the responder's SYN as a reply, and the switch still evaluates it as a new connection.
func isIgnoredReversingSYN(f flow, next step, expected, actual outcome) bool {
	var asNewConnection outcome
	if f.ports[1-next.sender] <= maxAllowedPort {
		asNewConnection = outcome{expected.passedLength, state{addresses[next.sender].String(), "syn_sent"}}
	}
	isIgnored := expected.passedLength > 0 && expected.state == state{addresses[1-next.sender].String(), "time_wait"}
	return next.isSYN && isIgnored && actual == asNewConnection
}

// findStateDifference names the deliberate difference that explains why a segment that passed both firewalls led to different
// states, or returns "". passed has the earlier steps that passed.
func findStateDifference(linux firewall, f flow, passed []step, next step, before state, expected, actual outcome) string {
	hasSent := func(sender int, matches func(step) bool) bool {
		return slices.ContainsFunc(passed, func(earlier step) bool { return earlier.sender == sender && matches(earlier) })
	}
	switch header := &next.header; {
	case expected.passedLength == 0 || expected.passedLength != actual.passedLength || expected.initiator != actual.initiator:
	case header.FIN && actual.state == before && expected.name == "last_ack" && hasSent(next.sender, func(s step) bool { return s.header.FIN }):
		return "a second FIN of one end"
	case expected.state != before:
	case header.RST && before.name == "established" && actual.name == "close" &&
		hasSent(next.sender, func(s step) bool { return s.end == header.Seq }) && probeNextSequence(linux, f, passed, next):
		return "a reset at its sender's next sequence number"
	case header.SYN && header.ACK && before.initiator == addresses[1-next.sender].String() && actual.name == "syn_recv" &&
		hasSent(1-next.sender, func(s step) bool { return s.isSYN && s.end == header.Ack }):
		return "a SYN-ACK that does not directly follow its SYN"
	}
	return ""
}

// probeNextSequence reports whether Linux has accepted data of the sender of reset up to exactly its end. A segment also passes outside
// the window, so the history does not show that. Linux accepts no FIN that acknowledges more. The probes end the established flow.
func probeNextSequence(linux firewall, f flow, passed []step, reset step) bool {
	acceptsFIN := func(acknowledgment uint32) bool {
		return slices.ContainsFunc(passed, func(earlier step) bool {
			fin := f.buildSegment(earlier.sender, "FA", layers.TCP{Seq: earlier.end, Ack: acknowledgment}, 0)
			return earlier.sender != reset.sender && runStep(linux, f, fin).name != "established"
		})
	}
	return !acceptsFIN(reset.end+1) && acceptsFIN(reset.end)
}

func TestRandomSequencesEqualLinux(t *testing.T) {
	TestRequirements(t)
	// counts has the numbers of packets that were dropped and that passed, by the state that they met.
	counts := map[bool]map[string]int{false: {}, true: {}}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			linux, fabric := startLinux(t), startSwitch(t)
			for flowIndex := range flowCount {
				compareFlow(t, linux, fabric, newGenerator(seed, flowIndex), counts)
			}
		})
	}
	t.Logf("passed: %v; dropped: %v", counts[true], counts[false])
	for _, name := range linuxTCPStates[1:] {
		assert.Positive(t, min(counts[true][name], counts[false][name]), "state %s must be met with both verdicts", name)
	}
}

func compareFlow(t *testing.T, linux *linuxFirewall, fabric firewall, g *generator, counts map[bool]map[string]int) {
	var current state
	var history []string
	var passed []step
	startTime := time.Now()
	for len(history) < stepCount {
		next := g.drawStep(current)
		isResetOfHandshake := next.isReset && current == state{addresses[1-next.sender].String(), "syn_recv"}
		if isReversingSYN(g.flow, current, next) || isResetOfHandshake && !linux.ignoresInexactResets {
			continue
		}
		expected, actual := runStep(linux, g.flow, next), runStep(fabric, g.flow, next)
		if time.Since(startTime) > maxFlowDuration {
			t.Logf("flow %v ends early: the test was stalled, so an entry may have expired", g.flow)
			return
		}
		history = append(history, fmt.Sprintf("from %s: %s -> %v", addresses[next.sender], next.description, expected))
		if isIgnoredReversingSYN(g.flow, next, expected, actual) {
			t.Logf("flow %v ends at a deliberate difference: the responder's SYN in time_wait", g.flow)
			return
		}
		if expected != actual {
			if difference := findStateDifference(linux, g.flow, passed, next, current, expected, actual); difference != "" {
				t.Logf("flow %v ends at a deliberate difference: %s", g.flow, difference)
				return
			}
			t.Fatalf("flow %v: the switch's last outcome is %v, and those of Linux are:\n%s", g.flow, actual, strings.Join(history, "\n"))
		}
		counts[expected.passedLength > 0][current.name]++
		current = expected.state
		if expected.passedLength > 0 {
			passed = append(passed, next)
		}
	}
}

// TestDeliberateDifferences has the differences in verdicts that docs/connections.md lists.
func TestDeliberateDifferences(t *testing.T) {
	linux, fabric := startLinux(t), startSwitch(t)
	newStep := func(sender int, frame []byte) step { return step{sender: sender, frames: [][]byte{frame}} }
	request, reply := getDirection(client), getDirection(server)
	requireDifference := func(name string, passesSwitch bool, steps ...step) {
		var passes [2]bool
		for _, next := range steps {
			for index, target := range []firewall{fabric, linux} {
				passes[index] = runStep(target, flow{protocol: protocolESP}, next).passedLength > 0
			}
		}
		require.Equal(t, [...]bool{passesSwitch, !passesSwitch}, passes, name)
	}

	tcp := flow{layers.IPProtocolTCP, [...]uint16{40000, 80}}
	corrupted := tcp.buildSegment(server, "SA", layers.TCP{Ack: 1}, 0)
	corrupted.frames[0][ethernetHeaderSize+20+16] ^= 1
	requireDifference("wrong checksum", true, tcp.buildSegment(client, "S", layers.TCP{}, 0), corrupted)
	requireDifference("SCTP without a handshake", true,
		newStep(client, request.BuildIPv4(layers.IPProtocolSCTP, &layers.SCTP{SrcPort: 1, DstPort: 2}, nil)),
		newStep(server, reply.BuildIPv4(layers.IPProtocolSCTP, &layers.SCTP{SrcPort: 2, DstPort: 1}, nil)))
	requireDifference("ICMP timestamp reply", false,
		newStep(client, request.BuildICMP(layers.ICMPv4TypeTimestampRequest, 1, nil)),
		newStep(server, reply.BuildICMP(layers.ICMPv4TypeTimestampReply, 1, nil)))
	datagram := request.BuildUDP(40000, 80, nil)
	requireDifference("ICMP redirect", false,
		newStep(client, datagram), newStep(server, reply.BuildICMP(layers.ICMPv4TypeRedirect, 0, datagram[ethernetHeaderSize:])))

	tcp.ports[client] = 1000
	for target, expected := range map[firewall]state{linux: {"10.0.0.2", "close"}, fabric: {"10.0.0.3", "syn_sent"}} {
		runStep(target, tcp, tcp.buildSegment(client, "S", layers.TCP{}, 0))
		runStep(target, tcp, tcp.buildSegment(server, "SA", layers.TCP{Ack: 1}, 0))
		runStep(target, tcp, tcp.buildSegment(client, "R", layers.TCP{Seq: 1}, 0))
		require.Equal(t, expected, runStep(target, tcp, tcp.buildSegment(server, "S", layers.TCP{Seq: 9000}, 0)).state)
	}
}
