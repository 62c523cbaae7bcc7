# The applier and the replica's runtime

## Problem

One goroutine applies all changes. A prototype on 766c48d spent 4 µs decoding, 22 applying, 11 compiling and 7
publishing each, and was 92% busy at 20,000/s. With the first and last step on other goroutines it was 80% busy, and p99
went from 225 to 201 ms. Garbage collection overlapped 88% of its slowest changes, yet `GOGC=400` gained nothing and
doubled the memory. Nor did a cache for authentication help.

## Measurements

`benchmarks/queue -hosts 200 -tenants 400 -queues 6 -rate 25000 -duration 4s` on 32 cores. Two runs each, p50 / p99 in ms.
The two series are different builds on different machines.

| Variant | First run | Second run |
| --- | --- | --- |
| Everything on the applier | 67 / 119 | 58 / 108 |
| Decoding ahead while the applier is busy (kept) | 62 / 153 | 52 / 110 |
| And publishing every 32 changes on another goroutine | 365 / 1,090 | 195 / 624 |
| The same with `GOGC=300` | 93 / 273 | 91 / 492 |
| The same with 6 processors instead | 37 / 93 | 43 / 102 |

| Variant, with decoding ahead | First run | Second run |
| --- | --- | --- |
| 32 processors | 41 / 97 | 43 / 101 |
| 8 processors (chosen) | 24 / 54 | 25 / 57 |
| 4 processors | 22 / 48 | 22 / 50 |
| 8 processors, a snapshot every 50,000 transactions instead of 10,000 | 23 / 48 | 23 / 55 |

- The number of processors matters most. Four are slightly faster than eight, but would leave two for the handshakes of
  a failover, which was not measured.
- Publishing in parts was a wrong guess, and commit 674e3d0 removes it. It kept the replica's lock until all parts were
  published, so that no reader saw an unpublished version. The applier presumably waited for a wake-up per part.
- Decoding ahead gains nothing beyond the noise here. It stays because it overlaps loading the snapshot at a restart.
- The garbage collector keeps its default.
