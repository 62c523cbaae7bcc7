# The roofline of a region

## Problem

The roofline had a process for each host, and sent one message for each change and host from a new goroutine. 30,000 processes exceed the
machine's threads. Without coalescing or priorities it is also no limit: a product that has both could beat it.

## How the limit is counted

The time runs from a change's `at_ms` until the client has heard from all three voters that their hosts have answered. It includes:

- one hop to the leader and one to the followers, one direct write with `fdatasync` on a majority, and the votes and the commit index back;
- for each affected host, one `write` and one `read` of 128 bytes on loopback TCP in each direction;
- on a real host, one synchronous write to tmpfs.

It has no TLS, HTTP, encoding, tables, faults or packets. A delta has the same size however many changes it covers, and a host that joins a span gets no
segment. So it is no limit for `region-scale-out`, which bandwidth bounds. It exceeds the limit of the enforcement latency by the two hops of the answer.

Each voter has 5 event loops and the emulated hosts have 15, on 32 cores. They call `epoll_wait` directly, because Go's poller adds a failed read and a
goroutine switch to each message. A loop sends at most 16 deltas before it looks for new changes, takes the smallest span first, and covers all
that a host lacks with one delta. There is no window: a delay that saves messages is a policy, not a limit.

With coalescing, an overloaded replay does not diverge, so a growing latency cannot show saturation. The replay instead reports the share of time
that its busiest loop did not wait, and calls itself saturated above 80%, or if the client's machine was over 80% busy.

## Results

One 32-core AMD EPYC VM that ran nothing else, seed 11, 20 s, 200 real hosts. p50 / p99 in ms, for each of three runs.

| | Scale 0.25 | Scale 1 |
| --- | --- | --- |
| Committed | 1.0 / 3.8, 0.9 / 3.7, 0.9 / 3.6 | 1.9 / 9.7, 1.7 / 8.7, 1.7 / 8.8 |
| Span up to 10 | 1.3 / 7.4, 1.2 / 7.3, 1.1 / 6.6 | 8.4 / 37, 6.9 / 34, 7.2 / 33 |
| 11 to 30 | 1.4 / 8.4, 1.3 / 8.1, 1.2 / 7.6 | 12 / 41, 9.7 / 39, 10 / 38 |
| 31 to 100 | 1.6 / 7.4, 1.5 / 8.9, 1.4 / 8.5 | 14 / 43, 11 / 40, 12 / 39 |
| 101 to 300 | 2.4 / 10, 2.3 / 9.8, 2.2 / 9.3 | None |
| 301 to 1,000 | 4.4 / 12, 4.3 / 9.2, 4.1 / 10 | 17 / 49, 14 / 47, 15 / 46 |
| 1,001 to 4,000 | 12 / 16, 12 / 18, 11 / 16 | 26 / 63, 22 / 58, 23 / 58 |
| More | None | 62 / 132, 54 / 110, 56 / 117 |
| Deliveries/s; deltas/s | 55,000; 54,500 | 671,000; 545,000 to 556,000 |
| Cores: user; kernel; idle | 0.7; 3.8; 27 | 1.9; 19; 9 |
| Steal, cores | 0.01 to 0.02 | 0.12 to 0.34 |
| Busiest loop | 9% | 67 to 69% |

- A delta and its answer cost 35 µs of kernel time at scale 1, and 70 µs at scale 0.25, where more of them wake an idle CPU. That is the whole cost: the
  program itself takes a tenth. So on one machine, only fewer messages make room for the product's work.
- A change to 16,000 hosts needs 0.56 CPU-seconds, or 17 ms on all 32 cores. It takes 56 ms because others overlap it.
- At scale 1 even this program misses 20 ms for small spans, although its voters send those first. They probably wait in the responders' loops and behind
  answers, which are read in order of arrival. That was not isolated. Real hosts do not share a loop, so a fleet's limit is lower, and so is that of a program
  that delays wide changes to merge more of them. The figures at scale 1 are therefore what this simple program achieves, not a proven bound.

`reference`, with 2,000 real hosts, alternated with the program of 0.3.0: 1.40 / 3.1, 1.38 / 2.6 and 1.25 / 2.3 ms, against 1.54 / 37 (a slow commit),
1.35 / 3.9 and 1.27 / 3.2 ms.
