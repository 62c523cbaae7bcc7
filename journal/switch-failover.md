# Failover of a switch between replicas

## Problem

A switch on a paused or isolated replica must get a revocation within 2 s, and must catch up quickly after a silent
partition. Short timeouts achieve that, but on an overloaded machine they make 2,000 switches repeat TLS handshakes,
which adds to the overload.

## Open the next stream before closing the suspect one

A timeout only starts another attempt. Nothing is closed until some replica proves that it is current. A false alarm
then costs at most one handshake per replica and no resync, and a cluster without a quorum gets no repeated handshakes.
Closing first, with backoff, was not built: to meet the 2 s bound after a quorum returns, every switch would have to
redial about once a second for the whole outage.

The first version still closed a stream after 4 s of silence, and polled every 150 ms while it had no current replica.
One `reference` run on the saturated 8-core machine collapsed with all switches runnable and handshakes timing out.
The cause was not isolated, but that version could sustain such a storm, so three things changed together:

- `TCP_USER_TIMEOUT` and keepalive detect a partition. A slow replica's kernel still acknowledges, so its streams last
  30 s.
- A switch with no replica left to dial sleeps until its next deadline.
- A switch whose timer is served late was stalled itself, and reads its socket before it dials.

The kernel retransmits a SYN only after 1 s, so a cut-off switch keeps starting new attempts.

## All 2,000 switches return at once

`rejoin-all` at 2,000 packets/s on 8 shared cores took about 7 s. The lab needed as long to lift the partitions, so
that is no catch-up figure, but the logs and a profile showed three costs:

| Finding | Change |
| --- | --- |
| Overload made all replicas stale. Each delta from one outdated the streams to the other two, which were redialed: 4,300 times. | An outdated stream waits until its replica is current. Two later runs had about 600 and at least 1,450 such redials. |
| Handshakes were about 40% of the CPU time of both switches and replicas, and queueing made switches hedge to other replicas. | The hedge delay after an outage is 1.5 s instead of 0.5 s. |
| Dialing every 150 ms kept 3.6 cores busy during the partition, about 270 µs per attempt. | The interval is 250 ms. |

After all three, in one run each on the same 8 cores, 300 switches caught up within 408 ms. All 2,000 took 2.7 s at
the median and 5.3 s at most, while the lab took 4.5 s to lift the partitions. That run still had more than three
resyncs per switch, rebalancing included. A stale answer opens the next stream at once, even after an outage: a
restarted replica waits only 2 s for the witnesses that those streams carry.

## Timeout against a standby connection

Commit 83011c9 keeps a TLS connection to a second replica, and has the benchmark (`test/failover`). 600 switches on 8
shared cores; a follower fails, and a change that affects all switches is committed at once. Three alternating runs:

| | Timeout only | Standby connection |
| --- | --- | --- |
| Enforced after SIGKILL | 83, 270, 74 ms | 183, 304, 385 ms |
| Enforced after SIGSTOP | 1,346, 1,560, 1,338 ms | 1,539, 1,380, 1,459 ms |
| Leader RSS | 39 to 41 MiB | 46 to 48 MiB |

The guess was that the standby would win after SIGKILL. It did not, within this noise: each switch replaces its standby
right after the failover, so the same handshakes compete for the same cores. Delaying the replacement could save at
most the 20 to 190 ms by which a kill exceeded a change without a fault. After SIGSTOP the 1.3 s timeout dominates, and
it cannot be much shorter than an election. The standby was removed.
