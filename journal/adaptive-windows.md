# Windows that follow the queueing delay, and congestion

## Problem

[Delta pacing](delta-pacing.md) had fixed windows of 16 and 48 deltas for each replica. With round trips of 1 ms or more, that is 16,000 wide deltas a second,
so a change on 16,000 hosts needs a third of a second on idle machines. Its target is 250 ms, beside 260,000 other wide deliveries a second.

The classes also followed only a network's load. A tenant with 60 hosts and 100 changes a second counted as wide, although its target is 20 ms.

## Options

| Option | Result |
| --- | --- |
| Larger fixed windows | Measured earlier: 48 instead of 16 raised the other tenants' p99 from 13 to 21 ms on one machine. No size suits both a fleet and a shared machine. |
| Round robin over networks | On paper. Latency would be proportional to the span, 16 : 4 : 1, where the targets are 5 : 2 : 1. |
| One queue by deadline, with one window | On paper. A wide change that becomes due blocks narrow ones for the rest of its pass. |
| **Two windows that adapt, and classes by span** | Chosen. |

An [earlier adaptive window](delta-scheduling.md) took jitter for queueing and collapsed. This one never falls below about the former fixed size, and tolerates
more delay the longer a delta has waited. The limit of 14,000 narrow deltas a second is gone: a third of the region needs 43,000.

## Simulation

`TestSpansOfARegionMeetTheirDeadlines` has one replica with 10,000 switches that answer after 2 to 3 ms. Figures are the p99 in ms of distribution alone.

| Deltas/s that the replica can send | Variant | 18 hosts | 60, busy | 1,000 | 4,000 | 16,000 |
| --- | --- | --- | --- | --- | --- | --- |
| 200,000 | Fixed windows, new classes | 5 | 16 | 323 | 397 | 516 |
| 200,000 | **As shipped** | 7 | 8 | 12 | 49 | 131 |
| 100,000 | Fixed windows, new classes | 5 | 16 | 320 | 397 | 512 |
| 100,000 | Tolerances of 1/8 and 1/64 of the wait; busy is due after 10 ms | 10 | 21 | 49 | 124 | 224 |
| 100,000 | 1/2 and 1/128 | 8 | 18 | 70 | 139 | 225 |
| 100,000 | The same, and busy is due after 3 ms | 9 | 14 | 61 | 129 | 229 |
| 100,000 | **As shipped** | 8 | 10 | 80 | 159 | 247 |

The tolerances only trade one class against another. The shipped ones favor the small spans.

## Runs

`region` for 15 s, with 40 real switches and the others emulated, on 32 cores. One run each; p50 / p99 in ms. These precede the next section's fix.

| Scale | Windows | Steal | Up to 10 hosts | Largest network | Deltas applied per second |
| --- | --- | --- | --- | --- | --- |
| 0.25 | Adaptive | 1.9% | 5.4 / 23 | 46 / 85 | 45,000 |
| 0.5 | Fixed | 7.1% | 16 / 321 | 214 / 589 | 105,000 |
| 1 | Fixed | 0.0% | 92 / 1,082 | 795 / 2,416 | 115,000 |
| 1 | Adaptive | 0.2% | 324 / 865 | 889 / 2,816 | 140,000 |

The other two runs had 26 and 45% steal. Both at scale 1 missed the bound of 2 s, for about 170 changes.

**So adaptation alone gained nothing on one saturated machine, and the small spans got worse.** There the round trip is the wait for a CPU: 0.1 ms at best,
and 1 to 10 ms on average. The windows stayed near their minimum.

## A state that sustained itself

At scale 1, half of a small change's switches had it after 28 ms, and the last after 324. Once narrow deltas had waited 25 ms, late wide ones took three in four
of their turns, which kept the wait above 25 ms. In a region some wide delta is always late. `TestNarrowChangesRecoverFromAPauseWhileWideOnesAreLate`
reproduces it with one pause of 200 ms:

| Variant | p99 of 18 hosts afterwards | Of 16,000 |
| --- | --- | --- |
| Before | 56 | 345 |
| The narrow window tolerates 4 ms of queueing | 33 | 441 |
| Wide deltas take turns only while narrow requests exceed all deltas sent | 11 | 349 |
| Both (commit 6ec893f) | 4 | 440 |
| **4 ms, and a wait of 100 ms instead of 25** | 4 | 437 |

The last is simpler, and as good in every simulation that was tried, so the count of requests was removed again.

`region` at scale 0.4 on 16 CPUs that other work also used, with 20 real switches and no steal. The machine was 87% busy. One run each, at 6ec893f:

