// Package impairment delays and drops the real TCP segments of a cluster on loopback addresses. It routes them through
// a TUN device, because many kernels lack netem.
package impairment

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/lab/cluster/deployment"
)

const (
	deviceName = "impairment"
	queueCount = 8
	// queueLength keeps a delay of the lab from adding losses.
	queueLength   = 10_000
	maxPacketSize = 1500
	routingTable  = 100
	// The rules that select impaired segments come before that of the local routing table.
	impairedPriority, localPriority = 1, 2
)

// Config describes what happens to each segment, independently and in each direction. The zero value is no impairment.
type Config struct {
	// Jitter is the upper end of a uniformly distributed delay.
	Jitter      time.Duration
	LossPercent float64
}

// A Link impairs the connections of a range of TCP ports.
type Link struct {
	config Config
	device *netlink.Tuntap
	rules  []*netlink.Rule
}

// New returns a disabled Link. The process must be in a namespace that deployment.RunIsolated created.
func New(config Config, firstPort, lastPort uint16) (*Link, error) {
	if isValid := config.Jitter >= 0 && config.LossPercent >= 0 && config.LossPercent <= 100; !isValid {
		return nil, fmt.Errorf("jitter=%s and loss=%v%%, expected at least 0 and 0 to 100", config.Jitter, config.LossPercent)
	}
	if err := deployment.EnableLoopback(); err != nil {
		return nil, err
	}
	link := &Link{config: config, device: &netlink.Tuntap{
		LinkAttrs: netlink.LinkAttrs{Name: deviceName}, Mode: netlink.TUNTAP_MODE_TUN,
		Flags: netlink.TUNTAP_MULTI_QUEUE_DEFAULTS, Queues: queueCount, NonPersist: true,
	}}
	if err := netlink.LinkAdd(link.device); err != nil {
		return nil, fmt.Errorf("create a TUN device: %w", err)
	}
	if err := link.configureRouting(); err != nil {
		return nil, errors.Join(fmt.Errorf("route through the TUN device: %w", err), link.Close())
	}
	toPorts, fromPorts := newImpairedRule(), newImpairedRule()
	toPorts.Dport, fromPorts.Sport = netlink.NewRulePortRange(firstPort, lastPort), netlink.NewRulePortRange(firstPort, lastPort)
	link.rules = []*netlink.Rule{toPorts, fromPorts}
	for _, queue := range link.device.Fds {
		go link.reflectPackets(queue)
	}
	return link, nil
}

// Enable starts the impairment, also on established connections.
func (link *Link) Enable() error {
	return errors.Join(netlink.RuleAdd(link.rules[0]), netlink.RuleAdd(link.rules[1]))
}

// Disable undoes Enable.
func (link *Link) Disable() error {
	return errors.Join(netlink.RuleDel(link.rules[0]), netlink.RuleDel(link.rules[1]))
}

// Close removes the device.
func (link *Link) Close() (err error) {
	for _, queue := range link.device.Fds {
		err = errors.Join(err, queue.Close())
	}
	return err
}

func newRule(priority, table int) *netlink.Rule {
	rule := netlink.NewRule()
	rule.Priority, rule.Table = priority, table
	return rule
}

// newImpairedRule matches only locally generated segments, and so none that returns from the device.
func newImpairedRule() *netlink.Rule {
	rule := newRule(impairedPriority, routingTable)
	rule.IifName, rule.IPProto = "lo", unix.IPPROTO_TCP
	return rule
}

func (link *Link) configureRouting() error {
	for setting, value := range map[string]string{
		deviceName + "/accept_local": "1", deviceName + "/route_localnet": "1", deviceName + "/rp_filter": "0", "all/rp_filter": "0",
	} {
		if err := os.WriteFile("/proc/sys/net/ipv4/conf/"+setting, []byte(value), 0); err != nil {
			return err
		}
	}
	everywhere := &net.IPNet{IP: net.IPv4zero, Mask: net.CIDRMask(0, 8*net.IPv4len)}
	return errors.Join(
		netlink.LinkSetTxQLen(link.device, queueLength),
		netlink.LinkSetUp(link.device),
		netlink.RouteAdd(&netlink.Route{LinkIndex: link.device.Index, Dst: everywhere, Src: net.IPv4(127, 0, 0, 1), Table: routingTable}),
		netlink.RuleAdd(newRule(localPriority, unix.RT_TABLE_LOCAL)),
		netlink.RuleDel(newRule(0, unix.RT_TABLE_LOCAL)))
}

// reflectPackets returns when queue is closed.
func (link *Link) reflectPackets(queue *os.File) {
	buffer := make([]byte, maxPacketSize)
	for {
		size, err := queue.Read(buffer)
		if err != nil {
			return
		}
		if 100*rand.Float64() >= link.config.LossPercent {
			packet := slices.Clone(buffer[:size])
			time.AfterFunc(rand.N(link.config.Jitter+1), func() { _, _ = queue.Write(packet) }) // It fails only after Close.
		}
	}
}
