# Usage, rule hits and flow logs

## Problem

A provider had no byte counter to bill from. A total must never decrease, and never count a byte twice, across restarts, migrations and outages.
At 1.2 million ports the replicas have no CPU time, memory or packets to spare, and the largest tenant has ports on 16,000 hosts.

## Where the totals live

| Option | Why not |
| --- | --- |
| Ask the tenant's switches at each read | A host that is down, or a port that has left, lowers the total. One read would cost 16,000 queries. |
| Increments in the Raft log | Exact and simple to read. But every relay would apply thousands of increments a second on its one applier, and hold a counter for each port. |
| Increments to a store outside Raft | Applying each exactly once on each voter needs an ordered log again. |
| **Cumulative records that merge by maximum** | Chosen. A record belongs to one port on one switch, and has a random id. A repeated, reordered or cloned report changes nothing. |

These were reasoned, not built. The price of the last is that a record is never deleted, because a late copy of it would count again.

**Reads.** Each voter's sum is a lower bound of the truth, so the largest of them is one too. A read asks all voters and needs a majority. If they differ, it
first writes the result to a majority as a floor. So a read handles one number, whatever the size of the tenant. It waits 200 ms for the remaining voters,
because one of the majority may have a new disk.

**Repair.** A voter compares one digest per tenant with each other voter, and fetches the records of those that differ. Equal totals would not do as the digest: two voters
can each lack another record of the same size.

## Collection

Switches could push their reports on acknowledgments. That would put work on the path of every change, and relays would have to forward it. Instead one follower
polls 100 switches every 2 s with the existing diagnostic request, with one call to each replica that holds their streams. Its next request acknowledges the report. So the cost
is constant, and a larger cluster only has older totals. Two collectors at once are harmless, which saves an election.

`BenchmarkRegionStep` writes one step into a store with 1.2 million active ports. These runs shared 16 CPUs with a load average above 100.

| Store | Records per step of 2 s | CPU ms per step, with compactions | Of one core | Size |
| --- | --- | --- | --- | --- |
| Snappy, memory tables of 8 MiB | 8,000 | 317 | 16% | 72 MB |
| No compression, memory tables of 24 MiB | 4,000 | 112 | 6% | 127 MB |

I had guessed 4% for the first row. Compactions took 43% of it, and reads of the previous values 39%, because every record is in another block.
Halving the rate accounts for half of the time, and the two settings together for the rest.

## On the switch

| Option | Result |
| --- | --- |
| Counters in each flow cache entry | A hit reads two cache lines, with room for 12 more bytes. The ports, rules and counts need a third line, and each report a scan of the cache. |
| Atomic counters of ports and rules | Up to four contended additions for each packet |
| **An account per worker for each combination of ports and rules** | Chosen. The entry has its index. A packet adds to one hot line, and a batch takes one lock. |

A killed switch loses nothing, because each batch copies its records to a mapped file in memory. A record from the checkpoint on disk is never continued: the controller may
have a later value, below which new bytes would vanish. The boot id in each slot's check does the same for a mapped file that an operator put on a disk.

During a migration a gateway sends each packet to both hosts. If the port's current host counted it, two hosts with different versions would both do so. So the gateway marks its second copy.

`TestUsageEqualsACaptureAcrossRestartsMigrationsAndAnOutage` compares about 100 MB in three directions with a packet socket in the guest, across two kills of the switch, a restart from the checkpoint, a migration,
an outage of the controller and the port's deletion. In three of four logged runs, all three totals were equal to the byte. In the fourth, one lacked 3,178 bytes, or 0.009%.
That is about one echoed datagram, so a kill probably came between its delivery and the end of its batch.
On a saturated machine one run lacked 36,738 bytes, which is 0.104%, and failed. The test killed the switch as soon as the guest had its reply, when the worker that delivered it can still wait for a processor.
Counting before the delivery would bill a killed switch's undelivered frames instead, so the product stays, and the test was changed to kill the switch once its threads slept. That cause was inferred, not traced.

**An independent check found that cause real, but probably not the one of that failure.** It made the workers spin before they commit a batch's counts.

| Stall | Test | Runs | Missing bytes |
| --- | --- | --- | --- |
| 5 ms in each batch | Kills at once | 4 | 4,808 to 6,356 received in each |
| 5 ms in each batch | Kills once the threads sleep | 4 | None |
| 40 ms in a quarter of the batches | Kills at once | 4 | One failed with 2.6 MB received and 6,014 sent |
| The same | Kills once the threads sleep | 4 | Two failed with 0.4 and 1.0 MB received, and 3,600 sent. The cause is not traced. The scan of the threads is not atomic. |
| The same | Idle for 1 s before each stop and the deletion | 14 | Only received ones, in five runs. Two failed, with 43,614 and 54,972. |
| The same | Idle for 1 s before each kill and the migration's completion | 14 | 5,004 received in one |

The fifth row has no kill within a batch, and looks like the original failure. Its cause is [migration-misses-received-bytes](bugs/migration-misses-received-bytes.md),
so the test can still fail on a saturated machine.

The changed test no longer bounded the loss of a kill within a batch, and did not remove the failure. So **the change was reverted,** and the test kills at once again.
The manual had said "the last millisecond", which a stalled worker exceeds.

## Rule hits

Two million rules times their hosts are too many records to store, so a read asks the span. Its result is reused for 1 ms per host, which bounds the queries for one network
to 1,000 a second. An egress rule matches only a packet that has a destination, so its count told a tenant which addresses of a peer exist. Those hits are counted apart.

A survey of 16,000 hosts took 327 ms, but the next read took 1,204. Admission charges the survey 400 ms, and a simulation of the queue gave the same 1.2 s for an operator's next read.
As bulk work it no longer delays small reads there, but large ones still wait. A charge of 80 ms would remove that too. I kept the charge, because I have not measured what a survey costs the replicas.

## Flow logs

A queue of events would need a record for each packet, or state in connection tracking. The log instead keeps each flow for a minute, and that table is also its queue:
if the output blocks, flows stay, ports reach their share, and further packets are counted as lost. It counts packets, because counting lost flows would need their state.

## A guest's presence

The switch already tests for a guest by adding a passthru device, which keeps a guest from attaching meanwhile. A status must change nothing, so it reads the device's unicast
addresses. The library's call dumps those of all devices, which took 30 ms of kernel time for 1,000 ports. A request with a link's header makes the kernel filter them.

## A wrong measurement

The first lab runs showed no cost of collection, because an emulated table has no index of local ports and so reported nothing. A screenshot of the console revealed it.
