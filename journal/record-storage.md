# Records and the garbage collector

## Problem

With the region's state a replica has 1,893 MiB live in 20.1 million objects before any switch connects, and 5 GiB of RSS. One collection takes 2.5 s
of CPU time. The targets are 3 GiB of RSS, and a p99 during a collection within 1.5 times the usual. **Neither is met.**

| Part | MiB |
| --- | --- |
| Rules, of 160 bytes; ports, of 176; their names, groups and addresses | 305; 226; 140 |
| B-trees of records and addresses | 320 |
| Segments: entries; tree nodes, of which every network has three of 256 bytes | 134; 210 |
| Networks and tenants with their index structs | 200 |
| History | 105 |

## Done

One run each, `GOMAXPROCS=8`, on 16 CPUs of a busy machine.

| Change | Gain by itself |
| --- | --- |
| Equal group names and lists share their memory, through a direct-mapped cache | 3.2 million objects and 72 MiB fewer. A collection takes 2.1 to 2.4 s instead of 2.5. |
| Huge pages for 8 GiB of the heap, instead of 768 MiB | A change takes 33 µs instead of 39, and a collection 1.9 s instead of 2.2. Asking takes 20 ms. |
| [Increments](snapshot-increments.md) | A snapshot allocates 300 to 400 MiB, and makes each written B-tree node be copied. That now happens every 90 to 120 s instead of every 6 s. |

`unique.Make` was rejected for the groups: it drops a string as soon as no `Handle` refers to it, and each entry is a weak pointer for the collector.

The applier's profile is flat, and mostly cache misses: 31% operations, 21% history, 17% the bound on a host's table. A change allocates 5.4 kB in
30 objects, without its decoding. The applier alone manages 25,000 to 30,000 changes/s in batches of 20, so the target of
30,000 commits/s, which also need the log and the API, is not met.

## Design of the rest

A throwaway prototype replaced parts of a loaded state with immutable strings of about 1 kB, and measured two collections after each step. It had no
lookups or writes, so it bounds the gain.

| Packed, cumulatively | Live MiB | Objects | CPU time of a collection |
| --- | --- | --- | --- |
| Nothing | 1,715 | 16.4 million | 1.7 to 1.8 s |
| Ports and rules: encoded by name in the tenant, and as id and name in the network | 1,156 | 8.4 million | 0.9 s |
| The entries of each segment | 922 | 4.6 million | 0.8 s |
| Address ranges, MACs and groups | 876 | 3.5 million | 0.6 s |

So records give most of the gain, and 3 GiB needs the first two steps. The rest is the 169,000 networks and 100,000 tenants themselves. A smaller heap also
collects more often: only a mark of under 1% of the time takes collections out of the p99, which needs the heap goal to stay at about today's size.

A table should be a B-tree of pages by first key, or a single page while it is small, with an overlay of decoded records. Replacing the pointers outright
fails in three places:

- A prepared transaction's records hold `pendingVersion`, which the applier overwrites in place. Encoding 100,000 records again would hold it for about 150 ms.
- `checkRuleConflicts` and the undo log compare records by pointer.
- The codec of level 2 does not keep which port bound a rule of level 1 stated.

With an overlay, a transaction writes as it does today, and level 1 never packs. After a small commit the applier moves its records into their pages, one page
copy each. Those of a large one move a page at a time, between entries. Loading builds pages directly, and a snapshot copies their bytes. The tables are reached through
`kinds_storage.go`, `resource_views.go` and about 20 direct lookups. Segments need a packed leaf in `flowtable.tree`, which the switch shares.
