package datapath_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/testbed"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/services/guestdata"
	"norvale.example/fabric/internal/wire/flowtable"
)

// Each of these addresses is used only inside a namespace of the testbed, which has no route out.
const (
	metadataURL     = "http://169.254.169.254/openstack/latest/"
	gatewayDNS      = "10.0.0.1:53"
	resolverAddress = "127.0.0.1:5353"
)

func startServiceFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.config.SwitchArguments = append(f.config.SwitchArguments, "--dns-resolvers", resolverAddress)
	f.startCluster()
	return f
}

// startResolver answers each question on the first host with textCount records.
func (f *fixture) startResolver(textCount int) {
	handler := dns.HandlerFunc(func(writer dns.ResponseWriter, request *dns.Msg) {
		reply := new(dns.Msg).SetReply(request)
		for range textCount {
			header := dns.RR_Header{Name: request.Question[0].Name, Rrtype: dns.TypeTXT, Class: dns.ClassINET}
			reply.Answer = append(reply.Answer, &dns.TXT{Hdr: header, Txt: []string{strings.Repeat("x", 200)}})
		}
		if writer.LocalAddr().Network() == "udp" {
			reply.Truncate(int(request.IsEdns0().UDPSize()))
		}
		_ = writer.WriteMsg(reply)
	})
	var listener net.Listener
	require.NoError(f.t, f.Hosts[0].Call(func() (err error) {
		listener, err = net.Listen("tcp4", resolverAddress)
		return err
	}))
	f.t.Cleanup(func() { listener.Close() })
	for _, server := range []*dns.Server{{Listener: listener}, {PacketConn: listenUDP(f.t, f.Hosts[0].Namespace, 5353)}} {
		server.Handler = handler
		go func() { _ = server.ActivateAndServe() }()
	}
}

func (f *fixture) createNamedTenant(tenant string) {
	network := client.Network{Name: "main", CIDR: "10.0.0.0/24", DNSDomain: "Corp.Example."}
	f.enforceOperations(client.Operation{Type: client.OperationTenantCreate, Tenant: tenant, Networks: []client.Network{network}})
}

func (f *fixture) setDNSName(tenant string, g *guest, name string) {
	f.enforceOperations(client.Operation{Type: client.OperationPortUpdate, Tenant: tenant, Name: g.Name, DNSName: &name})
}

// getGuestData returns the directory that is beside the state directories of both switches.
func (f *fixture) getGuestData() guestdata.Directory {
	return guestdata.Directory(filepath.Join(f.Directory, "guests"))
}

func (g *guest) exchangeQuery(network string, request *dns.Msg) (*dns.Msg, error) {
	socket, err := g.Dial(g.t.Context(), network, gatewayDNS)
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	reply, _, err := (&dns.Client{Timeout: testutil.Timeout}).ExchangeWithConn(request, &dns.Conn{Conn: socket})
	return reply, err
}

// resolveName returns the data of the first record, or else the response code.
func (g *guest) resolveName(network, name string, recordType uint16) string {
	reply, err := g.exchangeQuery(network, new(dns.Msg).SetQuestion(name, recordType))
	switch {
	case err != nil:
		return err.Error()
	case len(reply.Answer) == 0:
		return dns.RcodeToString[reply.Rcode]
	default:
		return dns.Field(reply.Answer[0], 1)
	}
}

// getMetadata makes one attempt, within the time that cloud-init allows.
func (g *guest) getMetadata(name string) (string, error) {
	httpClient := http.Client{Transport: &http.Transport{DialContext: g.Dial}, Timeout: 10 * time.Second}
	response, err := httpClient.Get(metadataURL + name)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return response.Status, err
	}
	return string(content), err
}

func (g *guest) requireMetadata(name string) string {
	g.t.Helper()
	content, err := g.getMetadata(name)
	require.NoError(g.t, err)
	return content
}

