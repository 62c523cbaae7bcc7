# Admission by cost

## Problem

Admission counted requests and operations. Dry runs skipped it, watches and traces skipped the memory budget, and one client
could hold every connection. The table under "Measurements" shows the effect of one tenant within its limits.

## Decisions

**Counted work, not measured time.** Only counted work was built. Wall time would charge a quiet tenant for a collector
pause, and its tests would need timing assertions. The price: on a starved machine, nominal time understates real time.

**The applier charges, on every replica.** Returning the cost to the proposer would give a tenant one budget per replica, and
would need a second path for batches.

**Separate lanes.** A large request is followed by a pause of four times its cost, so small requests have their own lane, and
reads their own accounts. The first 40 µs of a request are free, so that a busy tenant with ordinary changes stays light.

| Step, in a simulation of 20 tenants with requests of 20 ms | Their share of the applier |
| --- | --- |
| Lanes with a fixed share, cost foreseen by the estimate | 17 to 23% |
| The same, cost not foreseen | 24%: the predicted cost decayed while a request waited, so it entered the small lane |
| No decay while waiting | 17 to 23% |
| Backoff that grows with the number of refused tenants | 0.75 to 1.5% |

A fixed 20% was a wrong guess: it puts a long transaction in front of every fifth quiet change, so it decides the p99. The backoff
uses measured time, which is safe because only tenants that were already refused pay it.

**The lock stays.** No immutable published state was built. With reads paced, 32 concurrent exports no longer show in the median.
Pacing did not help with one read that was slow by itself: listing 304,000 groups gave a p50 of 684 ms until groups got an index.

**Chunked responses.** Encoding one page of 80 MB in advance grew a replica by 250 MiB even when pages ran one at a time.

**Fan-out by entries too.** Charged by bytes alone, a peering toggle still ran 175 times a second, and the quiet tenant's p50 was
1.4 s. The likely cause was the shared switch, which indexes 9,900 rules each time, so a segment costs 4 µs per entry.

**Connections are evicted, never refused.** The owner of a new connection is unknown, and a limit per address fails behind a load
balancer.

**A trace scans.** It copies the two ports and at most four deciding rules into a table of their own, so the verdict still comes
from the switch's code.

## Measurements

Real programs, 3 replicas and 3 switches. One tenant with 9,900 rules repeats a pattern for 4 s, while another sends 200 changes
and waits for their enforcement. One run each, on 8 cores that other work kept at the stated load average, so only large
differences mean anything. "Throttle" is the first version, together with the linear-time operations; "final" is aced08a.
Cells are p50 / p99 in ms / growth of the replica's RSS in MiB.

| Pattern | 766c48d (load 43 to 70) | Throttle (load 47 to 60) | Final (load 85 to 170) |
| --- | --- | --- | --- |
| No neighbour | 10 / 25 / 1 | 7 / 18 / 0 | 9 / 37 / 0 |
| Transactions of 63 rules | 351 / 815 / 12 | 46 / 138 / 54 | 96 / 213 / 35 |
| Dry runs that delete a network | 631 / 1,078 / 2 | 13 / 78 / 3 | 19 / 174 / 4 |
| 60,000 alternating peerings | 382 / 1,528 / 229 | 36 / 1,091 / 223 | 132 / 2,078 / 150 |
| 32,000 ports, over quota | 53 / 1,043 / 128 | 9 / 334 / 120 | 162 / 3,698 / 122 |
| 200 concurrent traces | 3,342 / 5,690 / 180 | 17 / 219 / 11 | 202 / 872 / 16 |
| 32 concurrent exports | 162 / 992 / 173 | 8 / 33 / 34 | 17 / 128 / 94 |
| Lists of 304,000 groups | 1,949 / 3,930 / 40 | 684 / 1,383 / 32 | 13 / 411 / 7 |
| Lists of 19,000 ports of 4 KiB | 8 / 394 / 599 | 9 / 28 / 250 | 7 / 149 / 1 |
| Peering toggle | 2,334 / 3,443 / 161 | 1,409 / 2,438 / 5 | 123 / 2,048 / 3 |
| 600 unread watches | 10 / 1,199 / 320 | 15 / 772 / 141 | 5 / 158 / 66 |
| An administrator replaces 5,000 rules each second | 7 / 107 / 41 | 7 / 282 / 51 | 7 / 248 / 50 |

With 16,500 idle connections of one tenant, 766c48d accepted no other client and grew by 583 MiB. With the pool, a new client
connects and the growth is 104 MiB. The slowest export, replacement and enforcement of 5,000 rules took 331 ms on 766c48d and 561 ms
with the throttle. `BenchmarkRoutes` times 25 reads with 100 and with 1,000 resources of each kind; the highest ratio was 7.1.

On 32 cores with 30 to 36% CPU steal, at scale 0.5 for 25 s: `reference` had a p99 of 152 and 41 ms and replicas of 216 MiB. One run of
`noisy-tenants` at aced08a had a p50 of 75 ms, a p99 of 615 ms, a maximum of 875 ms and replicas of 623 MiB. No change failed, but 65
attempts were cancelled, which violates the profile's criterion. So the targets are missed. 35 huge transactions were applied in that run,
far above the backoff's share, probably because other limits refused their senders first. Any 429 now starts the backoff; that
change is not measured.

## What followed

[Flooding tenants](flooding-tenants.md) replaced the backoff, and large reads and transactions left the lock.
