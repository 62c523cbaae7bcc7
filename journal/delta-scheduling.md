# Sending deltas at once, or scheduling them

## Problem

The first reconciler (71b97e2) sent a delta as soon as a switch had none in flight. That met the
reference target. But a network on all 2,000 hosts that changes 33 times a second asks for 66,000 durable
writes a second, and the lab's disk does about 25,000. Every switch then always had a delta in flight, the
disk queue was 2,000 deep, and a change to 10 switches took as long as a wide one.

## Options

1. **Send at once.** Updates coalesce only behind a switch's own delta.
2. **A fixed window** of deltas in flight. The backlog forms in the replica, where it can be reordered
   between switches. Any fixed size is wrong for real hosts, which share no disk.
3. **An adaptive window with due times** (chosen). The window grows while acknowledgments are no slower
   than those of isolated deltas. A change is due 1 ms later for each host that its network has affected in
   about the last second, up to 500 ms. A switch's queue is always sent whole, so its versions keep their
   order. A delta that is 250 ms overdue ignores the window, so scheduling costs at most 750 ms of the 2 s
   revocation bound.

The load is counted by network and not by tenant. Delay saves work only where updates go to the same
switches, and a large tenant's steady changes are spread over many networks.

Three alternating runs of 8 s each, 32 cores, stores on disk, p99 in ms:

| Changes | Send at once | Scheduled |
| --- | --- | --- |
| `reference` | 8.9, 7.6, 8.2 | 8.2, 8.5, 7.9 |
| `wide-network`, other tenants | 221, 334, 793 | 25, 56, 27 |
| `wide-network`, wide | 552, 537, 1,880 | 392, 560, 495 |
| `burst`, bursting tenants | 430, 603, 705 | 426, 483, 377 |
| `burst`, others during it | 236, 263, 285 | 208, 205, 155 |
| `burst`, others before and after | 135, 150, 159 | 18, 45, 8 |

On 8 busy cores (`peering-hub`, one run each), the other tenants' p99 fell from 2,507 to 103 ms.

## Corrections to the first scheduler

| Change | Why | Gain |
| --- | --- | --- |
| Learn the base latency only without a backlog; tolerate more delay in a smaller window | A wide change took three times the disk's 140 ms. The suspected cause was unequal windows on the three replicas | Measured only together with the next row |
| 24 reserved slots for deltas due within 64 ms | On a noisy host the window stayed at its minimum, and one `reference` run had p99 154 ms | Wide p99 215 ms, others 13 ms (one run, another VM) |
| A backlog of up to 128 switches may use those slots | Spans of 101 to 300 took up to 84 ms, against a floor of 18 | Their maximum 167, 42, 125 ms to 29, 36, 28 ms; `few-rules` p99 35, 36, 30 to 21, 24, 19 ms (alternated) |

Fixed windows, with the reserved slots, one `wide-network` run each (wide p99 / others' p99): size 8 gave
238 / 17 ms, and size 16 gave 286 / 271 ms on a noisier host. Size 8 is as good as the adaptive window in
the lab. In the simulation of the since replaced `TestWindowOpensForIndependentSwitches` it would need 375 round trips for
3,000 switches; the adaptive window needs fewer than 25.

## What it does not solve

In the first tens of milliseconds of a burst, its 300 networks have no load yet and look like any other.
They fill the disk with a write for nearly every switch, and other tenants wait for part of that.
