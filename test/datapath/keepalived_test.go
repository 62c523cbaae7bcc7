package datapath_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/process"
	"norvale.example/fabric/internal/lab/cluster/testbed"
	"norvale.example/fabric/internal/testutil"
)

const virtualIP = "10.0.0.100"

// A failoverPair has a candidate on each host, and a client on the first. Each candidate answers HTTP requests with its name.
type failoverPair struct {
	*fixture
	client, primary, backup *guest
	// serviceIP is the address that the client uses.
	serviceIP string
}

func requireKeepalived(t *testing.T) {
	if err := testbed.CheckRequirements("keepalived"); err != nil {
		t.Skipf("SKIPPED the tests of virtual IPs: %v", err)
	}
}

func startFailoverPair(t *testing.T) *failoverPair {
	requireKeepalived(t)
	p := &failoverPair{fixture: startFixture(t), serviceIP: virtualIP}
	p.createTenant("red", "10.0.0.0/24")
	p.client, p.primary, p.backup = p.startGuest("red", "client", "10.0.0.2", 0), p.startGuest("red", "primary", "10.0.0.3", 1),
		p.startGuest("red", "backup", "10.0.0.4", 0)
	for _, candidate := range []*guest{p.primary, p.backup} {
		candidate.serveHTTP(80, candidate.Name)
		p.allowPrefix(candidate.Name, "10.0.0.2/32")
	}
	p.putCandidates("primary", "backup")
	return p
}

func (p *failoverPair) putCandidates(ports ...string) {
	p.enforceOperations(client.Operation{
		Type: client.OperationVirtualIPPut, Tenant: "red", VirtualIP: &client.VirtualIP{Name: "web", Network: "main", IP: virtualIP, Ports: ports},
	})
}

// startKeepalived adds options to the VRRP instance.
func (p *failoverPair) startKeepalived(g *guest, priority int, options string) *process.Process {
	path := filepath.Join(p.Directory, "keepalived-"+g.Name)
	require.NoError(p.t, os.WriteFile(path+".conf", fmt.Appendf(nil, `vrrp_instance web {
		state BACKUP
		interface %s
		virtual_router_id 51
		priority %d
		virtual_ipaddress {
			%s/24
		}
		%s
	}`, testbed.GuestDevice, priority, virtualIP, options), 0o600))
	started, err := p.StartProcess(g.Namespace, filepath.Base(path),
		"keepalived", "--dont-fork", "--log-console", "--vrrp", "--use-file", path+".conf", "--pid", path+".pid", "--vrrp_pid", path+"-vrrp.pid")
	require.NoError(p.t, err)
	return started
}

func (g *guest) hasVirtualIP() bool {
	return strings.Contains(g.runUntilSuccess("ip", "address"), virtualIP)
}

// waitForOwner waits until owner has the address, and then until it gets the client's requests.
func (p *failoverPair) waitForOwner(owner *guest) {
	p.t.Helper()
	testutil.WaitUntil(p.t, owner.Name+" has the address", owner.hasVirtualIP)
	start := time.Now()
	testutil.WaitUntil(p.t, owner.Name+" answers", func() bool {
		output, _ := p.client.Run(buildCurl(p.serviceIP, "0.1")...)
		return output == owner.Name
	})
	p.t.Logf("%s answered %v after it had the address", owner.Name, time.Since(start))
	require.Less(p.t, time.Since(start), *maxOutage)
}

func TestVirtualIPFollowsKeepalivedWithoutController(t *testing.T) {
	for _, mode := range []string{"multicast", "unicast"} {
		t.Run(mode, func(t *testing.T) {
			p := startFailoverPair(t)
			getOptions := func(peer *guest) string {
				return map[string]string{"unicast": "unicast_peer {\n" + peer.IP + "\n}"}[mode]
			}
			p.requireDrop(p.client, 0, "no_owner", buildPing(virtualIP)...)
			require.NoError(t, p.Controller.Signal(syscall.SIGKILL))
			primary := p.startKeepalived(p.primary, 200, getOptions(p.backup))
			p.startKeepalived(p.backup, 100, getOptions(p.primary))
			p.waitForOwner(p.primary)
			// No rule admits VRRP. A backup that heard none would take the address, and keep it.
			time.Sleep(2 * time.Second)
			testutil.WaitUntil(t, "the backup yields", func() bool { return !p.backup.hasVirtualIP() })

			require.NoError(t, primary.Signal(syscall.SIGTERM))
			p.waitForOwner(p.backup)
			require.NoError(t, primary.Wait(t.Context()))
			p.startKeepalived(p.primary, 200, getOptions(p.backup))
			p.waitForOwner(p.primary)
			require.NoError(t, p.Switches[1].Signal(syscall.SIGKILL))
			p.waitForOwner(p.backup)
		})
	}
}

