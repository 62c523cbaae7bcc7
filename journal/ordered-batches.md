# Ordered batches, the queue and hedged retries

## Problem

A sender that needs order could send one change per round trip, an estimated 370/s, and the client waited 5 s for a silent
replica. A model of batches with idempotency keys showed that a delayed attempt restores a revoked rule once its key is evicted.
Sessions with sequence numbers fail closed instead: a batch of an evicted session is rejected.

## Decisions

The rejected options were reasoned about, not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Session id | The id counter and a logged random nonce. | The counter alone repeats if all replicas return to older disks. |
| Restore | Drop all sessions. | A backup's sequence numbers are too low, so a delayed batch would be applied again. |
| Session limit | Evict the owner's least recently used. | A refusal locks out a tenant whose short-lived programs leave sessions behind. |
| Stored rejections | 64 MiB in total, evicted from the largest owner. | A count alone allows about 40 MB per tenant. |
| Malformed transaction | Decode each separately, and log its refusal. | Rejecting the batch lets one tenant's input fail the others in a shared queue. |
| Enforcement in the queue | A second, streamed request per batch. | `wait` on the batch stops the queue for one unreachable switch. One request per version is the cost that batches remove. |
| 429 in the queue | Retry, and delay only transactions that share a tenant. | Strict order across tenants lets one tenant stop a shared queue. |
| Hedging | Repeat a request only when another replica passes two `/readyz` probes while the current one passes none. | A duplicate after 50 ms doubles the load on a slow cluster, and cannot tell a wait for a switch from a stall. |

With 100 concurrent batches on a cluster that takes 1 s per request, the client sends 100 batches and 3 probes. It leaves a
paused replica within 125 ms. Both are on a virtual clock (`client/hedging_test.go`).

One wrong first version: each refused transaction had its own 15 s timeout, so a long backlog of a rate-limited tenant would have
failed while it was making progress. A commit of the same tenant now resets the timeout.

## Measurements

docs/batches.md has those of `benchmarks/queue`. The lab, with 2,000 switches on 32 cores, stores on tmpfs and seed 23, one run each
at aced08a, not alternated with an earlier commit:

| Workload | Changes/s | p50 (ms) | p99 (ms) | Violations | CPU steal |
| --- | --- | --- | --- | --- | --- |
| `ordered-stream`, label `stream` | 5,000 | 6.2 | 18.5 | 0 | 0.2% |
| `sustained` for 8 s at 20,000/s, `--replica-cpus 12` | 16,317 | 956 | 3,145 | 2 | 0.1% |

The second run misses its target of 140 ms, and fails the check that a reachable switch applies a version within 2 s. Switches and
the lab used 18 of their 20 cores, and the time from the first to the last switch had a p99 of 939 ms. A batch's round trip had a
median of 73 ms, at which six queues of 256 transactions carry at most 21,000/s. Longer batches were not tried: they would move
the backlog from the queues to the switches. With 100 switches and no traffic, the same replicas enforce 44,270/s.

A paused follower costs as much as a paused leader, about 510 ms, although it needs no election. So the remaining delay is probably
the switches' timeout, not the client's. That was not measured separately.

A CPU profile of one replica at 7,400 changes/s, on a loaded 8-core machine: the applier 38%, the waits for enforcement 21%, and
the batch handler 11%. Goroutine stack growth is 10%. Each version has its own goroutine; a single one would take the state's read
lock once per version in series, behind a busy applier. One call that resolves all versions of a request under one lock is the next step.
