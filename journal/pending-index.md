# An index of pending versions

## Problem

Release 0.3.0 had two structures for one question, and both grew with span × changes.

| Structure | Cost | Seen as |
| --- | --- | --- |
| A backlog entry in the tracker for each host and change | 1.1 ms per change at 10,000 hosts, on the applier's path, under the lock that every acknowledgment took | 10,000 `port_create` in one such network had not finished after 155 s. |
| The pending list, which replayed the history's spans under the state's read lock | O(span) for each version since the oldest applied one, and a merge of all tenants' archives for each step | After a zone was away for longer than the history, one `/metrics` or `/v1/hosts` delayed all changes by 18 and 29 s. The scan went on after its client had left. |

Each wait also listed and sorted its whole span under that lock: 256 kB for one version of the largest network.

## Options

| Option | Why not |
| --- | --- |
| Take each host's oldest pending version from its backlog | It keeps the backlog. It was also the first design, and [omitted versions](bugs/pending-list-omits-awaited-versions.md) that await earlier ones. |
| Let the publisher feed the tracker from the update logs | The publisher runs behind the state. A query that sees version V and misses a host that joined at V answers "enforced". The model finds it (`DESIGN_QUEUE_AFTER_UNLOCK`). The update logs are also trimmed by size, and index only local streams. |
| Pass an immutable view of each changed span | Every join then copies the span under the state's lock: 256 kB, up to 500 times a second in a scale-out. |
| Keep a count of hosts per change | Each acknowledgment must then find its changes: 40 networks per host. |
| Always scan for the version after the last completed one | Every slow host in turn ends a pass, so a change costs O(span²). The scan aims at the lowest awaited version instead. |
| **A copy of the span intervals, a log per network and one scan per span** | Chosen. By its layout, the copy takes about 70 MB at 1.2 million ports. |

[The manual](../docs/development/status.md) describes the result. Three decisions in it:

- **The state still defines a scope.** Tenants' scopes and the narrowing of earlier versions stay in `intent`. `State.ListRequirements` remains as the definition that tests compare with.
- **A restarted replica fetches the log from its peers.** The history keeps 100 s of the region, and a zone can be away for longer. Making the log replicated state would let one dead host grow every snapshot. Storing it on each disk would also cover a restart of all replicas, but those then know no acknowledgment of the absent hosts either.
- **A second scan over the local hosts decides when to report.** A fixed delay would add to every wait, and reporting at once would send one for nearly every acknowledgment. Neither was measured again.

## Measurements

Each change by itself, in benchmarks on a shared machine with a load average of 30 to 70. The absolute times are therefore high.

| Benchmark | Before | After |
| --- | --- | --- |
| 100 changes of a network on 16,000 hosts, and one acknowledgment from each host; 0.3.0's tracker against the index | 156 ms | 8 ms |
| An acknowledgment without a pending change, from 8 threads, including its report; the same | 217 ns | 278 ns |
| Oldest versions of 30,000 hosts with 900,000 pending changes (`BenchmarkZoneOutage`): a search per host, then a pass over the spans | 403 ms | 185 ms, and 106 ms at a lower load |
| Building the index of that state: a map of networks per host, then a slice | 2.5 s | 1.1 s, at a lower load |
| `port_create` among 840,000 ports on 20,000 hosts, three alternating runs: the exact table size, then a sum that bounds it | 66 to 77 µs | 31 to 44 µs |

So the shards alone gain nothing: an uncontended tracker was already fast. The gain is that no lock is held for a span.

The lab, with 20 real hosts and the others emulated, on 16 CPUs that other work also used, with 0.0% steal. One run each. Cells are p50 / max in ms.

| Run | Hosts | `/metrics` | `/v1/hosts` | `/v1/pending` | Violations |
| --- | --- | --- | --- | --- | --- |
| `region --scale 0.25`, 20 s, `--tenant-tokens` | 7,500 | 17 / 50 | 44 / 74 | 4 / 6 | 0 |
| `region-zone-loss --scale 0.25`, 66 s | 7,500 | 30 / 66 | 63 / 184 | 18 / 46 | 0 |
| `region-overload --scale 0.25`, 40 s | 7,500 | 25 / 58 | 74 / 170 | 6 / 21 | 0 |

That outage was shorter than the history. A longer one is covered by tests that count work, and by the benchmark above.
At 30,000 hosts on 32 quiet cores, with 200 real hosts, `region` had reads of up to 20 s (`/metrics`) and 13 s (`/v1/hosts`) just before the index.
With it and other changes, the slowest `/v1/hosts` took 1.6 s, on a saturated machine.

## Wrong guesses

- **The first read of the oldest versions searched each host's networks.** With 120,000 networks pending, that was 400 ms of cache misses for 30,000 hosts on a busy machine. One pass over the spans with a pending version took 185 ms there, and costs nothing when none is pending. A read of under 256 hosts still searches.
- **Merging pages into a thinned log would have made "enforced" false.** A change that one network's log has dropped leaves the index when its other networks finish, and the page then declares that range complete. This was found by reading. A thinned index fetches no page.
- **Short turns with a lock are not free.** A scrape took the tracker's lock 30,000 times, and the index's 10,000 times more with a zone away. It now copies the stream tables once.

## What stands in the way

- **`/v1/hosts` misses its 1 s at 30,000 hosts when the replicas are saturated.** In a profile of such a run it used 0.5 s of CPU time in 30 s, so it waits. By reading, it waits for the applier four times in a row: for its quorum read, for the membership, and for each of two rounds that confirm applied versions.
- **A replica that has loaded a region's snapshot answers no status for about a second,** while it builds the index under that lock.
- **Reports cost 14% of a core per replica** at 7,500 hosts, three quarters of it in the writes of up to 1,000 reports a second to two peers. Every replica broadcasts, so relays should report to the leader only.
- **A restart of all replicas forgets acknowledgments and the older log.** A host that stays down is then listed from its first join.
