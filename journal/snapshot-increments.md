# Snapshot increments

## Problem

At the region's size (1.2 million ports, 1.9 million rules, 5,000 changes/s) three replicas wrote 221 MiB/s. A snapshot has 295 MB and was due
every 30,000 transactions: 10 kB, and 45 to 60 µs of encoding, for a change whose log entry has 150 bytes. The target is 1 kB per change, with no longer
restart.

| Section | Elements | MB |
| --- | --- | --- |
| Rules; ports | 1,878,000; 1,196,000 | 91; 67 |
| History of operations; of values | | 81; 17 |
| Span intervals | 1,336,000 | 15 |
| Hosts, tenants, networks and the rest | 510,000 | 14 |

These figures are from a state with ids from 1, after 600,000 changes of `region`. Tags and lengths add 10 MB.

## Options

Only the chosen one was built. The other figures are arithmetic.

| Option | Bytes per change | Why not |
| --- | --- | --- |
| A snapshot every 300,000 changes | 1,000 | The replay takes 10 s at 33 µs each. |
| The same, compressed four times, every 75,000 | 1,000 | 2.5 s of replay, and the cost still grows with the state. |
| One file for each tenant, rewritten when it changed | Over 1,600 | The 25 largest networks change in every interval of 5,000 changes, and their ports alone take 8 MB. |
| Content-defined chunks of the whole snapshot | About 4,000 | Changes are spread evenly, so each dirties a chunk, and encoding stays O(state). |
| An embedded key-value store | | It replaces the checksums, repair, transfer and rollback detection that the fault tests cover. |
| **Increments of elements, as a cache beside the log** | See below | |

## Decisions

- **The log is not truncated at an increment.** So snapshot and log mean what they meant, every check of damage, copies and rollbacks is unchanged, and
  any problem with an increment costs only a longer replay. The engine already supported a state machine that is ahead of its replay. The price is 90 to 120 s
  of log on disk and in memory. A follower that was away for that long now replays it, where a snapshot might be faster. Compacting the log in memory at each
  increment would break the transfer of the stored snapshot to the peer of a disputed replica.
- **An increment counts only if it ends at a committed entry of the stored log, and the others are deleted before the first append.** Comparing index
  and term alone is not enough: after a rollback of all replicas, another entry can take both.
- **A removal is the whole element, not a key.** The first design had a key for each section. Repeating the bytes needs no code per section, cancels an addition
  and a removal within one increment, and checks itself: every removal must match exactly one element. A hash would be shorter, but a tenant chooses names.
- **Increments are merged before decoding.** The loader skips removed elements, so indexes are built once.
- **The history stores the archive's results.** Replaying the appends would need less code, but archiving costs 5 µs per entry, on one goroutine: 2 s for
  400,000 changes.
- **zstd, not S2.** 456 bytes per change become 192 with zstd's fastest level, and 243 with S2.
- **A snapshot is due when log and increments equal it,** plus up to a random quarter. Equal thresholds would make all replicas write theirs at once.
- A forced log write after each increment stored the commit index. It was removed: the writer does so within a tick, and the record broke the set-up of a test
  that needs an empty segment.

For each increment of 5,000 changes, on a loaded machine: 4 ms under the state lock, 36 ms to encode and 14 ms to compress. That is 11 µs per change.
Capturing a snapshot held the lock for 60 to 70 ms ([since shortened](record-storage.md)), now every 90 to 120 s instead of every 6 s.

## Results

`BenchmarkRestart` at scale 1 commits 720,000 changes. Its snapshot has 332 MB, because its ids are random.

| | Snapshots | Bytes per change |
| --- | --- | --- |
| Before | 27 | 12,500 |
| Increments, and a snapshot at 75 to 100% | 1, after 385,000 changes | 170 in increments and 870 in snapshots, over that interval |
| At 100 to 125% (kept) | 1 in each of two runs, after 545,000 and 490,000 changes | 170, and 610 or 680 |

Increments are not free at a restart: the longest chain adds about 1.7 s to a load of 2.5 s, where the longest replay added 1.2 s
([restart.md](restart.md)). The faster load more than pays for that. The sections that load on one goroutine each are the likely cause, which was not isolated.

## Latency during a snapshot

One run of `reference --scale 10 --change-rate 5000` had a median of 412 ms during snapshots, against 19 ms otherwise. That was not reproduced, and its cause is unknown.
The lab counts a change under both `collection` and `snapshot` if both run, so a temporary build of the checker divided that row. These are p50 / p99 in ms, for 30 s on 16 CPUs
without steal, with 19,950 emulated and 50 real switches, and the replicas' data on tmpfs. The runs are those of [record-storage.md](record-storage.md#when-to-collect).

| Changes during | Early start of collections | The runtime's start |
| --- | --- | --- |
| Neither | 15.2 / 61 | 13.3 / 49 |
| A snapshot, as the lab reports it | 22.5 / 113 | 31.4 / 105 |
| A snapshot without a collection | 18.7 / 60 | 18.2 / 60 |
| A snapshot and a collection | 79 / 129 | 66 / 112 |
| A collection | 51 / 152 | 46 / 125 |

So a snapshot by itself has 1.0 and 1.2 times the usual p99, within the target of 1.5. A collection has 2.5 times, and misses it. Three guesses were wrong:

- **The replicas write theirs at once.** Their indexes were 2,049, 21,397 and 22,975 in one run, and 8,704, 27,374 and 28,450 in the other. Each took 0.4 to 0.8 s for 105 MB.
- **The encoding takes many cores.** It runs on one goroutine. Only the capture is parallel.
- **The snapshot's syncs delay those of the log.** On a quiet ext4 disk, a script's `fdatasync` of 2 kB had a p99 of 1.6 and 2.9 ms alone, and 2.0 and 2.9 ms beside 200 synced writes of 1 MiB.
  Pauses of 20 ms between those writes gained nothing. Deleting the file delayed one sync by 12 to 23 ms. The history's store was not measured by itself.

A third run, with the runtime's start and the replicas' data on that disk, had 42 / 110 ms during a snapshot, 90 / 268 during a collection, and 37 / 118 otherwise. So snapshots added
nothing to its p99, but the whole run was slower than on tmpfs: 44 / 219 ms against 16 / 101. Whether the disk or other load on the machine caused that was not isolated.

## What stands in the way

The history is a third of a snapshot, and changes completely between two. On disk by itself, it would leave both snapshots and increments.
