package datapath_test

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
)

func (f *fixture) putRoute(name, destination string, nextHop client.NextHop) {
	route := client.Route{Name: name, Network: "main", DestinationCIDR: destination, NextHop: nextHop}
	f.enforceOperations(client.Operation{Type: client.OperationRoutePut, Tenant: "red", Route: &route})
}

// allowPrefix lets remoteCIDR connect to a group of the tenant "red". The rule is named like the group.
func (f *fixture) allowPrefix(group, remoteCIDR string) {
	f.enforceOperations(client.Operation{Type: client.OperationRulePut, Tenant: "red", Rule: &client.Rule{
		Name: group, Network: "main", Direction: client.DirectionIngress, Priority: 100, Action: client.ActionAllow,
		TargetGroup: group, RemoteCIDR: remoteCIDR,
	}})
}

// addGuestBehind makes router forward to a new namespace, over a link with mtu and the addresses subnet.1 and subnet.2.
func (f *fixture) addGuestBehind(router *guest, subnet string, mtu int) *guest {
	namespace, err := f.AddNamespace()
	require.NoError(f.t, err)
	require.NoError(f.t, router.RunScript(`sysctl -qw net.ipv4.ip_forward=1
		ip link add inner type veth peer name outer netns %s; ip address add %s.1/24 dev inner; ip link set inner up
		ip route replace %[2]s.0/24 dev inner mtu %d`, namespace.GetPath(), subnet, mtu))
	require.NoError(f.t, namespace.RunScript(`ip address add %s.2/24 dev outer; ip link set outer up; ip route add default via %[1]s.1`, subnet))
	return &guest{Namespace: namespace, Port: client.Port{IP: subnet + ".2"}, t: f.t}
}

// serveClientAddress answers each HTTP request with the IP that it came from.
func (g *guest) serveClientAddress() {
	listener := g.listenTCP(80)
	go func() {
		_ = http.Serve(listener, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			address, _, _ := net.SplitHostPort(request.RemoteAddr)
			fmt.Fprint(writer, address)
		}))
	}()
}

// requireDrop checks that command fails in g, and that a host counts reason for it.
func (f *fixture) requireDrop(g *guest, hostIndex int, reason string, command ...string) {
	f.t.Helper()
	initialCount := f.getDropCount(hostIndex, reason)
	testutil.WaitUntil(f.t, "the switch counts "+reason, func() bool {
		output, err := g.Run(command...)
		require.Error(f.t, err, output)
		return f.getDropCount(hostIndex, reason) > initialCount
	})
}

func TestGuestReachesTheOutsideThroughNATVM(t *testing.T) {
	f := startFixture(t)
	clientGuest, natGuest := f.startGuestPair()
	outside := f.addGuestBehind(natGuest, "198.51.100", 1500)
	require.NoError(t, outside.RunScript("ip route delete default"))
	require.NoError(t, natGuest.RunScript(`nft 'add table ip nat; add chain ip nat out { type nat hook postrouting priority srcnat; }
		add rule ip nat out oifname inner masquerade'`))
	outside.serveClientAddress()
	f.allowPrefix("server", "10.0.0.0/24")
	f.requireDrop(clientGuest, 0, "no_destination", buildPing(outside.IP)...)

	f.putRoute("default", "0.0.0.0/0", client.NextHop{Port: "server"})
	require.Equal(t, "198.51.100.1", clientGuest.runUntilSuccess(buildCurl(outside.IP, "10")...))
	clientGuest.requirePing(outside.IP, "-s", "4000")
	f.requireDrop(natGuest, 1, "route_loop", buildPing("192.0.2.1")...)
	// The route gives its next hop no address of the network.
	require.NoError(t, natGuest.RunScript("ip address add 10.0.0.77/32 dev lo"))
	f.requireDrop(natGuest, 1, "spoofed_source", buildPing(clientGuest.IP, "-I", "10.0.0.77")...)

	clientEnd, serverEnd := clientGuest.connectTCP(outside, 81)
	requireTransfer(t, serverEnd, clientEnd, 1<<20)
	f.enforceOperations(client.Operation{Type: client.OperationRouteDelete, Tenant: "red", Name: "default"})
	initialCount := f.getDropCount(1, "spoofed_source")
	_, err := serverEnd.Write([]byte("late"))
	require.NoError(t, err)
	testutil.WaitUntil(t, "the connection is cut", func() bool { return f.getDropCount(1, "spoofed_source") > initialCount })
}

