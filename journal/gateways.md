# Gateways and address translation

## Problem

Guests had no path to the outside. The aim was a gateway whose loss resets no connection, an outage of at most 1.5 s without the controller,
and no cost for traffic between ports. So the host translates, and a gateway only maps a public address to a host.

## The host

| Part | Chosen | Rejected |
| --- | --- | --- |
| The outside end | An id with bit 63 set in place of a port id: the allocation id. The tunnel header, the flow cache, connection keys, the accounts of connections, fragments and worker time, and the migration messages took it unchanged. A detached address ends its connections because no decision returns the id any more. | A flag in the Geneve header and a field in each key. The key's three spare bytes are padding, which older files do not promise to be zero. |
| Key of a shared connection | The guest's tuple, with the public port in the record. Fragments, joined segments, ICMP errors and limits then work as between ports. | The public tuple. Reuse of a port would have been an ordinary reopening, but every user of a key would have had to translate it. |
| Finding a reply's entry | A map in the same shard. The top 8 bits of a shared entry's hash come from its remote end alone, so all entries that compete for a port are under one lock. | A separate index with its own lock. Taking a closed connection's port would leave a record in another shard that believes it has that port. |
| The same hash for one-to-one entries | No. One source could then fill one shard, and the limit of a port would evict established connections in the others. | |
| Choice of a port | A search from a hash of the guest's address and port, without a secret. Both hosts of a migration choose alike. | A random or round-robin port, which differs between those hosts. |
| When headers change | In the writer. "Fragmentation needed" must quote the guest's packet, and the joining of inbound segments compares them as they arrived, so only the first of up to 64 is rewritten. | Before the output stage, as the destination MAC is. |
| Fragments for a shared address | One host, by a hash, holds them until the first has come, and returns each to a gateway with the port. | Reassembly: the datagram would be fragmented again for the tunnel. Sending on directly: a host would have to accept outside packets from other hosts. State on the gateway: routers may hash a first fragment differently. |

Wrong guesses:

- The first search took the port of an idle UDP exchange after 16 candidates, although free ports remained. It now ends early only for a closed connection.
- "A closed connection gives up its port at once" included a handshake that the guest had just reset. A server that closes first keeps the port in TIME_WAIT, and answers
  a SYN with a lower sequence number by an ACK. The guest resets that state and repeats its SYN within milliseconds, but only once. If another connection took the port meanwhile,
  the second collision cost a second, and the slowest of 20,000 connections took 4.1 s. Such an entry now keeps its port.
- "Unanswered entries are evicted first" held only within one port. A third port's new connection in a table that a flood had filled evicted an established one of the largest tenant.

## Failover

The longest gap of 32 UDP flows with a packet every 20 ms, through three gateways and BIRD with BFD at 200 ms × 4, in ms:

| Fault | First version | With notifications | With draining |
| --- | --- | --- | --- |
| SIGKILL, SIGSTOP, a cut underlay | 1,020 to 1,041 | 1,020 | 1,000 to 1,038 |
| Uplink without carrier | 880 | 41 | 44 to 399 |
| Uplink drops silently | 1,440 | 820 | 828 to 840 |
| SIGTERM | not measured | not measured | 28 to 29 |

- A gateway without an uplink still answers probes, so BFD's 0.8 s and the host's interval of 0.7 s added up. It now notifies each host whose packet it gets.
- A gateway without an underlay keeps its BGP session, and would drop its inbound share for ever. It probes six gateways and six hosts, and withdraws if none answers.
- The watchdog is a child process. No IPv4 route expires by itself. A POSIX timer with SIGKILL needs no second process and also ends a frozen one, but turns each pause into a restart that needs a supervisor.
- A kernel route lookup with the TUN device as its input covers the default route, `ip_forward` and routing rules in one call.

## Speed

A profile of one worker with 64-byte packets had over 90% in the kernel, and 3 to 4% in the lookup and the checks. The limit is therefore the number of kernel packets.

| Direction | Share of the worker's time |
| --- | --- |
| Inbound, first version | `sendmmsg` 62%, reading the TUN device 27% |
| Outbound | Writing the TUN device 71%, of which the switch's own nftables chains 11 and the receiving veth 11; `recvmmsg` 20% |

Inbound, 1,000 addresses on 50 hosts, on a busy machine, medians of five trials:

| Version | kpps |
| --- | --- |
| The source port by flow, as between hosts: 400 combinations of host and port, so almost no GSO | 180 |
| One source port for each worker and host | 364 |
| Also reading for 1.5 ms instead of 0.5 ms before a flush (not kept) | 349 |

Outbound, testing the address first in the nftables rules, and omitting the chain for guests' frames on a host without guests, together lowered those chains from 11.5 to 5.2%.

One worker's outbound rate was 1.65, 3.12 and 1.23 times that of Open vSwitch with Geneve in three runs. Ours stayed at 165 to 192 kpps, and that of Open vSwitch was 100, 59 and 156,
for a reason that was not found. The target of 2 therefore counts as missed. Outbound packets of different flows cannot share a write to a TUN device. Not built:

- A packet socket on the uplink would, by the profile, nearly double the rate. It needs `CAP_NET_RAW`, and repeats the kernel's routing, ARP, TTL and MTU handling.
- A raw IP socket would gain about a quarter, and makes guests' packets look like the switch's own to the firewall.
- An eBPF program could forward without a worker, but would be a second implementation of the checks.

## Overload

The first gateway served packets in order of arrival. One guest's flood of small packets then cost another tenant 1,377 of 2,000 probes, because a host forwards
faster than a gateway's worker writes. With approximate fair dropping it lost none, at a p99 of 13 ms. An inbound flood's p99 fell from 8.6 to 3.6 ms.

A first version acted on one window of 4 ms. It dropped allowed packets at 3,000 a second whenever the worker had been descheduled, in 4 of 8 lab runs on a busy machine. It now waits for five, and the p99 during the outbound flood was then 40 ms.

The worker's scheduler would be exact, and was not tried. It flushes after each port and copies waiting packets, and the GSO messages across tenants are half of the inbound rate.
Dropping starts only with a second tenant, because a lone TCP stream is best served by the whole queue.

## Where the next features go

| Feature | Place |
| --- | --- |
| A load balancer's public address | A mapping with several targets, selected in `sendToTarget` as a virtual IP's owner is. On the host, `findNAT` and a `packet.Rewrite` with a port. |
| IPv6 without NAT | An outside id without a rewrite. `flowtable.NAT`, the mapping cache and `GatewayMark` assume IPv4, and the TUN reader drops version 6. |
