# Flooding tenants

## Problem

With [admission by cost](admission-by-cost.md), `noisy-tenants` gave other tenants a p99 of 787 ms and a replica 845 MiB. Heavy tenants
kept up to 20% of a core in each of four lanes, a refusal came after its body was read, and the profile left out several routes.

## Decisions

**Separate lanes instead of a backoff.** Flooding tenants then leave the usual lanes open, so another tenant's large request is not paced
for them. Their share falls with their number, because one tenant must be able to apply 5,000 rules a second, which is 9% of a core.

**Demand defines flooding, not only refusals.** A sender that awaits each response is never refused. Replicas report flooding tenants
to each other: a sender that rotated among them had 53 wide peering changes accepted in 30 s, and 2 or 3 in 25 s afterwards.

**Refusals are early, and delayed by 100 ms beyond 10 a second.** Only flooding tenants wait before their body is read. For everyone, an
unread body would fill the HTTP/2 window that a portal's other requests share.

**Hosts are charged, only to tenant tokens.** Counting bytes was a wrong guess: a rule change on most of 2,000 hosts was nearly free, and 100
a second took a third of the replicas' CPU. Charging operators would refuse parts of a portal's mixed batches.

**Ordinary changes stay free,** unless their tenant floods. Charging them would lower the documented rate limits.

**The routes have their own search.** It maximizes allocation over charged work. The first run of the new noise had found that an
enforcement query decoded the version's whole history entry under the lock. The search confirmed it at 3,505 times the allowance,
and `BenchmarkRoutes` at 69 times the time for 10 times the size. After the fix, the worst route is at 0.5 of the allowance.

## Measurements

32 cores, 2,000 switches, stores on tmpfs, under 1% steal. Latencies are other tenants', in ms. Several changes share each row, among them
others' work on the applier and the switch, so no row is the gain of one change. All noisy tenants start at the same instant, and the first
second decides the p99 of a short run.

| Build | Seconds | p50 | p99 | Slowest | Growth of a replica (MiB) |
| --- | --- | --- | --- | --- | --- |
| Flooding lanes and prepared transactions, 20 patterns | 30 | 10.6 | 161 | 327 | 262 |
| With reports, charged hosts and less allocation (6da4c29); cheaper noise in the lab | 25 | 3.2, 3.0, 3.2 | 223, 96, 63 | 362, 260, 199 | 188, 199, 202 |
| The same, with 1% for small requests and 10 times the charge for a request rate | 25 | 3.1, 2.9, 3.1 | 58, 65, 58 | 190, 186, 203 | 220, 253, 228 |

The last row was not kept, because a tenant would flood at an eighth of its rate limit. Instead, the small lanes went from 5% to 2.5% and
large writes from 0.25% to 0.1%, sessions are charged, and contention marks tenants sooner. No row above includes these changes.

`large-applies`, for 16 s with profiling, gave 3.0 / 37 / 122 and applies of at most 336 ms; `reference` had 2.8 / 9.1 on that machine. The applier
was no longer the main cause. Each of 100 switches needed about 15 ms for the delta, and in the lab they share CPUs with all other switches.
Pacing large deltas was rejected: a host's later changes wait behind its large delta, so more of them would pay for it.

The largest table that a binding accepts, on 8 cores at load 24, one restart each with an empty store:

| Entries | Resync (s) | Peak RSS of the switch (MiB) |
| --- | --- | --- |
| 31,000 ports with 64 long groups | 1.7 | 382 |
| 112,000 ports with 256 short groups | 2.8 | 267 |
| 798,000 ports | 1.1 | 121 |
| 1,320,000 rules | 3.2 | 370 |

## What remains

A transaction that names another tenant cannot be prepared. One of 19,000 ports is the likely cause of single pauses of 100 to 300 ms, and admission only makes
that rare. A tenant's first expensive request cannot be told from a legitimate one.