func TestVPNApplianceCarriesBothDirectionsAndItsPathMTU(t *testing.T) {
	f := startFixture(t)
	clientGuest, appliance := f.startGuestPair()
	office := f.addGuestBehind(appliance, "192.168.5", 1200)
	f.putRoute("office", "192.168.0.0/16", client.NextHop{Port: "server"})
	f.allowPrefix("server", "10.0.0.0/24")
	// Only the appliance's ICMP error, which no rule admits, tells the sender to use smaller segments.
	clientEnd, serverEnd := clientGuest.connectTCP(office, 81)
	requireTransfer(t, clientEnd, serverEnd, 1<<20)
	require.Contains(t, clientGuest.runUntilSuccess("ip", "route", "get", office.IP), "mtu 1200")
	// The switch's own error reaches a routed address too.
	requireTransfer(t, serverEnd, clientEnd, 1<<20)

	clientGuest.serveClientAddress()
	for _, rule := range []client.Rule{{}, {RemoteGroup: "server"}} {
		rule.Name, rule.Network, rule.Direction, rule.Priority, rule.Action = "internal", "main", client.DirectionIngress, 100, client.ActionAllow
		f.enforceOperations(client.Operation{Type: client.OperationRulePut, Tenant: "red", Rule: &rule})
		require.Equal(t, appliance.IP, appliance.runUntilSuccess(buildCurl(clientGuest.IP, "10")...))
		f.requireDenial(office, 1, buildCurl(clientGuest.IP, "0.3")...)
	}
	f.allowPrefix("client", "192.168.5.0/24")
	require.Equal(t, office.IP, office.runUntilSuccess(buildCurl(clientGuest.IP, "10")...))

	f.enforceOperations(client.Operation{Type: client.OperationPortUpdate, Tenant: "red", Name: "server", Disabled: new(true)})
	f.requireDrop(clientGuest, 0, "port_disabled", buildPing(office.IP)...)
	f.putRoute("default", "0.0.0.0/0", client.NextHop{Port: "client"})
	f.enforceOperations(client.Operation{Type: client.OperationPortDelete, Tenant: "red", Name: "server"})
	f.requireDrop(clientGuest, 0, "no_destination", buildPing(office.IP)...)
}

func TestPodsOfTwoNodesKeepTheirAddresses(t *testing.T) {
	f := startFixture(t)
	firstNode, secondNode := f.startGuestPair()
	var pods []*guest
	for index, node := range []*guest{firstNode, secondNode} {
		pods = append(pods, f.addGuestBehind(node, fmt.Sprintf("10.244.%d", index), 1430))
		pods[index].serveClientAddress()
		f.putRoute(node.Name, strings.TrimSuffix(pods[index].IP, "2")+"0/24", client.NextHop{Port: node.Name})
		f.allowPrefix(node.Name, "10.244.0.0/16")
	}
	require.Equal(t, pods[0].IP, pods[0].runUntilSuccess(buildCurl(pods[1].IP, "10")...))
	require.Equal(t, pods[1].IP, pods[1].runUntilSuccess(buildCurl(pods[0].IP, "10")...))

	secondNode.detachFromHost()
	f.movePort(secondNode, f.Hosts[0].Name)
	secondNode.attachToHost(f.Hosts[0])
	require.Equal(t, pods[0].IP, pods[0].runUntilSuccess(buildCurl(pods[1].IP, "10")...))

	// Neither a route nor its prefix crosses a peering.
	f.createTenant("blue", "10.1.0.0/24")
	f.enforceOperations(client.Operation{Type: client.OperationPeeringCreate, Tenant: "red", A: "red/main", B: "blue/main"})
	peer := f.startGuest("blue", "peer", "10.1.0.2", 1)
	f.requireDrop(peer, 1, "no_destination", buildPing(pods[0].IP)...)
	f.requireDrop(pods[0], 0, "spoofed_source", buildPing(peer.IP)...)
}

// traceRequest returns the verdict, port, route and reason of each table for an HTTP request of the port "client".
func (f *fixture) traceRequest(destinationIP string) (summaries []string) {
	request := client.TraceRequest{Port: "client", DestinationIP: destinationIP, Protocol: client.ProtocolTCP, DestinationPort: 80}
	trace, err := f.Client.Trace(f.t.Context(), "red", request)
	require.NoError(f.t, err)
	for _, result := range []*client.TraceResult{&trace.Desired, trace.Source, trace.Destination} {
		if result != nil {
			fields := strings.Fields(result.Verdict + " " + result.DestinationPort + " " + result.Route + " " + result.Reason)
			summaries = append(summaries, strings.Join(fields, " "))
		}
	}
	return summaries
}
