# Several batches in flight

## Problem

A queue had one batch in flight. Across machines a third of a change's time was spent waiting for the previous batch
([baseline](region-baseline.md)), and at full size on one machine 10 of 23 ms ([region](region.md)).

## Design

A batch that is sent while another is in flight names it as its predecessor. `Apply` takes it only directly after that one, and the session stores the
results of the last eight. `test/models/batches.pml` checks the client and the state machine together, and rules out seven wrong variants.

A transaction with a 429 is sent again, so nothing that depends on it may be applied meanwhile:

| Option | Judgment |
| --- | --- |
| `Apply` computes the ordering keys, and refuses only the dependent transactions | The keys would become results of level 4. Every later operation that needs a key would need a level. |
| The proposer logs hashes of each transaction's keys | It adds bytes and decoding to every change, for a rare case. |
| **A 429 excludes the whole successor** (chosen) | No key is stored. The client knows from the 429 alone that its successors are void, and sends them again at once. They are then as late as with one batch in flight, and no later. |

A batch with a retried transaction gets no successor, which would probably be void and use up the tenant's rate limit.

Concurrent requests reach their handlers in any order. Without help, a small batch would overtake a larger predecessor and be rejected. So a handler waits until
the predecessor is queued for the log, or applied if a load balancer has sent it elsewhere. That wait precedes admission, or it could hold the slot that its predecessor needs.

Batches are paced at a quarter of the last round trip. A backlog above 15 KiB still goes one batch at a time, so overload costs no more requests than before.

## What each change gains

`TestQueuesCommitInAboutTwoRoundTrips` runs three replicas in virtual time, where only the network takes time. For this table a round trip took 3 ms on average,
with 3,000 changes/s over six queues for 2 s. The median from `Submit` to the version, in round trips, in two runs. The least is 2.

| Variant | Round trips |
| --- | --- |
| One batch in flight, queues spread over the replicas | 4.39, 4.36 |
| A window of 4 | 3.54, 3.58 |
| And the queues [move to the leader](commit-path.md#round-trips) | 2.62, 2.57 |
| **And the leader appends every 0.6 ms** | **2.29, 2.27** |
| The same with a window of 2; of 8 | 2.70, 2.69; 2.19, 2.20 |

The p99 was 20 and 24 round trips in the first row, and about 3 in the fourth. Single runs of the rows between had 12, which was not explained.

The window alone on real processes: `reference --scale 0.05 --change-rate 3000` for 6 s, 90 of 100 hosts emulated, 16 CPUs of a busy machine, 0.1% steal or less.
Two alternating runs each, p50 / p99 in ms:

| | Until sent | Enforced | Replicas' cores |
| --- | --- | --- | --- |
| One batch | 3.1 / 15, 2.9 / 7.6 | 7.6 / 32, 7.0 / 17 | 6.2, 6.3 |
| Window | 0.3 / 2.5, 0.3 / 2.5 | 5.0 / 13, 5.0 / 13 | 6.6, 6.9 |
| One batch, `--jitter 2ms` | 9.9 / 28, 8.0 / 19 | 27 / 59, 21 / 202 | 3.5, 4.1 |
| Window, `--jitter 2ms` | 1.8 / 7.5, 1.8 / 10 | 16 / 27, 17 / 546 | 4.5, 4.5 |

So the further requests cost the replicas 8 to 30% more CPU time at this rate. The p99 of 202 and 546 ms arose after the version, in distribution.

## The check of an idle session

After 200 ms without a batch, a queue first checks its session, which doubles the latency of a sender with few changes: 6.0 ms before a commit of 5.7 ms,
between machines. The check exists because an ended session and a lost attempt together leave the outcome unknown. It stays, because no cheaper option keeps that guarantee.

| Rejected | Why |
| --- | --- |
| The check starts after 1 minute (built in f2391845, and reverted) | No other session can displace one for 2 minutes, but a restore or the limit of 64 MiB can. With a lost attempt, the outcome was then unknown. |
| The check is sent beside the batch | If it finds no session, the batch may still have been applied just before the session ended. |
| An ended session leaves its last sequence number behind | That decides whether the batch was applied, with no further request. But these records need a limit too, beyond which the outcome is unknown again, and a backup lacks the sessions that were created after it. |
| A background request that keeps the session alive | 100,000 idle tenants would write 1,700 log entries a second. |
| The first batch creates its session | A delayed copy could create it again, and apply the batch twice. |
| Replicas record the latest use of any ended session | It compares the clocks of replicas with a duration at the client, and gains only the case of a restore. |

## A revocation behind its tenant's backlog

The deletion of a rule or a peering commutes with the creation or move of a port, which is what a scale-out consists of. It does not commute with a regrouping:
deleting a deny rule before its port has left the group opens traffic. The documented order of a tenant's versions rules out even the safe case by default,
and the lab's `tenant_order` checks that. So it is `QueueOptions.PrioritizeRevocations`. The revocation then waits for no backlog, which otherwise drains at 80 a second.
