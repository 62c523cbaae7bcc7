# Records and the garbage collector

## Problem

With the region's state a replica had 1,893 MiB live in 20.1 million objects before any switch connected, and 5 GiB of RSS. One collection took 2.5 s
of CPU time. The targets are 3 GiB of RSS, and a p99 during a collection within 1.5 times the usual.

| Part | MiB |
| --- | --- |
| Rules, of 160 bytes; ports, of 176; their names, groups and addresses | 305; 226; 140 |
| B-trees of records and addresses | 320 |
| Segments: entries; tree nodes, of which every network had three of 256 bytes | 134; 210 |
| Networks and tenants with their index structs | 200 |
| History | 105 |

## Options

| Option | Result |
| --- | --- |
| Equal group names share their memory | 3.2 million objects fewer. Packing replaced it. |
| Huge pages for 8 GiB of the heap, instead of 768 MiB (kept) | A change takes 33 µs instead of 39, and a collection 1.9 s instead of 2.2. |
| Immutable pages with an overlay of decoded records | Not built. Every read would search twice, and the applier would need a step that empties overlays. |
| A tenant stays one encoded blob until it is used | Not built. Changes are spread over all tenants, so most would decode a whole tenant. |
| Each record in both its tenant's and its network's table | Not built. It saves one lookup, and adds about 220 MiB. |
| **Every write goes straight into copy-on-write pages** | Below |

`packed.Map` is a B+ tree whose leaves are byte slices of at most 24 items or 1.5 kB, searched linearly by the first 8 bytes of each key. A map of one page is
one object. A page that no copy shares is modified in place. A copy sets one flag, which a write passes down to the children, so there are no owner ids.
A record is stored in its snapshot encoding, so every kind packs with the codec that it already has, and no stored format changed.

The overlay was meant to avoid three problems. Each had a smaller solution:

- **A prepared record holds `pendingVersion`.** The pages that the fork has written are exactly its unshared ones. The applier shortens that varint in them, in place.
- **Records were compared by pointer.** The conflict check finds replaced rules in the undo log. Tokens are compared by their bytes.
- **Level 1 stores which port bound a rule stated,** and the codec does not. Each value has one byte of flags. Without it, only the trace of level 1 failed.

A check of conflicts decodes up to 33 rules of a bucket, so it keeps them for its transaction.

## Gain of each step

One process with `GOMAXPROCS=8` loads a snapshot of the region, and applies 300,000 of its changes in batches of 20. Every step gave the same version hash.
Other work overloaded the machine, so CPU times vary by a factor of 1.5 between runs. Bytes and objects are exact.

| Step, cumulatively | Live MiB after the load | Objects, millions | CPU time of a collection, s | Allocated per change, kB |
| --- | --- | --- | --- | --- |
| Before | 1,723 | 16.2 | 2.0 | 12.6 |
| Records and the indexes of networks in pages; no index of groups | 1,196 | 7.3 | 0.8 | 13.2 |
| Entries of segments in pages | 986 | 3.5 | 0.6 to 0.7 | 13.8 |
| Increments reuse their buffers; three more kinds have a table in each network | 1,063 | 3.7 | 0.9 | 9.1 |

| Change | Gain by itself |
| --- | --- |
| A snapshot copies the records' bytes | Encoding takes 0.7 s of CPU time instead of 1.4. |
| Capturing runs in parallel, and takes the pointers of spans without reading them | The applier waits 11 ms instead of 101. |
| Each host caches a bound on its table | That check takes 6% of the applier's time instead of 15 to 18%. A large transaction with bindings can be prepared in a region, where it never could. |
| Segments under 32 kB do not cache their encoding | The caches held 144 MiB with 30,000 switches. |

**The switch pays for sharing the type.** A cold delta in a network of 10,000 ports takes 12 µs instead of 7, because it copies a page and three branches.
Installing a large table takes 1.2 to 1.5 times as long, and an index holds its own copy of an entry. Two representations would have doubled the code of
resyncs, audits and traces. With a separate lookup before each write, installing took up to twice as long.

## When to collect

With 30,000 switches a replica still has 8 million objects, about half of them in connections, update logs and the pending index. Assists were 4 of the
14 s that its collections took in 40 s. The guess was that the runtime starts too late, just in time for its goal. So commit cb3e13a4 gave a large heap a
distant goal, and started each collection itself after 768 MiB or 40% of growth.

| `region`, 40 s, overloading 16 CPUs, one run each | Live heap, MiB | Mean RSS at the end, MiB | Assists in a collection, s | Between collections, s |
| --- | --- | --- | --- | --- |
| The runtime's start | 1,790 | 3,565 and rising | 1.0 to 1.4 | 11 |
| The early start, and no cached small encodings | 1,640 | 3,198 | 0.5 to 0.8 | 8 |

