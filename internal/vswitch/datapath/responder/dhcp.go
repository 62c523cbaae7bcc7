package responder

import (
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/insomniacslk/dhcp/dhcpv4"

	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	dhcpServerPort = dhcpv4.ServerPort
	leaseDuration  = 12 * time.Hour
	// minReplyLimit is the IP length that every client accepts (RFC 2131, section 2).
	minReplyLimit = 576
	// maxRouteCount fits minReplyLimit unless the request has long options. The default route covers the remaining peers.
	maxRouteCount = 20
	// maxRouteCountWithoutDefault fits the 255 bytes of one option, because few clients join several (RFC 3396).
	maxRouteCountWithoutDefault = 27
)

var (
	broadcastMAC  = [6]byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff}
	defaultRoute  = netip.PrefixFrom(netip.IPv4Unspecified(), 0)
	metadataRoute = netip.PrefixFrom(flowtable.MetadataAddress.Addr(), 32)
)

// A lease is derived from the table for every request.
type lease struct {
	address netip.Addr
	subnet  netip.Prefix
	network flowtable.Network
	gateway net.IP
	dnsName string
}

func (r *Request) answerDHCP(buffer, payload []byte) []byte {
	request, err := dhcpv4.FromBytes(payload)
	if err != nil || request.OpCode != dhcpv4.OpcodeBootRequest {
		return nil
	}
	offered, found := r.getLease()
	if !found {
		return nil
	}
	replyType := offered.getReplyType(request)
	if replyType == dhcpv4.MessageTypeNone {
		return nil
	}
	reply, err := dhcpv4.NewReplyFromRequest(request, dhcpv4.WithMessageType(replyType),
		dhcpv4.WithOption(dhcpv4.OptServerIdentifier(offered.gateway)))
	if err != nil {
		return nil
	}
	if replyType != dhcpv4.MessageTypeNak {
		r.addNetworkOptions(reply, &offered)
		if request.MessageType() != dhcpv4.MessageTypeInform {
			reply.YourIPAddr = offered.address.AsSlice()
			reply.UpdateOption(dhcpv4.OptIPAddressLeaseTime(leaseDuration))
		}
	}
	addresses := packet.Addresses{
		SourceMAC: flowtable.GatewayMAC, DestinationMAC: packet.GetSourceMAC(r.Frame),
		SourceIP: [4]byte(offered.gateway), DestinationIP: offered.address.As4(),
	}
	// RFC 2131, section 4.1.
	if hasAddress := !request.ClientIPAddr.IsUnspecified(); replyType == dhcpv4.MessageTypeNak || request.IsBroadcast() && !hasAddress {
		addresses.DestinationMAC, addresses.DestinationIP = broadcastMAC, broadcastIP
	} else if hasAddress {
		addresses.DestinationIP = [4]byte(request.ClientIPAddr.To4())
	}
	requestedLimit, _ := request.MaxMessageSize()
	encoded := encodeReply(reply, min(max(int(requestedLimit), minReplyLimit), r.MaxMTU)-packet.IPv4HeaderSize-packet.UDPHeaderSize)
	if encoded == nil {
		return nil
	}
	return addresses.AppendUDP(buffer, dhcpv4.ServerPort, dhcpv4.ClientPort, encoded)
}

// encodeReply omits the last routes to peers, and then the names, until reply has at most maxSize bytes. It returns nil if
// that does not suffice, because a reply echoes options of the request, such as the client identifier.
func encodeReply(reply *dhcpv4.DHCPv4, maxSize int) []byte {
	routes := reply.ClasslessStaticRoute()
	excess := len(reply.ToBytes()) - maxSize
	for ; excess > 0 && len(routes) > 1; routes = slices.Delete(routes, len(routes)-2, len(routes)-1) { // The last one is required.
		excess -= len(dhcpv4.Routes(routes[len(routes)-2 : len(routes)-1]).ToBytes())
	}
	if len(routes) > 0 {
		reply.UpdateOption(dhcpv4.OptClasslessStaticRoute(routes...))
	}
	encoded := reply.ToBytes()
	for _, code := range []dhcpv4.OptionCode{dhcpv4.OptionHostName, dhcpv4.OptionDomainName} {
		if len(encoded) > maxSize {
			reply.DeleteOption(code)
			encoded = reply.ToBytes()
		}
	}
	if len(encoded) > maxSize {
		return nil
	}
	return encoded
}

