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
- A closed leader connection starts an election after 15 ms. Silent loss takes 400 to 750 ms.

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
