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
