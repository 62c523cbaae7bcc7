# The applier under load, and the path of a single change

## Problem

`sustained` at 20,000/s reached 17,100/s with a p99 of 2.8 s (2,000 switches, 32 cores, `--replica-cpus 12`, no steal). An execution
trace showed the applier running for 86% of the time, and waiting for locks for 7%. It needs about 45 µs per change, so its limit is
22,000/s. The profile is flat and consists of cache misses in a state of 200 MB.

| Step | µs |
| --- | --- |
| `State.Apply` | 26 |
| Compiling, encoding whole segments for joining hosts, listing the span | 10 |
| `Publish`, of which 3.5 are the tracker's backlogs | 6 |
| Charging the tenant | 1 |

Half of a batch's 64 ms passed before its proposal. Admission took the state's read lock once per transaction, and each acquisition
waited for the applier to finish all committed batches.

## Changes

| Change | Effect |
| --- | --- |
| No snapshots and `GOGC=300`, as an experiment | None: 17,000/s, and twice the memory. Both had been suspected, because they overlap the slowest changes. They take 24% of a replica's CPU, but on other cores. |
| One lock per batch in admission, the lock released after each 8 KiB of commands, and `Publish` on a second goroutine | 17,700/s at 4.6% steal, without snapshots. Not measured separately. |
| Spans in sorted arrays, fewer trees, huge pages and the other work up to 193b878 | 18,400/s at 7.4% steal. The applier still ran for 80 to 93% of the time. |
| Segment updates, encodings and operators' charges on the second goroutine too (28a15a7) | The applier's CPU time per change fell from 41 to 28 µs in `BenchmarkApplier`. The second stage takes 15. That is one pair of profiles on a loaded machine; the step has no full-scale run of its own. |

The second stage is one task deep and takes a whole batch. An earlier attempt, which kept the lock until the last part was
published, had been slower than none (replica-runtime.md). Now only a reader of the segments waits for the task. Fewer than 8 changes stay on
the applier, so an idle cluster gains no wake-up. A tenant token's changes are compiled on the applier, because admission must know their
fan-out before that tenant's next request.

Waits for enforcement used one goroutine, one read lock and, after a timeout, one quorum query per version: 21% of a replica's CPU in
`benchmarks/queue`. A request now has one goroutine, one lock per 64 versions and one query. The lab awaits only 400 versions a
second, so its figures do not show this, and the gain was not measured.

Huge pages alone made `BenchmarkApplier` 3%, 5% and 17% faster in three pairs on a loaded machine.

Nothing slows the cluster to its slowest replica: a commit needs only the proposer's applier. Under a lasting overload a slower replica
could fall behind until its switches leave it. That follows from the code, and was not measured. Commit 0d2a2ba is an unmeasured
alternative, which the next commit reverts: an overloaded replica delays each long batch by up to 250 ms while a peer lags by more than
10,000 versions.

## A single change

Merged execution traces of the three replicas during `reference` gave this path, in µs. Tracing lengthens each step.

| Step | Hops | Time |
| --- | --- | --- |
| Client and HTTP/2 | 1 | 450 |
| Handler | | 400 |
| Follower to leader, and leader to follower | 2 | 550 |
| Log write, with one `fdatasync` of 330 to 690 | | 550 to 900 |
| Acknowledgment, and commit announcement | 2 | 590 |
| Applier, of which decoding takes 70 | | 315 |
| Sender, until the last switch has applied the delta | 1 | 700 |

The wrong guess was that goroutine wake-ups dominate. Most take under 50 µs, because a woken goroutine usually continues on its
waker's thread. The time goes into running code with cold caches: the applier takes seven times as long as under load.

Steal changes more between two runs than any of the following options does. So one run switched among all 16 combinations every
250 ms, and labelled each change with its combination. The figures are means over four runs of 8 s with at most 0.1% steal.

| Option | Change of p50 from 2.83 ms | Why it is not used |
| --- | --- | --- |
| The leader announces its durable index, and a follower commits without the last two hops | -0.11 | A follower's commit index can then exceed the leader's, so every linearizable read must wait for the announced index. Writing to peers on the caller's goroutine had already taken most of the expected 0.35. It would gain half a round trip between distant replicas. |
| The client sends to the leader | -0.16 | All API work and every client would depend on one replica. The effect on failover was not measured. |
| Decoding during the log write | -0.06 | It needs a second cache of decoded entries. |
| 4 processors instead of 8 | -0.13 | Not measured under load. With 2, one run had a p99 of 7.4 ms, against 5.0 in a run with 8. |
| All four | -0.35 | The result, 2.48, still misses the target of 2. |

The four combinations that ran in the last quarter of each second had a p99 of about 10 ms instead of 4.5. That quarter presumably held
the lab's metrics scrape: a trace showed one gauge holding the state's lock for 3 to 6 ms. It now reads only the disconnected hosts.

## 30,000 commits a second

With the region's state and no switches, three replicas committed 21,700 and 24,100 changes/s, at 107 to 119 µs of CPU time each. At 3b711f71 they committed 30,500, at 83 µs, in one run on 32 quiet cores.
The changes were those of [the collector's entry](garbage-collection.md#changes), and two more. Each figure is a share of the applier's profile before the change.

| Change | Share |
| --- | --- |
| Spans are not copied for increments | 3% |
| The compiler takes a written port from the change, and does not decode it again | 4% |
| The check of hosts' table sizes needs no map | 1% |

Those shares do not add up to the gain. The rest is presumably smaller structs and fewer collections, or the difference between two VMs.

A second run, at 8533acb6, **missed** the target with 27,900 at 92 µs. Whether later features or the VM caused that is unknown. At 30,000/s a change has 33 µs of the lock, of which the estimate of incoming batches takes a sixth. The profile is flat, and looks like about 150 cache misses in series.
Prefetching a batch's tenants and pages would repeat the lookups of every operation, and help only at saturation. It was not built.
