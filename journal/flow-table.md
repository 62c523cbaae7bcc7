# Flow table representation and classifier

## Problem

A table must be replaced atomically at a cost proportional to the change, 2,000 switches must fit in 5 MiB each, and
a network can have 5,000 rules with mixed prefixes and port ranges.

## Entries stay encoded

Copy-on-write B-trees hold each entry as its canonical bytes, and the indexes point to the same bytes. Decoded structs
were the first idea and were not built: a port would have three slices for the garbage collector to follow, and the
anti-entropy check would have to encode them again. The price is decoding on every flow cache miss. Replicas use the
entry sets without the indexes.

## Classifier

This first design was [replaced](classifier.md). It used tuple space search. Prefix lengths are rounded down to bytes, and a port range is filed under the common prefix of its
bounds, rounded down to 4 bits. That gives at most 60 shapes per direction and stores each rule once. Expanding ranges
into prefixes, or building a decision tree, would make a change cost more than one tree update.

`go test ./internal/flowtable -bench Table`, one run each on 8 cores that were busy with builds, so only the trend is
reliable. A denied flow is evaluated in both directions.

| Ports and rules in the network | 20 | 500 | 5,000 |
| --- | --- | --- | --- |
| Decide, decoding every candidate of a bucket | 2.4 µs | 8.8 µs | 30.6 µs |
| Decide, with exact address and port bounds in the index and a one-byte varint path | 1.6 µs | 2.7 µs | 3.3 µs |
| Bytes allocated to apply a one-port delta | 2,224 | 4,904 | 6,384 |

Wrong guess: that rounding would leave buckets short enough to decode every candidate. Prefixes from /16 to /23 with
wide ranges share a few buckets, so the first version grew 13-fold. Comparing the bounds first keeps the scan but
makes each step a few instructions. Rules that differ only in protocol or remote network are still scanned linearly.

Second wrong guess: that one immutable slice for each bucket and priority would stay short. Every insertion copies it,
so 10,000 rules with one match and priority, which a tenant's quota allows, cost a switch 4.6 s of CPU, and their deletion
6.4 s. Other tenants' revocations waited behind that delta. The key now ends with 8 bits from the rule id, and both
take under 0.3 s (one run each). The [independent check](independent-check.md) found it.

## Digests

A digest is a sum of 128-bit XXH3 hashes, so a change updates it in constant time on both sides. A resync sends 8
bytes of hash and the key for every entry of a segment that differs. For a 10,000-port network that is over 100 kB per
reconnecting switch; hashing ranges of keys first would reduce it and was not built.

The entries have since moved into [packed pages](record-storage.md), and the indexes hold their own copies.

## A tree with one allocation per node

A switch applies a delta with cold caches, so its cost is the number of allocations and pointers. `tidwall/btree` takes four
allocations to copy a branch and two for a leaf, and a lookup follows four pointers on each level. No setting changes that,
so the package has its own B+ tree with fixed arrays, which a seeded test compares with a map.

`go test ./internal/wire/flowtable -run '^$' -bench ColdApply`, three alternating runs on busy cores, for a change of one port:

| Variant | 30 ports, µs | Allocations | 10,000 ports, µs | Allocations; bytes |
| --- | --- | --- | --- | --- |
| Before | 15, 12, 15 | 24 | 25, 39, 28 | 49; 6,501 |
| A port's addresses are overwritten instead of deleted and inserted | 17, 10, 19 | 22 | 30, 16, 22 | 42; 4,264 |
| And the new tree (chosen) | 8, 8, 7 | 11 | 7, 11, 12 | 14; 2,746 |

## Many rules in one delta

Versions apply in order, so another tenant's delta waits for a large one. Each inserted or removed rule moved half a chunk. After 64 changes
and a sixteenth of the segment's rules, a delta now stops that, and sorts the rules once at its end.

| `BenchmarkReplaceAllRules`: 5,000 deletions and 5,000 additions | ms | MB allocated |
| --- | --- | --- |
| Before | 19, 21, 24 | 6.5 |
| One rebuild | 12, 12, 12 | 2.5 |
| And a one-byte path in `readBounded` (dropped) | 12, 13, 12 | 2.5 |
| Under a higher load: before; one rebuild with integer sort keys (chosen) | 25, 29, 36; 13, 14, 15 | 6.5; 2.4 |

`BenchmarkApplySnapshot` builds the largest tables of a host in 0.6 s (780,000 ports) and 1.7 s (1,250,000 rules), one run each.
