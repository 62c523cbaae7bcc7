# The cost of a delta on an idle switch

## Problem

In the lab 2,000 switches share a few cores, and each is asleep with cold caches when its delta arrives. The first
version woke 12 to 13 times per delta. In a profile, the Go runtime's monitor thread used five times as much CPU as
building the table: an ordinary system call wakes it, it polls every 20 µs, and it hands the processor to another
thread during `fdatasync`.

## Measurement

`go test ./internal/vswitch -run '^$' -bench ColdSwitches -benchtime 1x`: 100 real processes with `GOMAXPROCS=1` and
800 entries take turns. The runs below used 80 deltas per process, on an 8-core VM with a virtio disk and other jobs
running. Wake-up counts repeat well and CPU times do not. Two alternating runs:

| Store write | Wake-ups per delta | Process CPU per delta | Round trip p50 |
| --- | --- | --- | --- |
| `pwrite` and `fdatasync`, ordinary sockets, Go timer | 12.5, 11.8 | 805, 693 µs | 832, 737 µs |
| One `O_DIRECT` and `O_DSYNC` write | 10.0, 9.9 | 698, 563 µs | 821, 658 µs |
| The same as a raw system call | 4.1, 4.1 | 292, 262 µs | 534, 503 µs |
| Linux AIO with an eventfd in the network poller (chosen) | 2.1, 2.2 | 289, 401 µs | 638, 818 µs |

The last three rows include the two changes below, whose own gains come from earlier runs:

| Change | Wake-ups per idle second |
| --- | --- |
| Raw non-blocking socket calls | 17.6 to 9.9. No gain per delta by itself, because `fdatasync` still woke the monitor. |
| A timerfd for the failover timeout | 9.5 to 2.5, of which 2 are heartbeats |

A Go timer that is postponed by every message still wakes the poller and the monitor at its earlier expiry.

## Decision

The AIO was later removed: see [switch-cpu.md](switch-cpu.md).

The raw blocking write is the cheapest: AIO completes on a kernel worker, and kernel threads used roughly 100 µs more
per delta in the one run where that could be read. It was rejected because a switch would forward no packet while its
disk stalls. Both rejected variants are one statement in place of `io_submit` in `internal/rawio/direct.go`.

`io_submit` itself can wait for a frozen file system, so it is a raw call only with `GOMAXPROCS=1`. Records above
4 KiB, and file systems without 512-byte direct I/O such as tmpfs, use an ordinary `O_DSYNC` write.

A mistake on the way: the first runs of the two direct variants lacked `O_DSYNC` and looked better than they are.
Those figures are discarded.

## Memory

With the default `GOGC` the heap grows to 4 MiB before the first collection, and PSS reached 5.2 MiB after 600 deltas.
The switch sets 50. That costs 0.6 MiB at rest (2.3 to 2.9 MiB), because the collector starts earlier.
After 600 deltas PSS is 4.4 MiB, with 6 threads.
