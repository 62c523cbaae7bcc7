# Independent check of the speed work

A model that wrote none of it reviewed the changes since 3063799 to batches, admission, consensus, the switch protocol, the table
store and the packet path, and the main ones to the state machine. It then ran the real programs of `fabric-lab up` (3 replicas,
2 switches) with a throwaway Python client that shares no code with the repository.

## Promises and checks

| Promise | Check |
| --- | --- |
| 1: saved changes are kept and ordered | The client predicts each result. Versions are in real-time order. The final rules and histories equal its record. |
| A batch applies at most once | A duplicate returns the same results, and an earlier batch gets 409, across snapshots and restarts. |
| A 429 keeps a tenant's order | No later transaction of that tenant in the batch is applied. |
| 3: a switch's version only moves forward | The versions of delivered packets never decrease, also across restarts. |
| 4: "enforced" is true | Each rule opens its own UDP port, which is probed after its enforced deletion. All tenants have equal addresses. |
| 5: fail static | A killed switch restarts while all replicas are paused, and must forward by its stored table. |

## Under load

Three sessions sent batches of 1 to 120 transactions to random replicas, one of them far above its rate limit. Another tenant rewrote
2,500 or more rules about once a second. A slow proxy showed when a chunked resync or delta was in progress. The faults were:

- SIGKILL, SIGSTOP or SIGTERM for the switch or its replica during such a transfer;
- a kill of the switch or of all replicas, and a replica's planned stop;
- older Raft files written into a replica's existing ones, with the only other holder of the latest commits down for up to 3.5 s.

| Runs | Faults | Saved | Probes of revoked rules | Violations |
| --- | --- | --- | --- | --- |
| Two of 60 s, and one of 45 s after a rolling upgrade from 766c48d | 80 | 203,941 | 90,787 | 0 |
| 70 s of kills when a compaction creates its file; 39 left that file behind | 47 | 121,774 | 56,631 | 0 |
| The first three again, after the fixes | 70 | 136,358 | 58,606 | 0 |

Single requests covered malformed batches, another owner's session, a token revoked during a wait, a rotated token, a recreated
tenant, and a session across a restore. All answers were as documented.

## Fixed

| Finding | Fix | Test |
| --- | --- | --- |
| While a tenant kept dry runs waiting, 40 of 40 attempts to disable its port in an administrator's batch got 429. | An operator's small changes bypass the tenant's own load. 0 of 40 are refused. | `TestTenantCannotDelayOperatorsSmallChanges` |
| A `peering_delete` passed the other side's refused `peering_create`. It got 404, and the queue would then create the peering. | The queue orders by peering too, and puts the two sides into separate batches. | `TestBothSidesOfPeeringKeepTheirOrderAfterRefusal` |
| No limit counted the refusals that a batch logs. With 2 to 3 KB requests, a tenant limited to 1 change per second made a replica write 101 MiB in 5 s. | Eight refusals count as a request, which allows 16 full batches a second per replica instead of 2,000. The same client now causes 59 MiB, with the burst. | `TestLoggedRefusalsCountTowardRequestRateLimit` |

## Changed tests

- The lab's `conflicts` check rightly starts at the first attempt with an unknown outcome. But a batch's transactions share one
  interval, so it accepted a rejection that named a rule which the batch had already deleted. It now also requires a state between
  the tenant's previous and next commits.
- The scheduler's starvation test lost its saturated disk. The scheduler passes that case, which is a test again.
- `TestWindowOpensForIndependentSwitches` required 25 ms for 3,000 switches. The fixed window takes 94 ms in that simulation, and
  its replacement allows 110 ms for 1,001 at any round trip. That is a cost of the design, and stays.

## Left

- A flooding tenant can still get an operator's large change to it refused. A `network_delete` with 4,500 rules got 429 in 6 of 10
  batches with another tenant, and in 1 of 10 single requests. Deleting the tenant's tokens is never delayed by cost.
- If a token is revoked during a batch's `wait`, the result is `"enforced": false` with an empty `pending`.
- Not covered: partitions, power loss, five replicas, TAP ports, more than 32 switches at a restart, and the Go client's hedging.
  A compaction within the existing file was hit only by chance, if at all.
