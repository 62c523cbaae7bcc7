# Leaving a failed replica: standby connections

## Problem

A paused or isolated replica delayed changes by 1.3 to 1.5 s, the staleness limit.

## Options

| Option | Slowest change | Verdict |
| --- | --- | --- |
| A staleness limit of 300 ms (prototype) | 341 to 487 ms | A slow election or applier would make every switch dial every replica. |
| A standby stream (prototype) | 233 to 413 ms, once 1,232 | Twice the connections. |
| A separate silence timeout, and replicas that report their isolation | 581 to 708 ms | Built in f997c92, and replaced. |
| An idle standby connection, on which another replica reports the stall | Below | Chosen. |

## Frequent heartbeats

Each message promises the next, so a replica can lengthen the interval when it or its switches lack CPU. The timeout is three intervals,
because TCP repairs a lost heartbeat only after the next one. A token bucket on each switch bounds false alarms.

`silent-failure`, 32 cores, tmpfs, one run each, 0 violations. The slowest change, in ms, for: leader paused, follower paused, leader cut off,
follower cut off.

| Switches | First to last switch | Whole change | Steal |
| --- | --- | --- | --- |
| 2,000, first version, one processor each | 526, 553, 553, 628 | 820, 598, 838, 656 | 16% |
| 2,000, two processors each | 489, 677, 430, 684 | 581, 690, 708, 686 | 1.7% |
| 100 | 65, 309, 10, 303 | 320, 313, 644, 305 | 0.2% |

The target of 500 is missed at 2,000 switches, presumably for the 667 simultaneous handshakes. The 644 was spent before the commit.

In the first version, changes stayed about 500 ms late for as long as the leader was paused. The others saw its unchanged stream count and
redirected switches to it. Hedging a redirect after 60 ms cut those seconds to 69 to 105 ms.

Heartbeats at 100 instead of 500 ms cost 2,000 switches and their replicas between 0.1 and 1.2 cores on `wide-network`; the runs differ that much.

With every TCP packet delayed by 0 to 20 ms and 1% dropped (through a TUN device), 1,000 switches changed replica 0.8 times a second in total,
over about 90 s. There was no election and no violation. Ten minutes were not run.

A restarted replica sent no heartbeat for 500 ms, because a zero send time meant the start of the process. Sessions now store when one is due.

## Standby connections

A scheduler trace showed that a heartbeat costs an idle switch 65 µs, or 1.3 cores for 2,000 switches at 100 ms. Heartbeats were also
22% of the replicas' CPU time in `reference`. And a failover still needed 667 handshakes at once.

Three replicas can watch each other for almost nothing, so they now exchange a report every 50 ms. A switch keeps an idle, authenticated
connection to a second replica, which says when the first is silent or reports no acknowledgments. Heartbeats are back at 500 ms.
The adaptive interval and the token bucket are gone. The cost is twice the connections.

- The standby has no Hello, so the replica holds no table state for it, and no rule about acknowledgments changes.
- A stall report is only a suspicion. The switch asks its replica for a heartbeat and waits 100 ms, so a lossy link between replicas moves nobody.
- A replica judges its peers as of its own last contact with a majority. Otherwise a paused replica would accuse them when it resumes.
- A replica that is cut off from only some of its switches is not detected. Those leave after 1.3 s.

The first version had a slowest change of 1,256 ms for a paused leader, although all switches but one moved after 296 ms. That one had
been redirected twice in the seconds before, and presumably had no standby: a redirect consumed it, and each failed attempt quadrupled the delay.
Switches were also redirected to replicas that were starting or stopping. A redirect now only moves the standby. The stream follows if that
replica is current, and the next standby is opened at once. That also removed the special hedge after 60 ms.

## The remaining failovers of 1.3 s

`silent-failure` took 1.3 s in 2 of 36 faults, both times in a run's fourth fault. That suggested a dependence on the previous fault. So its
faults were replaced by 17 or 18 in 90 s, each lasting 1.5 to 3.5 s, with random gaps of 0.5 to 4 s. With 200 hosts, 160 of them emulated, 5 of 35
faults then took 0.9 to 1.3 s, and two more 0.55 s. The switches' logs, with `cause=silent_replica`, showed:

| Cause | Fix |
| --- | --- |
| A partition of 2 to 4 s ends the standbys to that replica by TCP's user timeout. A failover uses up the standby too. The next one followed after up to 2.25 s. This is inferred from the times, because standbys are not logged. | The least delay is 0.2 s instead of 1.5 s. That delay kept standbys out of a storm's way, which admission now does by serving them last. |
| A switch was redirected to a replica that had just lost its peers. No peer ever learned of that stream, so none reported its stall. | While a replica is silent, the standbys of hosts without a known stream get the report too. It only makes them ask for a heartbeat. |
| A follower that had been cut off took its leader's return for a wrong suspicion, and doubled its timeout for 3 s. | That counts only after less than 1 s without a leader. |