func (r *Request) getLease() (lease, bool) {
	port, _ := r.Table.GetLocalPort(r.PortID)
	index := slices.IndexFunc(port.Addresses, netip.Addr.Is4)
	if index < 0 {
		return lease{}, false
	}
	network, _ := r.Table.GetNetwork(port.NetworkID)
	subnet, found := flowtable.FindSubnet(&network, port.Addresses[index])
	return lease{port.Addresses[index], subnet, network, flowtable.GetGatewayIP(subnet).AsSlice(), port.DNSName}, found
}

func (l *lease) getReplyType(request *dhcpv4.DHCPv4) dhcpv4.MessageType {
	switch request.MessageType() {
	case dhcpv4.MessageTypeDiscover:
		return dhcpv4.MessageTypeOffer
	case dhcpv4.MessageTypeInform:
		return dhcpv4.MessageTypeAck
	case dhcpv4.MessageTypeRequest:
		if selected := request.ServerIdentifier(); selected != nil && !selected.Equal(l.gateway) {
			return dhcpv4.MessageTypeNone
		}
		requested := request.RequestedIPAddress()
		if requested == nil {
			requested = request.ClientIPAddr // A renewal.
		}
		if requested.Equal(l.address.AsSlice()) {
			return dhcpv4.MessageTypeAck
		}
		return dhcpv4.MessageTypeNak
	default:
		return dhcpv4.MessageTypeNone
	}
}

func (r *Request) addNetworkOptions(reply *dhcpv4.DHCPv4, offered *lease) {
	mtu := offered.network.GetGuestMTU(r.MaxMTU)
	reply.UpdateOption(dhcpv4.OptSubnetMask(toIPNet(offered.subnet).Mask))
	reply.UpdateOption(dhcpv4.OptGeneric(dhcpv4.OptionInterfaceMTU, binary.BigEndian.AppendUint16(nil, uint16(mtu))))
	if !offered.network.OmitsDefaultRoute {
		reply.UpdateOption(dhcpv4.OptRouter(offered.gateway))
	}
	if routes := r.listRoutes(offered); len(routes) > 0 {
		reply.UpdateOption(dhcpv4.OptClasslessStaticRoute(routes...))
	}
	r.addDNSOptions(reply, offered)
}

// addDNSOptions announces the gateway only if something has enabled DNS. It would otherwise
// replace the server that a guest has from another interface with one that resolves nothing.
func (r *Request) addDNSOptions(reply *dhcpv4.DHCPv4, offered *lease) {
	var servers []net.IP
	for _, server := range offered.network.DNSServers {
		if server.Is4() {
			servers = append(servers, server.AsSlice())
		}
	}
	hasNames := offered.network.DNSDomain != "" || offered.dnsName != ""
	if len(servers) == 0 && (hasNames || r.HasResolvers) {
		servers = append(servers, offered.gateway)
	}
	if len(servers) > 0 {
		reply.UpdateOption(dhcpv4.OptDNS(servers...))
	}
	if offered.network.DNSDomain != "" || slices.ContainsFunc(servers, offered.gateway.Equal) {
		reply.UpdateOption(dhcpv4.OptDomainName(offered.network.GetDNSDomain()))
	}
	if offered.dnsName != "" {
		reply.UpdateOption(dhcpv4.OptHostName(offered.dnsName))
	}
}

// listRoutes ends with the default route or, in a network without one, with the route to the metadata service.
func (r *Request) listRoutes(offered *lease) []*dhcpv4.Route {
	destinations, last, maxCount := slices.Clone(offered.network.CIDRs), defaultRoute, maxRouteCount
	for _, peer := range r.Table.ListPeers(offered.network.ID) {
		destinations = append(destinations, peer.CIDRs...)
	}
	if offered.network.OmitsDefaultRoute {
		destinations, last, maxCount = append(destinations, r.Table.ListRoutedPrefixes(offered.network.ID)...), metadataRoute, maxRouteCountWithoutDefault
	}
	var routes []*dhcpv4.Route
	for _, destination := range destinations {
		if destination != offered.subnet && destination != defaultRoute && destination.Addr().Is4() && len(routes) < maxCount {
			routes = append(routes, &dhcpv4.Route{Dest: toIPNet(destination), Router: offered.gateway})
		}
	}
	if len(routes) == 0 && last == defaultRoute {
		return nil
	}
	// A client that accepts this option ignores the router option (RFC 3442).
	return append(routes, &dhcpv4.Route{Dest: toIPNet(last), Router: offered.gateway})
}

func toIPNet(prefix netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: prefix.Addr().AsSlice(), Mask: net.CIDRMask(prefix.Bits(), prefix.Addr().BitLen())}
}
