# Relays

## Problem

Three voters served every switch. At 30,000 hosts each had 10,000 streams, which took most of its CPU time, and a reconnection of many switches competed
with commits. Capacity has to grow with machines without adding votes. [Relay internals](../docs/development/relays.md) describes the result, and
[placement.md](placement.md) where a switch connects.

## How a relay gets the state

| Option | Assessment |
| --- | --- |
| More voters | Each one adds to the quorum, and reports grow with the square of their number. |
| **Raft learners that apply the log** | Chosen. Snapshots, repair, the state hash and the lease for "current" exist already, and a relay cannot compile another table than a voter. |
| Compiled updates from a voter | It needs a second replication protocol, with its own resync and its own proof of being current. It would save the applier only. |
| A follower feeds the relays | It spares the leader's link, but adds a hop to every change, and a follower's fault would move switches. Not built. |

A CPU profile of one of three relays, in `region` at 9,900 hosts, decided against compiled updates:

| Part | Share of the relay's CPU time |
| --- | --- |
| Sessions of switches | About 50% |
| The applier, with the compiler | About 10%, or 0.12 cores |
| Garbage collection | 8.5% |
| Reports to the voters | 5% |

## What a relay does without

| Part | Outcome |
| --- | --- |
| History on disk | Removed. The API forwards such reads to a voter. |
| A sync for each append | Removed. It syncs once per tick, and applies entries before that. |
| Streams and reports to other relays | Removed. The leader passes on what clone detection needs. |
| Idempotency results | Kept. `Apply` reads them to skip a repeated transaction, so they are part of the state machine. |
| The enforcement tracker | Kept. It detects clones, stalls and outdated tables for the relay's own switches. Its pending index is 4 to 5% of the heap. |

So a relay needs a voter's memory: at 1,800 hosts their heaps were 156 and 152 MB.

## What a relay cost the leader

Raft treats a learner like a follower, so each relay added to the latency of a commit.

| Cost | Change |
| --- | --- |
| Encoding and writing under the mutex of Raft | A worker does both. |
| An append, and another message for its commit | The append waits for the commit. |
| A heartbeat and its response for each read of each member | One heartbeat per tick |
| With nine relays on [many machines](region-on-machines.md) it sent 28,000 packets a second, and a VM there sends at most 40,000. | At most 4,000 messages a second to all relays together |

At that limit, a change waits up to 0.25 ms for each relay: 6 ms with 24. The leader's bytes still grow with the relays, by the log's rate for each.

## Safety

`test/models/relays.pml` checks that "enforced" is never false, for two versions. Each of its twelve wrong variants has a test that names it.
For six of them, the variant was also written into the code, to see the test fail.

The random schedules give every odd seed relays. Of 560 schedules, one had a violation. It had no relays: with seed 1046 a voter diverged after
an undetectable rollback, a second voter's log was damaged before the restore, and writes did not resume. The oracle does not count the first as a lost voter.

## Measurements

One 32-core VM at commit `c787357e`, with `scripts/benchmark-enforcement`. The layouts alternated, with seeds 41 to 43. Steal varied so much that only the
last pair of each size compares them. All twelve runs passed.

| Row | Relays | p50 / p99 in ms (steal in %) of each seed | Median cores: voters; relays | Median peak RSS in MiB: voter; relay |
| --- | --- | --- | --- | --- |
| `reference+15s`: 2,000 real hosts | 0 | 5.5 / 16 (10), 4.5 / 21 (10), 3.8 / 6.8 (1.2) | 2.8 | 350 |
| | 3 | 4.4 / 15 (3.1), 4.3 / 10 (1.8), 3.9 / 8.1 (0.4) | 2.4; 1.4 | 287; 310 |
| `region+15s`, `SCALE=0.333`: 9,990 hosts, 200 of them real | 0 | 3.9 / 20 (1.6), 8.1 / 51 (17), 4.3 / 23 (4.0) | 9.8 | 1,180 |
| | 3 | 6.0 / 41 (6.1), 8.4 / 43 (14), 5.3 / 26 (2.8) | 5.5; 6.6 | 955; 1,032 |

On one machine, relays add a hop and a quarter to a third of the replicas' CPU time. They gain only on [machines of their own](region-on-machines.md).

These are single runs. Only the cold start had the machine to itself.

| Row | Hosts | Relays | Result |
| --- | --- | --- | --- |
| `region-replica-faults` | 9,900 | 0 | It passes. |
| `region-replica-faults` | 9,900 | 3 | It passes: none of 20,021 resyncs is unrelated to its fault. [Two earlier runs](placement.md) failed. |
| `region-zone-loss+66s` | 9,900 | 3 | It **fails**: changes took up to 2.4 s when the zone returned. |
| `region-cold-start+24s` | 15,000 | 3 | It **fails**: the quorum returned after 5.2 s, and the slowest switch caught up in 18 s, with up to 9 handshakes. Without relays, an earlier commit took 2.4 and 4.9 s. |

In that cold start six replicas loaded the state on one machine. It preceded commit `1c56cdaf`, which keeps a switch in one queue meanwhile.

## Open

- The cold start and the zone's loss with relays need another run, with a machine for each replica. So does the limit of 4,000 messages a second.
- If the leader's link becomes the limit, followers can feed the relays.
