# Keeping guests' frames out of the host

## Problem

The switch set `default.rp_filter`. Other programs reset it, it changed the host's uplinks, and early demultiplexing
finds a connected UDP socket before any route is checked. Tests against 766c48d delivered a guest's datagram to a host socket through
a macvtap device without a guest, through a macvlan device, and through the TAP device itself when the port had its MAC.

## Options

Only the last was built.

| Option | Problem |
| --- | --- |
| A sysctl or filter on each upper device, after a netlink notification | A window after each creation. |
| A tc drop on the macvtap device | It runs before the macvtap handler, so it also drops for a running guest. |
| Drop `iifkind macvtap` at prerouting | Misses macvlan devices and bridges, and affects other programs' devices. |
| Drop by a set of port MACs | A tenant can choose the MAC of one of the host's own devices. |
| Mark at the TAP device's ingress, and drop marked frames at prerouting and ARP input | Chosen. It covers any upper device from its creation. |

The mark is the skb priority, because a firewall mark would reach the routing rules of a namespace guest. The tables have
`NFT_TABLE_F_OWNER`. They survive `nft flush ruleset`, and exist exactly as long as the only process that writes frames, so nothing is
left to clean up. That needs Linux 5.12. google/nftables 0.3.0 ignores table flags, so that one message is built by hand.

## Cost

The ingress chain is 5 to 6% of the receiving worker's profile at 64-byte packets: 2.9 points in `nft_do_chain` and its
netdev wrapper, and the rest in the hook dispatch. It is paid once per write, so once per coalesced TCP frame. That is the
whole allowance for the packet path, but every option without a hook on the TAP device leaves a hole.

A later profile, which includes the code that the kernel inlines in its receive function, gives 8%.
[packet-path-cost.md](packet-path-cost.md) lists the cheaper marks that were considered.

## A renamed device

The independent check found that the ingress chain follows the device's name on a recent kernel. After `ip link set fp1 name x` the switch
kept writing unmarked frames. A mark that is tied to the device needs `act_skbedit`, which this kernel lacks, or eBPF and another
capability. So the switch subscribes to link changes and restores the name, or leaves the device down if the name is taken. A window
remains until it reacts. Only a holder of `CAP_NET_ADMIN` can open it.
