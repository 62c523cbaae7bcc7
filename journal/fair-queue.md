# Fair queues in place of the throttle

## Problem

The [throttle](admission-by-cost.md) had grown one correction for each finding ([flooding-tenants](flooding-tenants.md)), and parts of it did not fit a region:

- It sorted all waiting accounts every 2 ms, and scanned every account for each scrape and every 10 s. The rate limiters scanned all buckets under their lock.
- The scheduler hashed 100,000 tenants into 65,536 loads, so a light tenant could inherit a heavy one's.
- Above 100 requests a second, a tenant's request rate counted toward flooding. The region's ten busy tenants at 400 each would have taken 40% of a 25% total.
- A transaction was estimated by the record-level estimator twice under the state's lock, and for a tenant's token once more on the applier. That was 8 µs per change.
- Each of its lanes had a burst of 100 ms of work, and tenants that started at once used all of them.

## Design

Each class has token buckets for small and large requests, and a start-time fair queue in front of each. An account's finish tag advances by the
prediction when a request arrives, and the charge replaces that prediction. A timer per bucket replaces the polling. Accounts, rate limits and the
scheduler's loads are in maps of two generations, which need no scan. A tenant's burst is 10 ms of work.

A request has one estimate, from the descriptors of its operations. The record-level estimator remains only as the budget of a batch, and for replaying level 3.
It skips single changes of tenants below 4 KiB without peerings. The pause after a stall is now the large bucket's own delay, and the two exemption lanes are one
urgent queue with an overdraft on the small flooding bucket's share.

## What could not be removed

The aim was one bucket and no flooding state. The code is not shorter: 940 lines against 810.

| Tried or reasoned | Result |
| --- | --- |
| Fair queueing alone (reasoned) | Flooding tenants would keep 20% of each class, where promise 6 gives fifteen of them 2.5% and 0.1%. And another tenant's large request would wait for a bucket that they keep empty. |
| A virtual clock for each account (reasoned) | A debt that was priced during a flood outlasts it by up to 40 minutes. Draining it at the current rate is a shared bucket again. |
| Flooding detected for each replica and bucket, with no total and no reports (49588711) | `noisy-tenants` had a p50 of 29 and 78 ms, and a replica grew by 294 and 744 MiB, against 6 ms and 194 MiB with the throttle. Every bucket was near its 20%, none above. A sender that rotated among the replicas had 342 peering changes accepted, against 4. |
| Urgent requests with a bucket of their own on each replica (the same commit) | A sender that awaits each response stays below four attempts a second, and got 292 wide changes accepted, against 20. Their share is now charged by every replica. |
| Urgent requests with that share alone | One tenant's batches overdrew it, and 8 of another flooding tenant's 12 revocations got 429 ([flooding-batches-refuse-revocations](bugs/flooding-batches-refuse-revocations.md)). Revocations and light tenants now fall back to a share on each replica. |
| One mean cost for each account (reasoned) | A revocation after a bulk load would count as large. |

Those runs lasted 30 s, on 16 CPUs beside other work.

A profile of the first 2 s showed one more cause, which no admission sees: a batch of 1,000 rejected transactions held the applier for 87 ms. Each
conflict check decoded 33 rules before it searched an index that already existed. It now searches first, and a long batch is followed by a pause.

## The bounds of the throttle's tests

The first tests of the fair queues had looser bounds than those of 0.3.0. These are back:

| Test | Loosened | Restored | Change of the product |
| --- | --- | --- | --- |
| One tenant's retried revocations in 8 s | 165 | 40 | Above four attempts a second, only four revocations a second are urgent. |
| Urgent requests at the start of a flood | 15 | 13 | Attempts are counted with an exponential decay again. |
| Requests of 50 ms until their sender floods | 8 | 5 | The allowance for waits is 1 s instead of 2 s. |
| Reads of 1 ms that do not wait | 20 | 50 | Small reads have a burst of 50 ms of work. |
| The least cost that a pause follows | 100 ms | 50 ms | None |

One is **not** restored. Twenty tenants flooded 0.3.0 with 500 requests a second each, and the test now has them at the default limit of 2,000. The region's ten busy tenants
send 400 changes a second each, and a query for the enforcement of each would make that 8,000 requests. A rule that catches 10,000 would leave them no margin,
and as flooding tenants they would get 625 requests a second.

## Measurements

Admitting, charging and releasing a request takes 0.68 µs with 100,000 accounts (`BenchmarkAdmission`, on a loaded machine).

`go run ./benchmarks/state -steps tenants` lets the region's 99,999 tenants take turns for 15 s, each change in a request of its own with the tenant's token and
without retries. Three replicas without switches, on 16 CPUs that they shared with the senders and with other work, committed 19,967 of the 20,000 changes/s offered,
and refused none. From the time when a change was due, p50 was 11 ms, p99 297 ms and the slowest 1.3 s. That run had no noisy tenant, and it misses the 250 ms.
A later one found that [light tenants could starve](bugs/light-tenants-starve-in-scheduler.md).

`scripts/benchmark-enforcement bin OUT 311 noisy-tenants+10s` at 70036acd, on 32 otherwise idle cores. All four runs passed, with no refused attempt.
They last 10 s, not the row's 120 s, so the goal of ten full runs is **not shown**, and [the known issue](bugs/noisy-tenants.md) stays.

| Seed | Steal in % | p50 in ms | p99 | Slowest (target 250) | Growth in MiB (target 256) |
| --- | --- | --- | --- | --- | --- |
| 311 | 2.2 | 4.3 | 107 | 231 | 117 |
| 312 | 4.1 | 4.4 | 67 | 144 | 148 |
| 313 | 1.7 | 3.9 | 48 | 105 | 130 |
| 314 | 0.2 | 3.6 | 30 | 70 | 133 |

On 16 CPUs beside other work, the throttle failed with 373 ms, and an earlier build of the fair queues with 416 and 1,002 ms.
A build close to 70036acd also **failed** there, in two runs of 20 s: seed 311 with 581 ms, and seed 312 with 2,340 ms and 26 refused attempts, while the
machine's load average rose from 23 to 155. Whether the fair queues do worse than the throttle when CPUs are short is open: the runs were not alternated.
