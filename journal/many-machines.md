# Many machines

## Questions

The runs on one 32-core machine left four questions that only more machines can answer.

1. `ceiling` has 10,000 switches, whose threads exceed that machine's `kernel.pid_max`. What are its p99 and
   the replicas' memory and CPU?
2. `wide-network` has a p99 of about 390 ms with all stores on one disk, and 112 ms on tmpfs. What is it when
   few switches share a disk and a scheduler? And `reference`, `burst`, `peering-hub` and `sustained`?
3. Does a power loss of all three replicas under write load lose a saved change? So far, only a build with
   fault injection has lost unsynced writes.
4. What do replicas in three zones 2 ms apart cost, and what does one slow disk add?

## Setup

Commit `bacfb55` ran on 16 virtual machines, each with 8 AMD EPYC cores, 32 GiB and its own ext4 disk. A machine
had 125 switches, or 625 in `ceiling`. Machines 0 to 2 also had a replica each, and machine 0 the API client.

The network was a user-space tunnel that runs on the machines' own cores, so it is slower than a real one, and
its speed varies between runs. The provider reported a minimum round trip of 2 ms, and says that processor speed
can differ between machines by a factor of 2. Each row below is a single run.

    fabric-lab generate PROFILE --duration DURATION --seed 7301 --output-directory workload
    fabric-lab run --workload workload --output-directory result --secret-file secret \
        --shard-index $I --addresses $ADDRESSES
    fabric-lab check shards/* --output-directory .

## Latency (questions 1 and 2)

Every row passed its checks with 0 violations and no failed change, and sent at least 97,600 of its 100,000
packets/s. **Every row misses its latency target.** `ceiling` ran with `--profile-replicas`.

| Profile and plot | Duration | Changes | p50 (ms) | p99 (ms) | Max (ms) | Target p99 (ms) |
| --- | --- | --- | --- | --- | --- | --- |
| [`reference`](../docs/images/latency/reference-machines.svg) | 15 s | all | 11.4 | 24.4 | 69 | 20 |
| [`ceiling`](../docs/images/latency/ceiling-machines.svg) | 15 s | all | 84 | 227 | 734 | 50 |
| [`wide-network`](../docs/images/latency/wide-network-machines.svg) | 15 s | `wide` | 424 | 543 | 576 | 100 |
| | | `other` | 17 | 40 | 402 | 20 |
| [`peering-hub`](../docs/images/latency/peering-hub-machines.svg) | 10 s | `hub` | 162 | 333 | 333 | 100 |
| | | `other` | 19 | 42 | 94 | 20 |
| [`burst`](../docs/images/latency/burst-machines.svg) | 10 s | `burst` | 934 | 2,237 | 2,529 | |
| | | `other_during_burst` | 104 | 1,275 | 1,405 | 20 |
| [`sustained`](../docs/images/latency/sustained-machines.svg) | 5 s | all | 538 | 5,731 | 6,521 | 100 |

The burst drained in 2.18 s, against a target of 2 s, and 1,273 of that run's 23,026 changes were missed.
`sustained` achieved 4,583 of 10,068 changes/s, and 14,228 of its 50,341 changes were missed.

| Profile | Highest peak RSS of a replica | Busiest replica | All three replicas |
| --- | --- | --- | --- |
| `reference` | 293 MiB | 0.85 cores | 2.32 cores |
| `ceiling` | 1,471 MiB | 1.76 cores | 4.92 cores |

Five times the size takes 5.0 times the memory and 2.1 times the CPU.

One run failed. The first `wide-network` run had an external timeout of 60 s, which ended the lab while it read
the final tables of 11.7 million entries. The checker therefore failed `run/completeness`, and its figures do not
count (p99 517 ms for `wide`, 121 ms for `other`). The second run took 81 s.

### What limits it

The guess was that `wide-network` would approach its tmpfs figure once the disk was no longer shared. That was
wrong: it was slower than on one machine, although a sampled switch machine was 75% idle and its disk 25% busy.

The next suspect was the [send window](delta-scheduling.md). It shrinks whenever an acknowledgment is a few
milliseconds late, so network jitter can hold it near its minimum of 8. Three runs changed only that minimum.
All had 0 violations.

| Profile | Changes | Minimum | p50 / p99 with 8 (ms) | p50 / p99 with that minimum (ms) |
| --- | --- | --- | --- | --- |
| `ceiling` | all | 128 | 84 / 227 | 40 / 177 |
| | first to last switch | | 55 / 158 | 9 / 38 |
| `peering-hub` | `hub` | 1,024 | 162 / 333 | 40 / 144 |
| | `other` | | 19 / 42 | 15 / 56 |
| `wide-network` | `wide` | 128 | 424 / 543 | 319 / 735 |
| | `other` | | 17 / 40 | 43 / 117 |

So the window did limit the fan-out in `ceiling` and `peering-hub`, but a larger one made the p99 of
`wide-network` worse, for the other tenants by a factor of 3. Commit `53bfe9c` made 128 the default while the lab
kept passing 8. That shipped a value which no fault test used, so `a146fb9` returned to a fixed 8.

The rest is probably the tunnel, but no run isolated it. During `wide-network`, machine 0 sent about 50,000 TCP
segments/s, and the two processes that carry its traffic used about 0.9 and 0.7 cores. The median API response
took 7 ms in `reference`, 25 ms in `ceiling`, 47 ms in `burst` and 81 ms in `sustained`. The lab sends a tenant's
changes one at a time, so they then queue in the lab: that wait alone had a p99 of 2,137 ms in `burst`, 5,672 ms in
`sustained`, and 137 ms in `ceiling` with the larger window. The latency on a real network remains unmeasured.

## Power loss (question 3)

No saved change was lost. Three replicas, set up with `fabric-controller init` and `join`, ran without switches.
From a fourth machine, 24 clients committed `tenant_create` transactions with unique names, about 1,300 per second,
and recorded each acknowledged version. Five times in 34 s, the provider's power-loss fault killed all three
replicas and dropped their disks' unsynced writes. They were started again 1 s later.

| Observation | Result |
| --- | --- |
| Acknowledged changes | 33,126, with no version given twice |
| Missing, or with another version, in `GET /v1/tenants` of each replica | 0 |
| Failed attempts | 497, of which 34 had committed |
| Longest time without an acknowledgment, including the 1 s of downtime | 1.71 s |
| Control: an unsynced overwrite of a file on the same disk | Lost in 15 of 15 cases |

The fault tears no 4 KiB block, and any fsync saves all creations and renames. So this run tests neither torn
writes nor missing directory syncs.

## Zones and a slow disk (question 4)

The replicas were at least 2 ms apart in every run, but so were the client and the switches, so the cost of zones
alone was not isolated. For the slow disk, one follower's disk was limited to 300 operations per second. Its mean
log write took 6.3 ms, against 0.6 and 0.7 ms on the other replicas. The switches' stores were on tmpfs
(`--store-directory /dev/shm`), so that the limit did not slow that machine's switches.

`reference` for 10 s then had p50 11.7 ms, p99 24.4 ms, a maximum of 57 ms, no leader change and 0 violations,
which is about the same as without the limit. A slow disk on the leader was not tested.
