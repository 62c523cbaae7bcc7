# Pacing deltas in place of the adaptive window

## Problem

The [adaptive window](delta-scheduling.md) took jitter for queueing and collapsed to 8. On fast disks nothing made deltas coalesce.

## What unsafe prototypes showed

p99 in ms, 2,000 switches, mostly one short run each, with switches that wrote behind.

| Variant | Result |
| --- | --- |
| `wide-network` (wide; others): fixed window of 32, adaptive, none | 39 to 48; 9 to 12. 103; 22. 360; 128. |
| `ceiling` at a round trip of 6.6 ms: minimum window 8, 128 | 120, 10 |
| 107 small VMs, wide changes: window 32, 128 | 165 to 193, 1,111. The network saturated at 15,000 deltas/s per voter. |
| A gap of 20 to 33 ms between a switch's deltas, 10,000 changes/s | 80 to 99 |
| Six Raft learners as distributors | Wide median 20 to 50% lower, others 6 ms slower, no repeatable gain in p99. Rejected. |
| Writing behind | Gains only on a shared or slow disk, and weakens promises 1 and 5. Rejected. |

## Design

- FIFO classes replace the B-tree of due times. Updates are copied outside the reconciler's mutex.
- A rate limit on the queue replaces the gap per switch. At 50 updates/s per switch and 25 deltas/s, a gap must be about 37 ms,
  whereas a FIFO waits 20 ms. This is calculated; the two were not compared in a run.
- A fixed window of 32 needs 32 round trips for 1,000 switches. Weighting a slot by the switch's minimum round trip keeps the rate.
  Simulated, with up to 100% jitter: 4, 47, 84 and 88 ms at round trips of 0.1, 1, 5 and 10 ms.

## Runs

32 cores, 2,000 switches, stores on tmpfs, seed 1, 6 to 10 s, **one run each**, p50 / p99 in ms. "Before" is a086e0b, and "after" is
f997c92's change on top of it, which includes the faster heartbeats. Later rows include other commits. `--switch-processors 1` unless stated.
Rows marked * ran without the packet, linearizability, conflict, enforcement status and final table checks.

| `wide-network`, `--replica-cpus 9` | Wide | Others | Steal |
| --- | --- | --- | --- |
| Before | 37 / 76 | 4.6 / 17.8 | 0.4% |
| After | 34 / 61 | 4.1 / 17.1 | 0.5% |
| f997c92 * | 40 / 81 | 5.6 / 22.1 | 1.6% |
| with heartbeats every 500 ms * | 35 / 96 | 4.2 / 20.5 | 0.1% |
| with a window of 20 * | 40 / 86 | 4.5 / 13.9 | 1.4% |
| with a window of 64 * | 38 / 99 | 6.8 / 28.5 | 1.0% |
| Two processors per switch | 40 / 120 | 5.1 / 18.8 | 0.0% |

The difference is within the noise, and the target of 40 and 10 is missed. The switches use 12.5 to 14.5 of their 20 cores.
A replica spends 39% of its time in system calls and 21% in Go's scheduler, so little is left to gain in the reconciler's code.

| `sustained` at 10,000/s, `--replica-cpus 12` | First to last switch | Whole change | Switch cores |
| --- | --- | --- | --- |
| Before, one request per change | 126 / 284 | 209 / 3,682 | 14.0 |
| After, one request per change | 44 / 107 | 91 / 1,740 | 13.0 |
| Batches | 47 / 138 | 168 / 479 | 14.4 |
| Batches, two processors per switch: 20 late propagations | 84 / 778 | 155 / 853 | 15.1 |
| with a narrow window of 32 * | 129 / 837 | 241 / 964 | 14.8 |
| with 9,000 deltas/s * | 71 / 675 | 141 / 752 | 14.7 |
| with both *: 7 late propagations | 155 / 1,112 | 277 / 1,222 | 14.9 |
| with a throttle: 260 late propagations | 107 / 1,562 | 212 / 1,667 | 15.0 |
| The throttle with one processor per switch | 48 / 196 | 309 / 1,152 | 14.4 |

