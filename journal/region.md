# Where the time goes in a region

[The baseline](region-baseline.md) has this table for 0.3.0, which collapsed at half of this size.

## Method

One VM with 32 AMD EPYC vCPUs ran the three replicas, 200 real switches, all other hosts [emulated](lab-emulation.md), and the lab. Each column is one
run of commit d0b5348 with seed 31, such as `SCALE=1 scripts/benchmark-enforcement bin out 31 region+30s`. Times are p50 / p99 in ms from the scheduled send.
The limits are those of [the roofline](region-roofline.md), measured earlier on the same kind of VM and not beside these runs.

## Full size: 30,000 hosts, 5,035 changes/s, 30 s

There was no violation and no election. Steal was 6.3%, so these latencies are an upper estimate.

| Span, hosts | Sent | Version returned | Half of the switches | 90% | **The last** | Limit | Target p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| up to 10 | 10 / 63 | 23 / 139 | 24 / 196 | 35 / 332 | **36 / 332** | 7.2 / 34 | 20 |
| 11 to 30 | 9 / 68 | 23 / 148 | 24 / 160 | 39 / 337 | **45 / 340** | 10 / 39 | 20 |
| 31 to 100 | 8 / 80 | 22 / 157 | 24 / 120 | 41 / 353 | **55 / 363** | 12 / 40 | 20 |
| 301 to 1,000 | 10 / 76 | 23 / 152 | 140 / 287 | 240 / 586 | **304 / 675** | 15 / 47 | 50 |
| 1,001 to 4,000 | 9 / 56 | 23 / 142 | 163 / 282 | 289 / 607 | **387 / 779** | 23 / 58 | 100 |
| more | 9 / 87 | 22 / 160 | 169 / 320 | 351 / 609 | **526 / 890** | 56 / 117 | 250 |

| Processes | User, cores | Kernel, cores | Threads waiting for a CPU | Largest RSS, MiB |
| --- | --- | --- | --- | --- |
| 3 replicas | 9.0 | 4.3 | 6.8 | 5,019 |
| 8 emulators | 4.4 | 3.8 | 22.3 | 2,251 |
| 200 switches | 0.7 | 0.7 | 5.8 | 38 |
| The lab | 0.9 | 0.5 | 1.6 | 6,363 |

The replicas wrote 91 MiB/s to disk. The streams carried about 55 MiB/s in an earlier run.

- **The machine computes, and mostly queues for that.** 24 cores were busy and 2 stolen, while 36 threads waited for one. The roofline alone needs 21 cores.
  The rest were idle although threads waited. This VM's kernel is booted with `sched_vcpu_pack=15`, which may be why. That was not tested.
- **The slowest 1% is in distribution:** 1,467 of its 1,503 changes spent most of their time between the version and 90% of the switches.
  29 waited for a host that joined a span, and 7 for the last tenth of the switches. None was slowest in its commit.
- **The last switches are not special.** From 90% to the last is a quarter to a third of a wide change's median, as the pass over the sessions continues.
- The figures cannot separate a replica's queue from an emulator's. The emulators run at a lower priority and wait three times as much.

## Full size for 5 minutes, without steal

Commit db2d38a, seed 47, 0.1% steal, 5,008 changes/s. There was no election and no failed change, and the slowest change took 963 ms. The run **failed** for one
violation: a read of `/v1/hosts` took 1,369 ms.

| Span, hosts | Version returned | Half of the switches | 90% | **The last** | Limit |
| --- | --- | --- | --- | --- | --- |
| up to 10 | 14 / 139 | 14 / 208 | 18 / 320 | **19 / 321** | 7.2 / 34 |
| 11 to 30 | 14 / 137 | 14 / 162 | 20 / 335 | **23 / 341** | 10 / 39 |
| 31 to 100 | 13 / 154 | 14 / 126 | 21 / 337 | **30 / 351** | 12 / 40 |
| 301 to 1,000 | 14 / 137 | 96 / 231 | 142 / 516 | **177 / 598** | 15 / 47 |
| 1,001 to 4,000 | 14 / 142 | 123 / 257 | 201 / 539 | **254 / 668** | 23 / 58 |
| more | 13 / 137 | 130 / 285 | 278 / 578 | **377 / 815** | 56 / 117 |

The replicas used 9.6 cores in user mode and 4.7 in the kernel, with 6.1 threads waiting. The emulators used 5.2 and 4.0, with 24.5 waiting.
Without steal the medians of small spans halve, but their p99 stays. So steal did not cause the tail.

