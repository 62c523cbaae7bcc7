# The CPU time of a lightly loaded switch

## Problem

With `GOMAXPROCS=2`, which selects the same code as on a real host, 2,000 switches took 19 cores under `reference`.
The delta that filled the store's ring also waited for a snapshot, and sometimes for a new file.

All figures are from an 8-core VM that other jobs kept at a load average of 20 to 170. CPU times are noisy and latencies
mean little. Nothing here was measured at full scale, and the packet rate under load was not timed.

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

The file format is unchanged. When a twelfth of the ring is left, a goroutine encodes the snapshot, and prepares a larger file if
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
| AIO (chosen) | 2 | 368, 294, 359 | 5 to 6 | 771, 2,710, 727 |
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

| On tmpfs, one run; `GOMAXPROCS` 2 and unset | CPU per delta, µs | Wake-ups per idle second | CPU per idle second, µs |
| --- | --- | --- | --- |
| Raw socket calls and a timerfd (kept) | 192, 236 | 6.0, 4.7 | 355, 302 |
| The standard library's sockets | 180, 202 | 10.0, 9.6 | 354, 437 |
| `time.Timer` | 200, 226 | 11.5, 11.0 | 424, 538 |

Neither gains anything per delta. Each halves the wake-ups per heartbeat, and both have other users in the controller or the lab, so they stay.
