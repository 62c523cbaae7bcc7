# What isolation, tracking and fairness cost the packet path

## Problem

Against 766c48d, commit 624e67d lost 6 to 10% of the packet rate, 2 to 6% of TCP and 11% of TCP without guest offloads.
The allowance is 5%. After this work the means are -5.2%, -8.9% and -8.3%, so it is still missed. The method changed (below),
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
