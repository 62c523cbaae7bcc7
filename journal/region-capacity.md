# What limits 30,000 hosts on one machine

## Problem

At scale 1 a delta cost about 100 µs, half in a replica and half in an emulator, and the machine sent 160,000 a second. Meeting the targets of all spans would take about
270,000, by the rates of the workload. Is there a large cost to remove, or a better schedule?

## Profile

`region` at scale 1, commit 36a31d9, 25 s without steal. Cores of all three replicas, of 14.3:

| Part | Cores |
| --- | --- |
| Deltas: `write`, which includes the receiver's path on loopback | 2.6 |
| Deltas: `read` | 0.8 |
| Deltas: TLS, framing and the connection's wrappers | 2.1 |
| Deltas: cursors, scheduler and acknowledgments | 1.2 |
| Go's scheduler | 1.0 |
| The collector | 1.6 |
| Raft, its log and the transport | about 1.5 |
| The applier | 1.0 |
| The API and `/metrics` | 0.9 |
| The rest, mostly the tracker and heartbeats | 1.6 |

The profile is flat. Each wrapper's time is at its first load from memory, so cache misses on a cold connection are the likely cost. This VM has no counters to confirm that.

## Schedules and priorities

One run of 88 s at commit 7fea77b with 0.3% steal changed its settings every 8 s. Each row is 6.4 s, so one collection moves its p99. Latencies are in ms.

| Processors of an emulator | Its priority | Narrow; wide slots of a shard | Up to 10 hosts, p50 / p90 / p99 | Widest, p50 | Deltas/s | Emulators' cores |
| --- | --- | --- | --- | --- | --- | --- |
| 6 | Batch, nice 5 | 12; 4 | 25 / 125 / 268 | 408 | 157,000 | 9.0 |
| 2 | Batch, nice 5 | 12; 4 | 23 / 142 / 271 | 435 | 156,000 | 7.3 |
| 2 | nice 5 | 12; 4 | 17 / 107 / 236 | 421 | 155,000 | 7.9 |
| 2 | nice 0 | 12; 4 | 18 / 73 / 159 | 394 | 156,000 | 8.3 |
| 2 | nice 0 | **64**; 4 | 17 / 50 / 143 | 353 | 171,000 | 7.8 |
| 2 | nice 0 | 64; 1 | 15 / 45 / 165 | 350 | 177,000 | 7.8 |
| 6 | nice 0 | 12; 4 | 20 / 36 / 95 | 307 | 175,000 | 9.5 |

The narrow window now has a slot for every 50 sessions. The lab's settings stay, so that figures remain comparable, although nice 0 looks better.
Three ways to give the replicas and the emulators their own CPUs had a p99 of 186 to 456 ms. Five to seven cores were idle with every setting.

**A wrong guess:** that fewer wide deltas would free the machine for narrow ones. A second run, with 9% steal, held those of busy tenants for 8 ms and shrank the wide window.
The deltas fell from 130,000 to 80,000 a second, but the cores only from 21.4 to 18.3, because an idle stream gets heartbeats instead. Small spans went from 32 / 354 to 25 / 224 ms,
while the median of 1,000 hosts rose from 262 to 862. That was not kept.

## Changes

| Change | Gain by itself |
| --- | --- |
| An acknowledgment no longer cancels the context of the stream's resync again | 1.4% of a replica's profile |
| One object for a socket's state, instead of nine | Not measurable in a run |
| The switch receives chunks in pooled buffers, and answers one every 100 ms instead of each | Measured only with the next row |
| In the lab: emulated hosts [follow consecutive blocks](lab-emulation.md), and have huge pages | `region-scale-out` at scale 1 passes. Its new ports took 0.7 s at p50, and 22 s at commit b56a64c. Much of that is no gain of the product, and other changes lie between the two. |
| Standbys wait while 24 handshakes run | Not measured by itself |

`recvfrom` and `sendto` skip the kernel's file layer, which is about 1% of the machine. They were reverted, because the lab's network figures come from the counters of `read` and `write`.

An event loop for the replica's sockets would save an estimated core of 26. It must also take each socket out of Go's poller, and so replace its blocking writes and deadlines. It was not built.

## What stands in the way

- **Latency.** A delta needs two packets and a delayed TCP acknowledgment, and about a third of a replica's time and half of an emulator's is in the kernel.
  No single cost of the rest exceeds a few percent.
- **The 2 s bound after a replica's silent failure.** A wide change takes up to 0.8 s without any fault, so one that began before the fault leaves the failover about 1.2 s.
  With 20,000 descriptors, a replica with 10,000 streams has room for 7,000 standbys. The other switches notice the silence only after up to 1.3 s, and then need a handshake.
