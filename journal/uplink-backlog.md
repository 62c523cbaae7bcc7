# Bounding the guests' backlog in the host's qdisc

## Problem

A guest that sent more than the uplink carries filled the host's qdisc. The controller stream shares that qdisc, so the change that
would have stopped the guest was still pending after 30 s ([full-uplink-blocks-revocation](bugs/full-uplink-blocks-revocation.md)).
With a DSCP, its packets also had a higher priority than the stream ([guest-dscp-outranks-controller-stream](bugs/guest-dscp-outranks-controller-stream.md)).

Release 0.2.0 had backpressure from send buffers of 8 MiB. Release 0.3.0 removed it, because the kernel charges a socket both with what waits in the
qdisc and with what waits for ARP, and [hosts that were down](bugs/packets-to-down-hosts-block-other-tenants.md) filled the buffers.
Any fix must tell those two apart.

## Options

Only the chosen design was built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| Only a priority for the stream | `pfifo`, `bfifo`, `tbf` and an `htb` class have no priorities. ARP and the other tenants would still wait. |
| The switch installs a qdisc | It replaces the operator's. `fq_codel` may be absent. |
| Small send buffers again | Hosts that are down fill them. A full buffer also drops any tenant's next packet. |
| Slow down on `ENOBUFS` | It comes when the qdisc is full: 1,000 GSO messages are 2.6 s at 200 Mbit/s. |
| Read the qdisc's backlog, or the neighbor table, by netlink | It takes a kernel-wide lock on a worker, and needs the next hop of each peer. |
| Subtract an estimate of what waits for ARP | The kernel frees those packets without notice, and the error becomes room in the qdisc. |
| Check each peer before its first packet | One more packet per peer and second on an idle link. A peer can still fail after the check. |
| **Measure the sockets' backlog, and check peers only when it stands** | Chosen. |

## Design

- Each worker has its own socket on each source port. `SO_MEMINFO` gives their backlog, so workers share no state.
- The worker sends a budget, and then measures. The limit is what the link drains in 2 ms, from 64 KiB to 4 MiB. The rate is
  measured only while the backlog is full, because a guest can inflate the rate of sending with packets that the kernel discards.
- A measurement needs a flush, which ends GSO messages. So the worker measures after its own next flush once half of the budget is spent. A link that has no backlog then gets a budget
  of 2 ms at the recent rate, up to 1 MiB. The first version measured only when the budget was spent, and lost in all four alternating runs with 64-byte packets, by 2 to 28% on a noisy machine.
- While the backlog is full, frames wait in a second instance of the fair scheduler, which is charged with bytes. The first
  instance charges CPU time, so a tenant with TSO frames could have starved one with much local traffic.
- A backlog that stands for 5 ms causes a check of its destinations: one datagram that requests the timestamp `SOF_TIMESTAMPING_TX_SCHED`. The kernel
  takes it after ARP and before the qdisc, so its absence means that the next hop is unresolved. The worker then replaces its sockets, which
  is exact, and sends that peer's packets through the port's shared socket with its large buffer.
- The stream, probes and connection entries have DSCP CS6 and priority 6. Guests always have priority 0. The control message `IP_TOS` also sets
  the priority, so a DSCP that would do so is set on the socket, followed by `SO_PRIORITY`.
- Only the switch's end of the stream is marked. A resync of gigabytes does not belong in the class of the underlay's routing protocols.
- The qdisc's drops come from the host's counter `Udp.SndbufErrors`. `IP_RECVERR` would count them per socket, but then an ICMP error from
  one peer fails the next send to any other.

## Results

Two namespaces and a veth pair, with `htb` as the line rate, on a busy machine; one run each. One tenant sends two TCP flows. The times are
the mean of 100 pings, from the host and from another tenant's guest.

| Link, qdisc, DSCP | | Throughput, Mbit/s | Host | Other tenant |
| --- | --- | --- | --- | --- |
| 200 Mbit/s, `pfifo_fast`, AF42 | 0.3.0 | 182 | 1,712 ms, 72 lost | all lost |
| | now | 182 | 4.3 ms | 7.4 ms |
| 200 Mbit/s, `pfifo`, 0 | 0.3.0 | 182 | 9.3 ms | 9.7 ms |
| | now | 182 | 4.3 ms | 6.3 ms |
| 2 Gbit/s, `pfifo`, 0 | 0.3.0 | 1,819 | 2.4 ms | 2.8 ms |
| | now | 1,820 | 2.3 ms | 2.5 ms |

With one UDP flow of 20 times the link's 200 Mbit/s, `port disable --wait` took under 0.1 s, and the qdisc dropped nothing.
No physical NIC was available.

## What remains

- In a qdisc without priorities, the host's packets wait for the limit plus one frame per worker: 5 ms at 200 Mbit/s. A qdisc that holds less than that still drops.
- A worker treats all uplinks as one. Two workers do not share the link fairly with each other.
- Packets that vanish without a backlog, as on a second and faster uplink, let a guest put 1 MiB into the qdisc at once.
- Each newly found unresolved peer lets one more limit into the qdisc, at most every 5 ms.
- The switch cannot protect the downlink. A queue in the physical switch is shared with the traffic that guests attract.
