# The history on disk

## Problem

At 5,000 changes/s the history in memory lasted 100 s, and values 20 s. It took 21% of the applier and 105 MiB of heap ([record-storage](record-storage.md)),
because the archive has a queue and a heap position for each of 100,000 tenants. No route read the values.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| Library | bbolt has no checksums, and an index by tenant would dirty one page per change. Own segment files are a new format. Neither was built. | Pebble: checksummed blocks, sequential writes, and a file system for crash tests. It makes the controller's binary larger, and ends the process on a failed write unless its logger blocks. |
| Who writes | The applier, or a follower | A follower. The state keeps a tail until the store has synced it, and a snapshot includes that tail. So a power loss leaves no gap, and the applier never waits for the disk. |
| Enforcement of old versions | Read scopes from disk, or keep them in the state | In the state, for 24 MiB. Those reads hold the state's lock, and relays and new replicas need them at once. Older ones are loaded before the lock is taken. |
| Fetch | Newest first, or oldest first | Oldest first, so that the store only appends. A marker for each tenant's last evicted fragment is part of the same stream. |
| Fairness | Sizes and a heap in memory, or a periodic pass | A pass that reads the archive twice. It keeps no state, so a restart rebuilds nothing. |
| Names in values | Rewind the tenant, index deleted records, or store the names | Stored with the version, outside its hash. A read is then one lookup. |
| Backups | The whole store, or what level 3 keeps | The latter, in the existing sections. An hour of a region would be 2.6 GB. |

## Measurements

All are single runs on 16 shared CPUs at a load average near 100, so the times are upper bounds.

The applier, in a CPU profile of `benchmarks/state` at its highest rate:

| Part | Share of the applier |
| --- | --- |
| Before: `commitHistory` | 21% |
| After: `commitHistory`, of which 6 points are the networks' last versions, which are state | 10% |
| New: the names of networks and hosts, before hosts came from the map instead of the tree | 3% |

`BenchmarkStore`, with 100,000 tenants and 2 to 2.5 million rule changes:

| Variant | CPU µs per change, with `Apply` | Write amplification | Longest step |
| --- | --- | --- | --- |
| No store | 24 | | |
| Growing | 46 | 2.9 | |
| Growing, tables split by key prefix (chosen) | 44 | 2.2 | |
| Evicting, in batches of 1 MiB | 69 | 2.9 | 17 s |
| Evicting, in batches of 16 MiB, with the markers read in advance (chosen) | 57 | 2.5 | 3.5 s |

A change takes 284 bytes before compression and 145 on disk. An hour at 5,000 changes/s is therefore 5.1 GB of the 8 GiB limit, and 2.6 GB of disk.
`TestRetentionAtTheRegionsRate` with `-change-rate 5000` ran 70 minutes of rule changes in virtual time: the store ended with 5,228 MiB before compression and about 2.7 GB of files,
and returned each sampled version of the last hour. The store costs more CPU time than the archive did, 0.1 to 0.17 of a core at that rate, but none of it on the applier.

## Wrong guesses

- Pages were fetched uncompressed. Over 2 Mbit/s, a follower's watch got 503 for longer than a minute after 60 MB of large transactions. With zstd it completes.
- Small eviction batches wrote a marker for nearly every fragment, because a batch rarely has two of one tenant.
- `apply` searched the whole history for a deleted tenant, which could now be 18,000 requests. It first asks the index of deletions.

## What it costs

After a restart of all replicas, `/v1/pending` lists every version only within the scopes' window. Level 3 also had the archive's, so a flood
could not displace another tenant's. Enforcement queries stay exact, but an old version's earlier versions are no longer narrowed by still older ones.
