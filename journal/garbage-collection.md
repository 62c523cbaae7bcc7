# Garbage collection with 10,000 streams

## Problem

At 30,000 hosts, 18% of the changes overlapped a replica's collection, and took 191 / 538 ms against 14 / 250 at other times. The target is 1.5 times, and 3 GiB of RSS,
where a replica had 3.8. [Packing the records](record-storage.md) had already removed three quarters of the state's objects.

## Profile

`region` at scale 0.45 for 40 s on 16 CPUs, with 100 real switches and no steal, at commit 5a7ffdf0. A follower had 760 MiB live and allocated 1,670 MiB, or 19 kB for each change.
Collections were only 4 to 5% of its CPU time, but each took about 2 s of it within 0.3 s.

| Part | Live, MiB | Allocated, MiB |
| --- | --- | --- |
| Pages of records, indexes and segments | 250 | 160 |
| Structs of tenants and networks | 100 | |
| What TLS keeps after a handshake: certificates, buffers, ciphers | 76 | |
| The rest of the streams, with their cursors | 80 | 290 |
| The index of pending versions | 50 | 30 |
| The applier, beside its pages | | 280 |
| Increments | | 130 |
| Raft, its log and the reports of acknowledgments | 30 | 290 |
| Reads of status and metrics | | 180 |

**The tail came from assists.** A goroutine's first allocation in a collection must mark at least 64 kB, which takes about 0.4 ms in this heap. `crypto/tls` allocates 24 bytes for
each read, so every stream's goroutine did that at its next acknowledgment, and all of them together took every processor until the mark had ended. 52% of the assists were in that one
function. No setting changes this, as [the early start](record-storage.md#when-to-collect) showed. Now a few event loops read the acknowledgments.

A mark costs about 250 ns for each pointer to a cold object, mostly a cache miss on its span's metadata. Bytes without pointers cost nothing.

## Changes

One process with `GOMAXPROCS=8` loads the region with 60 increments, compiles it, and applies 200,000 further changes with increments and the history's store. Every step gave the same version hash.
Other work overloaded the machine, so only bytes and objects are exact.

| Change | Gain by itself |
| --- | --- |
| A node of `packed.Map` has 16 bytes instead of 56. A tenant and a network have a dozen roots, most of them empty. | 95 MiB live, and half of a network's cache lines |
| Spans log their changed intervals. An increment had copied each written span, which has up to 16,000 members. | 620 bytes per change, and nearly all of the 4 ms for which an increment held the state's lock |
| Increments keep their buffers. A `sync.Pool` that is used once a second keeps one for each processor, and loses most between collections. | About 900 bytes per change |
| The history's batch, the list of pending changes and a batch's command are allocated once | About 1,300 bytes per change |
| The index of pending versions lists a host's networks by id, and its blocked scans in a linked list | 1.3 million pointers, and 30,000 maps |
| All | 1,132 to 1,037 MiB live; 11.2 to 8.1 kB allocated per change; a collection takes 0.7 to 1.0 s of CPU time instead of 1.1 to 1.6 |

A heap above 768 MiB now grows by 1 GiB between collections. Doubling cannot fit 1.5 GiB into 3 GiB of RSS. The rule that follows the smallest recent heap also cut the headroom to 50% whenever
the heap grew for good, which is just when switches reconnect.

## Results

Commit 3b711f71 on 32 cores, one run each. It also has the event loops, and other changes. The steal makes the latencies of `region` upper estimates, and the two runs incomparable.

| Run | Steal, % | Changes during a collection | Their p50 / p99, ms | The others' | Peak RSS, MiB |
| --- | --- | --- | --- | --- | --- |
| `region` at eafd8439, 5 minutes | 0.0 | 18% | 191 / 538 | 14 / 250 | 3,881 |
| `region+50s`, 1 GiB of headroom (kept) | 10.7 | 28% | 60 / 555 | 38 / 475 | 3,085 |
| The same with `GOGC=100` | 7.0 | 20% | 41 / 348 | 26 / 304 | 3,669 |
| `reference`, scale 10, 5,000 changes/s, 30 s | 0.6 | 16% | 9.0 / 26 | 6.3 / 17 | 2,471 |

The run with `GOGC=100` **failed:** one switch took 5.8 s to catch up, for an unknown reason. One of its collections took 0.9 s and 2.4 s of CPU time, of which assists were 18 ms.

## What stands in the way

**3 GiB is missed under `region`,** by 13 MiB after 50 s, and by more later. A replica has 1.6 GiB live, and the runtime adds about 0.4 GiB to the heap's goal. The update logs grow by 105 bytes
for each change until they hold about 0.4 GiB, by arithmetic. The limit is about 0.8 GiB: 160 MB of records, 170 of entries, 150 of indexes, and 20 kB for each of 17,000 connections.

Less headroom would meet the target, but put over a third of the changes into a collection. A replica allocates 100 MB/s under `region`, and that profile is flat:
after the copies of pages, at 6%, no function has more than 3%.

## Not built

| Option | Why not |
| --- | --- |
| Pages outside Go's heap | Copies share pages, so they would need reference counts in every fork, snapshot and segment. Pages are only a tenth of the pointers. |
| Recycling a page that has grown | A stale reference to it would then read another tenant's bytes. |
| So much headroom that under 1% of the changes overlap a collection | It takes about 10 GiB. |
| Freeing a connection's parsed certificate and handshake buffers, 190 MiB in all | `crypto/tls` keeps them in private fields. |
| Profile-guided optimization | The applier and the mark wait for memory, not for instructions. Not measured. |
