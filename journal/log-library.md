# The log library

## Problem

A replica needs a checksummed log with a fast sync. Recovery must also tell a torn last write, which
it may drop, from damage to an acknowledged record, after which the replica must not vote. The
candidates were etcd's `wal` v3.7.4 and Pebble v2.1.7. Both were put behind one interface that stores
one record per group commit. Commit a74c9bd has the Pebble version and the corruption experiment.

## Commit latency

Three runs, alternating, on a 32-core AMD EPYC VM with ext4 on one virtual disk. Each cell is p50 / p99
in ms. "API" is a one-rule transaction over HTTPS to three controller processes in turn, for 4 s.
"Engine" is `go test -run '^$' -bench Commit -benchtime 2s ./internal/consensus`.

| Load | etcd `wal` | Pebble |
| --- | --- | --- |
| API, 300/s | 1.82 / 2.63, 1.89 / 2.65, 1.96 / 2.80 | 2.40 / 3.54, 2.18 / 3.20, 2.09 / 3.04 |
| API, 10,000/s | 4.2 / 10.7, 4.1 / 10.7, 4.4 / 11.1 | 5.2 / 13.8, 4.4 / 11.7, 4.4 / 11.7 |
| Engine, 300/s | 1.04 / 1.62, 0.98 / 1.54, 1.02 / 1.44 | 0.97 / 1.56, 1.08 / 1.66, 1.11 / 1.52 |
| Engine, 10,000/s | 1.28 / 3.06, 1.18 / 3.49, 1.21 / 2.93 | 1.53 / 3.26, 1.64 / 3.40, 1.54 / 3.28 |
| Engine, 50,000/s | 1.7 / 11.8, 1.6 / 10.7, 1.8 / 12.9 | 1.8 / 112.7, 1.7 / 8.5, 1.8 / 10.4 |

## Corruption detection

A log of 300 synced records of 400 bytes was damaged 400 times in each way. The table counts the
recoveries that reported success with fewer records, which is the outcome that loses saved changes.

| Damage | `wal` with its `Repair` | Pebble | `wal` with `recordlog` |
| --- | --- | --- | --- |
| None | 0 | 0 | 0 |
| One bit anywhere | 4 | 9 | 0 |
| One bit in the last record | 0 | 400 | 0 |
| One zeroed sector before the last record | 400 | 4 | 0 |

Neither library is enough alone. etcd takes any zeroed sector in the last file for a torn write and
truncates everything after it. Pebble looks ahead for proof that the damaged offset was synced, which
the last records never have.

A wrong first result: Pebble lost records in all 1,200 trials. The experiment had used the first log
file of a new database. After one reopen, Pebble gave the figures above.

## Decision

etcd's `wal`, with `recordlog` classifying the tail. It combines the two libraries' rules: a record is
torn only if no later record exists and what is missing reads as zeros. One record per sync makes "a
later record exists" a proof that the damaged one was durable. A unit test flips every bit of a log.

Pebble was no faster, and it replaces its files in the background, which rules out the file identity
check. The price of `wal` is that `recordlog` depends on its frame layout and file names, and that
etcd's server module is a large dependency. A zeroed sector inside the last record still looks like a
torn write; only peers and switches can expose that.