func TestVirtualIPNeedsPermissionOfItsCandidate(t *testing.T) {
	p := startFailoverPair(t)
	addAddress := func(g *guest) {
		require.NoError(t, g.RunScript("ip address add %s/24 dev %s", virtualIP, testbed.GuestDevice))
	}
	require.Equal(t, []string{"drop no_owner", "drop no_owner"}, p.traceRequest(virtualIP))
	// The switch's poll finds an address that its guest has not announced.
	addAddress(p.primary)
	p.waitForOwner(p.primary)

	require.Equal(t, []string{"deliver red/primary", "deliver red/primary", "deliver red/primary"}, p.traceRequest(virtualIP))

	// Both guests have the address from here on.
	addAddress(p.backup)
	for _, revocation := range [][2]client.Operation{
		{
			{Type: client.OperationPortUpdate, Tenant: "red", Name: "backup", Disabled: new(true)},
			{Type: client.OperationPortUpdate, Tenant: "red", Name: "backup", Disabled: new(false)},
		},
		{{Type: client.OperationHostFence, Name: p.Hosts[1].Name}, {Type: client.OperationHostUnfence, Name: p.Hosts[1].Name}},
	} {
		p.enforceOperations(revocation[0])
		p.waitForOwner(map[bool]*guest{true: p.primary, false: p.backup}[revocation[0].Name == "backup"])
		p.enforceOperations(revocation[1])
	}
	p.putCandidates("backup")
	p.waitForOwner(p.backup)
	p.requireDrop(p.primary, 1, "spoofed_source", buildPing(p.client.IP, "-I", virtualIP)...)

	// A route follows the owner.
	require.NoError(t, p.backup.RunScript("ip address add 192.168.0.1/32 dev lo"))
	p.putRoute("office", "192.168.0.0/16", client.NextHop{VirtualIP: "web"})
	require.Equal(t, "backup", p.client.runUntilSuccess(buildCurl("192.168.0.1", "10")...))
	require.Equal(t, slices.Repeat([]string{"deliver red/backup office"}, 3), p.traceRequest("192.168.0.1"))
	p.enforceOperations(client.Operation{Type: client.OperationVirtualIPDelete, Tenant: "red", Name: "web"})
	p.requireDrop(p.client, 0, "no_destination", buildPing("192.168.0.1")...)
}

func TestPublicIPFollowsKeepalivedWithoutController(t *testing.T) {
	requireKeepalived(t)
	const publicIP = "203.0.113.30"
	f := startOutsideFixture(t, 2)
	p := &failoverPair{fixture: f.fixture, client: f.remote, serviceIP: publicIP}
	p.primary, p.backup = p.startGuest("red", "primary", "10.0.0.13", 1), p.startGuest("red", "backup", "10.0.0.14", 0)
	for _, candidate := range []*guest{p.primary, p.backup} {
		candidate.serveHTTP(80, candidate.Name)
		p.allowPrefix(candidate.Name, "0.0.0.0/0")
	}
	p.putCandidates("primary", "backup")
	f.attachAddress("red", "pair", publicIP, client.PublicIPTarget{VirtualIP: "web"})
	f.remote.serveClientAddress()
	require.NoError(t, p.Controller.Signal(syscall.SIGKILL))
	primary := p.startKeepalived(p.primary, 200, "")
	p.startKeepalived(p.backup, 100, "")
	testutil.WaitUntil(t, "the primary alone has the address", func() bool { return p.primary.hasVirtualIP() && !p.backup.hasVirtualIP() })
	// A gateway holds its first packets until it knows the owner. One echo request gets no second chance.
	f.remote.requirePingAtOnce(publicIP)
	p.waitForOwner(p.primary)
	require.Equal(t, publicIP, p.primary.runUntilSuccess(append(buildCurl(testbed.ClientIP, "10"), "--interface", virtualIP)...))
	require.Equal(t, sharedIP, p.primary.runUntilSuccess(buildCurl(testbed.ClientIP, "10")...))
	require.Equal(t, "primary", f.downloader.runUntilSuccess(buildCurl(publicIP, "10")...))

	require.NoError(t, primary.Signal(syscall.SIGTERM))
	p.waitForOwner(p.backup)
	require.NoError(t, primary.Wait(t.Context()))
	p.startKeepalived(p.primary, 200, "")
	p.waitForOwner(p.primary)
	require.NoError(t, p.Switches[1].Signal(syscall.SIGKILL))
	p.waitForOwner(p.backup)
	f.remote.requirePing(publicIP, "-s", "5000")
}

func (g *guest) requirePingAtOnce(ip string) {
	g.t.Helper()
	output, err := g.Run(buildPing(ip, "-W", "30")...)
	require.NoError(g.t, err, output)
}
