package responder

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/gopacket/gopacket/layers"
	"github.com/insomniacslk/dhcp/dhcpv4"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

const testMTU = 1430

var (
	guest    = datapathtest.NewPort(1, "10.0.0.2", flowtable.Binding{HostID: 1})
	neighbor = datapathtest.NewPort(2, "10.0.0.3", flowtable.Binding{HostID: 2})
)

func buildTable(peerCount int) *flowtable.Table {
	network := datapathtest.NewNetwork(1, "10.0.0.0/24")
	network.DNSServers = []netip.Addr{netip.MustParseAddr("10.0.0.53")}
	entries := []flowtable.Entry{network.Encode(), guest.Encode(), neighbor.Encode()}
	for index := range peerCount {
		peer := datapathtest.NewNetwork(uint64(index+2), fmt.Sprintf("10.1.%d.0/24", index))
		entries = append(entries, flowtable.Peer{NetworkID: peer.ID, CIDRs: peer.CIDRs}.Encode())
	}
	return datapathtest.PutEntries(flowtable.NewTable(1), 1, entries...)
}

func newFlow(sourceIP, destinationIP string) datapathtest.Flow {
	return datapathtest.Flow{SourceMAC: guest.MAC, SourceIP: netip.MustParseAddr(sourceIP), DestinationIP: netip.MustParseAddr(destinationIP)}
}

func answerFrame(table *flowtable.Table, frame []byte) []byte {
	request := Request{Table: table, PortID: guest.ID, Frame: frame, MaxMTU: testMTU}
	var header packet.Header
	switch err := header.Parse(frame); {
	case err == nil:
		return request.AnswerIPv4(nil, &header)
	case errors.Is(err, packet.ErrARP):
		return request.AnswerARP(nil)
	default:
		return nil
	}
}

func buildDHCPFrame(t testing.TB, messageType dhcpv4.MessageType, modifiers ...dhcpv4.Modifier) []byte {
	request, err := dhcpv4.New(append(modifiers, dhcpv4.WithMessageType(messageType), dhcpv4.WithHwAddr(guest.MAC[:]))...)
	require.NoError(t, err)
	return newFlow("0.0.0.0", "255.255.255.255").BuildUDP(68, 67, request.ToBytes())
}

func exchangeDHCP(t *testing.T, table *flowtable.Table, messageType dhcpv4.MessageType, modifiers ...dhcpv4.Modifier) *dhcpv4.DHCPv4 {
	frame := answerFrame(table, buildDHCPFrame(t, messageType, modifiers...))
	require.LessOrEqual(t, len(frame), packet.EthernetHeaderSize+576)
	reply, err := dhcpv4.FromBytes(datapathtest.GetLayer[*layers.UDP](frame).Payload)
	require.NoError(t, err)
	return reply
}

func TestARP(t *testing.T) {
	for target, expected := range map[string][]byte{
		"10.0.0.1": flowtable.GatewayMAC[:], "10.0.0.3": neighbor.MAC[:], "10.0.0.2": nil, "10.0.0.9": nil,
	} {
		var actual []byte
		if reply := answerFrame(buildTable(0), newFlow("10.0.0.2", target).BuildARPRequest()); reply != nil {
			arp := datapathtest.GetLayer[*layers.ARP](reply)
			require.Equal(t, target, net.IP(arp.SourceProtAddress).String())
			actual = arp.SourceHwAddress
		}
		require.Equal(t, expected, actual, target)
	}
}

func TestPing(t *testing.T) {
	request := newFlow("10.0.0.2", "10.0.0.1").BuildICMP(packet.ICMPEchoRequest, 7, make([]byte, 57))
	reverse := newFlow("10.0.0.1", "10.0.0.2")
	reverse.SourceMAC, reverse.DestinationMAC = flowtable.GatewayMAC, guest.MAC
	table := buildTable(0)
	require.Equal(t, reverse.BuildICMP(packet.ICMPEchoReply, 7, make([]byte, 57)), answerFrame(table, request))
	require.Nil(t, answerFrame(table, newFlow("10.0.0.3", "10.0.0.1").BuildICMP(packet.ICMPEchoRequest, 7, nil)), "spoofed source")

	disabled := guest
	disabled.Disabled = true
	require.Nil(t, answerFrame(datapathtest.PutEntries(table, 1, disabled.Encode()), request))
}

