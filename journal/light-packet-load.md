# The packet path under light load and under CPU starvation

## Problem

A lab switch gets about 50 packets a second, a few at a time and with cold caches. Its worker still took half of its CPU time,
which wide changes compete for.

## Profile

`perf record -g` of `wide-network --scale 0.05` for 8 s: 100 switches on a busy 8-vCPU VM, one run each. Shares are of all switch samples.

| Part | Share |
| --- | --- |
| Sleeping and waking, and the runtime's monitor thread | 17% |
| `sendmmsg`, with the delivery over loopback; `recvmmsg` | 12%; 3% |
| Flow cache and decisions | 7% |
| Finding each frame's source for the scheduler | 6% |
| Connection tracking | 3% |

One wake-up, one read and one send are the roofline of a batch. The first two rows are about 57% of the packet path, with the
monitor thread counted in full. The rest is cache and TLB misses, and afterwards no Go function of it had more than 1.6%.

## Changes

| Change | Effect | Kept |
| --- | --- | --- |
| An idle worker skips the scheduler for up to 32 frames (1a4af37), and small policies have no index (e72c1d5) | Samples in batches: 5,665 to 4,617. The second build also had other changes to the table. | Yes |
| A repeated request for connection entries is signed and verified once (d300540) | Not timed. It removes work that grew with the overload. | Yes |
| Busy polling starts after 8 short waits instead of 4 | Not timed alone | Yes |
| A lightly loaded worker waits in Go's network poller (5445f6d) | 0.63 to 0.51 cores. Nothing once the monitor thread had timer slack: 10.5 against 10.2 ms/s. | No |

The last one needs no `go:linkname`. But the runtime runs a goroutine on the thread that polled and starts no other, so packets would
wait for each disk write of the agent. A plain `unix.EpollWait` keeps its processor until the monitor takes it, which timer slack
makes slow. That was not measured. The `go:linkname` therefore stays.

One shard of the connection table for one worker would save allocations. It was not built, because a scan would then compete for the worker's only lock.

## Moderation

When CPUs are saturated, one wake-up for each packet keeps thousands of threads runnable. A worker now reads its wait for a CPU from
`schedstat`, and pauses after light batches while that is high. 250 switches on one CPU, `wide-network` with 25,000 packets/s
for 8 s, one run each on the busy VM, in ms:

| Variant | p99 of wide changes | Of others | Slowest catch-up |
| --- | --- | --- | --- |
| No pauses | 1,036 | 741 | 1,664 |
| From a delay of 4 ms, at most 100 ms (chosen) | 521 | 255 | 389 |
| From 2 ms, at most 200 ms | 516 | 437 | 674 |

With eight times the packets all three failed the propagation bound, and 282,000, 180,000 and 5,000 packets were lost without a counted
drop. The guess, not checked, is that they were still in sockets when the run ended or their switch was killed.

The price is latency on a host whose switch is starved by other programs. Hence the higher threshold, the need for two samples, and the
exemption of bulk traffic. Socket timestamps would measure the delay too, but they cost every packet of the host and miss TAP devices.
