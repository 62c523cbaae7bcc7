# The log's end mark

## Problem

A log whose last sector was zeroed looked exactly like a torn write. The replica voted without a record that it
had acknowledged, formed a majority with a lagging replica, and a saved revocation was lost. Treating every torn
end as damage is no answer: after a power loss of all replicas, none could vote.

## Options

A separate sector holds the number of the last synced record. A torn write is after the mark, and damage is before it.
The question was when to sync the mark.

`BenchmarkCommit/rate=300` with `-benchtime 900x`: three replicas on one ext4 disk of an 8-core VM, 15 alternating
runs. Other work kept the load average near 20, so only the medians mean much. Median and range, in µs:

| Variant | p50 | p99 | CPU per commit |
| --- | --- | --- | --- |
| No mark | 1,507 (1,053 to 2,066) | 8,072 (3,195 to 12,739) | 2,029 |
| Write before the acknowledgment, sync at most every 100 ms | 1,521 (1,019 to 1,857) | 7,209 (2,659 to 10,303) | 2,161 |
| Sync before the acknowledgment (commit 2cb3fa1) | 2,191 (1,439 to 3,090) | 10,455 (6,887 to 20,984) | 2,277 |

Both variants with a mark also include the leader's probes. Syncing first costs 45% at the median. The background sync
loses a commit if a power loss within 100 ms of a write is followed by damage to that record. Random schedules, which aim
damage at the only other holder, hit that 3 times in 400, so the mark is synced first (`bugs/unsynced-end-mark.md`).

Not built: two alternating sectors. They would survive a torn sector, which disks do not produce, but damage to
the newer one would silently roll the mark back.

## Details

- Records say that they need a mark in a protobuf field that 766c48d ignores, so it still opens the directory.
  Eight replacements in both directions on a running cluster kept every Raft id.
- The first version never set that flag, and the tests of the log package passed. A test with the real program found it.
- A damaged mark would end a cluster of one replica, so `accept-copy --accept-data-loss` waives it. Plain
  `accept-copy` does not, because operators run that for another reason.
- A first replica whose log has no membership change, while `replica.json` lists peers, is provably outdated. It rejoins
  instead of waiting 2 s for evidence and then electing itself.

## One sync's latency for both files

The second sync was 0.56 of a typical change's 3.8 ms. Two files must still vouch for each acknowledged record, or the rollback
of one would be silent.

| Option | Judgment |
| --- | --- |
| A log whose sectors are checksummed in advance, with one sync and no mark | The fastest, by 0.15 ms more. A log file that is rolled back in place looks torn, and no single file can show otherwise. |
| A mark with only the next sequence number, synced concurrently | After a power loss the mark can be ahead of the log, which looks like damage. No replica could vote. |
| **A mark that holds the record itself** (`mirror.go`, chosen) | If it is ahead, the record is restored from it. If it is torn, the record was never acknowledged. |

The first sector decides, because it is at least as recent as every acknowledged record. A later sector of the next write shows that the
first sector's record was acknowledged, which a first draft missed. The hash of the previous record keeps the mark of another replica
from adding a record. A record above 114 KiB takes two syncs, as does everything below level 4, where 0.3.0 must read the mark.

How to overlap the syncs, for 600 bytes on ext4 and a virtio disk. Three writers at once, medians of 300 interleaved rounds on a busy machine:

| Variant | µs |
| --- | --- |
| One file | 373 |
| One after the other | 804 |
| A goroutine writes and syncs the mark; with `O_DIRECT` | 585; 620 |
| `sync_file_range` starts the mark's write, and its sync follows the log's | 614 |
| An `O_DIRECT` write of the mark first, and its sync after the log's | 746 |
| **`sync_file_range`, and a goroutine syncs** | **535** |

## 444 MiB/s of writes that the disk never saw

With the mirror, the lab reported 444 MiB/s for three replicas at 5,000 changes/s, up from 100. Pebble's compactions were the first suspect, and were wrong:
they write under 1 kB for a change.

The lab reads `write_bytes` of `/proc/PID/io`, which grows by a whole folio whenever a clean one is dirtied. On ext4, a write creates folios as large as itself.
So each record counted the 128 KiB with which the mirror was created, and the 256 KiB of zeros ahead of the log. A script overwrote 1 kB and synced it 1,000 times, in two rounds:

| The file's cache came from | `write_bytes` for each | Device's sectors for each, median | Median time, µs | CPU time, µs |
| --- | --- | --- | --- | --- |
| One write of 256 KiB | 262,144 | 4,096 bytes | 306, 299 | 301, 284 |
| Writes of 4 KiB (now the log) | 4,096 | 4,096 bytes | 272, 280 | 241, 248 |
| `FADV_DONTNEED` and `FADV_WILLNEED` (now the mirror) | 4,096 | 4,096 bytes | 241, 232 | 227, 214 |

The device wrote the same in each case, so **most of the drop in that figure is accounting, and no gain.** The real gain is 20 to 70 µs for each of a commit's two syncs, presumably because
the kernel no longer walks the 64 blocks of a folio. A file system that tracks no blocks within a folio would have written all of it.
