# Figures at feature level 2

These preceded the [fixes after a8ef4fa](cost-of-correctness-fixes.md), on VMs with less CPU steal than those of the [current figures](../docs/performance.md), whose method they share.
Steal was under 3%, or 8 to 29% where marked with †. Three figures are seeds 901 to 903 at commit `344e5db`. A single one is of `94da39b`.
`reference` had a p50 of 3.2 ms and a p99 of 5.3 ms. `overload+120s` committed 36,000 changes/s with a p99 of 16 s. Figures below are p99 in ms unless stated.

## Changes to many hosts

| Row | Measure | Level 2 | Target | `766c48d` |
| --- | --- | --- | --- | --- |
| `wide-network+12s` | a network on every host | **54, 51, 46** | 40 | 797, 505, 1,058† |
| | other tenants | **14, 10.1**, 8.6 | 10 | 200, 114, 447† |
| `wide-network+disk+12s` | the wide network | 145, 135, 142 | 180 | 317, 366, 475† |
| | other tenants | **33, 34, 38** | 20 | 21, 49, 43† |
| | their p50 | 14, 11, 11 | | 8.8, 8.3, 17† |
| `wide-network-8-cpus+12s` | the wide network | 177, 250, **254** | 250 | |
| | other tenants | 21, 25, 33 | 50 | |
| | slowest catch-up | 358, 281, 324 | 1,000 | |
| `peering-hub+15s` | the hub | **25.1**, 21, 22 | 25 | |
| | its peers | 9.2, 10, 7.3 | 15 | |
| | other tenants | **7.6, 7.9, 7.2** | 6 | |
| `slow-disks+20s` | hosts with healthy disks | 8.8 | 1.25 × 9.1 | |

## Throughput and replica failures

| Row | Measure | Level 2 | Target |
| --- | --- | --- | --- |
| `ordered-stream+10s` | one tenant's 5,000 changes/s | 11, 9.0, 11 | 20 |
| `burst+10s` | other tenants during the burst | 27, 22, 29 | 30 |
| `sustained-10000+12s` | 10,000 changes/s | 45, 54, 42 | 60 |
| `sustained-20000+10s` | 20,000 changes/s | 122, 125, 108 | 140 |
| `leader-failover+20s` | slowest change | **201**, 76, 77 | 150 |
| `silent-failure+20s` | slowest change | 363, **1,322**†, 360 | 500 |
| `rolling-restart+20s` | slowest change; none failed | 45, **216**†, 32 | 120 |
| `snapshot-restart` (two runs) | until the first write | 700, 876† | 1,000 |

## The packet path against the first release

Twelve runs each of `8fe3c63` and of `766c48d` (`--program-directory`), side by side, alternating over four sets of 8 vCPUs.
The means meet the target, a loss of at most 5%, by about one standard error for TCP.
[The journal](packet-path-cost.md) has the profiles and the roofline.

| Mean (range) | `766c48d` | Level 2 | Change |
| --- | --- | --- | --- |
| 64-byte packets, kpps | 304 (272 to 329) | 306 (271 to 337) | +0.6% |
| TCP with offloads, Gbit/s | 6.4 (5.8 to 7.1) | 6.2 (5.4 to 6.9) | -3.1% |
| TCP without offloads | 3.8 (3.4 to 4.3) | 3.7 (3.3 to 3.9) | -2.5% |
