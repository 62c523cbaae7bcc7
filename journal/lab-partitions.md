# Partitions without root

## Problem

A workload partitions single hosts among 2,000, one-way too, as silent packet loss. The lab may not need
root, and the shipped daemons should have no fault hooks.

## Options

| Option | Result |
| --- | --- |
| Firewall rules or namespaces | Need root. Not built. |
| A proxy for every connection | Puts the lab on the measured path of every change. Built only for the partitioned hosts of a sharded run; see [lab-sharding.md](lab-sharding.md). |
| Duplicate the child's sockets with `pidfd_getfd` and attach a classic BPF filter by source IP | Built first, and replaced before its first commit. Linux 7.3 returns `EPERM` for a filter on a TCP socket unless the caller is privileged. It works for UDP. |
| The same sockets, with ordinary TCP options | Chosen. |

The first failure misled: as root it was `EOPNOTSUPP`, because Go's listeners are Multipath TCP sockets
by default. `go.mod` now turns that off. The permission error appeared only in a test as user `nobody`.

## Design

- **Connections:** `IP_MINTTL` 255 on the receiving socket drops every segment. TCP retransmits and
  delivers the data after the heal, as on a real network.
- **Listeners:** a `TCP_MD5SIG` key for the source's prefix drops its unsigned SYNs. Keys are charged to
  `net.core.optmem_max`, so neighbouring addresses are merged into prefixes.
- **Tunnels:** filtering by source would touch 2,000 processes per event. Instead the cut-off switch
  sends with TTL 1, and every tunnel socket has one constant filter that drops that TTL.

## Mistakes

- Concurrent requests shared one scan of the sockets, but each caller still queued for the mutex before
  it returned. When 2,000 hosts healed at once, the recorded heals ended up to 7.7 s after their start,
  long after the switches had synchronized. Callers now wait on their batch.
- A pause was recorded when SIGSTOP had been sent. Under load the other threads ran for another 40 ms
  and applied 12 versions. The lab now waits for the stop.
- Switches open tunnel source ports on demand, so a socket could appear unmarked during a partition.
  The lab now marks a cut-off switch's sockets every 100 ms.