func TestDHCPOffer(t *testing.T) {
	offer := exchangeDHCP(t, buildTable(1), dhcpv4.MessageTypeDiscover)
	require.Equal(t, dhcpv4.MessageTypeOffer, offer.MessageType())
	require.Equal(t, "10.0.0.2 ffffff00 [10.0.0.1] [10.0.0.53] [route to 10.1.0.0/24 via 10.0.0.1 route to 0.0.0.0/0 via 10.0.0.1]",
		fmt.Sprint(offer.YourIPAddr, offer.SubnetMask(), offer.Router(), offer.DNS(), offer.ClasslessStaticRoute()))
	mtu, err := dhcpv4.GetUint16(dhcpv4.OptionInterfaceMTU, offer.Options)
	require.NoError(t, err)
	require.EqualValues(t, testMTU, mtu)

	require.Len(t, exchangeDHCP(t, buildTable(200), dhcpv4.MessageTypeDiscover).ClasslessStaticRoute(), maxRouteCount+1)
}

func TestDHCPAcknowledgesOnlyThePortAddress(t *testing.T) {
	for address, expected := range map[string]dhcpv4.MessageType{"10.0.0.2": dhcpv4.MessageTypeAck, "10.0.0.3": dhcpv4.MessageTypeNak} {
		ip := net.ParseIP(address)
		for _, modifier := range []dhcpv4.Modifier{dhcpv4.WithOption(dhcpv4.OptRequestedIPAddress(ip)), dhcpv4.WithClientIP(ip)} {
			require.Equal(t, expected, exchangeDHCP(t, buildTable(0), dhcpv4.MessageTypeRequest, modifier).MessageType(), address)
		}
	}
}

func TestDHCPRequestForAnotherServerGetsNoAnswer(t *testing.T) {
	for server, isAnswered := range map[string]bool{"10.0.0.1": true, "10.0.0.9": false} {
		frame := buildDHCPFrame(t, dhcpv4.MessageTypeRequest, dhcpv4.WithOption(dhcpv4.OptServerIdentifier(net.ParseIP(server))))
		require.Equal(t, isAnswered, answerFrame(buildTable(0), frame) != nil, server)
	}
}

func TestDHCPReplyGoesToTheClientsAddress(t *testing.T) {
	for _, test := range []struct {
		messageType        dhcpv4.MessageType
		clientIP, expected string
	}{
		{dhcpv4.MessageTypeDiscover, "0.0.0.0", "255.255.255.255"},
		{dhcpv4.MessageTypeRequest, "10.0.0.2", "10.0.0.2"},
		{dhcpv4.MessageTypeRequest, "10.0.0.7", "255.255.255.255"},
		{dhcpv4.MessageTypeInform, "10.0.0.7", "10.0.0.7"},
	} {
		frame := buildDHCPFrame(t, test.messageType, dhcpv4.WithBroadcast(true), dhcpv4.WithClientIP(net.ParseIP(test.clientIP)))
		require.Equal(t, test.expected, datapathtest.GetLayer[*layers.IPv4](answerFrame(buildTable(0), frame)).DstIP.String(), "%+v", test)
	}
}

func TestDHCPReplyOmitsRoutesToFitTheClientsLimit(t *testing.T) {
	table, longID := buildTable(200), dhcpv4.WithGeneric(dhcpv4.OptionClientIdentifier, make([]byte, 200))
	routes := exchangeDHCP(t, table, dhcpv4.MessageTypeDiscover, longID).ClasslessStaticRoute()
	require.Greater(t, len(routes), 1)
	require.Equal(t, "0.0.0.0/0", routes[len(routes)-1].Dest.String())
	frame := buildDHCPFrame(t, dhcpv4.MessageTypeDiscover, longID, dhcpv4.WithOption(dhcpv4.OptMaxMessageSize(1500)))
	require.Greater(t, len(answerFrame(table, frame)), packet.EthernetHeaderSize+minReplyLimit)
}

// FuzzAnswer checks that gopacket decodes every reply, and that no reply offers another port's address.
func FuzzAnswer(f *testing.F) {
	f.Add(buildDHCPFrame(f, dhcpv4.MessageTypeDiscover))
	f.Add(buildDHCPFrame(f, dhcpv4.MessageTypeInform, dhcpv4.WithBroadcast(true),
		dhcpv4.WithGeneric(dhcpv4.OptionClientIdentifier, []byte("id"))))
	f.Add(buildDHCPFrame(f, dhcpv4.MessageTypeRequest, dhcpv4.WithClientIP(guest.Addresses[0].AsSlice())))
	f.Add(newFlow("10.0.0.2", "10.0.0.1").BuildARPRequest())
	f.Add(newFlow("10.0.0.2", "10.0.0.1").BuildICMP(packet.ICMPEchoRequest, 1, nil))
	table := buildTable(2)
	f.Fuzz(func(t *testing.T, frame []byte) {
		reply := answerFrame(table, frame)
		if reply == nil {
			return
		}
		require.Nil(t, datapathtest.Decode(reply).ErrorLayer())
		if dhcp := datapathtest.GetLayer[*layers.DHCPv4](reply); dhcp != nil {
			require.Contains(t, []string{"0.0.0.0", "10.0.0.2"}, dhcp.YourClientIP.String())
		}
	})
}

