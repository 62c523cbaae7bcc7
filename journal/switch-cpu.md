# The CPU time of a lightly loaded switch

## Problem

With `GOMAXPROCS=2`, which selects the same code as on a real host, 2,000 switches took 19 cores under `reference`.
The delta that filled the store's ring also waited for a snapshot, and sometimes for a new file.

Unless stated, figures are from an 8-core VM that other jobs kept at a load average of 20 to 170. CPU times are noisy and latencies
mean little. The packet rate under load was not timed.

## Where the time went

80 switches ran `reference --scale 0.04` with stores on tmpfs. Figures are per switch and second, from `schedstat`, one run each.

| Worker | CPU | Of which the runtime's monitor thread | Wake-ups |
| --- | --- | --- | --- |
| `unix.EpollWait` | 8.1 ms | 4.1 ms | 396 |
| The processor is released before `epoll_wait` | 5.4 ms | 1.2 ms | 107 |
| And busy polling starts after four short waits instead of one (chosen) | 4.2 ms | 0.8 ms | 87 |
| `GOMAXPROCS=1`, where the worker waits in the network poller | 3.2 ms | 0.2 ms | 45 |

A goroutine in an ordinary system call keeps its processor for 10 ms if another is idle. The monitor polls meanwhile, at
first every 20 µs: about 60 wake-ups for each packet burst. `runtime.entersyscallblock` releases the processor at once.
It needs `go:linkname`, but the runtime's source commits to its signature.

Waiting in the network poller is cheaper still. It was rejected because the thread that applies a delta is then the one
that polled, and packets would wait for it.

All changes of this entry together, in alternating runs, in ms of CPU per switch and second:

| Workload | Before | After |
| --- | --- | --- |
| `reference` | 8.1, 7.7, 6.3 | 5.2, 3.8, 6.0 |
| `wide-network`, 200 changes/s | 10.3, 8.8, 8.5 | 6.6, 5.6, 5.2 |
| The same at a higher priority | 12.1, 12.8, 14.5 | 8.8, 13.8, 7.6 |

A starved cluster coalesces more deltas, so it uses less CPU. The two highest "after" figures are from the least starved runs.
Two "after" runs of the second row exceeded the 2 s propagation bound, and no "before" run did. In both, the median API response
alone took 0.6 to 1.1 s. The third row was run to check this, and had no violation.

## What was left alone

In a profile of `wide-network` afterwards, `Table.Apply` was about an eighth of the CPU time, mostly copying tree nodes
with cold caches. The classifier's index build was about 1%, although a rule change in a full chunk takes 50 µs.
Publication and garbage collection were not among the large items. Socket calls and the scheduler were the largest.
A heartbeat costs what it did.

## Compaction

