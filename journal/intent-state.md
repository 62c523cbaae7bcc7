# The state machine's data structures

## Problem

Every replica decodes, validates and compiles every change on one goroutine, so that cost is both a term of
the enforcement latency and the cap on throughput. The state also needs rollback, dry runs, and snapshots
that do not block commits.

## Options

| Option | Assessment |
| --- | --- |
| Persistent trees with a new root per version | Free rollback and lock-free reads, but a port change copies a path in each of about six indexes. Not built. |
| Go maps, copied for a snapshot | Cheapest writes, but the copy pauses commits for a time proportional to the state. Not built. |
| **Immutable records in lazily cloned B-trees, mutable derived indexes, an undo log** | Chosen. Nodes are copied only on the first write after a snapshot. |

One `replace(previous, next)` method per kind maintains all indexes. Writes, rollback (arguments swapped) and
snapshot loading (`previous` nil) all use it, so they cannot disagree. The price is a lock for readers.

## Measurements

`make benchmark-compiler` on 8 shared cores at a load average of 14. A second run under heavier load was
about twice as slow in every row. One change is decode, apply with an idempotency key, and compile.

| State | Per change |
| --- | --- |
| Network of 10 ports; of 10,000 ports; of 5,000 rules | 10.2; 12.0; 12.1 µs |
| Reference; ceiling | 11.6; 11.5 µs |
| Spoke of a hub with 500 peers | 9.8 µs |
| That hub | 565 µs |

The hub is the exception to constant cost. Half of the benchmark's changes put a hub port on a new host or take
it off, and that host then joins or leaves 500 spans, at about 1.7 µs each. That is the size of the change:
the switch must receive 500 segments.

| Reference state | New | After 1.1 million keyed changes |
| --- | --- | --- |
| Live heap, with segments | 56 MiB | 172 MiB |
| Snapshot capture, the only pause | 11 µs | 38 µs |
| Encoding | 81 ms, 7 MiB | 305 ms, 80 MiB |
| Decoding and compilation | 493 ms | 821 ms |

## Decisions

- **Commands are JSON and snapshots are gob.** Protobuf would need a second copy of every type, and a whole
  change already fits in 12 µs, or 12% of a core at 10,000 changes/s.
- **Conflicts and quotas are checked on a transaction's final state.** A check after each operation would reject
  swapping the actions of two overlapping rules, although no switch ever sees the intermediate state.
- **Rejections are stored with their idempotency key.** A proposal can enter the log twice around an election.
  Otherwise the client could see the first copy rejected while the second commits.
- **200,000 keys are kept regardless of age.** Expiry uses the proposer's timestamp, so one clock jump would
  otherwise expire the keys of requests that are still being retried.
- **A network's CIDR is immutable.** Conflicts between groups and prefixes, and the disjointness of peers, depend
  on it. With a fixed CIDR no later change can make two stored rules conflict.
- **A port in a spoke does not name the hub.** Its host joins the hub's span, but treating that as a change to the
  hub would make every spoke's port wait for the hosts of all other spokes.
- **A fence names every network that the host may hold.** The first version named only the networks of its
  current ports. After an evacuation that is none, so the fence was "enforced" at once while a switch that lacked
  the moves still accepted the host's packets. Found by reading, not by a test.
- **A peering request to a missing network is stored.** An error would let a tenant probe for other tenants' names.

## Tried or considered, and dropped

- Loading is dominated by index insertion, so I guessed at cache misses and sorted ports and rules by network
  first. Three alternating runs: 751, 671, 673 ms against 641, 556, 677 ms. The gain is close to the noise. Not kept.

## The conflict check

It scans the rules of equal network, direction and priority with the opposite action. 5,000 rules at one priority with
alternating actions, in one transaction, took 80 ms (`BenchmarkConflictCheckAtOnePriority`), so I built no further index.
That was a wrong guess, because the cost is quadratic and a transaction may have 100,000 operations. The
[independent check](independent-check.md) sent one. Every replica was still applying it after 2 minutes of CPU, and
answered no read.

A transaction of 64 or more rules now builds a temporary k-d tree of each bucket that it needs, and scans only for a rule
that overlaps something, so every result is unchanged. The benchmark takes 19 ms, and the request with 100,000 rules
1.9 s (one run each). A persistent index would also speed up single rules, but would cost memory in every network.
