# What a narrow change waits for, and what a delivery costs

## Problem

[At 30,000 hosts](region.md) the p99 of small spans was 335 ms, ten times the roofline's, and 94% of the slowest 1% was in distribution.
A delta cost a replica about 50 µs, with [a flat profile](region-capacity.md).

## Method

A temporary build recorded, for every delta, when its first change was published, when its stream was notified, whether an earlier delta was in flight, and when it
was sent and acknowledged. The runs are `region` at scale 0.55 with 100 real and 16,400 emulated hosts, on 16 CPUs of a machine whose other 16 were busy, without steal.
Each ran once. Times are in ms.

## The trace

| A delta of a quiet network | p50 / p90 / p99 | Mean of the slowest 1% of narrow deltas |
| --- | --- | --- |
| From the publication until its stream is notified | 0.2 / 0.7 / 2.7 | 0.6 |
| In the scheduler | 0.2 / 1.5 / 9.6 | 4.9 for a slot, and 3.8 for the stream's previous delta |
| From the write to the acknowledgment | 1.6 / 7.3 / 20 | 26 |

- **It does not wait for wide bytes.** Its size was 62 bytes at p50 and 1 kB at p99, and 4% found another delta in flight.
- **It waits for CPUs, and then for slots.** A round trip needs 0.1 ms of work. The rest is threads that wait to run: 16 in the emulators and 11 in the replicas.
  40,000 narrow deltas a second fill 324 slots at a round trip of 8 ms. During a garbage collection a tenth took over 10 ms, and the wait for a slot rose from 2 to about 7 ms at p90.
- **A collection stalls every reader at once.** `crypto/tls` allocates 24 bytes for each read, and a goroutine's first allocation in a cycle must mark 64 kB. 52% of the assists' time was in that read.
  So 10,000 goroutines did most of the marking before any of them could free a slot.

## An event loop for each shard

| Option | Verdict |
| --- | --- |
| Keep the sockets in Go's poller too | Not built. Each acknowledgment would wake that poller's thread for nothing. |
| Block in `epoll_wait` | Not built. The thread keeps its processor until the runtime's monitor takes it back, and five loops would hold five of a replica's eight. |
| Put the loop's epoll instance into Go's poller | Not built. It signals each event, also while the loop runs. |
| **The same through a second instance, which is armed only while the loop is idle** | Chosen. |
| Sleep 1 ms after a small batch, so that fewer acknowledgments wake the loop | Phase 4 below. It saved no CPU time, and the windows turned more slowly. |

The loop reads each socket once for an event. A read that fills its buffer, a message other than an acknowledgment, and the end of a connection go to the stream's own goroutine.
So nothing that a switch sends can block the loop, and the admission kept its blocking code.

| Per delta, in a replica's profile | Goroutines | Loops |
| --- | --- | --- |
| Sending, and reading the acknowledgment | 40 µs | 36 µs |
| Go's scheduler, including that of Raft and the API | 9.3 µs | 6.8 µs |

That is 13%, and the second run had more competition for its CPUs. `write` alone takes 17 µs, including the receiver's path on loopback. The streams' goroutines remain, with their stacks:
a replica had 20 to 40 MB of them beside 800 MB of heap.

## Windows

One run changed its windows every 3 s, with the loops. Each cell has two such phases. The slots are those of one shard, with 1,375 streams. The times exclude the commit.

| Phase | Narrow; wide slots | Wait of a narrow delta, p99 | Last narrow delta of a publication, p99 | 1,000 hosts, p99 | Widest, p99 | Wide deltas/s |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 27; 4 | 21, 9 | 68, 27 | 329, 235 | 486, 419 | 38,000 |
| 1 | **217**; 4 | 4, 4 | 21, 22 | 211, 176 | 388, 354 | 42,000 |
| 2 | 217; 16 | 12, 8 | 51, 36 | 86, 83 | 267, 267 | 63,000 |
| 3 | 217; 64 | 35, 31 | 160, 116 | 101, 81 | 224, 228 | 92,000 |
| 4 | 217; 16, with the sleep | 16, 14 | 73, 101 | 116, 195 | 316, 382 | 48,000 |
| 5 | 27; 16 | 19, 12 | 56, 55 | 111, 57 | 268, 242 | 68,000 |

A larger narrow window costs nothing. **The wide window trades one class against the other,** because the hosts share their CPUs: each wide delta in flight is ahead of a narrow one in an emulator.
The narrow window now has a slot for every 12 streams, and the wide one for every 128, which is 10 here. Both stay as they were at 2,000 hosts.

**A wrong guess** was that a delivery has a fixed cost. From phase 1 to phase 3, 45,000 more deltas a second took about 1.6 more cores in all, which is 35 µs each for both ends.
Most of the cost of a delta in a small window is waking a thread for it.

## Heartbeats in a backlog

In a run whose wide passes took half a second, the timers took 4.2% of the replicas' time instead of 0.9%. Streams that waited for a delta got heartbeats, which delayed the deltas further.
A queued delta of up to 4 KiB now replaces the heartbeat, without a slot. Larger ones keep their order, on which the [bound of the backlog](adaptive-windows.md#congestion) depends.
This was not measured by itself.

## The narrow window's tolerance

`sustained-10000+8s` at scale 0.5, with 1,000 real switches on the same 16 CPUs. Two alternating runs each, p50 / p99:

| 0.3.0 | 4 ms and a quarter of the wait | **A sixteenth of the wait** |
| --- | --- | --- |
| 34 / 87, 30 / 110 | 42 / 81, 39 / 73 | 37 / 100, 34 / 68 |

The 4 ms had kept a region's narrow window open, which its minimum now does. The median remains 4 ms above that of 0.3.0, and the p99 is within its range.

## Not built

| Idea | Why not |
| --- | --- |
| Fewer packets | A delivery takes three: the delta, the switch's answer, and a bare TCP acknowledgment of that. A relay on a VM sent 28,000 packets for 13,000 deltas. Linux delays an acknowledgment by about 40 ms, and a host's next delta follows after 200. Only an answer outside TCP would remove it. |
| Cursors without pointers | They take 4.5% of a replica's time, and an estimated 3% of a collection. |

## At full size

One run each on 32 cores, p50 / p99. The second also has the other changes up to its commit, among them less allocation and emulators with fewer processors, so the gain is not that of this entry alone.

| Commit | Duration; steal | Small spans | Widest | Replicas' cores |
| --- | --- | --- | --- | --- |
| eafd8439 | 5 minutes; 0.0% | 13 / 335 | 375 / 771 | 14.3 |
| b54ce064 | 130 s; 0.5% | 15 / 70 | 355 / 542 | 13.4 |
| [Roofline](region-roofline.md) | 20 s | 7.2 / 34 | 56 / 117 | |

Small spans are at twice the roofline's p99, and still miss their target of 20 ms. They still depend on wide changes through the CPUs that all hosts share. The machine applies 130,000 to 186,000 deltas a second, and the targets of the wide spans need about 270,000.
