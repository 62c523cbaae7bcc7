package conntrack_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"
	"github.com/stretchr/testify/require"
	"github.com/ti-mo/conntrack"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/lab/cluster/testbed"
	"norvale.example/fabric/internal/testutil"
)

// ruleset is the policy of startSwitch.
const ruleset = `table ip filter {
	chain forward {
		type filter hook forward priority filter; policy drop;
		ct state established,related accept
		meta l4proto { tcp, udp } th dport <= %d accept
		ip daddr %s meta l4proto != { tcp, udp } accept
		meta l4proto %d accept
	}
}
`

// linuxTCPStates is indexed by enum tcp_conntrack.
var linuxTCPStates = []string{
	"none", "syn_sent", "syn_recv", "established", "fin_wait", "close_wait", "last_ack", "time_wait", "close", "syn_sent2",
}

// A linuxFirewall is a network namespace that routes packets from a TUN device back to it.
type linuxFirewall struct {
	t           *testing.T
	device      *os.File
	connections *conntrack.Conn
	// ignoresInexactResets differs between builds of Linux 7.3. The switch always ignores them.
	ignoresInexactResets bool
}

// TestRequirements lets `make test` say why the other tests are skipped.
func TestRequirements(t *testing.T) {
	err := testbed.CheckRequirements("nft")
	release, _ := os.ReadFile("/proc/sys/kernel/osrelease")
	var major, minor int
	if _, scanError := fmt.Sscanf(string(release), "%d.%d", &major, &minor); scanError != nil || major*100+minor < 703 {
		err = fmt.Errorf("kernel release is %q, expected at least 7.3: earlier ones treat some invalid handshakes differently", release)
	}
	if err != nil {
		t.Skipf("SKIPPED the comparison with nf_conntrack: %v", err)
	}
}

func startLinux(t *testing.T) *linuxFirewall {
	TestRequirements(t)
	namespace, err := testbed.NewNamespace()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, namespace.Release()) })
	started := &linuxFirewall{t: t}
	require.NoError(t, namespace.Call(func() error {
		link := &netlink.Tuntap{
			LinkAttrs: netlink.LinkAttrs{Name: "guests"},
			Mode:      netlink.TUNTAP_MODE_TUN, Flags: netlink.TUNTAP_NO_PI, Queues: 1, NonPersist: true,
		}
		if err := netlink.LinkAdd(link); err != nil {
			return err
		}
		started.device = link.Fds[0]
		started.connections, err = conntrack.Dial(nil)
		return err
	}))
	t.Cleanup(func() { require.NoError(t, errors.Join(started.device.Close(), started.connections.Close())) })
	rulesetPath := filepath.Join(t.TempDir(), "ruleset")
	require.NoError(t, os.WriteFile(rulesetPath, fmt.Appendf(nil, ruleset, maxAllowedPort, addresses[server], markerProtocol), 0o600))
	require.NoError(t, namespace.RunScript(`
		echo 1 > /proc/sys/net/ipv4/ip_forward
		echo 0 | tee /proc/sys/net/ipv4/conf/*/send_redirects
		ip link set guests addrgenmode none
		ip link set guests up
		ip route add 10.0.0.0/24 dev guests
		nft --file %q
		echo 0 > /proc/sys/net/netfilter/nf_conntrack_tcp_loose`, rulesetPath))
	probe := flow{layers.IPProtocolTCP, [...]uint16{maxAllowedPort + 1, 80}}
	runStep(started, probe, probe.buildSegment(client, "S", layers.TCP{Seq: 1000, Window: 8000}, 0))
	runStep(started, probe, probe.buildSegment(server, "SA", layers.TCP{Seq: 5000, Ack: 1001}, 0))
	afterReset := runStep(started, probe, probe.buildSegment(server, "R", layers.TCP{Seq: 5000}, 0))
	started.ignoresInexactResets = afterReset.name == "syn_recv"
	return started
}

func (l *linuxFirewall) sendFrame(_ int, frame []byte) {
	_, err := l.device.Write(frame[ethernetHeaderSize:])
	require.NoError(l.t, err)
}

func (l *linuxFirewall) receivePacket(buffer []byte) []byte {
	require.NoError(l.t, l.device.SetReadDeadline(time.Now().Add(testutil.Timeout)))
	length, err := l.device.Read(buffer)
	require.NoError(l.t, err)
	return buffer[:length]
}

func (l *linuxFirewall) getState(f flow) state {
	query := conntrack.NewFlow(uint8(f.protocol), 0, addresses[client], addresses[server], f.ports[client], f.ports[server], 0, 0)
	if f.protocol == unix.IPPROTO_ICMP {
		query.TupleOrig.Proto = conntrack.ProtoTuple{
			Protocol: unix.IPPROTO_ICMP, ICMPv4: true, ICMPID: f.ports[client], ICMPType: echoRequest,
		}
	}
	query.TupleReply = conntrack.Tuple{}
	entry, err := l.connections.Get(query)
	if errors.Is(err, unix.ENOENT) {
		return state{}
	}
	require.NoError(l.t, err)
	actual := state{initiator: entry.TupleOrig.IP.SourceAddress.String(), name: "unreplied"}
	if entry.ProtoInfo.TCP != nil {
		actual.name = linuxTCPStates[entry.ProtoInfo.TCP.State]
	} else if entry.Status.SeenReply() {
		actual.name = "established"
	}
	return actual
}
