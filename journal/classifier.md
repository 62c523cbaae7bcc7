# A classifier with a bounded worst case

## Problem

Tuple space search visited one bucket for each pair of the two ports' groups: 65,536 lookups for ten rules. Rules
that differed only in protocol were decoded one by one, which took 3 ms for 9,999 of them. The target is 50 µs for any miss within
the default quotas.

A miss evaluates egress and ingress rules for both directions of the flow. With two peered tenants of 10,000 rules each,
or one whose network is evaluated twice, that is 20,000 rules. Each port can have 256 groups.

## Why every rule is tested

Finding a rule whose target group and remote group both match is finding an edge between two sets of 256 vertices in a
sparse graph. A tenant can make half of the rules match only the target and the other half only the remote port, so an
index on either group still yields half of them. Bit vectors for each port would avoid that, but every rule change would
then cost time for each port of the network. So the work went into the constant.

## Options

`go test ./internal/wire/flowtable -run '^$' -bench 'Table|MostExpensiveMiss'`. The second benchmark searches 300 seeded
policies for the slowest. The machines were AMD EPYC virtual CPUs whose hyperthreads other guests use, which changes the
same binary's time by a factor of two. "Best" is the fastest single call, and "typical" the range of the means.

| Design | Commit | Instructions for a rule | Worst policy: best; typical | 20 rules | 5,000 rules |
| --- | --- | --- | --- | --- | --- |
| Tuple space search | 766c48d | | milliseconds | 1.4 to 1.6 µs | 3.2 to 4.6 µs |
| Scan, with all ranges compared in one word, and a bitmap of groups | cf330cb | 40 | 96; 130 µs | | |
| The same with a blocked Bloom filter | 0f6ff0d | 27 | 46; 56 to 93 µs | 0.7 to 1.4 µs | 1.4 to 2.2 µs |
| Bit vectors for the ranges, 128 rules in a chunk, a byte for each filter bit | not committed | 14 | 49; 65 to 95 µs | | |
| The same with 256 rules and the blocked filter (chosen) | 682998c | 12 | 40; 52 to 82 µs | 1.2 to 1.4 µs | 3.9 to 4.1 µs |
| The same with the filter's operands packed into words | not committed | 14 | 43; 64 to 69 µs | | |

The figures of 766c48d are for one direction of an allowed flow, or both of a denied one. The others always cover both.

The chosen design has the lowest worst case. In three alternated runs it took 74 to 82 µs where 0f6ff0d took 78 to 93. It is
slower on ordinary large policies, because the scan could skip chunks by their bounding boxes. **The target is met only
when the core is not shared.**

Of a best time of 47 µs, 10 go to reading and hashing 512 group names, 6 to the interval searches, and 31 to the filter.
That loop makes 120,000 loads, so three loads per cycle at 2.6 GHz would take 15 µs.

## Wrong guesses

- That a scan without branches would take 1 ns for a rule. The compiler spent 40 instructions on it, a third on addresses.
- That bit vectors would halve the time. With small chunks, their dependent binary searches took 30% of it.
- That the loop was limited by its loads. Halving them added as many shifts.

## Groups are compared by hash

A group is a keyed 64-bit hash of its network and name. Comparing names after each hit would touch every matching rule's
entry. The key is random for each process, and the network is also compared by id. A collision could therefore only confuse two
groups of one network, with a probability of 2^-64 for each pair.

## Second round

The benchmark was one shape: two peered policies whose rules all match the target and miss the remote group. A VM's CPU alternated between
two speeds, presumably with the use of its other hyperthread. Means of 8,000 misses, in µs:

| Design | Instructions for a rule | Three alternated runs |
| --- | --- | --- |
| 682998c | 12 | 37, 43, 55 |
| One hash function and a byte for each filter bit, 8 KiB for each port | 6 | 35, 36, 52 |
| The same with 16 KiB (chosen) | 6 | 32, 33, 52 |

On a fully loaded VM, single steps gave: the byte filter on the stack 68 to 71; with the searches of 8 chunks overlapped and the
selectors stored apart from the rules 55 to 65; with reused filters, whose type needs no mask or bounds check, 47 to 65.

- Half the instructions were expected to halve the time. But 1.6% of the groups now pass the filter, and the interval searches and
  the hashing of 512 names did not change. **The worst case is still about 50 µs on a shared core.**
- One false positive would make a policy slow whose rules all name that group. So each rule lists the others among its 64 with
  the same group, and one exact test removes them all. The search now includes such policies.
- Exact group numbers for each segment would remove the false positives and the hashing. They need a dictionary that changes with the rules. Not built.

Up to 64 rules of a direction now have no index, and up to 15 groups of a port no filter. Most networks are that small. Building their
index took 30 µs with cold caches, on every host of the network.
