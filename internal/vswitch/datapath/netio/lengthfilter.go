package netio

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// maxFrameLength is the length of an Ethernet frame with a VLAN tag and the largest IPv4 packet.
const maxFrameLength = 18 + math.MaxUint16

// lengthFilter is a classic BPF program, which needs no capability beyond CAP_NET_ADMIN.
var lengthFilter = []unix.SockFilter{
	{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
	{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: maxFrameLength, Jt: 1},
	{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32}, // TC_ACT_UNSPEC continues with the next filter.
	{Code: unix.BPF_RET | unix.BPF_K, K: uint32(netlink.TC_ACT_SHOT)},
}

// LimitFrameLength makes the kernel drop oversized frames before they enter the queue of a TAP device, which
// counts frames and not bytes. A guest can pad a TSO frame to more than 1 MiB. The call is idempotent.
func LimitFrameLength(link netlink.Link) error {
	attributes := netlink.QdiscAttrs{LinkIndex: link.Attrs().Index, Handle: netlink.MakeHandle(0xffff, 0), Parent: netlink.HANDLE_CLSACT}
	if err := netlink.QdiscAdd(&netlink.Clsact{QdiscAttrs: attributes}); err != nil && !errors.Is(err, unix.EEXIST) {
		return fmt.Errorf("add clsact qdisc: %w", err)
	}
	program, err := binary.Append(nil, binary.NativeEndian, lengthFilter)
	if err != nil {
		return err
	}
	// netlink.BpfFilter supports only eBPF programs.
	options := nl.NewRtAttr(nl.TCA_OPTIONS, nil)
	options.AddRtAttr(nl.TCA_BPF_OPS_LEN, nl.Uint16Attr(uint16(len(lengthFilter))))
	options.AddRtAttr(nl.TCA_BPF_OPS, program)
	options.AddRtAttr(nl.TCA_BPF_FLAGS, nl.Uint32Attr(nl.TCA_BPF_FLAG_ACT_DIRECT))
	request := nl.NewNetlinkRequest(unix.RTM_NEWTFILTER, unix.NLM_F_CREATE|unix.NLM_F_ACK)
	request.AddData(&nl.TcMsg{
		Ifindex: int32(link.Attrs().Index), Parent: netlink.HANDLE_MIN_EGRESS, Handle: 1,
		Info: netlink.MakeHandle(1, nl.Swap16(unix.ETH_P_ALL)), // The priority and the protocol.
	})
	request.AddData(nl.NewRtAttr(nl.TCA_KIND, nl.ZeroTerminated("bpf")))
	request.AddData(options)
	if _, err := request.Execute(unix.NETLINK_ROUTE, 0); err != nil {
		return fmt.Errorf("add frame length filter: %w", err)
	}
	return nil
}
