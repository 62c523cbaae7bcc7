# What isolation, tracking and fairness cost the packet path

## Problem

Against 766c48d, commit 624e67d lost 6 to 10% of the packet rate, 2 to 6% of TCP and 11% of TCP without guest offloads.
The allowance is 5%. After this work the means are -5.2%, -8.9% and -8.3%, so it was still missed.
[A third round](#third-round-the-length-of-a-turn) found the cause. The method changed (below),
and 624e67d was not run again with it. The runs therefore do not show the total gain, and only the profiles do.

## Profiles

`perf record` of `benchmarks/datapath --groups throughput`, one run per build, on a busy 8-vCPU VM without cycle counters.
Times there vary by a factor of 2, so only shares and counts are compared.

| Row and limiting worker | Measure | 766c48d | Before | After a3e497d |
| --- | --- | --- | --- | --- |
| 64 bytes, receiver | TAP write and the guest's stack | 73% | 65% | 69% |
| | nftables and ingress hooks | 0 | about 8% | about 8% |
| | Socket reads and polling | 2.2% | 4.8% | 4.3% |
| | User space | 25% | 22% | 19% |
| | GSO messages per 1,000 packets sent | 52 | 142 | 234 |
| No offloads, sender | User space | 14% | 19% | 18% |
| | ACKs written per 1,000 segments | 21 | 26 | 24 |
| | The receiver's writes per 1,000 segments | 30 | 39 | 38 |
| Offloads, receiver | Copy to the port's queue | 0 | about 3% | about 1.5% |

Every build makes one system call per packet at 64 bytes, and one per segment on a sender without offloads.

- **Packet rate.** The hook explains the loss. The receiver also reads the excess that the kernel used to drop, as fairness requires.
- **Without offloads.** Window checks and scheduling added 5 points to the sender. More frequent flushes end coalescing sooner,
  which causes more ACKs. The write of an ACK runs the guest's segmentation and checksums on the worker.
- **With offloads.** No cause is established. System calls per segment are about equal, and removing the copy gained nothing.

## Roofline

These apply the shares of 766c48d to its rates on the quiet VM, so they are estimates.

| Row | Kernel time that a TAP design cannot avoid | Limit | Now |
| --- | --- | --- | --- |
| 64 bytes | 2.41 µs per write, and 0.28 µs for the hook | 372 kpps (415 without the hook) | 287, 77% |
| No offloads | 86% of 2.8 µs per segment | 4.6 Gbit/s | 3.6, 79% |
| Offloads | 83% of the sender; page clearing and copies are the largest parts | 8.9 Gbit/s | 6.7, 75% |

## Changes

| Change | Effect by itself | Kept |
| --- | --- | --- |
| TAP reads in groups of 8 with prefetch, predicted cache entries, no third cache line for UDP records (a3e497d) | Lookups at 64 bytes: sender 16% to 5%, receiver 7.9% to 5.0% | Yes |
| Checksum folding without a branch, fixed-size header comparisons (a3e497d) | `BenchmarkCoalesce`, best of 12: 6.2 to 5.1 µs. `BenchmarkSegment`: none | Yes |
| Checksum blocks of 128 bytes | 57 to 92 ns instead of 51 to 57 | No |
| One lookup and window check per 64 KiB of a guest's segments (0ed8993) | Both fall from about 4% of the sender to under 1%. Recognizing the run costs 1.3% | Yes |
| Polling a busy device for 8 µs before a flush (30032c6) | 75 instead of 168 messages per 1,000 packets | Yes |
| Socket reads of 320 KiB (c6c64fd) | No gain | No |

Four builds ran at once on 32 vCPUs, and rotated over the CPU sets. Each figure is the mean of 12 runs against that of
766c48d in the same series. The standard error is about 1.5 points for the packet rate, and 3 for TCP, so most differences are within it.

| Series | Build | Packet rate | TCP | No offloads |
| --- | --- | --- | --- | --- |
| 1 | 0ed8993 | -7% | -8% | -10% |
| 1 | with polling and 320 KiB reads | -6% | -10% | -5% |
| 1 | with turns of 500 µs and 320 KiB reads | -6% | -11% | -6% |
| 2 | 90d9186: with polling | -5.2% | -8.9% | -8.3% |
| 2 | and the poller from before f4e56fc | -4.7% | -7.8% | -8.6% |
| 2 | or no queueing of tunnel input (unfair) | -5.8% | -9.5% | -4.7% |

On the busy VM, polling raised the packet rate in 5 of 7 pairs, and lowered TCP without offloads in all 7 (2.1 against 2.5 Gbit/s).
It is kept for the results on dedicated CPUs.

## Wrong guesses and options not built

- A faster sender does not raise the packet rate. It flushes smaller messages, which cost the receiver more.
- Groups were expected to halve the sender's user time without offloads. They gained one point.
- The queue copy and the new poller were suspected for TCP with offloads. Series 2 supports neither.
- A cheaper mark: classic BPF cannot set the priority, and eBPF needs another capability.
- io_uring could share the system call entry and file lookup, about 10% of the receiver, but has its own cost per request,
  and hosts can disable it. It is the largest untried item.

## Third round: the length of a turn

Profiles on dedicated CPUs showed almost the same costs per byte as 766c48d. The difference was in batching. 766c48d read 150 to 240
frames from a device before it flushed, and a turn of 250 µs has about 90. Each flush ends the GSO messages, and for TCP each message is
one write and one ACK. Also, about a tenth of a sender's time went into wake-ups, while the receiver slept after 200 µs of polling.

Means against 766c48d in the same series, four builds at once. A standard error is 2 to 5 points, and VMs differ more than that:
on VM A the unchanged build was already at +2%, -2% and -2% (4 runs). So only rows of one series compare.

| Series, VM, runs | Build | Packet rate | TCP | No offloads |
| --- | --- | --- | --- | --- |
| 3, B, 8 | Unchanged packet path | -5% | -5% | -5% |
| | Polling for 1 ms | -4% | 0% | -11% |
| | The same, sleeping in Go's network poller | -5% | -1% | -7% |
| 4, A, 7 | TAP queue of 4,096 frames, as in 766c48d | +1% | -4% | +3% |
| | A turn ends only with a full GSO message; polling for 500 µs | 0% | +1% | +7% |
| | All turns 500 µs, 64 writes in a row | +6% | -3% | +7% |
| 5, C, 10 | 5445f6d: any turn doubles after 32 frames; polling for 400 µs; network poller | -1% | -7% | -2% |
| 6, A, 5 (3.5% steal) | a84c289 (chosen): only a device's turn doubles; polling grows to 1 ms | +10% | +4% | +3% |
| | and TSO frames count as 16 | +10% | +2% | +3% |
| | or a frame gap of 20 µs and a socket backlog of 2 ms | +10% | +3% | +1% |
| 7, D, 12 | 8fe3c63 | +1% | -3% | -2% |

From series 4 on, the builds also write small frames in one loop, with one return less, and have sparser cache buckets. The profile
suggests about 1% for each. They were not timed alone.

Doubling every turn raised a victim's round trip p99 to 2.9 to 6.7 ms (at 2.2% steal), because a round trip waits for four turns. So
queued frames keep the short turn.

Summing a segment's payload before its copy instead of after gained nothing. io_uring was again not built: a host can disable it, so
it would be a second implementation of every TAP call.

## Throughput during another tenant's changes

The cause was the garbage collector. With `GOGC=50` a small switch collects after each MiB, and a change to a full chunk of rules
allocates tens of KiB. TCP at 300 changes/s, in percent of idle, as medians of 15 pairs:

| Variant | Result |
| --- | --- |
| Unchanged, in two series | 87, 89 |
| Stores on tmpfs | 91 |
| `GOGC=800`; the same on tmpfs | 99; 96 |
| A ballast that adds 4 MiB between collections (chosen), in two variants | 97, 98 |
| 8 MiB | 99 |

With the ballast, 5445f6d's code had 96% (packet rate 92%) on another VM, but 8fe3c63 only 87% (84%) on a third. In between, the store's
write became blocking, and a mistake raised `GOMAXPROCS` to 5 on 2 CPUs, so that idle collector threads could displace the worker.
The mistake is corrected. The row was not run again, so neither cause is established.
