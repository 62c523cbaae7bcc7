package conntrack_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

// The two guests.
const client, server = 0, 1

const (
	ethernetHeaderSize     = 14
	maxAllowedPort         = 29999
	protocolESP            = 50
	echoReply, echoRequest = 0, 8
	// fragmentMTU keeps every TCP header in the first fragment.
	fragmentMTU = 400
)

var addresses = [...]netip.Addr{netip.MustParseAddr("10.0.0.2"), netip.MustParseAddr("10.0.0.3")}

// A flow is one pair of transport ports. The rules allow the server's direction only if the client's port is an allowed one.
type flow struct {
	protocol layers.IPProtocol
	ports    [2]uint16
}

// A step is one datagram, which is several frames if it is fragmented.
type step struct {
	sender         int
	description    string
	frames         [][]byte
	isSYN, isReset bool
	// A TCP segment has its header, and the sequence number that follows it.
	header layers.TCP
	end    uint32
}

func getDirection(sender int) datapathtest.Flow {
	return datapathtest.NewFlow(newPort(sender), newPort(1-sender))
}

// buildSegment sets the ports and the flags of header. flags has their initial letters.
func (f flow) buildSegment(sender int, flags string, header layers.TCP, payloadLength int) step {
	header.SrcPort, header.DstPort = layers.TCPPort(f.ports[sender]), layers.TCPPort(f.ports[1-sender])
	for index, flag := range []*bool{&header.SYN, &header.ACK, &header.FIN, &header.RST, &header.PSH, &header.URG, &header.ECE} {
		*flag = strings.ContainsRune(flags, rune("SAFRPUE"[index]))
	}
	return step{
		sender: sender, isSYN: header.SYN && !header.ACK && !header.FIN && !header.RST, isReset: header.RST,
		header: header, end: header.Seq + uint32(payloadLength+strings.Count(flags, "S")+strings.Count(flags, "F")),
		frames: [][]byte{getDirection(sender).BuildTCP(header, make([]byte, payloadLength))},
		description: fmt.Sprintf("%s seq=%d ack=%d window=%d length=%d %v",
			flags, header.Seq, header.Ack, header.Window, payloadLength, header.Options),
	}
}

// A generator draws the packets of one flow. They follow the protocol, except for random deviations.
type generator struct {
	*rand.Rand
	flow
	deviationShare float64
	// nextSequences and windows are what each guest last announced.
	nextSequences, windows [2]uint32
	lastFrames             [2][]byte
}

func drawElement[T any](g *generator, elements ...T) T { return elements[g.IntN(len(elements))] }

func newGenerator(seed uint64, flowIndex int) *generator {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, uint64(flowIndex)))}
	g.deviationShare = drawElement(g, 0, 0.03, 0.1, 0.1, 0.2, 0.3)
	g.nextSequences = [...]uint32{g.drawInitialSequence(), g.drawInitialSequence()}
	g.protocol = layers.IPProtocolTCP
	g.ports = [...]uint16{uint16(drawElement(g, 1000, 40000, 40000) + flowIndex), 80}
	switch {
	case flowIndex == 0:
		g.flow = flow{protocol: protocolESP}
	case flowIndex%20 == 1:
		g.protocol = layers.IPProtocolUDP
	case flowIndex%20 == 2:
		g.protocol, g.ports[server] = layers.IPProtocolICMPv4, g.ports[client]
	}
	return g
}

func (g *generator) drawDeviation() bool { return g.Float64() < g.deviationShare }

func (g *generator) drawInitialSequence() uint32 {
	return drawElement(g, g.Uint32(), g.Uint32(), -g.Uint32N(3000), 1<<31-g.Uint32N(3000))
}

// drawStep returns the next datagram of a flow that is in the state current.
func (g *generator) drawStep(current state) step {
	sender := g.IntN(2)
	direction, payload := getDirection(sender), make([]byte, drawElement(g, 8, 1000))
	next := step{sender: sender, description: "datagram"}
	switch quoted := g.lastFrames[1-sender]; {
	case quoted != nil && g.IntN(20) == 0:
		next.description = "ICMP error"
		next.frames = [][]byte{direction.BuildICMP(drawElement[uint8](g, 3, 11, 12), 0, quoted[ethernetHeaderSize:][:28])}
		return next
	case g.protocol == layers.IPProtocolTCP:
		next = g.drawSegment(current, sender)
	case g.protocol == layers.IPProtocolUDP:
		next.frames = [][]byte{direction.BuildUDP(layers.UDPPort(g.ports[sender]), layers.UDPPort(g.ports[1-sender]), payload)}
	case g.protocol == layers.IPProtocolICMPv4:
		icmpType := drawElement[uint8](g, echoRequest, echoReply)
		next.description = fmt.Sprint("ICMP type ", icmpType)
		next.frames = [][]byte{direction.BuildICMP(icmpType, g.ports[sender], payload)}
	default:
		next.frames = [][]byte{direction.BuildIPv4(g.protocol, gopacket.Payload(payload), nil)}
	}
	g.lastFrames[next.sender] = next.frames[0]
	// The switch evaluates a TCP segment by its first fragment, which differs from reassembly for one beyond the window.
	canFragment := g.protocol != layers.IPProtocolTCP || g.deviationShare == 0 && current.name == "established"
	if canFragment && len(next.frames[0]) > 2*fragmentMTU && g.IntN(3) == 0 {
		next.description, next.frames = next.description+" in fragments", g.drawFragments(next.frames[0])
	}
	return next
}

