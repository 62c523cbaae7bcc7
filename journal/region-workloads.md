# Generating and checking a region

## Problem

`region` has 20 times the ports of `reference`, 80 times its changes, and about 205 million pairs of a change and an affected host in
5 minutes. By reading, the lab of 0.3.0 could not hold that:

- The model copied a network's host list whenever a host joined or left, and the generator kept every copy.
- The checker kept the affected hosts of each change, and the affecting versions of each host: 16 bytes for each pair, before any report.
- The true difference of a resync hashed both whole segments, 64,000 entries each, for every pair of versions.
- An answer's pending list was searched linearly for each affected host. After a zone's loss that is 5,000 × 5,000 steps.
- Nearly all checks ran on one processor, and `parallel.ForEach` gave each worker one contiguous range, so one worker got the whole topology.

## The profiles

| Question | Choice | Why |
| --- | --- | --- |
| Where does a new port of a large network go? | To a new host only after another has left. | With any host, a span of 1,000 leaves its class within a second. With a fixed set of hosts, almost no host ever joins, and a join is the most expensive change. |
| Which ports carry packets, with 200 real hosts of 30,000? | 30% of the small networks are within one rack. | With uniform placement, two ports of a small network are almost never both on real hosts. |
| How are the streams of changes merged? | All arrival times are drawn first, and each change is drawn in time order. | An evacuation touches every tenant, and each change must be valid after the ones before it. |
| What is a burst "over all tenants"? | 15,000 further changes/s, uniform over the small tenants. | Multiplying all rates by 4 would be 2.7 million deliveries a second, which is a different test. |

`reference`, `peering-hub` and `wide-network` have the same events as before for the same seed (compared at scale 0.2).

Generating `region` (300 s, 735 MB) takes 32 to 35 s and 8 GB on a loaded 32-core VM. About 28 s of that is the single thread that applies
4.8 million operations to the model.

| Change | Gain |
| --- | --- |
| Insert the encoded tenants into `topology.json`, instead of passing them through the encoder again | 6.8 s of the profile |
| Merge the faults into the sorted changes in place, instead of copying all events | 4.4 s of the profile |
| Delete a port's name by index, and compare a hash before each name in small maps | 1.4 and 2.0 s in two paired runs, for both together. I had guessed that the names' cache misses dominated. The hash was removed again. |

Further gains need several models in parallel, which peerings between any two tenants prevent.

## The checker

A network stores, for each host that it ever had, the port count by version. A span is listed from that when a check needs it, and then dropped.
The version that a returning host must reach is found by walking the log backwards. A true difference compares only the keys that were written in between.

The test was a synthetic history of the full `region`, in which no delta is coalesced: 204.8 million reports, 1.5 million changes, 124,000
answers and 30,000 tables, without packets or faults. A real run has fewer reports. Each row is one run.

| Build | Load | Check | CPU time | Peak RSS | Machine |
| --- | --- | --- | --- | --- | --- |
| Parallel, no host lists | 24 s | 58 s | 679 s | 38 GiB | About 8 free cores |
| Also: an inline "occupied since" version for each host, departures only at versions that lost a host, and a search hint for each host's reports | 15 s | 41 s | 436 s | 35 GiB | 16 CPUs, alone |

In the first profile, listing spans took 154 s and the search of reports 145 s, nearly all in cache misses. What remains is the sequential
replay (about 20 s), JSON, and page faults. The reports take 64 bytes each while they are sorted, so memory still grows with the deliveries that
actually happened. Checking host by host from a file sorted by host would remove that.

All builds with deliberate defects in `test/faults` are still caught, and a property test compares the spans with those derived from the ports.

## The driver

At 10,000 changes/s on 600 hosts (580 emulated, 16 CPUs, 0.1% steal), the lab used 1.6 cores and submitted a change 0.2 ms late at the median
and 6.2 ms at the p99, which includes waits for dependencies. The client's queue added 7 ms, and the commit 10 ms. Reading each new port takes 13% of the
lab's CPU time, and could be deferred for ports on emulated hosts. 20,000 changes/s was not measured.

With `--tenant-tokens`, a tenant's changes alternate between two credentials, and so each waits for the result of the previous one. In
`region-burst` at scale 0.25 on 16 CPUs, that wait was the longest phase of all 94 slowest changes of the class that has the `busy` tenants.
A queue for each tenant would remove the wait only between two changes with the same credential, which are about half.
