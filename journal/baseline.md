# Baseline

Commit `71b97e2` is the first that passes `reference` at scale 1.0 for 60 s with
2,000 switch processes, 0 violations and the full packet rate.

    make build
    bin/fabric-lab generate reference --scale 1.0 --seed 1 --output-directory workload
    bin/fabric-lab run --workload workload --output-directory result

One run, on a VM with 8 AMD EPYC vCPUs, 31 GiB and one virtual ext4 disk (Linux 7.3, Go 1.26.8).
Other jobs ran at a lower priority and took about 2 of the 8 cores. The lab's defaults were
`--burst-interval 250ms` and `--switch-nice 5`; see [lab-cost.md](lab-cost.md).

| Figure | Value |
| --- | --- |
| Installed entries | 1,670,930 |
| Changes | 18,074 at 301/s; 0 failed, 0 missed |
| Faults | 34 reboots (12 with an erased store), 26 partitions |
| Packets checked | 6,349,571; background rate 99,862/s of 100,000/s offered |
| Packet outcomes | 5,067,187 delivered, 1,270,094 denied, 12,290 lost on faulty hosts |
| Violations | 0 |
| Slowest catch-up | 258 ms |
| Reported times that probe packets confirmed | 229 of 229 |
| Each replica, at most | 0.53 cores, 289 MiB RSS |
| Switches | 3.3 cores in all; 3.4 MiB mean PSS and at most 7 threads each |
| Lab | 0.82 cores |

| Latency (ms) | p50 | p99 | max |
| --- | --- | --- | --- |
| **Enforcement** | **7.9** | **27.0** | **66.3** |
| Scheduled time to request | 0.2 | 4.1 | 23.9 |
| Request to response | 3.3 | 13.2 | 26.4 |
| Request to first switch | 3.7 | 13.8 | 31.3 |
| First to last switch | 3.2 | 17.1 | 62.8 |

## Earlier attempts

| Commit | Result |
| --- | --- |
| `870703a` | Never finished starting. On a machine that was busy with other jobs, switches timed out on slow replicas and dialed again (11,706 timeouts), and the handshakes kept the replicas slow. `e98674e` keeps a slow stream open while it tries another replica. |
| `bf2a443` | 0 violations in 60 s, p50 53 ms and p99 301 ms, but only 44,000 of 100,000 packets/s were sent in time, so it does not count. |

## Comparing with it

A later lab can run the baseline's daemons with `--program-directory`. That separates a gain of the
product from a gain of the lab.

## The same machine, an hour later

The baseline's latency did not reproduce on the otherwise idle machine, with either build. Four alternated
runs of 15 s (seed 77, one lab build, `--program-directory`) gave these p50 / p99, in ms, with 0 violations:

| `71b97e2` | `a146fb9` |
| --- | --- |
| 46.6 / 1,505 | 21.5 / 62 |
| 21.2 / 70 | 22.4 / 71 |

So the difference is not a regression of the daemons. The 8 vCPUs are nearly saturated, and a slower host is the
likely cause; a regression of the lab itself was not excluded. The first run directly followed a build.
