# starved-switches

Switches that lack CPU time lose allowed packets and can exceed the 2 s bound.

- **Status:** limit
- **Remains:** when 2,000 switches saturate 8 CPUs (`wide-network-8-cpus-200k`), allowed packets can be dropped, and are counted. With a few percent of CPU steal on top, a change took up to 4.1 s, during which it is shown as pending.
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
- **Fix:** partial; see the last paragraphs. The lab reads each switch's `overload` counter, which explains every loss above that had no counted drop.
  These losses are still violations. Two attempts showed no gain, with one run of seed 902 each:

  | Attempt | Slowest change | Allowed packets lost |
  | --- | --- | --- |
  | None | 1.7 s | 181,158 |
  | A starved worker pauses for up to 600 ms after light work | 2.1 s | 208,224 |
  | It also sleeps between batches, so that it is descheduled without holding the table | 1.8 s | 189,234 |

  The next attempt was a boost: a switch lowered the nice value of all its threads by 10 for 1 s when a worker had a backlog for four batches, or a
  publication had waited 10 ms for one (6a012b1, 946ce4f). It ended the loss, but delayed other switches' changes beyond 2 s, and was reverted.
  These are all runs of that attempt on 32 cores, in order. The runs of one VM probably do not compare either: the lab's own CPU use rose by up to 45% on the first two.

  | VM | Variant | Seed | Slowest change, catch-up (s) | Lost to overload or overflow | Steal |
  | --- | --- | --- | --- | --- | --- |
  | 1 | None | 902 | 2.7, 2.4 | 205,644 | 0.7% |
  | 1 | Control threads 15 nice levels ahead, an awaited worker too, one with a backlog 10 | 902 | 12.2, 8.3 | 367,813 | 1.6% |
  | 1 | The same with 10 and 0 | 902 | 11.9, 8.4 | 500,332 | 2.6% |
  | 1 | The same with 10 and 10 | 902 | 12.2, 9.2 | 446,456 | 6.3% |
  | 2 | The boost, for a backlog only | 902 | 2.7, 2.9 | 0 | 0.2% |
  | 2 | A boost of 0 levels | 902 | 9.4, 8.4 | 417,204 | 10.5% |
  | 2 | 15 levels after eight batches | 902 | 11.4, 8.6 | 280,072 | 9.4% |
  | 2 | The first boost, and pauses of up to 180 ms | 902 | 8.6, 7.7 | 197,807 | 0.7% |
  | 3 | A boost for 10 s, after three batches and at the start | 902 | 5.9, 2.5 | 103,739 | 1.5% |
  | 3 | | 901 | 7.9, 6.5 | 80,277 | 2.5% |
  | 3 | | 903 | 1.8, 2.2 (passed) | 0 | 0.2% |
  | 3 | | `soak` 311 | 0.9, 1.2 (passed) | 0 | 0.3% |
  | 3 | The final boost | 902 | 1.5, 1.5 (passed) | 0 | 0.5% |
  | 3 | None | 902 | 1.6, 1.8 | 175,581 | 0.0% |
  | 3 | The final boost | 901 | 2.8, 5.2 | 0 | 0.2% |
  | 3 | None | 901 | 1.6, 4.3 | 124,669 | 0.4% |
  | 3 | The final boost | 903 | 2.7, 3.2 | 0 | 3.6% |

  `soak` was not run with the final settings. A fixed priority for control threads was a wrong guess. With 250 switches on one CPU, the agents' share rose
  from 38% to 48%, changes were no faster, and a catch-up took 3.0 s instead of 0.9. Presumably fewer deltas coalesce, and collections wait for the slower worker.

  Three further guesses were tried on one VM without the boost, in this order. None kept the bounds reliably, and the unchanged programs varied as much as the variants did.

  | Variant | Seed | Slowest change (s) | Late applications | Allowed packets dropped | Steal |
  | --- | --- | --- | --- | --- | --- |
  | None | 901 | 5.5 | Some | Not noted | 5.2% |
  | None | 902 | 5.2 | 2,023 | 283,257 | 1.3% |
  | None | 903 | 2.8 | Some | Not noted | 0.4% |
  | None | `soak` 311 | 1.8 | 0 | Not noted; 14,282 violations | 0.8% |
  | A delta that has been queued for 300 ms bypasses the windows | 902 | 1.9 | 114 | 300,489 | 0.4% |
  | None | 902 | 2.1 | 5 | 229,685 | 1.4% |
  | The bypass and `GOGC=400` | 902 | 1.6 | 0 | 130,479 | 3.3% |
  | `GOGC=400` | 902 | 2.2 | 7 | 179,516 | 0.8% |
  | The bypass, for 64 deltas at a time | 902 | 2.6 | 51 | 273,516 | 0.4% |
  | Time slices of 100 µs (`sched_runtime`) for all threads | 902 | 1.4 | 0 | 69,734 | 0.0% |
  | The same | 901 | 3.8 | 71 | 219,737, and 4,413 without a counted drop | 0.2% |
  | None | 901 | 1.4 | 0 | 102,649 | 0.1% |
  | The time slices and the bypass | 902 | 4.8 | 1,953 | 369,851 | 10.8% |

  The bypass left the median of wide changes at 1.0 s, so the replicas' pacing is not the delay: a wide change waits for its most starved switch.

  A build that timed each phase of a delta then showed three causes. A pause in proportion to the run delay stays long only while the run queue does.
  A publication waited for a worker that had been preempted within a batch. And most switches collected garbage just after the traffic began, which took seconds.
  The pause now stays at its maximum until the delay is usual, a starved worker yields between batches, and its switch raises `GOGC` from 50 to 150.
  These are all runs, in order, on one VM, with seed 902 unless stated. "Held" is the new pause and its maximum in ms. All but three failed, at least for counted drops.

  | Variant | Slowest change (s) | Steal (%) |
  | --- | --- | --- |
  | None | 11.3 | 12.3 |
  | `SCHED_BATCH` for all threads | 10.9 | 11.1 |
  | Held 400 | 4.7 | 8.0 |
  | `SCHED_BATCH`, the bypass, and the worker 5 nice levels behind | 12.1 | 3.5 |
  | Held 400, with `gctrace` | 2.4 | 3.4 |
  | Held 400, sampled every 50 ms (as are all later variants) | 4.0 | 9.2 |
  | None | 10.7 | 8.5 |
  | Held 190 above 2 ms | 4.5 | 2.6 |
  | Held 400, `SCHED_BATCH` | 2.5 | 3.8 |
  | The same, and a yield after each large batch | 1.3 | 0.8 |
  | Held 400, and a sleep of 20 ms after each large batch | 4.2 | 5.1 |
  | The same, `SCHED_BATCH`, `GOGC=400` and the bypass | 0.9 | 4.5 |
  | Held 400, the sleep, `GOGC=400` | 1.0 | 2.6 |
  | Held 400, the sleep, `SCHED_BATCH` | 1.7 | 0.4 |
  | Held 180; 400, the sleep, `SCHED_BATCH`, `GOGC=400` | 0.8; 0.4 | 0.4; 1.3 |
  | Postponed collections (as in all later variants), a proportional pause of up to 180 ms | 1.9 | 0.1 |
  | Held 180 (passed); with yields | 1.0; 0.7 | 0.0; 0.0 |
  | None | 1.5 | 0.1 |
  | Held 100, yields | 0.8 | 0.0 |
  | Held 180, yields (701f297), seeds 901 to 903 (901 and 903 passed) | 0.9, 0.8, 0.9 | 0.1, 0.2, 0.2 |
  | Held 100, yields (chosen), seeds 901 to 903 | 2.9, 4.1, 2.04 | 2.6, 6.4, 2.6 |
  | 701f297; the chosen one; 701f297 | 2.2; 3.1; 2.4 | 5.7; 1.5; 6.8 |

  The longest pause stayed at 100 ms, because two of 180 ms exceed TCP's shortest timeout and did not keep the bound under steal either. The sleep was rejected by reasoning:
  it would limit a worker on a real, busy host to 2.5% of a core. `soak` passed at 701f297, with a slowest change of 1.2 s.

  The remaining ideas were tried on the chosen build, on another VM. "Early" postpones collections from the first unusual sample. "One sample"
  starts the pauses after a single sample above that many ms. These are all runs. One passed, and the others failed at least for counted drops.

  | Variant | Seed | Slowest change (s) | Steal (%) |
  | --- | --- | --- | --- |
  | None (056e59b) | 901, 902, 903 | 2.2, 2.03, 1.6 | 15.1, 6.5, 4.4 |
  | None, instrumented like all later ones | 901, 901, 902, 902 | 1.8, 1.2, 1.6, 1.8 | 0.9, 2.3, 1.6, 3.4 |
  | The bypass; `SCHED_BATCH` during starvation; early; all three | 901 | 1.5; 1.5; 1.7; 1.8 | 1.5; 1.9; 10.6; 6.8 |
  | `SCHED_BATCH`, early and `GOGC=400`; also the bypass | 901 | 1.3; 4.4 | 6.2; 13.3 |
  | One sample, 12 | 901 (passed), 902, 902 | 0.7, 3.9, 1.4 | 0.2, 14.7, 1.7 |
  | One sample, 40 | 902 | 2.1, 1.7 | 5.1, 0.4 |
  | One sample, 12, and early | 902 | 1.7, 1.4 | 3.9, 0.6 |
  | One sample, 40, and early | 902 | 1.8, 1.4 | 2.7, 2.3 |

  None was adopted: steal explains more than any variant. Most deltas that took over 300 ms on a switch did so in the traffic's first 3 s.
  [Performance](../../docs/performance.md#stress-workloads) has the one later run of each seed and of `soak`.
- **Without steal:** at d63a3d7, seeds 901 and 903 passed (734 and 664 ms). Seed 902 took 1,005 ms, and **failed** with 83,863 counted drops.
- **Cost:** a starved switch uses more memory: 33 MiB instead of 21 in `soak`. The lab sends one API request for each switch at the end of a run.
- **Test:** `TestOverloadDropsExplainButDoNotExcuseLosses` reported all packets as `lost` without the attribution. `TestStarvedWorkerCountsEveryDrop` is expected
  to fail. The delay has no deterministic test. `TestOnlyLastingStarvationCausesBoundedPauses` and `TestCollectionsArePostponedOnlyDuringStarvation` cover two of the mechanisms.
  An independent check saw both fail without their mechanisms. The first passed if a usual delay prolonged the pauses, or without `minPause`, and now covers both.
  `TestOnlyAStarvedThreadYieldsAfterItsRunTime` covers the yield. None of the three checks that the worker's loop calls its mechanism.