The same two schedules then had no `silent_replica` move. Their slowest changes were 630 and 531 ms, at a load average of 90 on 32 cores.
No timeout of the detection itself changed.

Rejected: a switch without a standby could ask for a heartbeat every 100 ms. All switches are in that state after a cold start, when a replica is slowest.

At 2,000 real switches and 1,500 changes/s on a quiet VM, three runs had 14 faults each, one every 4.9 s. The slowest change after each, in ms:

| Steal | Faults in order |
| --- | --- |
| 0.3% | 349, 330, 390, 77, 437, 451, 437, 51, 575, 486, 549, 39, 516, 570 |
| 0.1% | 366, 337, 412, 399, 467, 419, 465, 420, 516, 19, 548, 453, 475, 16 |
| 22% | Up to 3,189, with 210 moves after 1.3 s, and 1,132 violations of the 2 s bound. No older build ran under that steal. |

**The target of 450 ms is missed in 12 of the 28 faults without steal,** although none took 1.3 s, and each of the first four of a run met it. A switch accepts one redirect a minute,
so later faults found up to all switches on one replica: about 1,500 moved per fault instead of 667. Detection takes 250 to 290 ms, and a replica spends 135 µs on a resync.
The rest is presumably the switches' own CPU time on the one machine.
The imbalance was real, but that cause was a wrong guess: see [repeated faults](placement.md#repeated-faults).

## With 30,000 hosts

`region-replica-faults+130s` at scale 1 and commit e99efaef had 1.9% steal, and nine faults 14 s apart. The slowest change after each took, in s:

| Fault | Follower, leader, follower |
| --- | --- |
| Paused | 2.3, 2.4, 3.6 |
| Killed | 1.2, 3.0, 1.1 |
| Cut off | 4.4, 4.0, 1.9 |

A killed follower shows that moving 10,000 switches takes about 1 s. A silent one adds the detection, and a wide change can be 0.5 s old when the fault begins.
A handshake cost 0.95 ms on the replica and 0.92 ms on the switch, and a resync 0.25 ms on the replica. Each fault caused 21,000 handshakes.

| Cause | Change |
| --- | --- |
| With 20,000 descriptors, at most 70% of the switches have a standby. The others waited 1.3 s, and then needed a handshake. | Such a switch makes one early attempt after 650 ms without a message. The other replica admits it only if it would report a stall, and refuses it before any cryptography. |
| The report of a stall waited 750 ms. | It waits at most 450 ms. A stall of 550 ms now moves a replica's switches, where 850 ms were needed. |
| The survivors kept sending wide deltas, which delayed the handshakes on the shared CPUs. | A stall that will move 2,000 switches to each survivor counts as a storm from its start. |
| Each returning switch needed two handshakes, and the returns outlasted the gap to the next fault. | It keeps its former stream as the standby. Returns run twice as fast while deliveries are timely. |
| For 2 s, a switch that had moved still got stall reports for its former replica. One moved again, after 100 ms without an answer. | A host with a stream on a replica that reports is not listed. |

The changes were not measured one by one. The first four runs below had 100 real hosts on 16 CPUs, and at most 0.1% steal. Each ran once, and none passed.

| Hosts; descriptors; gap between faults | Build | Slowest change after each fault, s | Resyncs of other replicas' switches |
| --- | --- | --- | --- |
| 15,000; 20,000; 8 s | Without these changes | Up to 7.0 | Not read |
| 15,000; 10,000; 16 s | An emulator that starved its own handshakes, and then used up its descriptors | Up to 120 | 3,541 |
| 13,500; 10,000; 14 s | All changes. The emulator still delayed each read of a resync. | 1.2, 1.2, 1.4, 0.7, 3.5, 0.8, 5.1, 2.0, 1.3 | 5,456 |
| 13,500; 10,000; 14 s | 94ef3459 | 1.2, 1.0, 1.2, 0.7, **3.0**, 0.8, 1.6, 1.9, 1.0 | 2,709 |
| 30,000; 20,000; 20 s | 4a527100, on 32 cores with **12.2% steal** | 3.0, 2.8, 3.8, 9.7, 10.2, 1.6, 7.5, 12.4, 2.7 | 9,189 |

**At 30,000 hosts the bound is still missed, by more than in the first run.** The steal was six times as high, and the emulator had changed, so the two runs cannot show whether these changes help at that size.
No run had relays. What stands in the way:

- **Returns to a restarted replica stall for 5 s.** Its first 128 redirects mostly do not complete, and hold the quota until their timeout. The cause was not found. The returns then overlap the next fault,
  which counts them as resyncs of other replicas' switches.
- **That fault finds the switches uneven,** so one survivor reaches its descriptor limit and refuses. This preceded the miss at 13,500 hosts.
- **The last switches move at about 1,000 a second for each survivor with room.** That equals 256 handshake slots at their timeout of 250 ms, which suggests that the emulated hosts answer that slowly.

Rejected: heartbeats every 150 ms for switches without a standby, which is steady traffic for a third of all hosts. And a stall report by UDP, which needs a path from the replicas to the hosts.
