# Reconnection storms at 30,000 hosts

## Problem

At 30,000 hosts on one 32-core machine, `region-cold-start` and `region-zone-loss` missed their bounds by 5 to 10 s. [The earlier entry](cold-start.md) blamed the
handshakes. Totals could not show the cause, so the lab now writes a timeline and a profile for each interval. These runs are of commit fb65eb37, with 200 real hosts.

| Cold start, 3.8% steal; seconds from the restart | 0 to 2 | 2 to 7 | 7 to 11 | 11 to 16 |
| --- | --- | --- | --- | --- |
| Commits/s | 0 | 0 | 3,300 | 13,400 |
| Handshakes/s | 170 | 5,100 | 1,100 | 1,200 |
| Resyncs/s | 0 | 100 | 7,100 | 200 |
| Cores of the replicas; emulators; real switches | 3; 7; 12 | 19; 7; 1 | 17; 9; 2 | 14; 11; 2 |

The handshakes were nearly done when the first change committed. **The commits were the problem:** 43,000 changes had queued, and took 9 s. When the zone returned, the two
surviving replicas committed 1,000 to 4,800 changes a second for 5 s.

## The limit

Core-seconds of a cold start, from the restart until 5 s after the first commit. "Measured" is from the profiles of that run, where two vCPUs share a core.
"At least" is the count times the cost on an idle core.

| Work | Count | Measured | At least |
| --- | --- | --- | --- |
| Handshakes, both sides | 30,000 at 1.0 ms | 62 | 30 |
| Loading and compiling the state | 3 times 3.2 million records | 58 | 6, as a copy of 2 GiB each |
| Real switches that start and load their tables | 200 | 25 | 8, at 0.6 µs for each entry |
| Tables for empty stores | 6.3 GB | 35 | 8, at 1.6 GB/s on each side |
| Hellos and small resyncs | 30,000 | 15 | 3 |
| Commits | 60,000 on three replicas | 20 | 6 for the appliers |
| Collections, status reads, the history and the lab | | 45 | |
| **Sum, without any delta** | | **260** | **61** |

The machine has about 30 core-seconds each second, and steady deliveries take another 16 if they get them. Two bounds conflict. A change that follows the first commit
waits for the backlog, so the first commit must come early. The switches have 5 s from the first commit, so it must come late. At 4 s, there are 270 core-seconds.

## Causes

Execution traces of a replica at 16,500 hosts showed that its applier ran for only a ninth of a zone's return.

| Cause | Evidence | Change |
| --- | --- | --- |
| A `sync.RWMutex` admits all waiting readers at once, and the writer then waits until each has been scheduled. A Hello took the lock six times. | The applier waited for it for 0.8 and 0.9 of 3 s. | Readers that find it locked queue, and two goroutines run them. |
| Each enforcement wait and each Hello took the lock of Raft, which a starving `sync.Mutex` hands over in order. | The applier waited 1.3 of 3 s. The leader resigned once. | `HasQuorum` takes no lock. A proof that was already observed is not delivered again. |
| Six queues had at most 1,536 transactions in flight. | At a round trip of 300 ms that is 5,000 a second, the offered rate, so no backlog shrank. | A batch grows with the round trip. |
| Each read of a target waited for the publisher, with the lock held. | The applier waited for 2.2 of the 6 s after a cold start. | Resyncs follow a backlog of commits. |
| The first switches got every change as a delta of its own. | 4.4 deltas a second for each host, while a third of the hosts had no stream. | In a storm, a delta waits for the next heartbeat, unless its change is quiet. |
| A waiting Hello held a buffer of 65 KiB, and each transfer allocated two. | 103 MB for 5,000 Hellos, and collections every 2 s. | Both borrow them. |
| `/metrics` and `/v1/hosts` kept the oldest version of each host in a map. | 5% of the replicas' time, of which two thirds in the map. | A slice. |
| A switch inserted each entry of a whole segment by itself. | `BenchmarkApplySnapshot/host-ports` took 0.83 s. | Pages are built in order: 0.50 s. |

## In the lab

These are no gain of the product.

| Cause | Change |
| --- | --- |
| The deltas of running hosts waited 2 s in an emulator's run queue, behind the key exchanges of a thousand starting ones. | Handshakes and resyncs leave one processor free. |
| An emulated host kept a copy of each transfer for a store that ignores it: 13 core-seconds. | The store says whether it needs one. That also spares a real switch without a table. |
| The first use of a page was a tenth of an emulator's time. | They are touched before the run. |
| Six processors for each emulator cost 1.7 cores in wake-ups. | Three. |
| On many machines the hosts share an address, and `bind` searched for a port that none of them uses. | `IP_BIND_ADDRESS_NO_PORT`, in the product's dialer. Not measured by itself. |

**Two mistakes.** The emulator first started one host at a time, behind all other work. The replicas then saw no queue, and admitted standbys while a third of the hosts had no stream.
And its permits had no timeout, so that with a third of the CPU time it completed 20 handshakes a second.

## Not built

| Option | Judgment |
| --- | --- |
| P-256 instead of X25519 beside ML-KEM | 1.06 to 1.41 ms against 1.02 to 1.40 on a busy machine. |
| Session tickets on each switch's disk | They save the signatures, a third of a handshake. A stream outlives its ticket, and an erased disk has none. |
| Positions that survive a restart | The log after the snapshot already answers almost all Hellos: 1,438 comparisons against 232,000 other segments in the zone's return. |
| Compressed tables | About 12 core-seconds here. It would matter more on a real network. |