[The capacity of one machine](region-capacity.md) has a profile at this size, the schedules that were tried, and each later change's gain.
[The cold start](cold-start.md) has its own entry. [Performance](../docs/performance.md#region) has later runs than the section on recovery below.

## With packed records, the history on disk and one sync

Commit eafd8439, seed 83, 5 minutes, 0.0% steal, 4,996 changes/s, no relays. It **passed** with no violation and no election. The slowest change took 940 ms.
The limits are the earlier ones.

| Span, hosts | Sent | Version returned | Half of the switches | 90% | **The last** | Limit |
| --- | --- | --- | --- | --- | --- | --- |
| up to 10 | 1.4 / 18 | 9.3 / 103 | 9.2 / 228 | 13 / 334 | **13 / 335** | 7.2 / 34 |
| 11 to 30 | 1.4 / 19 | 9.3 / 104 | 9.2 / 161 | 14 / 345 | **17 / 350** | 10 / 39 |
| 31 to 100 | 1.6 / 40 | 9.7 / 129 | 9.6 / 97 | 16 / 356 | **26 / 368** | 12 / 40 |
| 301 to 1,000 | 1.5 / 21 | 9.4 / 110 | 88 / 226 | 136 / 525 | **173 / 593** | 15 / 47 |
| 1,001 to 4,000 | 1.4 / 22 | 9.3 / 107 | 116 / 243 | 193 / 551 | **248 / 659** | 23 / 58 |
| more | 1.4 / 28 | 9.5 / 109 | 125 / 271 | 274 / 567 | **375 / 771** | 56 / 117 |

The machine had 15.4 cores in user mode, 10.3 in the kernel and 6.3 idle, while 43 threads waited for one. The replicas used 9.2 and 5.1, and the emulators 4.3 and 4.1.

- **The median of small spans fell by a third, and the p99 did not move.** The replicas need as much CPU time as before. 94% of the slowest 1% spent most of their time in distribution.
- **Collections still set the tail,** although the state has a quarter of the objects. 18% of the changes overlapped one, and took 191 / 538 ms against 14 / 250. What a replica marks with 10,000 streams was not profiled.
- **Disk writes rose from about 100 to 444 MiB/s,** and the disk was 62% busy. That is 30 kB for each change and replica. The history's compactions and the end mark's copy of each record are new, and were not measured apart. Neither was [the cause](log-end-mark.md#444-mibs-of-writes-that-the-disk-never-saw).

## With event loops and larger windows

Commit ad57b2c8, seed 121, 5 minutes, 0.0% steal, 4,996 changes/s, no relays, and with the collector of usage. It **passed**, and the slowest change took 704 ms. The limits are the earlier ones.

| Span, hosts | Sent | Version returned | Half of the switches | 90% | **The last** | Limit |
| --- | --- | --- | --- | --- | --- | --- |
| up to 10 | 1.4 / 13 | 9.2 / 62 | 9.6 / 57 | 15 / 97 | **15 / 99** | 7.2 / 34 |
| 11 to 30 | 1.4 / 14 | 9.2 / 63 | 9.6 / 54 | 17 / 102 | **21 / 127** | 10 / 39 |
| 31 to 100 | 1.5 / 14 | 9.3 / 67 | 9.8 / 53 | 20 / 128 | **31 / 179** | 12 / 40 |
| 301 to 1,000 | 1.4 / 13 | 9.3 / 64 | 90 / 180 | 119 / 258 | **149 / 362** | 15 / 47 |
| 1,001 to 4,000 | 1.4 / 14 | 9.3 / 64 | 112 / 198 | 178 / 311 | **222 / 432** | 23 / 58 |
| more | 1.5 / 13 | 9.2 / 61 | 120 / 193 | 262 / 377 | **345 / 531** | 56 / 117 |

The machine had 15.5 cores in user mode, 10.2 in the kernel and 6.3 idle, while 28 threads waited for one. The replicas used 9.1 and 5.2, and the emulators 4.5 and 3.9.

- **The p99 of small spans fell from 335 to 99 ms, and is 2.9 times the limit.** The medians and the CPU time did not move. 72% of their slowest 1% spent most of their time in distribution, and 18% in the commit.
- **Collections no longer set the tail.** 35% of the changes overlapped one, and took 29 / 248 ms against 17 / 225.
- **What stands in the way is still CPU time.** The roofline alone needs 21 of the 32 cores.

## Smaller sizes

| Span, hosts | Scale 0.25: 7,500 hosts, 0.4% steal | Its limit | Scale 0.5: 15,000 hosts, 2.6% steal |
| --- | --- | --- | --- |
| Version returned, spans up to 10 | 4.3 / 10 | 0.9 / 3.7 | 9.1 / 28 |
| up to 10 | 4.4 / 11 | 1.2 / 7.3 | 9.9 / 44 |
| 11 to 30 | 4.7 / 12 | 1.3 / 8.1 | 11 / 51 |
| 31 to 100 | 4.9 / 9.2 | 1.5 / 8.5 | 11 / 43 |
| 101 to 300 | 6.1 / 14 | 2.3 / 9.8 | |
| 301 to 1,000 | 15 / 27 | 4.3 / 10 | 16 / 68 |
| 1,001 to 4,000 | 41 / 83 | 12 / 16 | 41 / 173 |
| more | | | 118 / 333 |
| Cores of the replicas; of the emulators | 7.2; 2.4 | 4.4 in all | 11.9; 6.8 |

At scale 0.25 every class meets its p99 target, but the medians are 2.7 to 3.7 times the limit. A small change spends nearly all of its time before its
version is returned, and its slowest 1% divides evenly among the client's queue, the commit and distribution.

## Recovery

[Performance](../docs/performance.md#region) has the results of the other profiles at scale 0.5. Two of those seven fail. These are the runs at scale 1, one each:

| Commit | Has | Workload | Steal, % | Result |
| --- | --- | --- | --- | --- |
| 720e824 | Update logs, admission | `region`, 30 s | 0.2 | 289 / 991. `/metrics` took 20 s, and 1,351 attempts were refused. |
| b56a64c | The new tracker, priced joins, adaptive windows | `region`, 40 s | 0.6 | 125 / 1,465. Without a replica fault, 13,322 resyncs and 6,308 misses of the 2 s bound. `/metrics` 0.76 s. |
| 67a2411 | Incremental snapshots | `region`, 40 s | 2.0 | 30 / 653. No violation, and 114 resyncs. Disk writes fell from 211 to 101 MiB/s. |
| 67a2411 | 3 processors for each emulator | `region`, 40 s | 32 | **p50 7 s,** 40,988 resyncs and 8,528 redirects, but no election and no failed change. |
| 720e824 | | `region-scale-out`, 40 s | 0.1 | The growing network's p50 was 62 s, with 250,510 refused attempts. |
| b56a64c | | The same | 0.2 | **Fails.** Its p50 was 22 s and other tenants' 3.4 s, with one election. The emulators took 12.7 cores for 830 MiB/s. |
| 720e824 | | `region-cold-start`, 40 s | 0.0 | Writes resumed after 19 s. Catch-up p50 23 s, and up to 13 handshakes for a host. |
| b56a64c | | The same | 0.0 | **Fails.** Writes resumed after 16 s. Catch-up p50 20 s, and up to 8 handshakes. |

Not run at scale 1 on a machine that could carry it: the zone loss, the replica faults, the burst, the overload and the descriptor limit.
The scale-out and the cold start were not repeated after b56a64c.

## A failed experiment

Do the emulators' priority and their 6 processors cause their waiting? Four runs of 67a2411 tried both values of each. Their steal was 2, 8, 18 and 32%,
which outweighed any effect, so the defaults stay. `--switch-nice 0` had a lower p99 (462 against 653) and a higher median (55 against 30) at 8% steal.

## What stands in the way

This list is of db2d38a. [Capacity](region-capacity.md), [the cold start](cold-start.md) and [the runs on many machines](region-on-machines.md) continue it.

1. **CPU time at scale 1.** Steady load leaves no room for a fault or for steal, as the run at 32% shows. Only fewer messages or more machines change that.
2. **A replica fault at 15,000 hosts can miss the 2 s bound.** It held with [20 s between faults](region-recovery-runs.md). With 8 s, six faults caused 62,887 resyncs, twice the 30,000 of the switches that had to move, and the slowest change took 3.0 s.
3. **After a cold start at 15,000 hosts,** changes that are sent while the switches reconnect take up to 2.8 s.
4. **Redirects still grow under overload:** 8,528 in the run at 32% steal, and at most 7 otherwise.
5. **`reference` is probably slightly slower.** A first pair of runs without steal took 3.5 / 6.6 ms against 3.2 / 5.9 for 0.3.0. Five more pairs at ce27788 gave medians of
   3.63 / 6.77 against 3.54 / 6.58, which is 2.5 and 2.9% more and inside the range of 0.3.0. It was slower in four of those pairs, with 6% more CPU time in the replicas. The cause is unknown.
