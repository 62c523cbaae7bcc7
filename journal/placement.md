# Which switches move

## Problem

At 15,000 hosts, six replica faults caused 79 resyncs of switches that belonged to healthy replicas ([the run](region-recovery-runs.md)). Under CPU overload,
one run had 8,528 redirects. Relays add a third need: a voter should serve a switch only when no relay can.

## Causes

| Cause | How it was found | Change |
| --- | --- | --- |
| The lab named the wrong replica. An emulated host gave a resync to the socket that had last returned data, which can be its standby. | Reading the emulator. The earlier guess was that the checker placed resyncs before the fault. | The agent names the resync's replica. |
| Returns stopped at the tolerance of an eighth. The rest then counted as residents, so each fault left an imbalance that a later one tipped over. | Reading the planner | Returns continue until the counts are equal. For a minute after its failure, a replica gets no other switch. |
| A switch that declined its redirect was asked every 5 s, and held one of 128 slots meanwhile. With a tenth declining, that allows 256 moves a second. | Arithmetic | Each displaced switch is asked once, and completed redirects raise the quota. |
| Overload made a cycle: a lag, a failover, redirects in the next quiet moment, another lag. | Reasoning from the run | A lag after redirects doubles the next wait. In a simulated cycle, 5 minutes have 7 rounds. |

The limit on residents also assumed few replicas: with twelve, a thirteenth would have got no switch, because no replica exceeded the mean by a seventh.

The changes were not measured one by one in the lab. `placement`'s tests simulate each with up to 15,000 switches and 24 replicas.

## Relays before voters

| Option | Why not |
| --- | --- |
| List only the relays to the switches | A switch dials a former member after 3 s, so the loss of all relays would miss the 2 s bound. |
| A voter defers every switch for a second | It needs no change of the switch, but a host that reaches only voters pays that at each failover, and a storm overflows after that second. |
| A voter refuses while relays have room | A host that reaches no relay would never be served. |
| **The list marks the voters as fallbacks, which the switch stores** | Chosen. Only the switch knows which relays it reaches. |

After a cold start the voters are current before the relays, and would admit every waiting switch. So a voter that hears a relay defers switches for its first 3 s.

A voter has no lower limit of switches when relays exist. Three voters carry 30,000 hosts, so a refusal would only turn a slow cluster into one that enforces nothing.

A first run with three relays and 9,900 hosts still had 8 unrelated resyncs. Each of the five that were inspected was a switch on a voter that had declined its redirect, because it had
moved within a minute, and that followed the next one during another fault. A switch now always follows a redirect from a voter to a relay.

The next run had 2 of them in 20,004 resyncs. One switch had not followed the redirect right after its Hello, and was asked again a minute later, during a fault.
The other returned to its relay 5 s after the rest, in place of one that had declined. So a voter repeats such a first redirect after 5 s, and returns end at a
deficit of a 128th.

## Repeated faults

