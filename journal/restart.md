# Restart of all replicas

## Problem

766c48d needed 3,277 ms for the first write: 1,090 reading the log during 2,000 handshakes, 330 decoding the snapshot,
190 compiling and 1,670 replaying 48,696 entries. The target is 1,000 ms.

## Options

| Prototype on 766c48d, with a log that was written faster | First write, ms |
| --- | --- |
| Unchanged | 2,482 |
| No switch accepted until the replica is current | 1,940 |
| A snapshot every 5,000 entries | 1,187 |
| No switch accepted, and a snapshot about every 10,000 entries | 867 to 957 |

Accepting no switch is unsafe: switches are the only witnesses against a rollback of all running replicas. So a
recovering replica accepts 32 at once and 200 a second, lifts that limit when a voter's evidence is 200 ms overdue, and
starts the 2 s for witnesses only then. The cost: a restart with one replica missing takes longer by the time to read
the log plus 200 ms.

A snapshot was at first due after 10,000 transactions, because an entry can hold 1,000. The log in memory still keeps 25,000
entries, on which the check of witnesses at feature level 1 depends. Smaller changes, not measured separately: the log
is decoded while the snapshot loads, a peer's connection triggers a redial, and the first campaign does not wait for a tick.

## First results

The runs of [failover.md](failover.md), after 29,000 changes. The first write took 4,511 ms before (9.9% steal), and
2,098 ms (6.1%) and 1,418 ms (0.1%) after.

With replicas on eight processors and cheaper switches, after 14,000 changes, it took 942 ms, and 906 ms with
`--switch-processors 1`. Of that, 150 to 200 ms passed before the 20 MiB snapshot was opened, and loading it took 520 to
630. Those snapshots were 2 to 3 s old, so a restart just before the next one probably misses the target. The slowest
change, which also waits for its switches' handshakes, took 1,983 and 1,732 ms, with 300 ms of downtime.

## Second round

- The snapshot is decoded on several cores, and while the log is read, which takes about 200 ms. It is installed only after every
  check of the disk.
- A request that arrives before the log is read now waits. Its 503 had kept the client from that replica for a second.
- An election during the replay could save about 10 ms (23b0f86), and was removed. It shortened the time in which a switch can expose a
  rollback of all replicas. Requests wait for the replay instead of failing after a second.
- With full history windows a snapshot has 100 MiB and takes 0.5 to 1.2 s, so at 20,000 changes/s they ran back to back and took 13% of a
  replica's CPU. One is now due after 15,000 transactions, or after 30,000 for 15 times the duration of the last.

32 cores, 2,000 switches, one run each, 0.4% steal. The changes were not timed separately. In ms from the start of the processes:

| Case | Snapshot | Loaded | First write | Last switch of the slowest change |
| --- | --- | --- | --- | --- |
| After 64,000 changes at 1,500/s, at an arbitrary moment | 31 MiB | | 463 | 746 |
| `long-log-restart` | 99 MiB | 540 to 620 | 1,128 | 1,709 |

A replay costs 27 to 32 µs per transaction, so the first case should take about 750 ms just before a snapshot. In the second, one
replica was current after 887 ms. The others had older snapshots and needed 1,595, so **1,500 ms is missed if all three have the longest
replay**. That needs a high rate shortly before the restart. A lower bound would add snapshots at exactly those rates. Replaying without
compiling, and compiling once afterwards, is the next step.

In that run's busy phase, with saturated switches, a response took 129 / 320 ms (p50 / p99) while any replica wrote a snapshot, and 122 / 267
otherwise.