func putNetwork(table *flowtable.Table, modify func(*flowtable.Network)) *flowtable.Table {
	network, _ := table.GetNetwork(1)
	modify(&network)
	return datapathtest.PutEntries(table, 1, network.Encode())
}

func TestDHCPWithoutDefaultRoute(t *testing.T) {
	omitDefaultRoute := func(network *flowtable.Network) { network.OmitsDefaultRoute = true }
	table := datapathtest.PutEntries(putNetwork(buildTable(1), omitDefaultRoute), 1,
		flowtable.Route{ID: 1, Destination: defaultRoute}.Encode(), flowtable.Route{ID: 2, Destination: netip.MustParsePrefix("192.0.2.0/24")}.Encode())
	offer := exchangeDHCP(t, table, dhcpv4.MessageTypeDiscover)
	require.Empty(t, offer.Router())
	require.Equal(t, "[route to 10.1.0.0/24 via 10.0.0.1 route to 192.0.2.0/24 via 10.0.0.1 route to 169.254.169.254/32 via 10.0.0.1]",
		fmt.Sprint(offer.ClasslessStaticRoute()))
	routes := exchangeDHCP(t, putNetwork(buildTable(200), omitDefaultRoute), dhcpv4.MessageTypeDiscover).ClasslessStaticRoute()
	require.Len(t, routes, maxRouteCountWithoutDefault+1)
}

func TestDHCPAnnouncesTheGatewayAsDNSServerOnlyIfThatIsInUse(t *testing.T) {
	getOptions := func(table *flowtable.Table, modifiers ...dhcpv4.Modifier) string {
		offer := exchangeDHCP(t, table, dhcpv4.MessageTypeDiscover, modifiers...)
		return fmt.Sprintf("%s %q %q", offer.DNS(), offer.DomainName(), offer.HostName())
	}
	named := guest
	named.DNSName = "web"
	withoutServers := putNetwork(buildTable(0), func(network *flowtable.Network) { network.DNSServers = nil })
	require.Equal(t, `[] "" ""`, getOptions(withoutServers))
	require.Equal(t, `[10.0.0.1] "fabric.internal" "web"`, getOptions(datapathtest.PutEntries(withoutServers, 1, named.Encode())))
	require.Equal(t, `[10.0.0.53] "" "web"`, getOptions(datapathtest.PutEntries(buildTable(0), 1, named.Encode())))

	longDomain := strings.Repeat("a.", 94) + "a"
	withDomain := putNetwork(withoutServers, func(network *flowtable.Network) { network.DNSDomain = longDomain })
	require.Equal(t, `[10.0.0.1] "`+longDomain+`" ""`, getOptions(withDomain))
	require.Equal(t, `[10.0.0.1] "" ""`, getOptions(withDomain, dhcpv4.WithGeneric(dhcpv4.OptionClientIdentifier, make([]byte, 200))))
}

func TestOnlyAnAddressThatCannotAppearIsUnreachable(t *testing.T) {
	getError := func(frame []byte) string {
		request := Request{Table: buildTable(1), PortID: guest.ID, Frame: frame}
		var header packet.Header
		require.NoError(t, header.Parse(frame))
		if reply := request.AnswerUnreachable(nil, &header); reply != nil {
			return datapathtest.GetLayer[*layers.ICMPv4](reply).TypeCode.String()
		}
		return ""
	}
	for destination, expected := range map[string]string{
		"192.0.2.1": "DestinationUnreachable(Net)", "10.0.0.1": "DestinationUnreachable(Port)",
		"10.0.0.9": "", "10.1.0.9": "", "10.0.0.255": "", "224.0.0.251": "", "255.255.255.255": "",
	} {
		require.Equal(t, expected, getError(newFlow("10.0.0.2", destination).BuildUDP(4000, 123, nil)), destination)
	}
	require.Empty(t, getError(newFlow("10.0.0.2", "192.0.2.1").BuildICMP(packet.ICMPDestinationUnreachable, 0, make([]byte, 28))))
}
