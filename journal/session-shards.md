# Shards, timers and the cost of a delta

## Problem

One mutex guarded all sessions, and one goroutine sent all heartbeats. With emulated switches on 0.3.0, that goroutine took 0.06, 0.30 and
0.54 cores at 2,000, 10,000 and 20,000 idle hosts. It would have saturated at 25,000 with one replica down.

## Changes

| Work in 0.3.0 | Now | Visits of an idle session per second |
| --- | --- | --- |
| A scan of all sessions every 20 ms | A timer wheel in each shard. A change of the replica's condition checks all at once. | 50, now 2 |
| `TCP_INFO` of each connection that was written to, every 250 ms | A timer on the connection, started by a write above 512 bytes | 4, now 0 |
| Comparison with the other replicas' streams every 250 ms | Every second. A new, failed or doubled stream keeps 250 ms. | 4, now 1 |
| Comparison of attributes with the state every 200 ms | Every second, and at once for a new report | 5, now 1 |

A runtime timer per session was rejected on paper: after a wide change, thousands expire together, and their goroutines would run ahead of Raft's.

There are four shards. The goroutines that read acknowledgments send most deltas, so the number of shards does not limit the parallelism. More
shards would leave a window of 16 slots with two or fewer each.

**What failed:** with four windows, the test of saturated switches had 370 deltas in flight instead of 16. Each window sees a quarter of the round trips,
so its mean rose too slowly, and the slot timeouts opened it. The mean now takes 8 samples instead of 32.

## What a delta costs

A replica's profile in `region` at scale 0.25, with 7,460 emulated switches, before the changes below. It sent about 12,000 deltas a second, for
about 48 µs each, heartbeats included.

| Part | Share |
| --- | --- |
| `write`, which on loopback includes the receiver's path | 34% |
| Two calls of `read`, of which one finds nothing | 9% |
| Go's scheduler (estimated: the profile does not attribute it) | 17% |
| Cursors, scheduler and tracker | 16% |
| The rest: TLS, framing, and cache misses on a cold connection | 24% |

So the kernel alone takes 21 µs, and a delta 2.3 times that. An event loop of our own could save the second read and most of the scheduler's share,
a fifth in all. It was not built: it needs a second implementation for the simulated network, and the replicas spend most of their time elsewhere.

`BenchmarkSendDelta`, CPU time of the sending thread with warm caches, on a busy machine. Two alternating runs each:

| Size | Before | One system call per frame, no copy of a single part, no allocation |
| --- | --- | --- |
| 50 B | 6.7, 7.6 µs; 2 allocations | 5.8, 3.7 µs; none |
| 5 kB | 13.9, 14.4 µs | 13.8, 8.0 µs |
| 50 kB | 70, 63 µs | 40, 43 µs |
| 2.8 MB | 3.4, 4.0 ms | 2.9, 3.0 ms |

Only the last two rows are outside the noise. Acknowledgments and the scheduler's queues also reuse their memory, so the path of a small delta allocates nothing.
