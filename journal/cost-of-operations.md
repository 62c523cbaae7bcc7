# The cost of an operation

## Problem

Within its default quotas, one tenant could keep the applier busy for minutes. Several operations cost time in proportion to the
state instead of the change, and nothing measured what a rejected request or a dry run had cost.

## Changes, each with its own request

`go test ./internal/controller/compiler -run KnownExpensive -v` prints the thread's CPU time for decoding, applying and compiling.
The state has 2,000 hosts, 17,000 ports and 9,000 rules. One run each, on a heavily loaded machine with 8 cores.

| Request | Before | After | Change |
| --- | --- | --- | --- |
| 3,000 ports, when 15,000 ports have the next MACs | 4,680 ms | 12 ms | MACs are a set of ranges, like IP addresses. |
| 32,000 such ports, over the quota | not run | 52 ms | The final count follows from the operations' names, before any runs. |
| 63 rules against 9,000 of one priority | 5.6 ms | 0.47 ms | A k-d tree for each large bucket, kept between transactions. Its one build is not included. |
| Dry run that deletes a network of 9,000 rules | 14 ms | 0.03 ms | The rules are deleted at commit. |
| Dry run of 90 peerings with a network on every host | 63 ms | 0.57 ms | Spans are updated at commit. A tenant's dry run lists no hosts. |
| About 48,000 alternating peering operations | stopped by a 150 s timeout of the test | 120 ms | The same: commit applies the net change. |

A page of groups rebuilt all groups of the tenant, up to 5 million. They are now indexed at commit. That was found by reading, not timed.

Deferring spans first broke rollback: undoing a network's deletion made a fresh index, whose span counts the undone writes no longer
rebuilt. The property tests found it. Rollback now reuses the deleted network's index.

Options for the conflict check that were rejected on paper: a trie of interleaved bits needs no balancing, but a query along one axis
visits every rule; a range tree over prefixes stores each rule 8 to 33 times; a forest of static trees lets one transaction delete
5,000 rules and then meet them in each of 5,000 queries. The k-d tree's worst query is sublinear but not logarithmic, so its steps are counted.

## Counted work and the search

`State.GetWork` sums steps, weighted to about a nanosecond each. In `-bench RequestCost -benchtime 3x`, at the quotas, it was within a factor of
about 2 of CPU time for every request above 0.2 ms. Ten times the state and request took at most 11.5 times as long.

`-run SearchFinds -v -search-scale 100 -search-count 120 -search-time` mutates requests. Its first version started from one random
step and missed the first two rows below, so it now starts from every step. It found nothing superlinear. These remain, and only admission bounds them:

| Request | Size | CPU time | Fan-out |
| --- | --- | --- | --- |
| 90 peerings with a network on 2,000 hosts: 180,000 span memberships | 7 KB | 160 to 260 ms | 6.5 MiB |
| 844 bound ports get 256 groups each | 4 MiB | 130 to 175 ms | 6.9 GiB |
| A network of 9,000 rules is peered with that network | 1 KB | 3 ms | 500 MiB |
| Other bodies near the limit, accepted or not | about 4 MiB | 65 to 230 ms | |

A count cannot see a loop that does not count itself: with the old MAC probing and conflict scan, the bound on work passes. `-search-time`
also maximizes time per counted work for that reason, and is not a test because it is not reproducible.

## Segments

Omitting every unbound port was the plan. But a switch reads an unbound port's previous binding to refuse a fenced host's request for its connections.
So only ports that were never bound are omitted. A tenant cannot bind a port, so it cannot create the other kind.

Table bytes are counted on records, as an upper bound, so that a change of the entry format does not change the results of Apply.
The default of 128 MiB is above the 108 MB that the other default quotas admit. Groups are still names in entries.

## The usual change

`-bench Change/reference -benchtime 1000000x` went from 58 allocations and 5.4 KB to 29 and 3.4 KB. Reusing the transaction and the history's
messages gave 35. Archiving an entry of one tenant without decoding it gave the rest, apart from any effect of presizing in `DecodeCommand`.
CPU time fell by only 15%: 32.6 and 32.4 µs against 27.2 and 28.0, from profiles of four simultaneous runs on an overloaded machine.
The guess that allocations dominate was wrong. The profile is flat, and much of it is lookups that miss the CPU cache: JSON decoding 13%,
compilation 13%, the idempotency store 11% and spans 9%.

## The layout of the state

The figures above predate this section and `prepared-transactions.md`.

| Change | Its own gain |
| --- | --- |
| A span is two sorted arrays, instead of two B-trees and three maps | 90 peerings with a network on every host: from 160–260 ms to 37, on the loaded machine |
| A host lists only the networks with a port on it, and their peers are derived | The same request: from 37 ms to 8 |
| No global trees of ports, rules and tenants | With the first row, the reference state shrinks from 74 MiB to 67. Capturing a snapshot now visits every tenant: 1 ms instead of 0.1. |
| Ports, rules, keys and archived fragments are encoded through reused messages | With a reused scope, 23 allocations for a usual change instead of 29 |
| Idempotency keys and the history's archive are arrays without pointers | Not measured by itself |
| Eight goroutines load ports and rules, one loads the keys, and all cores compile | The reference state loads and compiles in 188 ms, and in 848 after 1.1 million changes: one run on 32 cores. The serial version was not timed beside it. |

The profile of a usual change is still flat, and consists of cache misses in maps and trees.