func TestDNSOverUDPAndTCP(t *testing.T) {
	f := startServiceFixture(t)
	f.startResolver(100)
	f.createNamedTenant("red")
	clientGuest, serverGuest := f.startGuest("red", "client", "10.0.0.2", 0), f.startGuest("red", "server", "10.0.0.3", 1)
	f.setDNSName("red", serverGuest, "Web")
	require.Contains(t, clientGuest.lease, "dns=10.0.0.1 ")
	for _, network := range []string{"udp4", "tcp4"} {
		require.Equal(t, "web.corp.example.", clientGuest.resolveName(network, "3.0.0.10.in-addr.arpa.", dns.TypePTR))
		for _, options := range [][]dns.EDNS0{nil, {&dns.EDNS0_COOKIE{Code: dns.EDNS0COOKIE, Cookie: "0123456789abcdef"}}} {
			request := new(dns.Msg).SetQuestion("web.corp.example.", dns.TypeA)
			if options != nil {
				request.SetEdns0(1232, false).IsEdns0().Option = options
			}
			reply, err := clientGuest.exchangeQuery(network, request)
			require.NoError(t, err)
			require.Equal(t, "[web.corp.example.\t5\tIN\tA\t10.0.0.3]", fmt.Sprint(reply.Answer))
		}
		reply, err := clientGuest.exchangeQuery(network, new(dns.Msg).SetQuestion("www.example.", dns.TypeTXT))
		require.NoError(t, err)
		require.Equal(t, network == "udp4", reply.Truncated)
		require.Equal(t, network == "tcp4", len(reply.Answer) == 100)
	}
	require.Equal(t, "SERVFAIL", serverGuest.resolveName("udp4", "www.example.", dns.TypeTXT), "its host has no resolver")

	// Port 53 opens nothing else, as the source or as the destination.
	listenUDP(t, serverGuest.Namespace, 53)
	initialCount, socket := f.getDenialCount(0), listenUDP(t, clientGuest.Namespace, 53)
	for _, port := range []int{53, 9000} {
		_, err := socket.WriteToUDP([]byte("data"), &net.UDPAddr{IP: net.ParseIP(serverGuest.IP), Port: port})
		require.NoError(t, err)
	}
	testutil.WaitUntil(t, "both datagrams are denied", func() bool { return f.getDenialCount(0) == initialCount+2 })
}

func TestMetadataOutlastsTheControllerAndTheSwitch(t *testing.T) {
	f := startServiceFixture(t)
	f.createNamedTenant("red")
	g := f.startGuest("red", "client", "10.0.0.2", 0)
	f.setDNSName("red", g, "web")
	userData, userDataPath := make([]byte, guestdata.MaxUserDataSize), filepath.Join(f.Directory, "user-data")
	rand.Read(userData[1:])
	require.NoError(t, os.WriteFile(userDataPath, userData, 0o600))
	f.runOnHost(0, "%s/fabric-switch metadata put %s --guest-data-directory %s --user-data %s",
		f.config.ProgramDirectory, flowtable.FormatDeviceName(g.ID), f.getGuestData(), userDataPath)
	expected := g.requireMetadata("meta_data.json")
	require.Contains(t, expected, `"hostname":"web"`)
	interrupted, err := g.Dial(t.Context(), "tcp4", gatewayDNS)
	require.NoError(t, err)
	defer interrupted.Close()

	require.NoError(t, f.Controller.Kill())
	require.NoError(t, f.Switches[0].Kill())
	require.NoError(t, f.StartSwitch(0))
	g.runUntilSuccess("ping", "-c", "1", "-W", "1", "10.0.0.1")
	require.Equal(t, expected, g.requireMetadata("meta_data.json"))
	require.True(t, bytes.Equal(userData, []byte(g.requireMetadata("user_data"))))
	require.Equal(t, "10.0.0.2", g.resolveName("udp4", "web.", dns.TypeA))
	_, _, err = (&dns.Client{Timeout: testutil.Timeout}).ExchangeWithConn(new(dns.Msg).SetQuestion("web.", dns.TypeA), &dns.Conn{Conn: interrupted})
	require.ErrorIs(t, err, syscall.ECONNRESET)
}

