# Overload control in the API

## Problem

A burst from some tenants must not delay the others, and load beyond capacity must be refused with bounded memory.
The Raft log and the state machine are first in, first out, so whatever is proposed delays everything behind it.
Per-token rate limits do not solve this: a provider's portal sends every tenant's changes with one administrator token.

## Options

- **A rate limit per tenant alone.** It must sit above the busiest legitimate tenant, so a few hundred tenants below
  their limits still exceed the capacity. Kept for tenant tokens, as a quota.
- **A limit on each tenant's concurrent transactions.** Not built. A client that orders its changes has one in flight,
  whether it sends 1 or 100 per second, so concurrency does not identify the heavy tenants.
- **A window of proposals, with the backlog ordered by each tenant's decayed rate.** Chosen (`internal/admission`).

## The window

`go test ./internal/api -run '^$' -bench 'Commit/http1/senders=256|Overload' -benchtime 1500ms` at `ade0eae`, with
`schedulerConfig.Window` changed. Three replica processes, no switches, one replica addressed, 8 cores shared with
builds. The variants alternated three times. In the overload benchmark, 20 tenants keep 3,000 transactions outstanding.

| Window | Light tenants' p50, ms | Their p99, ms | Samples | Heavy tenants, transactions/s | 256 senders, transactions/s |
| --- | --- | --- | --- | --- | --- |
| none | 237, 181, 212 | 349, 258, 228 | 7 to 8 | 11,472; 15,321; 14,334 | 9,547; 13,103; 14,861 |
| 512 | 50, 35, 37 | 145, 106, 124 | 30 to 57 | 10,650; 15,032; 14,638 | 10,112; 12,072; 15,124 |
| **128** | 15, 13, 10 | 77, 54, 59 | 100 to 147 | 8,644; 10,378; 12,761 | 10,224; 11,087; 11,394 |

With so few samples, the p99 is the maximum or close to it. A light tenant's median is about the window divided by the
throughput. A window of 128 cuts it about 17-fold and costs about a quarter of the peak throughput. It also caps one
replica at 128 transactions per commit latency: 12,800 per second at 10 ms. Clients that need more use all replicas.

## Shedding

One run with 8,000 HTTP/1.1 senders that pause for 1 s after a 429: light tenants had p50 14 ms and p99 98 ms, heavy
tenants committed 8,782 per second, and the replica's peak RSS was 580 MiB. A 429 took 468 ms on average. That is slower
than intended. The 20 tenants are equally heavy, so the likely cause is that the victim is often a transaction that has
already waited, not the newcomer. A shorter queue would answer sooner, but would refuse a 2 s burst that can be drained.

## Wrong guesses

- *The handler would dominate.* In a profile at 7,500 transactions per second, decoding the body was 3.5% of the
  replica's CPU. `net/http`, TLS and their system calls were about a third. A hand-written decoder was not built.
- *The state lock would limit throughput.* A trace showed the apply goroutine blocked on it for 0.38 s of 2 s. Locking
  once per batch gave 9,541, 12,965 and 10,509 transactions per second in the runs above: within the noise.
- *HTTP/2 would be faster.* With 256 senders, one HTTP/2 connection reached 4,690 to 7,184 transactions per second in
  four runs, and 256 HTTP/1.1 connections reached 5,570 to 10,281 in the same runs.
- *A limit on the body's size bounds memory.* `{},` is 3 bytes, and a decoded operation is hundreds. The number of
  objects is therefore limited, and charged to the memory pool, before decoding.
