# The commit path

## Roofline

On a 32-core AMD EPYC VM with ext4 on one virtual disk, a 450-byte write with fdatasync every 3 ms took
0.24 to 0.44 ms at the median and 0.43 to 0.64 ms at p99. A commit needs one such write, on the leader
and a follower in parallel, and two messages, or four if a follower proposes. The engine's median is
1.0 ms at 300/s, about three times the write alone. The rest is presumably thread wake-ups: a commit
passes through seven to eleven goroutines, and CPU per commit falls 17-fold when they stay busy.

## Design

- There is no Raft goroutine. Whoever has an input steps Raft under a mutex.
- A replica applies an entry as soon as a majority has it, without waiting for its own disk.
- A proposal names the one term whose leader may append it. Once the proposer applies an entry of a
  later term without having seen its own, it repeats the proposal, so an election costs a client time but
  rarely an unknown outcome.
- [failover.md](failover.md) has the timers of elections.

## Changes and their gains

`go test -run '^$' -bench Commit -benchtime 2s ./internal/consensus`: three replicas in one process,
300-byte commands. Each cell is the median of three alternating runs: p50 / p99 in ms, then the CPU time
per commit of the whole process, load generator included, in µs. Each row adds to the one above.

| Variant | 300/s | 10,000/s | 50,000/s |
| --- | --- | --- | --- |
| First version (2778de2) | 1.01 / 1.44, 1,719 | 1.29 / 4.77, 456 | 1,096 / 1,571, 143 |
| Clients queue outside the Raft mutex | 1.07 / 1.48, 1,871 | 1.35 / 4.33, 461 | 4.04 / 30.1, 136 |
| At most two uncommitted batches | 1.02 / 1.59, 1,757 | 1.46 / 3.54, 315 | 2.05 / 13.6, 95 |
| No response to a commit announcement | 1.01 / 1.52, 1,658 | 1.46 / 3.47, 312 | 2.14 / 13.1, 94 |
| Zeros written ahead of the log (chosen) | 1.02 / 1.54, 1,667 | 1.21 / 3.06, 330 | 1.67 / 11.8, 100 |

The first version collapsed under overload, and in its worst run 37,483 proposals failed. Thousands of
clients queued for the mutex ahead of the heartbeats, so the replicas lost their quorum. Now one client
submits for all that are waiting.

Through the API of three real processes, all changes together moved a transaction at 300/s from 1.95 /
2.90 ms to 1.89 / 2.65 ms, which is close to the noise. At 10,000/s they cut the three replicas' CPU time
from 725 to 582 µs per transaction.

## Tried and not kept

| Variant of the chosen one | 300/s | 10,000/s | 50,000/s | API at 300/s | API at 10,000/s |
| --- | --- | --- | --- | --- | --- |
| Chosen | 1.02 / 1.54, 1,667 | 1.21 / 3.06, 330 | 1.67 / 11.8, 100 | 1.89 / 2.65 | 4.18 / 10.7 |
| One uncommitted batch | 1.00 / 1.49, 1,624 | 1.19 / 2.87, 267 | 1.62 / 10.2, 87 | 1.92 / 2.77 | 4.35 / 11.5 |
| Socket writes on the caller's goroutine (327dbf2) | 0.92 / 1.31, 1,493 | 1.35 / 3.14, 326 | 1.84 / 12.0, 94 | 1.89 / 2.75 | 4.26 / 11.0 |

Both win in one process and gain nothing between real ones. One batch would also add a round trip of
waiting between distant zones.

A wrong guess: writing zeros ahead was expected to halve fdatasync, because `fallocate` leaves extents
whose first write changes metadata. In isolation it gained nothing (median 0.31 ms either way). The
development VM's ext4 has no journal, which may be why. It was kept for the 17% lower median at
10,000/s, where most writes enter a new block. A journaling file system was not measured.

## The common case

Merged execution traces of three replicas under `reference` showed 220 to 330 µs for each hop of a commit. A sender
goroutine waited 30 to 170 µs to run, the second follower's longest. The log's `stat` after each sync took 55 µs. All
code ran five to seven times slower than under load, with cold caches.

`reference` for 8 s, 32 cores, 2,000 switches, stores on tmpfs. Three alternating runs, p50 / p99 of the whole
enforcement in ms. CPU steal was 1.1% in the first cell and at most 0.5% in the others.

