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
| Each read of a target waited for the publisher, with the lock held. | The applier waited for 2.2 of the 6 s after a cold start. | Resyncs follow the backlog of a restart. |
| The first switches got every change as a delta of its own. | 4.4 deltas a second for each host, while a third of the hosts had no stream. | In a storm, a delta waits for the next heartbeat, unless its change is quiet. |
| A collection took 1 to 1.5 s, every 3 s. | In a zone's return it was a sixth of a replica's time, and commits took 1.4 s during it. | In a storm the heap may grow by 125% instead of 1 GiB. |
| A replica that returned alone loaded its own snapshot, compiled it, and then loaded the leader's. If its peers lagged meanwhile, it kept the switches that had dialed it. | Compiling took 6 core-seconds. The last 1,000 resyncs came after it was current, 9 s after its start. That it had held those is an inference. | A new load stops the compilation. A replica whose peers had streams when it started does not share their lag. |
| A waiting Hello held a buffer of 65 KiB, and each transfer allocated two. | 103 MB for 5,000 Hellos, and collections every 2 s. | Both borrow them. |
| `/metrics` and `/v1/hosts` kept the oldest version of each host in a map. | 5% of the replicas' time, of which two thirds in the map. | A slice. |
| A switch inserted each entry of a whole segment by itself. | `BenchmarkApplySnapshot/host-ports` took 0.83 s. | Pages are built in order: 0.50 s. |

## In the lab

These are no gain of the product.

| Cause | Change |
| --- | --- |
| The deltas of running hosts waited 2 s in an emulator's run queue, behind the key exchanges of a thousand starting ones. | Handshakes leave one processor free. |
| An emulated host kept a copy of each transfer for a store that ignores it: 13 core-seconds. | The store says whether it needs one. That also spares a real switch without a table. |
| The first use of a page was a tenth of an emulator's time. | They are touched before the run. |
| Six processors for each emulator cost 1.7 cores in wake-ups. | Three. |
| On many machines the hosts share an address, and `bind` searched for a port that none of them uses. | `IP_BIND_ADDRESS_NO_PORT`, in the product's dialer. Not measured by itself. |

**Three mistakes,** all in those permits. The emulator first started one host at a time, behind all other work. The replicas then saw no queue, and admitted standbys while a third of the hosts had no stream.
The permits had no timeout, so that with a third of the CPU time it completed 20 handshakes a second. And each read of a resync needed one, so that at 30,000 hosts the large resyncs
started 3 s late. A run at 16,500 hosts had not shown that.

## Results

One run each, so the gains are those of groups of changes, and the builds also differ by other work. The smaller runs had 100 real hosts and 16 CPUs of a busy machine, without steal.

| `region-zone-loss+55s`, 16,500 hosts | Slowest commit, ms | Slowest change | Slowest catch-up | `/v1/hosts` | Verdict |
| --- | --- | --- | --- | --- | --- |
| Before | 3,328 | 3,892 | 8,492 | 3,664 | Failed, with an election |
| The queue of readers, no lock of Raft, borrowed buffers; an event loop for acknowledgments; two processors for each emulator | 1,303 | 3,096 | 3,728 | 487 | Failed |
| The emulator's permits, larger batches, coalescing, the API's queue | 722 | 1,218 | 3,624 | 624 | **Passed** |

| `region-cold-start` | Hosts | First write after, s | Slowest commit of a later change, s | Slowest catch-up, s |
| --- | --- | --- | --- | --- |
| Before | 15,000 | 4.9 | 3.8 | 7.6 |
| Larger batches, resyncs after the backlog, a faster load; the first two mistakes | 15,000 | 2.5 | 1.6 | 10.8 |
| All changes; 113 violations instead of 20,037 | 15,000 | 2.7 | 2.5 | 7.0 |
| Before, 3.8% steal | 30,000 | 6.7 | 7.8 | 12.8 |
| 89088d96, with the third mistake, 15.8% steal | 30,000 | 6.0 | 10.9 | 14.8 |
| The same with three relays, 0.1% steal | 30,000 | 4.0 | 3.1 | 14.9 |

A catch-up counts from the restart, and its bound from the first commit. **The cold start passes at 13,500 hosts, and still fails above.** In the last row the six replicas took 23 cores for 8 s, and left the emulators 5, so the handshakes ended 6 s after the first commit.
At 89088d96 the zone's return, with 18% steal, kept up with the commits (at most 1.5 s), but its slowest catch-up took 16.8 s.

## What stands in the way

- **CPU time on one machine.** The work of a cold start is 260 of 270 core-seconds before the first delta. Tickets, compressed tables and a snapshot of pages would together save about 80.
- **A handshake that has waited for 5 s is refused,** and its switch makes new key shares for the end of another queue. The run with 15.8% steal had 35,000 such refusals, standbys included.
- **A replica that is far behind loads two snapshots,** and sending the second costs the leader 2 core-seconds, in the middle of the storm.
- **Standbys go to a replica that is loading,** and a switch without one retries every minute. That was a tenth of the emulators' time in the zone's return.

## Not built

| Option | Judgment |
| --- | --- |
| P-256 instead of X25519 beside ML-KEM | 1.06 to 1.41 ms against 1.02 to 1.40 on a busy machine. |
| Session tickets on each switch's disk | They save the signatures, a third of a handshake. A stream outlives its ticket, and an erased disk has none. |
| Positions that survive a restart | The log after the snapshot already answers almost all Hellos: 1,438 comparisons against 232,000 other segments in the zone's return. |
| Compressed tables | About 12 core-seconds here. It would matter more on a real network. |
