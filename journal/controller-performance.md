# Controller performance

All runs are on VMs with 32 vCPUs. The hosts are shared: one build gave `reference` p50 of 43, 14 and
7 ms within ten minutes, with up to 10 cores of steal time. Single runs below only steered the work.
[delta-scheduling.md](delta-scheduling.md), [commit-path.md](commit-path.md) and
[switch-wake-ups.md](switch-wake-ups.md) cover the other stages.

## Where the time goes

An execution trace of all three replicas showed a forwarded commit as about fifteen goroutine or thread
wake-ups of 30 to 150 µs, and one `fdatasync` of 0.6 to 0.8 ms. The CPU profile at the reference rate is
flat: system calls 33%, the Go scheduler 21%, applying and compiling 8%, garbage collection 2%. Applying a
change takes 11 µs in a loop and about 50 µs in a running replica, whose caches are cold. So the reference
figure is set by wake-ups and the disk, and no single function is worth optimizing.

## Changes

| Change | Evidence | Gain by itself |
| --- | --- | --- |
| Limit concurrent TLS handshakes | On 8 overloaded cores, handshakes were 48% of replica CPU and the cluster reached term 18 without recovering | Not measured alone: the agent's redial fix landed at the same time |
| One lock acquisition for each batch of commands | The applier used half a core while commits queued | 5,200 to 5,470 of 10,000 offered changes/s on tmpfs (one run each). I had expected it to be the bottleneck; it was not |
| Send the next delta from the goroutine that read an acknowledgment, with raw system calls | Futex wake-ups in the profile | Within the noise |
| `--replica-cpus` in the lab | The trace showed dozens of goroutines "running" for the same 6 to 10 ms, and stop-the-world pauses of 9 to 13 ms: the kernel had queued replica threads behind the switches that they woke | tmpfs p99, alternated: `sustained` 4,191, 2,954, 3,059 to 1,130, 319, 373 ms; `burst` 1,300, 859, 1,073 to 262, 203, 215 ms. This is a gain of the lab, not of the product |

## Rejected

| Attempt | Result |
| --- | --- |
| `GOMAXPROCS` of 4 or 8 in a replica | At the reference rate the same CPU (2.74 against 2.76 cores for three). At saturation 20% less CPU and 8% more throughput, in one run. Not worth a cap that would also apply to reconnect storms |
| `GOGC=400` | The same throughput, and 680 MiB instead of 320 |
| HTTP/1.1 from the lab, because one HTTP/2 connection kept a goroutine 50 to 65% busy | Alternated p99 of `sustained`: 176, 2,449, 2,206 against 2,085, 1,170, 5,274 ms; of `burst`: 512, 1,106, 1,531 against 152, 908, 899 ms. No clear gain, and a burst must open connections |

## A wrong guess: tmpfs is faster

With stores on tmpfs the cluster committed only 5,500 of 10,000 changes/s, and on disk 9,940. The slow disk
makes deltas coalesce. Without it the switches take 13 cores, and compete with the replicas.

## Not tried

- Authentication takes the state's read lock, so under load each request waits for a batch to be applied,
  and the applier waits about an eighth of the time for readers. A lock-free token index would remove both.
- In `peering-hub`, the slowest narrow change took 80 to 89 ms in every run. A host that joins the hub
  receives 300 segments, so the likely cause is its table store being replaced by a larger file.