| Variant | First | Second | Third | Replicas' cores |
| --- | --- | --- | --- | --- |
| Neither | 3.46 / 6.77 | 2.94 / 5.41 | 2.83 / 5.32 | 2.28 to 2.49 |
| The caller writes small messages, and peers read by raw system calls | 3.01 / 5.87 | 2.75 / 5.21 | 2.71 / 5.48 | 2.18 to 2.40 |
| Huge pages for the heap | 2.99 / 5.27 | 2.69 / 4.98 | 2.60 / 4.85 | 2.19 to 2.32 |
| Both (chosen) | 2.73 / 5.36 | 2.64 / 5.39 | 2.38 / 4.42 | 1.91 to 2.13 |

So the earlier verdict on direct writes was wrong for the whole job, which waits for the slowest replica and not only for
the proposer. The write never blocks: the sender goroutine takes what the socket refuses, and all large messages.
Huge pages matter only where the system's setting is `madvise`, as it was here. All rows omit the `stat`, whose own gain
was not measured.

**The target of 2 / 4 is missed.** A hop now takes 20 to 100 µs plus about 100 µs in Raft, and the sync 250 to 500 µs. The rest is
HTTP/2 and the handler (0.6 ms in a trace), the applier (0.3) and the switches (0.5 from the first to the last).

| Rejected | Evidence |
| --- | --- |
| `O_DIRECT` or `O_DSYNC` for the log | Medians of 239 to 301 µs, against 231 to 322 for a write and `fdatasync`. |
| Smaller pages in the log's page cache | Zeros written 4 KiB at a time: 231 and 264 µs, against 252 and 322. |
| A follower infers the commit | Not built. With direct writes, a follower's applier started only 115 µs after the leader's in a trace, and the leader's switches must wait anyway. |

## Round trips

On many machines a request took four times the roofline's commit. A batch through a follower needed these round trips, beside two syncs:

| Step | Before | Now |
| --- | --- | --- |
| The queue's previous batch | Half a request | An eighth, with [a window](batch-window.md) |
| The client and its replica | 1 | 1 |
| To the leader, and the commit's announcement back | 1 | 0: the queue moves to the leader |
| Behind two uncommitted appends | Up to half | At most 0.6 ms, until 16 are uncommitted |
| The append | 1 | 1 |

[The window's table](batch-window.md#what-each-change-gains) has each gain. A client finds the leader by a header of `/readyz`, because its URLs need not be the
replicas' addresses. Only senders of batches move, so that the connections of occasional senders stay spread.

`reference` for 15 s on a quiet VM with 32 cores and 2,000 real switches, alternating 36a31d9 and 491a0091. The latter also has the [concurrent syncs](log-end-mark.md#one-syncs-latency-for-both-files),
and unrelated changes to the state and the packet path. Times are p50 / p99 in ms, with the steal.

| | First | Second | Third |
| --- | --- | --- | --- |
| Before, enforced | 4.4 / 9.7 (0.5%) | 8.8 / 58 (18%) | 4.0 / 7.5 (0.1%) |
| After | 3.5 / 6.4 (0.1%) | 3.1 / 6.1 (0.0%) | 3.3 / 6.5 (0.1%) |
| Before, the request alone | 3.6 / 7.0 | 7.2 / 34 | 3.3 / 6.0 |
| After | 2.7 / 4.9 | 2.4 / 4.6 | 2.6 / 5.2 |

**The target of 3.2 / 5.8 is missed,** by 0.1 and 0.6 ms in the median run. From the first switch to the last still takes 0.6 / 2.3 ms.

A batch also took the state's read lock eight times, and now three. A trace at 20,000 changes/s on a starved machine showed each of them waiting for the applier. That gain was not measured by itself.

| Not kept, or not built | Evidence |
| --- | --- |
| Growing the stack of a request's goroutines in one step | CPU profiles at 300/s: about 35 µs less in the client and 40 in the replica, or 2% of a change. It depends on the compiler's frame layout. |
| A follower infers the commit from the leader's durable index | With queues on the leader it saves no time until the version. It would save half a round trip only for switches on a follower, none on a relay, and reads would have to wait for uncommitted entries. |
| Batches over HTTP/1.1 | A prototype gained 0.02 to 0.14 ms. A window needs a connection for each batch, without pings, and the probes that detect a stall would use another one. |
| Parsing each transaction once instead of twice | On the leader at saturation, all JSON decoding was 7% of the CPU time and encoding 2.4%. The second pass is a fraction of that. |
