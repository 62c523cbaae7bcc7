# What the fixes after a8ef4fa cost

`scripts/benchmark-enforcement bin out/enforcement 11 reference+40s`, alternating a8ef4fa and 57d359e on one VM with 32 AMD EPYC vCPUs.
Every run had 0 violations. Times are in ms. Three runs had much CPU steal, so only one round compares like with like.

| Round | Build | p50 / p99 / slowest | Until "enforced", p50 / p99 | Replicas' cores | Steal |
| --- | --- | --- | --- | --- | --- |
| 1 | a8ef4fa | 4.5 / 540 / 847 | 5.7 / 739 | 2.09 | 22.1% |
| 1 | 57d359e | 4.4 / 395 / 644 | 5.9 / 482 | 2.39 | 15.4% |
| 2 | a8ef4fa | 2.8 / 6.3 / 16 | 3.6 / 7.5 | 2.05 | 0.5% |
| 2 | 57d359e | 3.7 / 133 / 269 | 4.9 / 168 | 2.35 | 8.3% |
| 3 | a8ef4fa | 2.8 / 6.1 / 13 | 3.7 / 7.3 | 2.13 | 0.4% |
| 3 | 57d359e | 3.3 / 6.4 / 24 | 4.4 / 7.8 | 2.32 | 0.0% |

The median rose by 0.5 ms, which is about the cost of [syncing the end mark](log-end-mark.md). The replicas use 9 to 15% more CPU time.
The fixes were not measured one by one, and the packet path was not measured.

## After all fixes

[Performance](../docs/performance.md) has the later runs that alternated with a8ef4fa, and [this file](figures-at-level-2.md) the earlier figures.
Steal was between 0 and 27%, so few pairs compare. In `reference+40s` the replicas use 12 to 26% more CPU time. In the pairs with under 2% steal, the median doubled in
`sustained-20000` (77 to 153 ms) and `wide-network+disk` (17 to 33), where the other tenants' p99 tripled. The causes were not traced.
A switch with 100,000 connections takes 83 MiB instead of 70.

One earlier set had no baseline: seed 901 at 6063975. Every run passed its checks.

| Row | p50 / p99 / slowest | Steal |
| --- | --- | --- |
| `reference+disk+12s` | 6.2 / 15.6 / 27 | 2.0% |
| `wide-network+12s` | 8.2 / 77.0 / 115 | 4.3% |
| `wide-network+disk+12s` | 192.6 / 404.2 / 518 | 1.3% |
| `wide-network-8-cpus+12s` | 23.0 / 834.8 / 1360 | 1.6% |
| `peering-hub+15s` | 9.1 / 43.5 / 65 | 11.4% |
| `slow-disks+20s` | 5.8 / 364.3 / 415 | 5.4% |
| `ordered-stream+10s` | 8.5 / 28.0 / 57 | 2.1% |
| `burst+10s` | 47.5 / 127.0 / 205 | 6.4% |
| `sustained-10000+12s` | 80.9 / 186.3 / 330 | 7.5% |
| `sustained-20000+10s` | 1571.9 / 4074.5 / 7056 | 9.3% |
| `snapshot-restart` | 11.8 / 2286.1 / 2852 | 7.1% |
