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
