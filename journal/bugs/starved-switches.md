# starved-switches

Switches that lack CPU time lose allowed packets and can exceed the 2 s bound.

- **Status:** open
- **Remains:** when 2,000 switches saturate their CPUs, the busiest drop allowed packets (`soak` with seed 311, `wide-network-8-cpus-200k` with seed 902), and a change can take over 2 s because control work has no priority.
- **Found by:** the lab on 32 cores.
- **Symptom:** single runs on one VM, with at most 1% steal:

  | Row | Seed | Result | Slowest change | `lost_to_overload` | `lost_to_socket_overflow` | `lost` |
  | --- | --- | --- | --- | --- | --- | --- |
  | `wide-network-8-cpus-200k+12s` | 901 | Passed | 1.4 s | 0 | 0 | 0 |
  | | 902 | Failed | 1.7 s | 103,362 | 0 | 0 |
  | | 903 | Passed | 0.9 s | 0 | 0 | 0 |
  | `soak` | 311 | Failed | 1.5 s | 137,340 | 13,710 | 0 |

  Seed 902 also lost packets in three earlier runs. Their slowest changes took 1.7 s on this VM, and 2.9 and 3.2 s on another.
- **Cause:** the load exceeds what a busy switch can forward in its share of the CPUs. With seed 902, about 400 to 2,300 threads were runnable,
  and the switches had 8 CPUs. One switch had a runnable thread in every sample, but got about 0.2 s of CPU time during the 12 s of traffic. It needed 0.77 s,
  and got the rest when the traffic ended. The median switch needed 0.046 s. The starved switch's garbage collections took up to 1.6 s, with pauses of up to 0.3 s.
  In `soak` the switches used 15.7 of their 16 CPUs; its threads were not sampled.
- **Fix:** none for the loss or the delay. The lab now reads each switch's `overload` counter, which explains every loss above that had no counted drop.
  These losses are still violations. Two attempts showed no gain, with one run of seed 902 each:

  | Attempt | Slowest change | Allowed packets lost |
  | --- | --- | --- |
  | None | 1.7 s | 181,158 |
  | A starved worker pauses for up to 600 ms after light work | 2.1 s | 208,224 |
  | It also sleeps between batches, so that it is descheduled without holding the table | 1.8 s | 189,234 |
- **Cost:** one API request for each switch at the end of a run.
- **Test:** `TestOverloadDropsExplainButDoNotExcuseLosses` reported all packets as `lost` without the attribution. `TestStarvedWorkerCountsEveryDrop` is expected
  to fail. The delay has no deterministic test.