Silent faults 4.9 s apart [piled the switches onto one replica](standby-connections.md#the-remaining-failovers-of-13-s), so that each failover moved up to three times as many.
The first guess was the switch's limit of one redirect a minute. But a failover resets that limit. A trace of the planners in virtual time showed two other causes:

| Cause | Change |
| --- | --- |
| A replica lags for half a second after its outage. That lag came within 5 s of the previous fault's returns, so it counted as their effect, and the next returns waited 3 s, and then 6 s. | A lag in the 2 s after a silence of 0.8 s stops redirects only while it lasts. |
| A Hello names only the latest failed replica. When a second fault preceded the returns, the first replica lost its displaced switches, and got no others for a minute after each of its faults. | Displaced switches go to whichever depleted replica has the fewest. |

With 180 switches and 12 faults in virtual time, the busiest of three replicas had at most this many when a fault began. Its share is 60.

| Outage, every 4.9 s | Before | After |
| --- | --- | --- |
| 1 s | 142 | 64 |
| 2.5 s | 180 | 64 |
| 3.6 s | Not run | 63 |
| 4.5 s | Not run | 139: the replica is current only when the next fault begins. The counts are equal again after the first longer gap. |

Without the first change `TestFrequentOutagesLeaveTheSwitchesEvenlySpread` fails. `TestOutageBeforeTheReturnsOfAnotherLeavesNoReplicaDepleted` passes with only the second.

In the lab, `silent-failure` had its four faults repeated to 40, each lasting 2.5 s, one every 4.9 s. It had 2,000 real switches and 1,500 changes/s on 16 CPUs of a machine whose
other 16 were saturated, with 0.0% steal and no violation. Each build ran once, and they differ only in the planner. The slowest change after a fault, in ms:

| Fault, 10 of each | Before | After |
| --- | --- | --- |
| Leader paused | 468 to 724 | 394 to 422 |
| Follower paused | 354 to 812 | 349 to 398 |
| Leader cut off | 495 to 696 | 385 to 479 |
| Follower cut off | 37 to 66, presumably because it had no switch | 304 to 339 |
| Above 450 | 29 of 40 | **6 of 40** |

**The target of 450 ms in 40 of 40 faults is still missed,** only when the leader is cut off. The cause was [found later](bugs/staged-partition-delays-failover.md). The 53,218 resyncs are 1,330 for each fault,
or two for a third of the switches. No run had 32 quiet cores.

The cost: a replica that its returning switches silence for 0.8 s, and that catches up within 2 s, looks like one with repeated faults. It gets them back every
3 s or more, without a growing wait. A replica that lags while it still reports, or for longer, raises the wait as before.

Not changed: an outage ends the standbys to that replica, and they reopen to the others. The next failover can therefore move all of a replica's switches to one
survivor. Spreading the standbys again would cost a handshake for a third of all switches after each fault.

## A failover that precedes its detection

The restart of a relay failed `test/reconnection` in 4 of 48 runs. The log showed 9 displaced switches moving between the two survivors 25 ms after the stop.
Each survivor had counted its new streams, but still had the old counts of the others, and took the stopped relay for running.

| Cause | Effect | Change |
| --- | --- | --- |
| Both peers looked depleted for one interval. | The displaced switches were redirected to the other survivor, or to the stopped relay. Each is asked once, so only 5 of 21 returned. | A replica gets switches only after a deficit of 3 s. Returns already waited as long after a failure. |
| A replica that was depleted before its reports ended was taken for a new one. | It got other switches within the minute after its failure. | Only a replica that has never had its share counts as new. |

The Hellos named the right replica. The test in `placement` had missed both causes, because its replicas all saw a failure at the same instant.

A handover of more than 6,000 switches lasts longer than 3 s, so the stopping replica became the target of redirects until its reports ended. It now reports that it is stopping.

## A slow replica

On [25 VMs with nine relays](region-on-machines.md#both-layouts-at-30000-hosts), one relay served the last switch of every change in the slowest 1%. Its steal did not single it out,
so the signal is the result itself: the time that its deltas spend in queues, in the scheduler and on the way.

| Option | Verdict |
| --- | --- |
| Weights that all replicas compute from all delays | Not built. Their views differ by a report, so two can each take the other for slower, and every share moves with every sample. |
| A switch leaves a replica that is slow for it | Not built. It cannot tell a slow replica from a wide change, and all would leave at once. |
| **The slow replica lowers the capacity that it already reports, and sheds the excess** | Chosen. One replica decides, only its switches move, and the others' planners need no new rule. |

The simulation gives each relay 3,333 switches and a delay in proportion to their number. Each sample varies by a factor of two either way, and a tenth are five times as long.

| Rule | Redirects in two hours, two equal relays | With one of two five times as slow, after the first 35 s |
| --- | --- | --- |
| The ratio of the medians of 16 samples exceeds 1.5 | 20,606 | 7,480 |
| **17 of 20 ratios exceed 1.5** | 0, also with 3 and 9 relays | 2,921 |

One of nine relays that is five times as slow keeps 833 switches after 35 s, with 1.14 times the others' delay, and causes 144 redirects in the next two hours.
With two or three relays, the ratio is 1.7 and 2.0 at that time, because the noise hides it.

The cost: a relay that is slow whatever its load keeps an eighth of a share, to measure its delay. The widest changes still wait for those switches.
