# Table store

## Problem

A switch acknowledges only durable versions, so one synchronous write lies on the path of every change. Recovery may
drop a torn last record, which was never acknowledged, but not a damaged last record, which may hold an acknowledged
revocation. A log with one checksum per record cannot tell the two apart.

## Options

| Option | Result |
| --- | --- |
| Append-only log with record checksums | Not built. The ambiguity above, and every append changes the file size. |
| A commit marker after each record | Not built. Two synchronous writes per delta. |
| Preallocated log, replaced by a new file when full | Not built. With 2,000 records per file and a span of 30 switches, 1.5% of the changes would wait for a file replacement on some switch, which is inside the p99. |
| A ring of sectors, each with its own checksum | Chosen. |

Unused sectors are checksummed too. A torn write then leaves only valid sectors, some old and some new, and any invalid
sector is damage. A snapshot is an ordinary record in the ring, so compaction costs one larger write and no metadata.
The file is replaced only when the table has doubled. A disk that tears within a sector looks damaged, which costs
availability but is safe.

Each sector carries the hash of its record. Without it, the remains of two torn writes at the same position could
combine into a record that looks complete.

`Load` syncs the file before it returns. A killed process can leave its last record in the page cache only, and the
next process would otherwise acknowledge that version without writing anything.

The way the write is issued is in [switch-wake-ups.md](switch-wake-ups.md).

## Large tables and compaction

A resync of 128 MiB held the table four times, and wrote a file six times its size. `Load` read that whole file, and a delta waited
for the whole write of a compaction. A table of median size was compacted about every 100 deltas. The format is unchanged:
766c48d and this design took turns on one store, through 12,500 deltas.

| Change | Reason |
| --- | --- |
| A random nonce replaces the hash in each sector | Recovery only compares it. A record can now be written while it is encoded. |
| Chunks from the replica, and sectors from the file, are applied as they arrive | No copy of the whole delta is needed. One that exceeds the table is stored as a snapshot. |
| A ring is three times the snapshot, plus 1 MiB | Half the writes for a large table, and at least 500 sectors of deltas before a new ring is compacted. |
| A snapshot above 2 MiB is compacted into a new file | A delta then waits for one small write and the rename. |
| Each switch draws its threshold | The hosts of a wide network would compact during the same change. |

| Largest table, 8 busy cores | Before | After |
| --- | --- | --- |
| Resync of an empty store, in the predecessor of `BenchmarkResyncOfLargestTable` | 3.2 s | 3.0 and 1.7 s |
| Peak RSS | 529 MiB | 215 and 214 MiB |
| `BenchmarkLargestTable/Save` | | 0.7 s and 0.6 MB allocated; `dd` writes that file in 0.3 s |

In `BenchmarkChurn`, a table of 10,000 entries has a live heap of 1.78 MiB after 500,000 replacements and 1.85 MiB after 5 million.

## A removed store

After `rm -r` of the state directory, writes went to the unlinked file and were acknowledged as durable. Each `Save` now reads the
link count first, and creates the directory and the file again. That is 2% of a switch's CPU time. A check once a second would be free,
but would leave a second of false acknowledgments.

## System calls per delta

Storing a delta took 16 system calls on files with one version mark. A prototype removed 13, by trusting the directory's ctime and mapping the mark. That
needs rules for a clock tick, for SIGBUS and for a replaced mark. An open descriptor of the mark would also keep its file system from being remounted read-only.

Half of them go without any such rule. An open file keeps its inode, so a path check needs only the `stat` of the path. The mark is opened without `os.File`, whose
setup for the poller took five calls. `BenchmarkSmallDelta` on tmpfs with two marks, in three alternating runs on a busy machine, took 40, 40 and 38 µs before, and 27, 29 and 25 µs after.
The effect on a wide change was not measured.
