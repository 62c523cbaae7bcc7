package netio

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// routeNextHopID is RTA_NH_ID.
const routeNextHopID = 30

// A nextHop has a device, or is a group of others.
type nextHop struct {
	deviceIndex int
	memberIDs   []uint32
}

// visitNextHopRoutes calls visit for each device of each IPv4 route that names a next hop by its id. With
// net.ipv4.nexthop_compat_mode=0, such a route has no device itself. Package vishvananda/netlink does not decode the id.
func visitNextHopRoutes(visit func(destination netip.Prefix, deviceIndex int)) error {
	socket, err := netlink.Dial(unix.NETLINK_ROUTE, nil)
	if err != nil {
		return fmt.Errorf("list next hops: %w", err)
	}
	defer socket.Close()
	nextHops := make(map[uint32]nextHop)
	nextHopErr := dumpObjects(socket, unix.RTM_GETNEXTHOP, make([]byte, unix.SizeofNhmsg), func(_ []byte, attributes map[uint16][]byte) {
		hop := nextHop{deviceIndex: int(decodeUint32(attributes[unix.NHA_OIF]))}
		for member := range slices.Chunk(attributes[unix.NHA_GROUP], unix.SizeofNexthopGrp) {
			hop.memberIDs = append(hop.memberIDs, decodeUint32(member))
		}
		nextHops[decodeUint32(attributes[unix.NHA_ID])] = hop
	})
	request := make([]byte, unix.SizeofRtMsg)
	request[0] = unix.AF_INET
	routeErr := dumpObjects(socket, unix.RTM_GETROUTE, request, func(header []byte, attributes map[uint16][]byte) {
		var address [4]byte // A default route has none.
		copy(address[:], attributes[unix.RTA_DST])
		id := decodeUint32(attributes[routeNextHopID])
		for _, memberID := range append([]uint32{id}, nextHops[id].memberIDs...) {
			if deviceIndex := nextHops[memberID].deviceIndex; deviceIndex != 0 {
				visit(netip.PrefixFrom(netip.AddrFrom4(address), int(header[1])), deviceIndex) // rtm_dst_len
			}
		}
	})
	if err := errors.Join(nextHopErr, routeErr); err != nil {
		return fmt.Errorf("list next hops: %w", err)
	}
	return nil
}

// dumpObjects calls visit for each reply to a dump request. The replies have a header of the size of the request's.
func dumpObjects(socket *netlink.Conn, requestType netlink.HeaderType, header []byte, visit func([]byte, map[uint16][]byte)) error {
	replies, err := socket.Execute(netlink.Message{Header: netlink.Header{Type: requestType, Flags: netlink.Request | netlink.Dump}, Data: header})
	for _, reply := range replies {
		decoded, err := netlink.UnmarshalAttributes(reply.Data[len(header):])
		if err != nil {
			return err
		}
		attributes := make(map[uint16][]byte)
		for _, attribute := range decoded {
			attributes[attribute.Type] = attribute.Data
		}
		visit(reply.Data[:len(header)], attributes)
	}
	return err
}

// decodeUint32 returns 0 for a missing attribute.
func decodeUint32(data []byte) uint32 {
	if len(data) < 4 {
		return 0
	}
	return binary.NativeEndian.Uint32(data)
}
