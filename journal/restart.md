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

## The region's size

With 1.2 million ports, three replicas on 32 cores needed 16 to 19 s for the first write. The bound is 10 s, and the target 3 s.

A load alone took 25 s of CPU time and 7.0 s on 8 processors: 40% decoding and indexing, 22% in 14 garbage collections, 15% compiling. The file was read,
and 2 million elements were loaded, on one goroutine before the shards started, and the spans and hosts were indexed serially afterwards. Up to 30,000
transactions followed, at 39 µs each.

The limit: reading 295 MB takes 0.1 s, and a state of 1.8 GiB needs about 0.5 s of CPU time for zeroed pages. At 0.3 µs for each of 16 million objects, 8 processors need 0.7 s.

One run each, `GOMAXPROCS=8`, on 16 CPUs of a busy machine without steal. The last three rows are within each other's noise, which was about 30%.

| Step, cumulatively | Wall time, s | CPU time, s | Allocated, MiB |
| --- | --- | --- | --- |
| Before | 7.0 | 25.5 | 4,926 |
| Blocks decoded in place and in parallel, 32 shards, reused messages, no update encoded for a compiled segment | 4.0 | 20.5 | 3,603 |
| No collection during the load | 4.0 | 18.7 | 3,603 |
| The daemon's huge pages, for 768 MiB | 3.5 | 16.2 | 3,603 |
| For 8 GiB; with 80 increments | 4.9; 3.4 | 20.0; 14.4 | 3,603; 4,052 |

[Increments](snapshot-increments.md) cut the replay to 5,000 transactions: 0.1 to 0.2 s instead of up to 1.2.

`BenchmarkRestart` times one replica from its start until its first write, six times in a run. The machine was busy throughout.

| Conditions | Before, s | After, s |
| --- | --- | --- |
| Both at once, at a load average of about 110 on 32 cores | 7.8 to 14.9 | 5.8 to 8.0 |
| At a load average of 40 to 70 | | 3.3 to 5.7 |
| Pinned to 8 CPUs, at different times, without steal | 6.2 to 8.5 | 3.2 to 4.5 |

In the last run, a load took 2.5 s without increments, 3.0 with 24, and 4.2 with 96.

- Resuming collections at the usual percentage would leave the heap far above its goal, so that every allocation assists. The first goal is 1.25 times the heap.
- A ballast was rejected as a way to defer collections: a large allocation that overlaps freed pages is zeroed, and so becomes resident.

## With packed records

[Packing](record-storage.md) alone did not make a load a copy. Each record is still decoded once for its indexes and once for its entry, and those
objects are now garbage. With collections suspended, a restart reached 7 GiB of RSS. A load now collects after each GiB.

| Step, cumulatively | Allocated until the state is installed, MiB |
| --- | --- |
| Before packing | 2,980 |
| Packed | 4,590 |
| Segments are compiled on first use | 3,560 |
| One pass over ports and rules, with a reused record | 2,580 |

Compiling was 5 of 13 s of CPU time. The two objections to compiling on first use had these answers:

- **A change needs the segment as it was before.** Compiling reads a frozen copy of the state, which shares all pages and allocates 130 MiB.
- **30,000 switches ask at once, under the read lock.** A session lists its uncompiled segments under that lock, and compiles them outside it.
  Half of the processors compile the rest in the background, the largest first.

Storing the indexes' pages in the snapshot would make the load a real copy. It needs a new format, a validation of every page, and increments that are
applied as writes. It was not built.

In a restart of three replicas on 32 cores, with 101 increments, the load began after 0.2 s and took 2.6 s. The replica was current 0.2 s later. A join took 2.0 s to fetch the
snapshot, 2.4 s to load it, and 1.2 s to catch up. Hosts, tenants and networks still load on one goroutine, for about 0.5 s.

## Less garbage

In a cold start of 30,000 hosts, three replicas spent 32 s of CPU time loading and 26 compiling, and the machine had none to spare. One process with `GOMAXPROCS=8` loaded
the region with 60 increments. The machine was overloaded, so CPU times vary by 30%.

| Step, cumulatively | Allocated in the load; in compiling, MiB | CPU time, s |
| --- | --- | --- |
| Before | 2,893; 1,590 | 12.8; 8.9 |
| [Smaller nodes](garbage-collection.md), one record for all of a network's entries, and presized lists | 2,620; 767 | 9.7; 5.7 |

Then the serial part was shortened: tenants and networks are decoded in parallel, which was about 40% of their 0.5 s, and the first load no longer formats 100,000 tenants to reset their
accounts. Those two were not measured apart. On 32 quiet cores a restart of three replicas then took 2.6 s, and a join 6.3 s.

A third of a load is `packed.Map.Set`, ten million times. Page faults take 1 to 4 s, depending on whether the VM's host has backed the memory.

| Not built | Estimate |
| --- | --- |
| Decoding without copying strings | 0.6 s of CPU time, for 5,000 more generated lines, and an index that kept one string would pin a buffer of 4 MiB. |
| Compiling in the load's own pass | 2 s less in all, but 2 s more before the first write. |
| All processors during the load, instead of 8 | 0.5 s of wall time on 16. Lowering `GOMAXPROCS` again waits for a collection in progress. |
