package datapath

import (
	"context"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

const gatewayHostID = 9

var (
	remoteIP, routerIP = netip.MustParseAddr("198.51.100.7"), netip.MustParseAddr("198.51.100.1")
	ownAddress         = flowtable.PublicAddress{Address: netip.MustParseAddr("203.0.113.5"), AllocationID: 50}
	sharedAddress      = flowtable.PublicAddress{Address: netip.MustParseAddr("203.0.113.6"), AllocationID: 60}
)

// An outsideFixture adds a gateway, whose default route leads to a TUN device of the test. The server has ownAddress.
// The client, and the neighbor on the third host, have blocks of sharedAddress.
type outsideFixture struct {
	*fixture
	t        *testing.T
	gateway  *testHost
	neighbor flowtable.Port
	uplink   *os.File
}

// runOutsideTest calls test in a network namespace of its own.
func runOutsideTest(t *testing.T, test func(f *outsideFixture)) {
	t.Parallel()
	datapathtest.RunInNamespace(t, func() {
		f := &outsideFixture{fixture: startFixture(t), t: t}
		f.openUplink()
		f.startGateway()
		f.neighbor = datapathtest.NewPort(3, "10.0.0.4", f.hosts[2].binding)
		f.server.Outside.OneToOne = ownAddress
		f.client.Outside.Shared = flowtable.PortBlock{PublicAddress: sharedAddress, FirstPort: 1024, LastPort: 2047}
		f.neighbor.Outside.Shared = flowtable.PortBlock{PublicAddress: sharedAddress, FirstPort: 2048, LastPort: 3071}
		f.putPorts(f.server, f.client, f.neighbor)
		testutil.WaitUntil(t, "the gateway forwards", func() bool {
			isGateway, err := f.gateway.CheckGateway()
			return isGateway && err == nil
		})
		test(f)
	})
}

func (f *outsideFixture) openUplink() {
	queue, err := netio.OpenTUNQueue("uplink")
	require.NoError(f.t, err)
	require.NoError(f.t, unix.IoctlSetInt(queue.FD(), unix.TUNSETOFFLOAD, 0))
	f.uplink = os.NewFile(uintptr(queue.FD()), "uplink")
	datapathtest.RunScript(f.t, `echo 1 >/proc/sys/net/ipv4/ip_forward
		ip link set uplink addrgenmode none; ip link set uplink up
		ip address add 100.64.0.1/32 dev uplink; ip route add default dev uplink`)
}

func (f *outsideFixture) startGateway() {
	config := Config{
		TunnelAddress: netip.MustParseAddrPort("127.0.0.9:6081"), UseUnprivilegedTunnelPorts: true, UnderlayMTU: 1500, EnableTAP: true,
		WatchdogCommand: []string{"sh", "-c", "exec cat >/dev/null"}, ProtectedCIDRs: []netip.Prefix{netip.MustParsePrefix("172.16.0.0/12")},
		Logger: testutil.NewLogger(f.t),
	}
	datapath, err := New(config)
	require.NoError(f.t, err)
	binding := flowtable.Binding{HostID: gatewayHostID, TunnelAddress: config.TunnelAddress}
	f.gateway = &testHost{Datapath: datapath, t: f.t, binding: binding, table: flowtable.NewTable(gatewayHostID), peer: f.hosts[0].peer}
	f.putGateway(binding)
	f.putMappings(flowtable.Pool{ID: 1, CIDR: netip.MustParsePrefix("203.0.113.0/24")}.Encode(),
		flowtable.Mapping{PortBlock: flowtable.PortBlock{PublicAddress: sharedAddress}}.Encode())
	ctx, cancel := context.WithCancel(f.t.Context())
	result := make(chan error)
	go func() { result <- datapath.Run(ctx) }()
	f.t.Cleanup(func() {
		cancel()
		require.NoError(f.t, testutil.Receive(f.t, result))
	})
}

func (f *outsideFixture) putGateway(binding flowtable.Binding) {
	for _, host := range append(f.hosts[:], f.gateway) {
		host.table = datapathtest.PutEntries(host.table, flowtable.GatewayListID, flowtable.Gateway{Binding: binding}.Encode())
		host.Publish(host.table)
	}
}

func (f *outsideFixture) putMappings(entries ...flowtable.Entry) {
	f.gateway.table = datapathtest.PutEntries(f.gateway.table, flowtable.GatewayTableID, entries...)
	f.gateway.Publish(f.gateway.table)
}

func newMapping(port flowtable.Port) flowtable.Mapping {
	mapping := flowtable.Mapping{PortBlock: port.Outside.Shared, Targets: []flowtable.Target{{PortID: port.ID, BindingCount: len(port.Bindings)}}}
	if port.Outside.OneToOne.AllocationID != 0 {
		mapping.PortBlock = flowtable.PortBlock{PublicAddress: port.Outside.OneToOne}
	}
	copy(mapping.Targets[0].Bindings[:], port.Bindings)
	return mapping
}

// putPorts updates the hosts and the gateway.
func (f *outsideFixture) putPorts(ports ...flowtable.Port) {
	for _, port := range ports {
		f.putEntries(port.Encode())
		f.putMappings(newMapping(port).Encode())
	}
}

// allowOutside admits a protocol and port from every address.
func (f *outsideFixture) allowOutside(protocol uint8, port uint16) {
	rule := datapathtest.NewIngressRule(100+uint64(protocol), protocol, port)
	rule.RemoteCIDR = netip.MustParsePrefix("0.0.0.0/0")
	f.putEntries(rule.Encode())
}

func newOutsideFlow(source, destination netip.Addr) datapathtest.Flow {
	return datapathtest.Flow{SourceMAC: flowtable.GatewayMAC, SourceIP: source, DestinationIP: destination}
}

func newGuestFlow(port flowtable.Port, destination netip.Addr) datapathtest.Flow {
	return datapathtest.Flow{SourceMAC: port.MAC, DestinationMAC: flowtable.GatewayMAC, SourceIP: port.Addresses[0], DestinationIP: destination}
}

// getIPPacket removes the Ethernet header and padding.
func getIPPacket(frame []byte) []byte {
	return frame[packet.EthernetHeaderSize:parseHeader(frame).End]
}

func parseHeader(frame []byte) (header *packet.Header) {
	header = new(packet.Header)
	if err := header.Parse(frame); err != nil {
		panic(err)
	}
	return header
}

// changeTTL returns frame without padding, with another TTL and the matching header checksum.
func changeTTL(frame []byte, change int) []byte {
	frame = slices.Clone(frame[:parseHeader(frame).End])
	ip := frame[packet.EthernetHeaderSize:]
	ip[8] += byte(change)
	ip[10], ip[11] = 0, 0
	sum := 0
	for offset := 0; offset < packet.IPv4HeaderSize; offset += 2 {
		sum += int(ip[offset])<<8 | int(ip[offset+1])
	}
	checksum := 0xffff - (1 + (sum-1)%0xffff)
	ip[10], ip[11] = byte(checksum>>8), byte(checksum)
	return frame
}

// sendFromOutside sends the packets of frames so that the gateway receives them with their TTL.
func (f *outsideFixture) sendFromOutside(frames ...[]byte) {
	for _, frame := range frames {
		_, err := f.uplink.Write(append(make([]byte, packet.VirtioHeaderSize), getIPPacket(changeTTL(frame, 1))...))
		require.NoError(f.t, err)
	}
}

// receiveOutside returns the next packet on the uplink as a frame, with the TTL at which the gateway sent it.
func (f *outsideFixture) receiveOutside() []byte {
	f.t.Helper()
	require.NoError(f.t, f.uplink.SetReadDeadline(time.Now().Add(testutil.Timeout)))
	buffer := make([]byte, 1<<16)
	length, err := f.uplink.Read(buffer[virtioOffset:])
	require.NoError(f.t, err)
	packet.SetIPv4EthernetHeader(buffer, flowtable.GatewayMAC, flowtable.MAC{})
	return changeTTL(buffer[:virtioOffset+length], 1)
}

func (f *outsideFixture) requireOutside(frames ...[]byte) {
	f.t.Helper()
	for _, expected := range frames {
		require.Equal(f.t, getIPPacket(expected), getIPPacket(f.receiveOutside()))
	}
}

// requireGuestPacket is requireDelivery for frames that may have lost their padding.
func (h *testHost) requireGuestPacket(port flowtable.Port, frames ...[]byte) {
	h.t.Helper()
	var expected, actual [][]byte
	for _, frame := range frames {
		received := h.receiveDatagram()
		expected = append(expected, encodeSynthetic(port.ID, h.table.Version(), slices.Concat(port.MAC[:], frame[6:parseHeader(frame).End])))
		actual = append(actual, received[:syntheticHeaderSize+parseHeader(received[syntheticHeaderSize:]).End])
	}
	require.ElementsMatch(h.t, expected, actual)
}

// requireSilentUplink checks that the next packet on the uplink is one that the server sends now.
func (f *outsideFixture) requireSilentUplink() {
	f.t.Helper()
	f.hosts[1].injectFrame(f.server, newGuestFlow(f.server, remoteIP).BuildUDP(9, 9, nil))
	f.requireOutside(newOutsideFlow(f.server.Outside.OneToOne.Address, remoteIP).BuildUDP(9, 9, nil))
}

func splitIntoFragments(frame []byte, mtu int) (fragments [][]byte) {
	packet.Fragment(frame, parseHeader(frame), mtu, func(length int) []byte {
		fragments = append(fragments, make([]byte, length))
		return fragments[len(fragments)-1]
	})
	return fragments
}
