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

A snapshot is due after 10,000 transactions, because an entry can hold 1,000. The log in memory still keeps 25,000
entries, on which the check of witnesses at feature level 1 depends. Smaller changes, not measured separately: the log
is decoded while the snapshot loads, a peer's connection triggers a redial, and the first campaign does not wait for a tick.

## Results

The runs of [failover.md](failover.md), after 29,000 changes. The first write took 4,511 ms before (9.9% steal), and
2,098 ms (6.1%) and 1,418 ms (0.1%) after.

With replicas on eight processors and cheaper switches, after 14,000 changes, it took 942 ms, and 906 ms with
`--switch-processors 1`. Of that, 150 to 200 ms passed before the 20 MiB snapshot was opened, and loading it took 520 to
630. Those snapshots were 2 to 3 s old, so a restart just before the next one probably misses the target. The slowest
change, which also waits for its switches' handshakes, took 1,983 and 1,732 ms, with 300 ms of downtime. Loading the
snapshot on several cores is the next step. The case of a million changes was not measured.
