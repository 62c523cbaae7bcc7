package gateway

import (
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/vswitch/datapath/netio"
)

const (
	// DeviceName is the name of the TUN device, which the BIRD configuration uses too.
	DeviceName = "fabric-gateway"
	// deviceMTU passes every packet to the switch, which knows the MTU toward each host and answers from the public address.
	deviceMTU = 65535
	// queueLength is the number of packets that wait for one worker: about 5 ms of its work.
	queueLength = 4096
)

// A device is the TUN device with its routes. It is not safe for concurrent use.
type device struct {
	queues []*netio.TAP
	index  int
	// dropCount is the kernel's count at the last takeDropCount.
	dropCount uint64
}

// openDevice returns a device that is down.
func openDevice(queueCount int) (*device, error) {
	d := new(device)
	if err := d.createLink(queueCount); err != nil {
		return nil, errors.Join(err, d.close())
	}
	return d, nil
}

func (d *device) createLink(queueCount int) error {
	for range queueCount {
		queue, err := netio.OpenTUNQueue(DeviceName)
		if err != nil {
			return err
		}
		d.queues = append(d.queues, queue)
	}
	link, err := netlink.LinkByName(DeviceName)
	if err == nil {
		d.index = link.Attrs().Index
		err = errors.Join(netlink.LinkSetMTU(link, deviceMTU), netlink.LinkSetTxQLen(link, queueLength), netio.DisableIPv6Address(link))
	}
	if err == nil {
		// The device never stops a queue, so a qdisc would only add a lock for each packet.
		attributes := netlink.QdiscAttrs{LinkIndex: d.index, Parent: netlink.HANDLE_ROOT}
		err = netlink.QdiscReplace(&netlink.GenericQdisc{QdiscAttrs: attributes, QdiscType: "noqueue"})
	}
	if err != nil {
		return fmt.Errorf("configure device %q: %w", DeviceName, err)
	}
	return nil
}

func (d *device) close() (err error) {
	for _, queue := range d.queues {
		err = errors.Join(err, queue.Close())
	}
	return err
}

// announce brings the device up and routes exactly pools to it, given the host's routes.
// It returns errDeviceLost if the device must be opened again.
func (d *device) announce(pools []netip.Prefix, routes []netlink.Route) error {
	link, err := d.findLink()
	if err != nil {
		return err
	}
	if link.Attrs().Flags&net.FlagUp == 0 {
		if err := netlink.LinkSetUp(link); err != nil {
			return fmt.Errorf("bring up device %q: %w", DeviceName, err)
		}
	}
	isMissing := make(map[netip.Prefix]bool)
	for _, pool := range pools {
		isMissing[pool] = true
	}
	for _, route := range routes {
		if route.LinkIndex != d.index || route.Table != unix.RT_TABLE_MAIN || route.Protocol != unix.RTPROT_STATIC {
			continue
		}
		if routed := getDestination(&route); isMissing[routed] {
			delete(isMissing, routed)
		} else if err := netlink.RouteDel(&route); err != nil && !errors.Is(err, unix.ESRCH) {
			return fmt.Errorf("delete the route of the former pool %s: %w", routed, err)
		}
	}
	for pool := range isMissing {
		route := netlink.Route{LinkIndex: d.index, Dst: netipx.PrefixIPNet(pool), Scope: netlink.SCOPE_LINK, Protocol: unix.RTPROT_STATIC}
		// This precedes another route of the prefix, such as that of the uplink's subnet. Replacing that one would lose it with the pool.
		if err := netlink.RouteAddEcmp(&route); err != nil && !errors.Is(err, unix.EEXIST) {
			return fmt.Errorf("route pool %s to device %q: %w", pool, DeviceName, err)
		}
	}
	return nil
}

// withdraw takes the device down, which deletes its routes.
func (d *device) withdraw() error {
	link, err := d.findLink()
	if err != nil {
		return err
	}
	return netlink.LinkSetDown(link)
}

// takeDropCount returns the number of packets that the kernel has dropped at the queues since the last call.
func (d *device) takeDropCount() uint64 {
	link, err := d.findLink()
	if err != nil || link.Attrs().Statistics == nil {
		return 0
	}
	previous := d.dropCount
	d.dropCount = link.Attrs().Statistics.TxDropped
	return d.dropCount - previous
}

var errDeviceLost = fmt.Errorf("device %q was deleted or renamed", DeviceName)

func (d *device) findLink() (netlink.Link, error) {
	link, err := netlink.LinkByName(DeviceName)
	if _, isMissing := errors.AsType[netlink.LinkNotFoundError](err); isMissing || err == nil && link.Attrs().Index != d.index {
		return nil, errDeviceLost
	}
	return link, err
}
