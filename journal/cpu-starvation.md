# Promise 5 when the switches lack CPU

## Problem

One earlier run with saturated CPUs had a catch-up of 9.5 s and lost allowed packets. `wide-network` with 200,000 packets/s and
8 CPUs for 2,000 switches reproduced the slow catch-up. That is now the benchmark row `wide-network-8-cpus-200k`.
Running switches applied nothing for up to 12 s, and a restarted one logged its start only after the traffic had ended.
Every lost packet had a counted socket overflow, and no safety check failed.

All runs below are single runs of 10 to 12 s on 32 cores, with stores on tmpfs.

## Wrong guesses

| Guess | Test | Slowest change | Slowest catch-up | Allowed packets lost |
| --- | --- | --- | --- | --- |
| None | | 9.9 s, 12.7 s | 8.8 s, 9.9 s | 3.2%, 7.8% |
| Two processors cost too much | One processor per switch | 7.3 s | 9.0 s | 5.0% |
| Deltas are the load | One change a second | 2.5 s | 3.4 s | 13.0% |
| Heartbeats are the load | Heartbeats that back off | 10.0 s | 9.2 s | 3.7% |
| The worker starves its own agent | The worker's thread at nice 19 | 17.8 s | 9.6 s | 3.3% |

The last row delivered almost no packet during the run, and the CPUs were still saturated. A descheduled worker holds
the table's read lock and a Go processor, so publications and garbage collections presumably waited for it.

## Cause

A congestion collapse. Linux shares CPU time among threads, not processes. With thousands of runnable threads, each gets a few
milliseconds a second. That is enough for a packet or a heartbeat, but a garbage collection or a start then takes seconds.
A profile of all switches had the agents at 32%, the workers at 29%, the Go runtime's monitor threads at 19% and the collectors at 11%.

So no thread starved another of its own process. Three sources kept the run queues long, and none of them slowed down as the queues grew:

1. The monitor thread polls, at first every 20 µs, for as long as any thread that holds a processor waits for a CPU.
2. A replica took a switch that did not answer within 25 ms for a silent one, and sent a delta to the next.
3. A worker becomes runnable again at its next packet.

## Fix

Each source now yields: the monitor has a [timer slack](switch-cpu.md), the slot timeout [follows the mean round trip](delta-pacing.md),
and a worker that waits long for a CPU pauses between small batches. These experiments selected them. All have a slack of 20 ms,
`GOGC` between 100 and 200, and raw store writes. Steal was at most 0.1%.

| Addition | Wide changes, p99 | Others, p99 | Slowest catch-up | Allowed packets lost | Violations |
| --- | --- | --- | --- | --- | --- |
| The slot timeout, with windows of 12 and 24 | 3,107 ms | 1,566 ms | 6.4 s | 3.1% | 345 |
| The worker waits in Go's network poller | 3,933 ms | 1,553 ms | 8.1 s | 0.2% | 437 |
| Both | 2,127 ms | 827 ms | 4.2 s | 0 | 6 |
| The slot timeout and the worker's pause (chosen) | 1,830 ms | 648 ms | 2.6 s | 0 | 0 |

Waiting in the network poller was rejected, because packets would wait for the write to the store.

## Result

The row with the shipped settings, 10 s, one seed. The two variants with a pause alternated.

| The worker pauses | Wide changes, p99 in ms | Slowest change | Slowest catch-up | Violations | Steal |
| --- | --- | --- | --- | --- | --- |
| Never (one earlier run) | 3,082 | 3.1 s | 5.9 s | 576 | 0.5% |
| From a delay of 4 ms, for up to 100 ms (shipped) | 1,396; 1,228; 623 | 1.4 s | 2.1; 1.4; 0.4 s | 0 | Up to 1.2% |
| From 1 ms, for up to 180 ms | 1,328; 575; 745 | 1.4 s | 1.5; 0.6; 0.9 s | 0 | Up to 7.0% |

Control work has no priority over packets. A load that saturates the CPUs even in full batches would still delay it.

Three further seeds (901 to 903, 12 s) kept the time bounds, with a slowest change of 1.0 s and catch-up of 0.6 s.
**Seed 902 failed `fail_static/allowed_traffic` with 3,887 violations.** Its history was not kept, and the cause is unknown.

Seed 902 then failed both of its repetitions on another VM, at f2a6b09 and without steal. The first lost 107,906 allowed packets to counted socket
overflows. The second lost 147,075 without one, although the lab now waits for queued packets, and its slowest change took 2.9 s. The slowest
catch-ups were 1.9 and 1.6 s. So catch-up has held in every run since the changes above, and the loss of packets and the 2 s bound are not fixed.