| Narrow tolerance | Wide tolerance | Up to 10 hosts | Largest network |
| --- | --- | --- | --- |
| wait / 4 | wait / 128 | 13 / 205 | 190 / 387 |
| **4 ms + wait / 4** | **wait / 128** | 9 / 106 | 155 / 379 |
| 4 ms + wait / 4 | 1 ms + wait / 32 | 13 / 142 | 146 / 371 |
| 50 ms + wait | wait / 128 | 16 / 186 | 227 / 634 |

The noise is as large as these differences. Each p99 comes from one or two episodes of half a second, in which all round trips are five times as long.
Garbage collections are the likely cause; that was not confirmed.

## Congestion

A host applies versions in order. In a prototype, a burst of 10,000 ports put 440 kB ahead of every other change for 10,000 hosts, and other tenants waited 5.3 s.
Narrow changes reach a host about five times a second, so they would carry nearly all of those bytes whatever their priority. Only admission can bound them.

| Signal | Judgment |
| --- | --- |
| The sum of the cursors' lags | A silent zone would block its networks' commits until its streams time out. |
| The age of the oldest queued delta | Too late: ten batches of 700 MB commit within 100 ms. |
| A fixed number of bytes | 1.3 GB/s needs about 700 MB outstanding, which is 7 s of a slow link. |
| **Bytes published since the oldest queued request, against 128 MiB plus 750 ms of the rate sent** | Chosen. |

**A mistake:** the first form counted a backlog as sent at the moment when its last switch got it. That overstated the rate, and an unlimited sender would have
raised the limit by 128 MiB in each round. A backlog that took longer than 750 ms now counts in proportion.

With a link of 400 MiB/s and 30 GB/s offered, `TestCongestionBoundsWhatPrecedesARevocation` keeps one pass over all hosts below 1.5 s, and the link over 90% busy.
The duration is that long because a saturated machine needs half a second for a pass without any bytes, and delaying commits would not shorten that.

**The links are not the only limit.** In `region-scale-out` at scale 1 on 32 cores (commit b56a64c), the replicas sent 830 MiB/s and saturated the machine.
Other tenants then had a median of 3.4 s, half of it in the client's queue, and there was an election.

**A failed attempt** (commit 0c51be4) withdrew the allowance for the rate while narrow deltas waited 100 ms or the replica was 500 ms stale. It also had a wide window of 20.
`region-scale-out` at scale 0.5 for 14 s, on 16 CPUs that other work also used, with 20 real switches and at most 0.3% steal. One run each; p50 / p99 in ms:

| Variant | New ports | Other tenants | Changes above 2 s | MiB/s to the switches |
| --- | --- | --- | --- | --- |
| **As shipped** | 1,077 / 1,741 | 70 / 1,102 | 0 | 310 |
| Allowance withdrawn | 1,895 / 3,098 | 164 / 1,451 | 1,614 | 309 |

The same bytes were sent, only later, and nobody gained. It was reverted.

## Real switches

At scale 0.5, with 1,000 real switches on 16 CPUs, for 10 s, without steal. The runs alternate; p50 / p99 in ms.

| Workload | 0.3.0 | Commit 6ec893f |
| --- | --- | --- |
| `reference` | 2.48 / 5.2; 2.18 / 5.4 | 2.52 / 5.5; 2.09 / 4.3 |
| `wide-network`: wide | 28 / 38 | 32 / 43 |
| `wide-network`: others | 2.3 / 8.2 | 2.5 / 9.2 |
| `sustained` | 22 / 88 | 27 / 95 |

Three more pairs of `wide-network` on a busy machine were slower too. One cause is that a pass ends with the slowest of four windows. A model with 333 switches and
log-normal round trips takes 34.5 ms with one window of 16, 36.4 with four of 4, and 31.1 with four of 5. With a minimum of 20, wide changes took 41 / 133 and 34 / 55 on a busy machine,
beside 33 / 53 and 32 / 66 for 0.3.0. That shows no gain, so the minimum stays 16, and the loss is not explained.
`sustained` saturates the switches, where the narrow window's tolerance of 4 ms adds to each change.

## What stands in the way

- **Processor time.** At scale 1 one machine applies 140,000 deltas a second with 26 of 32 cores busy, and the narrow changes alone ask for about 130,000.
  The emulated switches had 22 threads waiting for their 8 cores. No schedule helps there. A delta costs a replica [2.3 times the kernel's share](session-shards.md).
- **Bytes in a scale-out.** Small changes carry the growing network's bytes to their hosts. In the run above their p99 was 1.1 s, where the target is 50 ms.
- **No run has had a CPU for each switch,** which is where the windows grow. That gain is simulated only.
