# Path MTU, ECN and DSCP

## Problem

The switch read one MTU at start-up. On a narrower path TCP stalled, in two ways. After an ICMP error the kernel refuses
a GSO message whose segments are too large. A link that drops large frames, as between hosts with 9,000 and 1,500, reports nothing.

## Options

| Option | Verdict |
| --- | --- |
| Send a refused message's datagrams singly, so that the kernel fragments them | Kept for the second until the switch notices. It cannot help on a silent link. |
| Read the kernel's path MTU, and tell the guest by ICMP | Kept. It cannot help on a silent link either. |
| Distribute each host's MTU through the controller | Misses the links between the hosts, and needs a quorum. |
| Padded probes between the switches | Chosen, in addition. |

A wrong low result would cost a guest ten minutes of small packets. So a new MTU counts only after five rounds in which it passes
and one byte more does not. With 20% random loss, 200,000 simulated searches gave no wrong result. A search takes at most 11 round
trips, and confirming the known value takes one. Each source port is probed in turn, because ECMP may route them differently.

iperf3 for 2 s through a third namespace, with UDP segmentation offload off, once each on a loaded machine:

| Path | Gbit/s |
| --- | --- |
| 1,500 throughout | 1.46 |
| A router with 1,400 | 1.34 |
| Hosts with 9,000 and 1,500 | 1.93 |

## Wrong guesses

- The test with 9,000 and 1,500 first passed on 766c48d. It failed as expected once `br_netfilter`, which can fragment, was off on the test's bridge.
- With a silent 1,400-byte link from the start, enrollment already fails. The host's own TCP meets the same link, and the probes do not help it.

## ECN and DSCP

Only quoted excerpts of the RFCs were at hand: figure 4 of RFC 6040, the copied flag of RFC 791, and RFC 8926 on option lengths
and the pipe model. The rest follows them from memory. A switch of 766c48d would discard congestion marks, so it gets Not-ECT. RFC 8926
leaves the outer DSCP to policy. It is copied, except for 48 and above, with which a tenant could crowd out the underlay's routing protocols.