The guess was half right. By the runtime's source, each goroutine's first allocation in a collection owes at least 64 kB of marking, whatever the goal. A replica has 17,000
goroutines, so that alone exceeds the background's credit. Only fewer goroutines that allocate would end the assists. The second run was slower, and had 13,910 resyncs
where the first had 102. The builds differed in more than this, and the cause was not isolated.

**The early start was then removed, because it showed no gain.** These are one run each, on 16 CPUs without steal, with the replicas' data on tmpfs. The build without it
also has the cheaper estimate of the next section. `reference` had `--scale 10 --change-rate 5000` for 30 s, with 19,950 emulated and 50 real switches, and no violation.

| Measure | Early start | The runtime's start |
| --- | --- | --- |
| `reference`: p50 / p99, ms | 17.2 / 125 | 16.0 / 101 |
| The same during a collection | 51 / 152 | 46 / 125 |
| The same without a collection or snapshot | 15.2 / 61 | 13.3 / 49 |
| Changes during a collection | 18% | 23% |
| Assists in a collection under that load, s | 0.04 to 0.19 | 0.09 to 0.43 |
| Peak RSS, MiB | 2,585 | 2,411 |
| The region's state without switches: commits/s | 28,300 | 25,900 |
| Its peak RSS after the load; after the commits, MiB | 2,325; 2,532 | 2,020; 2,574 |

It does halve the assists, but the latency did not follow. The commits/s favor it by 9%, where three runs of one build at scale 0.25 differ by 16%.
`region` with its switches was not run again. Its live heap is twice that of `reference`, so the heap's goal there rises from 2.4 to about 3.2 GiB, and the RSS probably with it.

## The estimate of a batch

`estimateBatch` runs under the state's read lock, so the applier waits for it. It decoded an operation's port up to three times and its rule twice, and now does so once.
These are commits/s of `benchmarks/state -scale 0.25 -changes 4m`, alternated, on 16 CPUs without steal, with the data on tmpfs. The heap is too small for the early start.

| Build | First | Second | Third |
| --- | --- | --- | --- |
| Before | 28,400 | 31,000 | 26,700 |
| One lookup for each operation (kept) | 31,300 | 33,700 | 32,000 |
| No budget and no lock at all, as an upper bound | 32,700 | 36,900 | 35,700 |

The kept change won each round, but its gain is probably below those 9 to 20%: in profiles on an overloaded machine, the estimate only fell from 14 to 16% of the applier's time
to 13%, and the one pair at scale 1, above, shows no gain. The guess that decoding dominates was wrong. The rest is flat, and looks like cache misses on the tenant, its page and its span.

The estimate still holds the lock. It reads tenants and pages that the applier modifies in place, and capturing them would make the applier copy each page that it writes next.
Omitting it would gain another 4 to 12%, but `Batch.MaxCost` counts only the work of tenant tokens, so nothing else bounds an administrator's batch.

## What stands in the way

This list is of 2c91a6a9. [A later entry](garbage-collection.md) continues it, and [Performance](../docs/performance.md#restart-and-snapshots) has the current figures.

- **30,000 commits/s is missed, at 22,000 to 24,000.** The leader's state lock is held 90% of the time: 74% by the applier, and 15% by the estimates of incoming batches.
  Single runs on tmpfs reached 26,000 and 28,000. The applier's profile is flat: 40% operations, 28% spans, history and hashes, 10% old and new values, 8% entries.
- **3 GiB is missed under `region`, at 3.1 to 3.3 with the early start.** The heap peaked at 2.5 GiB. The rest is fragmentation, stacks and the runtime's metadata. A restart or a join
  adds the garbage of a load. Parsed client certificates take 50 MiB, and each further kind 56 bytes in every network and tenant.
- **The p99 during a collection was 1.3 and 2.0 times that of other times** in those two runs, but the median was 6 and 10 times. Both overloaded their CPUs, so the ratio
  of the p99s shows little. A mark takes two more cores for a second, and at least one of three replicas was marking for a third of the time.
- **`reference --scale 10 --change-rate 5000` has a p99 of 556 ms, where the target is 50.** That was one run of 30 s on 16 CPUs without steal, with 50 real switches, no violation, and
  a sixth of its 1,000,000 offered packets/s. The p50 / p99 was 147 / 595 ms during a collection, 412 / 616 during a snapshot, and 19 / 315 otherwise: 1.9 and 2.0 times.
  Later runs had a p99 of 101 and 125 ms on tmpfs and 219 ms on disk, and [collections, not snapshots](snapshot-increments.md#latency-during-a-snapshot), caused their slow changes. The command is
  `SCALE=10 scripts/benchmark-enforcement bin out 31 reference+30s+rate=5000+real=50`.