[table-store.md](table-store.md#large-tables-and-compaction) has the later design. The file format is unchanged. When a twelfth of the ring is left, a goroutine encodes the snapshot, and prepares a larger file if
necessary. It then locks the store, appends the updates saved meanwhile, and writes one record. A delta waits only for that
write. One that exhausts the ring still writes a snapshot itself.

Writing the snapshot in pieces between deltas would remove that wait too. It was not built: recovery assumes that only the
last record is torn, so it needs a new format. The gain in p99 was not measured. A prototype had 61 ms for wide changes with compaction
and audit on the apply path, and 39 to 48 without.

| Change | Before | After |
| --- | --- | --- |
| A snapshot of 10,300 entries is encoded into one buffer | 3.0 ms, 1.9 MB allocated | 0.7 ms, 0.35 MB |
| Records are written in batches of 32 KiB | Two more copies of the record | Saving 311 MiB allocates 317 MiB |

`Load` still reads the whole file: 3.7 GiB allocated for that table.

The audit never held the agent's lock, but it held a processor for 19 ms at 30,000 entries. `AuditInSteps` lets it pause after every 1,000.

## Raw system calls against the standard library

`BenchmarkColdSwitches` with 30 processes, 200 deltas each, and `GOMAXPROCS` as shown. CPU excludes kernel threads, on which AIO completes.

| Store write on disk, three runs | `GOMAXPROCS` | CPU per delta, µs | Wake-ups | Round trip p50, µs |
| --- | --- | --- | --- | --- |
| AIO | 2 | 368, 294, 359 | 5 to 6 | 771, 2,710, 727 |
| | unset | 447, 367, 318 | 5 to 7 | 3,917, 2,062, 540 |
| `pwrite` and `fdatasync` | 2 | 476, 484, 541 | 11 to 16 | 597, 678, 732 |
| | unset | 657, 428, 529 | 12 to 17 | 931, 674, 674 |
| The same, releasing the processor for the sync (two runs) | 2 | 386, 529 | 11 to 12 | 1,278, 800 |
| | unset | 536, 584 | 12 | 774, 1,678 |

AIO saved 0.16 ms of process CPU per delta, or 0.5% of a core at 30 deltas a second, and no latency. Commit 708ad67 removes it.
A lab with many stores on one disk pays that difference. tmpfs never used AIO. Releasing the processor for the sync was expected
to recover it, and gained nothing.

The removal was a wrong guess from 30 processes. With 2,000 switches on one disk (`wide-network`, 12 s, seed 73, `--replica-cpus 9`, one run
each), wide changes had a p99 of 3,411 ms without AIO, and 595 missed the 2 s bound. With it they had 554 ms, and 766c48d had 399.
Commit 580d461 restores it. A fleet has a disk for each host, so the gain is shown only for shared disks and saturated CPUs.
It was [removed for good](#aio-again) once the monitor thread was quiet.

| On tmpfs, one run; `GOMAXPROCS` 2 and unset | CPU per delta, µs | Wake-ups per idle second | CPU per idle second, µs |
| --- | --- | --- | --- |
| Raw socket calls and a timerfd (kept) | 192, 236 | 6.0, 4.7 | 355, 302 |
| The standard library's sockets | 180, 202 | 10.0, 9.6 | 354, 437 |
| `time.Timer` | 200, 226 | 11.5, 11.0 | 424, 538 |

Neither gains anything per delta. Each halves the wake-ups per heartbeat, and both have other users in the controller or the lab, so they stay.

## The monitor thread's timer slack

In a `perf` profile of `wide-network`, the runtime's monitor thread and the calls that wake it were still a fifth of a switch's CPU time.
Each store write and each return of the worker from `epoll_wait` woke it two or three times.

Runs on a busy machine cannot be compared with each other. So each table below is from one run in which the hosts were divided among
the variants: `wide-network` with 100 hosts and stores on tmpfs, in ms of CPU and wake-ups per switch and second.

| Variant | CPU | Wake-ups |
| --- | --- | --- |
| Before, `GOMAXPROCS` 2; 64 | 11.9; 12.1 | 210; 195 |
| `GOMAXPROCS=1` | 9.9 | 136 |
| A timer slack of 10 ms for the monitor thread | 10.0 | 142 |
| 50 ms (chosen) | 9.4 | 104 |

| With that slack | CPU | Wake-ups |
| --- | --- | --- |
| Before | 11.0 | 114 |
| The [new tree](flow-table.md#a-tree-with-one-allocation-per-node) and the [larger ring](table-store.md#large-tables-and-compaction) (chosen) | 10.2 | 109 |
| And an idle worker waits in the network poller | 10.5 | 105 |

The price: during a slow store write no thread polls the network until the monitor does, so `/metrics` and the report of a
pending write can be 100 ms late. Packets are not affected, because the worker has its own thread. A blocked system call also
keeps its processor for longer, so the switch runs with four processors besides the workers'.

| Rejected | Why |
| --- | --- |
| A raw system call for the write | A stalled disk would stop the workers at the next garbage collection. |
| The same only on tmpfs | It would gain nothing on a real host. |
| `SCHED_IDLE` for the monitor | It takes the scheduler's lock, so a starved monitor would stall the process. Not tried. |
| The slack for all threads | A thread that steals work sleeps for 3 µs while it holds a processor, and timers would be late. |
| `AllThreadsSyscall`, and a reset on the other threads, which needs no `CAP_SYS_NICE` | Threads that the monitor creates later inherit its slack, and nothing could reset them. |

## AIO again

`wide-network` with 2,000 switches on one disk and 32 cores, 8 s, seed 73, `--replica-cpus 9`, one run each, p50 / p99 in ms.
All have the timer slack and the closed-loop pacing. The steal makes these figures good only for comparison.

| Store write | Wide | Others | Switch cores | Steal |
| --- | --- | --- | --- | --- |
| AIO | 174 / 248 | 46 / 111 | 12.0, and 0.8 in kernel workers | 12.6% |
| `pwrite` with `O_DIRECT`, and `fdatasync` (chosen) | 160 / 293 | 34 / 127 | 14.4 | 13.0% |
| The same without `O_DIRECT` | 308 / 435 | 111 / 205 | 13.8 | 8.7% |

AIO saves about a tenth of the CPU time of such a lab, and no latency that one run can show. Commit dc97a2e removes it.
The earlier collapse to 3,411 ms probably came from the monitor, which polled for 10 ms of every sync, and from windows that opened under load.
The two were not separated. With 100 hosts, buffered writes cost the same as direct ones, which suggested dropping `O_DIRECT` too. That was wrong.

## What is left

On tmpfs for 52 s, with 3.9% steal, a switch of that workload used 6.1 ms a second for about 22 deltas, or about 180 µs for each.

| Part | Share |
| --- | --- |
| Packets | 27% |
| The kernel's part of one `epoll_wait`, `read`, `pwrite` and acknowledgment: the roofline, about 40 µs | 15% |
| `Table.Apply` | 13% |
| The monitor thread, with the calls that wake it | 11% |
| Go's scheduler | 6% |
| TLS, framing and decoding | 8% |
| The applied report, which only the lab enables | 5% |
| Compaction; garbage collection; audit | 3%; 2%; 2% |

The guess was that one switch in a garbage collection or a compaction sets the latency of each wide change. In the same run, a quarter of
the hosts each had no garbage collection, no compaction, or huge pages for the program's text. The table shows the median over changes of
the time in ms after the first switch. The latency is the rate of the fan-out, so none of these variants was kept.

| Hosts | CPU | Half of them | 99% | All |
| --- | --- | --- | --- | --- |
| As shipped | 6.1 | 13 | 27 | 29 |
| No garbage collection | 6.7 | 13 | 27 | 29 |
| No compaction | 6.0 | 13 | 27 | 31 |
| `MADV_COLLAPSE` on the text | 6.2 | 13 | 27 | 29 |
