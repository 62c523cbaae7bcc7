# Resyncs that cost the difference

## Problem

In 0.3.0 a digest said only that a segment differs. The switch then uploaded a hash of every entry, and the replica hashed every entry again.
With a network of 100,000 ports, a host that had missed one change uploaded 1.2 MB and cost the replica 28 ms. 3,000 such hosts took 14.7 s
and 4.9 GB, and in two collapses on 24 VMs, 35 to 79% of the replicas' CPU time went to those comparisons.

The update log answers most Hellos. It is in memory, so a switch whose digest precedes the
last snapshot finds no position after a restart of the replicas. Nor does one that was away for longer than the log reaches.
The target is at most twice the true difference plus 64 KiB, in both directions together.

## Options for the comparison

`d` random entries differ. The first table is arithmetic, for 128,000 entries of 44 bytes and `d` = 3,000. The second is measured, for 84,000 entries.

| Option | Bytes | Verdict |
| --- | --- | --- |
| The replica picks key ranges, and gets 64-bit digests | About 100 for each difference | Over the target from about 1,000 differences. |
| The same with 32-bit digests, of which one sibling follows from the others | About 75 for each | The boundaries cost as much as the digests. |
| Ranges by prefix of the hashed key, which need no boundaries | 27 to 40 for each | Both sides must sort or filter all entries, and deletions need a second kind of message. |
| A rateless invertible Bloom lookup table | About 34 for each, in fewer round trips | No smaller at this size, and a peeling decoder to write and fuzz. |
| **Ranges by the switch's index of entries** | Below | Chosen. One kind of message, and no state on the switch. A range of one entry names the key to delete. |

| `d` | Difference | Range digests | Entry hashes (0.3.0) |
| --- | --- | --- | --- |
| 1 | 41 | 287 | 1,071,202 |
| 100 | 3,881 | 8,756 | 1,071,202 |
| 1,000 | 38,768 | 54,308 | 1,071,202 |
| 2,000 | 77,534 | 90,181 | 1,071,202 |
| 4,000 | 155,016 | 144,924 | 1,071,202 |
| 10,000 | 387,534 | 251,175 | 1,071,202 |
| 50,000 | 1,937,616 | 458,076 | 1,071,202 |

These are from `go test ./internal/wire/flowtable -run TransfersAtMostTwice -v`. The digests exceed the difference by at most 16 kB.
Splitting in two instead of four would save a quarter of them, and take 12 round trips instead of 7.

The target can be missed by a difference of thousands of scattered deletions, because a deletion takes fewer bytes than finding it.
That concerns only the one switch that is compared.

## It costs more CPU time, so it is shared

The guess was that ranges would also save CPU time. They do not: the tree keeps no digests of its subtrees, so each round walks all keys.
Both sides together took 27 ms for `d` = 100, against 12 ms for entry hashes (`BenchmarkResyncComparison`, on a busy machine).
Digests in the nodes would cost every delta of every switch, for an event that is rare.

So the replica compares once for each digest, and keeps the result. A later switch gets that difference and the log after it.
With 200 switches of one digest that arrive during 2 s of changes, there is one comparison (`TestSwitchesWithOneDigestShareOneComparisonAfterARestart`).
The first version made up to 8, one after another: a switch could not use a difference to a later target than its own, so the count grew with the
logarithm of the waiters. Such a switch now takes the keys of that difference and of the log in between, with its own target's entries. A cold start of 15,000 emulated hosts needed 2 comparisons.
Switches of 0.3.0 share their results in the same way.

A shared difference rests on one switch's answers. The first design verified them by the sum of the digests, but a switch can choose a hash that fits any sum.
Instead, a switch that rejects a resync reports that in its next Hello, and is compared by itself. `test/models/shared_differences.pml` has this, and the silent switch for which others must not wait.

## The log is compacted

A log has every write. A rule that was rewritten 500 times would break the target, so a resync writes each key once, with its current entry.
A key that was created and deleted within the log still costs a deletion. That is at most about a tenth of the segment, because the log is bounded by twice its size.
