# Release 0.3.0 at the size of a region

## Where the time went

These runs precede the emulator. They had real switches, with stores on tmpfs. "24 VMs" have 8 cores each: one client, three replicas, and twenty for
switches. Their network was a user-space tunnel with a round trip of 2 to 4 ms, and the worst VM had 12 to 47% CPU steal. Each column on them is one run
of 30 s, with a clock error of up to 8 and 12 ms. Times are p50 / p99 in ms from the scheduled send.

| | 2,000 hosts, one machine | 10,000 hosts, 24 VMs | 20,000 hosts, 24 VMs |
| --- | --- | --- | --- |
| Changes/s | 300 | 1,500 | 3,000 |
| Request sent | 0.2 / 1.0 | 18 / 59 | 43 / 183 |
| Version returned | | 42 / 117 | 103 / 364 |
| Half of the switches | | 45 / 113 | 121 / 474 |
| 90% | | 54 / 183 | 151 / 696 |
| **The last** | **3.6 / 7.2** | **55 / 185** | **156 / 707** |
| Limit: a bare commit and fan-out | 1.7 / 2.9 | 14 / 106 | 27 / 169 |
| The last of a span above 300; its 90% | | 116 / 295; 97 / 269 | 280 / 766; 221 / 720 |
| A replica's VM, cores: user; kernel; steal; idle | | 1.4; 2.0; 0.6; 3.9 | 2.1; 2.1; 0.5; 3.1 |
| Its packets sent per second; its disk | | 28,000; 16% busy | 42,000; 10% busy |
| A switch VM, idle cores | | 3.5 to 6.2 | 1.5 to 5.6 |

The machines mostly waited: two thirds of a typical change passed before its version was returned. The last switches were on the VMs with the most steal.
But steady load was not the limit. Recovery was: a replica that stalled for 1.3 s lost its switches, and their reconnection stalled the others.

## The collapses, on one machine

Does [the emulator](lab-emulation.md) show on one machine what those VMs and an earlier prototype showed?

The daemons are those of 3a5bb6d. The lab is that of 918eb75 with the runner's later fixes, because a later lab links an agent that already backs off.
All but 100 hosts are emulated. The machine is a 32-core AMD EPYC VM that ran nothing else, unless a row says otherwise. Each row is one run, with
`--packet-rate 20000` and seed 21. The column for 125311b alternated with it, and has update logs, admission of reconnections and the new tracker.

| Workload | 0.3.0 | 125311b |
| --- | --- | --- |
| `silent-failure --scale 10 --change-rate 3000`: 20,000 hosts, four faults of replicas | **Reproduced.** p50 1.5 s and p99 8.8 s. 403,738 misses of the 2 s bound, 125,611 handshakes, 64,820 resyncs, and 94 log lines about exhausted descriptors. It recovered 8 s after the run, which the VMs did not. Steal 2.3%. | p50 14 ms and p99 0.98 s. No violation. 43,480 handshakes and 44,299 resyncs. Steal 1.2%. |
| `region-cold-start --scale 0.5`, 30 s: 15,000 hosts | **Reproduced, and worse under load.** p50 22 s. 5 elections, 200,522 handshakes (13 a host, at most 25), 85,788 resyncs, exhausted descriptors. Catch-up p50 9.3 s, at most 19 s. `/metrics` took up to 39 s. Steal 1.3%. | p50 23 ms. 2 elections, 29,664 handshakes (at most 6). Catch-up p50 1.4 s, at most 9.3 s, so it **still failed**. `/metrics` 0.23 s. Steal 2.5%. |
| `wide-network --scale 5`, 20 s: 50,000 ports on 10,000 hosts | **No collapse** with 32 idle cores. p50 116 ms and p99 753 ms, and 1,048 responses with status 429. Steal 0.2%. | p50 8.7 ms and p99 117 ms, none refused. Steal 0.6%. |
| The same for 30 s, on 16 cores that other work also used (load average 84), with 500,000 packets/s offered, seed 1 | **Reproduced.** p50 82 s. 17,620 of 45,028 changes failed, with 143,005 handshakes and no fault of a replica. It had not recovered a minute after the load. | Not run. |
| `region-scale-out --scale 0.1`, seed 22, 200 real hosts: on 3,000 hosts, a network grows by 100 ports a second | **Reproduced.** Its changes had a p50 of 21 s and took up to 29 s, with 68,619 refused attempts. Small tenants' p99 stayed at 17 ms. Steal 0.1%. | See [the region](region.md). |
| `region-zone-loss --scale 0.25 --change-rate 5000`, 170 s, on the 16 shared cores, seed 1, 60 real hosts, 10,000 packets/s: a zone is down for longer than the history | **Reproduced.** Before the zone returned, p99 was 175 ms for small spans. Then `/metrics` took up to 19 s, `/v1/hosts` 15 s, and changes up to 9.8 s. The scan was not isolated from the return of 2,500 hosts. | See [the region](region.md). |

Not run: `silent-failure --scale 5`, which is a smaller form of the first row, and the burst of 10,000 `port_create` in a network on 10,000 hosts.

## What this shows

- `wide-network` does not collapse by its size. It collapses when the replicas lack CPU time for 1.3 s, which the VMs' steal and the shared cores both caused.
  A run on an idle machine therefore proves little about overload.
- A collapse on the shared cores is evidence of the mechanism, and no measurement of its threshold.
- The lab itself survived 143,005 handshakes and 17,620 failed changes, but an aborted run lost its CPU times. It now records them.
- The first attempt at these runs used a lab that already had the new agent. A diff of the agent against 3a5bb6d showed that before any figure was taken.