The target of 60 is missed. The wrong guess was that the number of deltas saturates the switches' 16 CPUs. The throttle put wide deltas
under the rate, and divided it by up to 4 as 3 to 8% of the acknowledgments took over 100 ms. It saved no CPU, so it was dropped.

`peering-hub` ran once, on the build with the throttle and with no baseline: hub 28 / 92 (58 changes), others 4.4 / 21.5.

## Longer slot timeouts

The guess was that the 25 ms timeout takes overloaded switches for silent ones, and opens the window on them. One run each, p99 in ms:

| Variant | `sustained` on tmpfs (steal) | `wide-network` on the shared disk: wide; others (steal) |
| --- | --- | --- |
| As shipped | 2,589 with violations (8.0%); 423 (2.2%) | 554; 119 (0.1%) |
| A timeout of 250 ms and a narrow window of 32 | 682 (4.1%) | 484; 83 (3.9%) |
| A timeout of 16 mean round trips and a window of 64 | 323 (1.9%) | |

The figures follow the steal more than the variant, and the last one failed the starvation test, so neither was kept.

That guess was right, but the switches' other costs hid it.

## A closed loop

[CPU starvation](cpu-starvation.md) showed that the timeout matters once the switches are cheaper. It is now four mean round trips, with samples
clipped so that a few slow disks do not raise it. The starvation test had passed only because the windows opened. Wide deltas now take three
of four narrow turns during an overload instead.

The rows below also have [slow heartbeats](standby-connections.md) and a [cheaper switch](switch-cpu.md), whose gains were not separated.
They are single runs of 8 to 15 s with 0 violations: p50 / p99 in ms, and steal.

| Workload | Windows of 24 and 72, 14,000 deltas/s | Windows of 12 and 24, 9,000 deltas/s |
| --- | --- | --- |
| `wide-network`: wide; others | 26 / 47; 3.3 / 13.5 (0.1%) | 31 / 45; 3.0 / 11.6 (0.1%) |
| on the shared disk | 37 / 77; 5.0 / 26 (3.5%) | 33 / 45; 3.2 / 11.8 (0.2%) |
| with 8 CPUs for the switches | 95 / 298; 8.5 / 36 (0.0%) | 90 / 290; 5.7 / 23 (0.0%) |
| `peering-hub`: hub; others | 15 / 24; 2.9 / 11.4 (0.1%) | 19 / 27; 3.1 / 13.3 (0.1%) |
| `sustained` at 10,000/s | 34 / 92 (0.1%); 46 / 199 (5.9%) | 62 / 89 (0.7%); 60 / 92 (0.6%) |

Half the window costs a fifth of the median and no p99, so the windows are now 16 and 48. Their rate at a distance is unchanged.

`sustained` ran exactly at the rate limit in both columns. Without that limit, and with a narrow window of 16, it had 25 / 69 at 1.7% steal.
A window of 16 alone would be too small for switches with jitter, so it applies only above the rate. 24,000 deltas/s with a window of 32
had 43 / 183, and one sender that acknowledgments only wake had 51 / 127 on `wide-network`. Both ran at 7% steal, and show nothing.

## What a delta costs

| End | Steps | CPU time |
| --- | --- | --- |
| Replica | One write, which on loopback includes the switch's receive path and wake-up; one wake-up and two reads for the acknowledgment | About 55 µs, of which the write is 30. Go's scheduler adds up to 20. |
| Switch | One wake-up, two reads, the table, a write and a sync, a timer reset, the acknowledgment | 65 µs for a mere heartbeat, with cold caches |

Encryption is about 1% of a replica's time. Most of the rest is the kernel's, so only fewer messages can save much.

A wide change is complete after one pass through the queue, and the last switch is only 2 to 3 ms behind the 99th percentile of switches.
Its p99 is therefore one pass, 21 to 27 ms, plus the tail of the commit. The API response alone has a p99 of 10 to 11 ms on `wide-network`
and 8 on `peering-hub`, so no pacing can give other tenants their 10 and 6 ms. A trace at 11% steal had log syncs of 3 to 5 ms.