// drawFragments returns the fragments in random order. All datagrams have the same IP id.
func (g *generator) drawFragments(frame []byte) (fragments [][]byte) {
	var header packet.Header
	if err := header.Parse(frame); err != nil {
		panic(err)
	}
	packet.Fragment(frame, &header, fragmentMTU, func(length int) []byte {
		fragment := make([]byte, length)
		fragments = slices.Insert(fragments, g.IntN(len(fragments)+1), fragment)
		return fragment
	})
	return fragments
}

// drawFlags returns a sender and flags that suit the state.
func (g *generator) drawFlags(current state, anySender int) (sender int, flags string) {
	initiator := client
	if current.initiator == addresses[server].String() {
		initiator = server
	}
	switch {
	case g.drawDeviation():
		return anySender, drawElement(g, "S", "S", "S", "SA", "SA", "A", "A", "FA", "R", "R", "RA", "RA",
			drawElement(g, "", "F", "SF", "SR", "SU", "SAU", "AU", "FAU", "RU", "RFA", "SPE"))
	case current.name == "":
		return drawElement(g, client, anySender), "S"
	case current.name == "syn_sent":
		return 1 - initiator, drawElement(g, "SA", "SA", "SA", "SA", "S", "A")
	case current.name == "syn_sent2":
		return anySender, "SA"
	case current.name == "syn_recv":
		return drawElement(g, initiator, anySender), "A"
	case current.name == "established":
		return anySender, drawElement(g, "A", "A", "A", "A", "AP", "AP", "AE", drawElement(g, "FA", "R", "RA"))
	case current.name == "close" || current.name == "time_wait" || current.name == "last_ack":
		return anySender, drawElement(g, "S", "S", "SA", "A")
	default:
		return anySender, drawElement(g, "A", "A", "FA")
	}
}

// drawNumber returns expected or, as a deviation, a number near a bound that the window of receiver sets.
func (g *generator) drawNumber(expected uint32, receiver int) uint32 {
	if !g.drawDeviation() {
		return expected
	}
	window := g.windows[receiver] << drawElement(g, 0, 0, 2, 7)
	distance := drawElement(g, 0, 0, 100, 1000, window, window, 2*window, 66000, g.Uint32N(1<<17), g.Uint32N(1<<24), 1<<31, g.Uint32())
	distance += g.Uint32N(5) - 2
	return drawElement(g, expected+distance, expected+distance, expected-distance, expected-distance, 0)
}

func (g *generator) drawSegment(current state, anySender int) step {
	sender, flags := g.drawFlags(current, anySender)
	isSYN := strings.Contains(flags, "S")
	if isSYN && g.IntN(2) == 0 {
		g.nextSequences[sender] = g.drawInitialSequence()
	}
	header := layers.TCP{
		Seq: g.drawNumber(g.nextSequences[sender], 1-sender), Ack: g.drawNumber(g.nextSequences[1-sender], sender),
		Window: drawElement[uint16](g, 0, 100, 1000, 1000, 8000, 65535),
	}
	if g.deviationShare == 0 {
		header.Window = 65535
	}
	payloadLength := 0
	if !strings.ContainsAny(flags, "SR") || g.drawDeviation() {
		payloadLength = drawElement(g, 0, 0, 1, 100, 1000)
	}
	if header.Seq == g.nextSequences[sender] || g.IntN(4) == 0 {
		g.nextSequences[sender] = header.Seq + uint32(payloadLength+strings.Count(flags, "F"))
	}
	if isSYN {
		header.Seq--
	}
	g.windows[sender], header.Options = uint32(header.Window), g.drawOptions(isSYN, sender)
	return g.buildSegment(sender, flags, header, payloadLength)
}

func (g *generator) drawOptions(isSYN bool, sender int) (options []layers.TCPOption) {
	addOption := func(share float64, kind layers.TCPOptionKind, data ...byte) {
		if g.Float64() < share {
			padding := layers.TCPOption{OptionType: layers.TCPOptionKindNop}
			options = append(options, padding, padding, layers.TCPOption{OptionType: kind, OptionData: data})
		}
	}
	addOption(0.5, layers.TCPOptionKindTimestamps, make([]byte, 8)...)
	if isSYN || g.drawDeviation() {
		addOption(0.7, layers.TCPOptionKindWindowScale, drawElement[byte](g, 0, 2, 7, 15))
		addOption(0.7, layers.TCPOptionKindSACKPermitted)
	}
	addOption(0.15, layers.TCPOptionKindSACK, binary.BigEndian.AppendUint64(nil, uint64(g.drawNumber(g.nextSequences[1-sender], sender)))...)
	return options
}
