# Metadata and DNS for guests

A stock cloud image got no SSH key and resolved no name. Both services must work without a controller, identify a guest only by its port
although tenants share addresses, and give a guest no path to the host. None of the rejected options was built.

## TCP

| Option | Verdict |
| --- | --- |
| A TCP stack in Go | gVisor's was not available to this build. One of our own would be the largest parser of guests' bytes in the switch. |
| A TUN device in the host's namespace | Guests' packets would pass the host's routes, firewall and sockets. |
| A second daemon with `PrivateNetwork=` | It needs a copy of the table, a protocol for port ids, and a socket outside for the resolvers. It would not run without systemd. |
| **A namespace that a short-lived child creates** | Chosen. The switch keeps the TUN device and the listener, and reads its own table. A user namespace avoids `CAP_SYS_ADMIN`, but some hosts forbid one. |

The library's call for a TUN device failed there with EINVAL: it sets an owner, and the namespace maps no user. Without a mapping, the child needs only an ambient capability.

An address for each port would have to be closed before its reuse. An IPv6 address with the port id in it needs no state, but fails on a host without IPv6.
So each connection gets the next of 2^38 pairs of address and port. That table is also where the limit for each port applies.

A closed socket keeps its unsent data in the kernel for as long as its peer advertises a zero window, outside any limit of ours.
So a service only shuts its half down, and the flow's end aborts the socket.

DNS over UDP does not use the namespace, because all ports would share one socket's queue.

## Names

Ports may share a name. Uniqueness would need an index of 1.2 million names in each replica, and would refuse a port's replacement while the former one exists.

The name is a field of the port's entry. An entry of its own would save its bytes in a move, but add a key, a digest and a lookup for each port.
The switch's index maps the hash of the name and the primary address to the port id, so only a change of either touches it.

`BenchmarkApplyPortChange`, 64,000 ports, names of 12 bytes, three runs on a busy machine:

| Change | Bytes without, with a name | Time to apply, µs |
| --- | --- | --- |
| Move | 46, 60 | 4.1 to 4.3; 4.1 to 4.8 |
| Create | 46, 60 | 4.1 to 4.2; 5.1 |

## Defaults

- No resolver is used unless the operator names one. The host's own usually knows the provider's internal names.
- Egress rules decide whether a query is forwarded. Otherwise a port that may send nothing could send data in names.
- DHCP announces the gateway as a DNS server only once something uses it. A guest of 0.3.0 with a second interface would otherwise lose its resolver at the upgrade.

## Guest data

It is a file on the host, which the switch reads at each request. A cache would have to learn of a write before the guest's first request.
Copying the file between switches during a migration was rejected: libvirt already carries the domain's XML, and a cold move has no source to ask.

## Cost to forwarding

A batch reads the length of one channel, and a forwarded frame passes no new code. `benchmarks/datapath --systems fabric --groups throughput` ran alternately
on the commit that added the services and on its parent, ten times each, on 16 vCPUs without CPU steal, while the machine's other 16 were busy:

| | Median, kpps | Range |
| --- | --- | --- |
| Without the services | 280 | 254 to 311 |
| With them | 296 | 209 to 305 |

That shows no loss, but the spread is too wide to prove a bound of 3%.
