# A lag of the relays became a collapse

## Problem

The first run with 30,000 real switches and 18 relays ([82 machines](region-on-machines.md#30000-real-switches), commit e32cf092) had no fault of a replica, and never recovered.
Commits stopped after 12 s. There were 11 elections and 101,888 resyncs, and 117,557 of 149,379 changes failed. The VMs had up to 68% steal.

| Second | What happened | Evidence |
| --- | --- | --- |
| 0 to 2 | Nearly all relays lagged by more than 1.3 s. | The cause is unknown. The lab's process on every machine collected a heap of 4 GiB then, and the profilers started. |
| 2 | The first relay that was current again got the switches of all others, until it had no descriptors. | Of 2,400 switches whose logs were read, 288 of the 318 that moved in that second went to it. |
| 3 to 6 | Most switches moved, about a tenth of them to the voters. The reports about their streams arrived seconds late. | |
| From 6 | Each moved switch seemed to have two streams for too long, like a clone. Both replicas probed it four times a second, each time over a new TLS connection between them. | Handshakes took 36% of a relay's profile and 43% of a voter's, two thirds or more of that between replicas. |
| From 12 | Without a leader, each switch asked all 21 replicas, and was deferred or refused. | One relay refused 592,000 attempts in 90 s. The switches used up to 244 cores. |

Three voters on one machine had shown none of this. Each rule was harmless with three replicas, and grew with their number.

## Causes and changes

| Cause | Change | Test |
| --- | --- | --- |
| A relay told its switches to stay only if **all** relays lagged. With 18 that is rarely so. | They stay if the relays that lag have more switches than the others can take. | `TestRelaysLagTogetherOnlyIfTheOthersCannotTakeTheirSwitches` |
| A relay learned of the others' lag through the leader, whose late messages were the reason for its own lag. | Each voter judges the relays' own reports, and a relay follows most voters. | `TestRelaysWithoutALeaderKeepTheirSwitchesForATimeThatGrowsWithTheirNumber` |
| Probes between replicas had no limit. | 25 a second for each kind of clone, in random order. | |
| Without a quorum, every switch dialed every voter to deliver its commit proof. | A relay that hears the voters passes the proofs on, so its switches stay. | `TestLostQuorumCausesNoConnectionFromTheSwitchesOfRelays`: 4 dials before, now 0 |
| A deferred switch asked the next replica at once. | Three relays, each voter, and then one replica a second. | `TestAttemptsDoNotGrowWithTheRelaysWhileNoReplicaIsCurrent`: 16 dials before, now at most 10 |
| `/metrics` looked each host up in the streams of each replica. | One merged map. It had been 3.5% of the leader's profile. | |

One more was found by arithmetic, not in a run. When a zone's six relays fall silent, some switches have their standby there too, and then dial further relays of that zone,
250 ms apart. A switch now dials a third of the members within that time.

## A new leader lost its majority to its own reports

With those changes (0ee293a8), 18 relays carried 30,000 hosts for 35 s, of which 29,100 were emulated. The network then cut off the leader's zone. A new leader was elected at once,
and resigned 2.7 s later, because it heard from no majority. That repeated for the rest of the run, also after the zone's return: 12 elections, and 206,747 failed changes. The processors were mostly idle.

A new leader sent each peer a complete report: every stream twice, and every applied version. By arithmetic that is 4.5 MB for each of 20 peers, in segments of 1,200 bytes, and on the
connection of Raft's heartbeats. A VM there needs about 2 s for those 75,000 packets. No capture was taken.

| Change | Effect, by arithmetic |
| --- | --- |
| Resends are split into parts, and limited to 6 MiB/s. Voters and peers that are heard go first. | A heartbeat waits for at most about 1 MiB. |
| A new leader omits the unclosed streams, which only a restarted replica needs. | Half of the bytes |
| A resend goes to the peer that has reconnected, not to all voters. | |
| A replica that was only silent needs no table forwarded again. | 2.4 MB less each time that an overloaded relay is silent for 2 s |
| The limit on the versions that relays get is shared by all of them. | With 18 relays, 1,500 packets a second from the leader instead of up to 10,000 |

## The zone's return filled the leader's link

At 60280945 the same partition cost one election, and no change took over 1.6 s. But when the zone returned, changes took up to 8.9 s, and the slowest catch-up 10.9 s. It recovered by itself.

For those 9 s the leader's device dropped 5,000 to 7,500 of about 33,000 packets a second, and its round trip to the other voters rose from 3 to 80 ms. Each stream of reports had 1 to 2 MB unsent.
The leader repeats every change of a switch's stream to each relay, and 10,000 switches were reconnecting. Those streams had the small segments that protect elections from a link that loses large packets.
A relay takes no part in elections, so streams to it now have full segments.

## Rejected

| Option | Why not |
| --- | --- |
| A cap on a voter's switches while it hears relays | If the leader reaches no relay, the voters are the only current replicas, and must take everything. |
| A token bucket for switches that leave a lagging replica | It bounds the handshakes, but not the attempts, which cost the voters as many packets. |
| Connections between replicas that calls reuse | It makes a probe cheaper, but their number would still grow with the overload. |

**A mistake:** the first version let switches stay whenever the voters said that the relays lagged. A leader that reached no relay then stopped enforcement for good, because Raft
lets only a voter forget a silent leader. `TestSwitchesLeaveRelaysThatHaveLostOnlyTheLeader` found that.