func TestEqualTenantsGetOnlyTheirOwnAnswers(t *testing.T) {
	f := startServiceFixture(t)
	startTenantGuest := func(tenant, userData string) *guest {
		g := f.startGuest(tenant, "client", "10.0.0.2", 0)
		f.setDNSName(tenant, g, "client")
		require.Equal(t, "404 Not Found", g.requireMetadata("user_data"))
		require.NoError(t, f.getGuestData().Put(g.ID, guestdata.Data{UserData: []byte(userData)}))
		return g
	}
	checkAnswers := func(g *guest, expected string) error {
		userData, err := g.getMetadata("user_data")
		actual := fmt.Sprint(userData, " ", g.resolveName("udp4", "web.corp.example.", dns.TypeA), " ", g.resolveName("tcp4", "web.", dns.TypeA))
		if err != nil || actual != expected {
			return fmt.Errorf("answers are %q, expected %q: %w", actual, expected, err)
		}
		return nil
	}
	for tenant, ip := range map[string]string{"red": "10.0.0.7", "blue": "10.0.0.8"} {
		f.createNamedTenant(tenant)
		port := client.Port{Name: "web", Network: "main", Host: f.Hosts[0].Name, IP: ip, DNSName: "web"}
		f.enforceOperations(client.Operation{Type: client.OperationPortCreate, Tenant: tenant, Port: &port})
	}
	blue := startTenantGuest("blue", "blue")
	var group errgroup.Group
	var isDone atomic.Bool
	group.Go(func() (err error) {
		for ; err == nil && !isDone.Load(); time.Sleep(30 * time.Millisecond) { // The rate stays within the port's limit.
			err = checkAnswers(blue, "blue 10.0.0.8 10.0.0.8")
		}
		return err
	})
	var former net.Conn
	for generation := range 3 {
		red := startTenantGuest("red", fmt.Sprint("red-", generation))
		if former != nil { // Its guest had the same address.
			_, _ = io.WriteString(former, "GET /openstack/latest/user_data HTTP/1.0\r\n\r\n")
			require.NoError(t, former.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
			content, _ := io.ReadAll(former)
			require.Empty(t, content)
		}
		require.NoError(t, checkAnswers(red, fmt.Sprintf("red-%d 10.0.0.7 10.0.0.7", generation)))
		opened, err := red.Dial(t.Context(), "tcp4", flowtable.MetadataAddress.String())
		require.NoError(t, err)
		t.Cleanup(func() { opened.Close() })
		former = opened
		f.enforceOperations(client.Operation{Type: client.OperationPortDelete, Tenant: "red", Name: "client"})
	}
	isDone.Store(true)
	require.NoError(t, group.Wait())
}

func TestFirstMetadataRequestOfEachNewGuestSucceeds(t *testing.T) {
	const guestCount = 100
	f := startServiceFixture(t)
	f.createNamedTenant("red")
	var creations, bindings []client.Operation
	for index := range guestCount {
		name := fmt.Sprint("guest-", index)
		creations = append(creations, client.Operation{Type: client.OperationPortCreate, Tenant: "red", Port: &client.Port{Name: name, Network: "main"}})
		bindings = append(bindings, client.Operation{Type: client.OperationPortMove, Tenant: "red", Name: name, Host: f.Hosts[0].Name})
	}
	f.enforceOperations(creations...)
	var group errgroup.Group
	var guests []*guest
	for _, binding := range bindings {
		port, err := f.Client.GetPort(t.Context(), "red", binding.Name)
		require.NoError(t, err)
		namespace, err := f.AddNamespace()
		require.NoError(t, err)
		require.NoError(t, f.getGuestData().Put(port.ID, guestdata.Data{UserData: []byte(port.Name)}))
		guests = append(guests, &guest{Namespace: namespace, Port: port, t: t})
	}
	_, err := f.Client.Commit(t.Context(), bindings...)
	require.NoError(t, err)
	for _, g := range guests {
		group.Go(func() error {
			if err := f.Hosts[0].AttachGuest(t.Context(), g.Namespace, g.Port); err != nil {
				return err
			}
			if err := g.RunScript("ip address add %s/24 dev %s; ip route add default via 10.0.0.1", g.IP, testbed.GuestDevice); err != nil {
				return err
			}
			if actual, err := g.getMetadata("user_data"); actual != g.Name {
				return fmt.Errorf("user data is %q, expected %q: %w", actual, g.Name, err)
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

func TestGatewayReportsUnreachableDestinations(t *testing.T) {
	f := startServiceFixture(t)
	f.createNamedTenant("red")
	g := f.startGuest("red", "client", "10.0.0.2", 0)
	for address, expected := range map[string]error{
		"192.0.2.1:80": syscall.ENETUNREACH, "10.0.0.1:80": syscall.ECONNREFUSED, "169.254.169.254:7447": syscall.ECONNREFUSED,
	} {
		_, err := g.Dial(t.Context(), "tcp4", address)
		require.ErrorIs(t, err, expected, address)
	}
}
