# noisy-tenants

Twenty tenants that start expensive requests at once delay another tenant's change by more than the profile's 250 ms.

- **Status:** partly fixed
- **Remains:** Only three of the ten full runs have been made with the current admission. On 16 CPUs, tenants that start at once saturate the machine for about a second, and the slowest change takes 350 to 500 ms.
- **Found by:** the lab's profile `noisy-tenants` on 32 cores.
- **Symptom:** the slowest change took 219 to 387 ms in four runs of 2 to 40 s. a8ef4fa took 324 and 476 ms in runs of 5 s, so this was
  no regression. Wherever the time was examined, the slowest change was in the first second, which also decides the p99 of a short run.
- **Cause:** a build that logged each hold of the state's lock showed two kinds of stall, often in a row. One `peering_request` to another
  tenant kept a transaction of 19,000 ports from being prepared (31 to 161 ms). Ninety peerings with a network on most hosts change
  spans on the applier (up to 175 ms). A lane's burst admitted the next large write at once, so one change could wait for several.
- **Fix:** a fork now executes every change of a peering with another tenant. It writes the other side to a stub, and the installation repeats that write.
  The preparation is outdated if the target, a reverse request or, for an activation, the target's peers change. After a tenant's write of over 20 ms, tenants' large writes pause. Short runs selected these:

  | Build | Seconds | Slowest change in ms | Growth of a replica in MiB |
  | --- | --- | --- | --- |
  | Prepared requests only | 3 | 385, 437 | 188, 194 |
  | Also no burst while three tenants flood (rejected: it takes from other tenants' shares) | 3 | 193, 344 | 194, 264 |
  | The same with 16 processors | 3 | 237, 276 | 187, 137 |
  | Prepared requests and the pause (chosen), seeds 901 and 903 to 905 | 10 | 225, 192, 203, 202 | 197, 203, 200, 203 |
  | The same, seed 902 | 120 | 189 | **305** |
  | The same, seed 311 | 120 | **352** | 218 |
  | a8ef4fa on the same VM, seed 311 | 120 | **387** | 195 |

  Heap profiles and execution traces then showed two more causes:

  - The live heap is about 240 MiB, and up to 340 while large requests are in progress. The collector doubled whichever it found.
    Its goal is now twice the smallest live heap of six collections, and at least 1.5 times the current one.
  - All large bodies were read at once, before any admission: 34 MiB at the peak, and a sixth of the CPU samples of the first 450 ms, nearly all in `memmove`.
    The applier spent up to 32 ms in single allocations, and collections stopped the world for up to 18 ms. Faults on pages that the VM's host had
    not backed are the inferred reason. Buffers of tenants' large bodies are now allocated at 32 MiB/s.

  Runs of an instrumented build with seed 311, for 3 s, on one VM with up to 1.9% steal. Those marked * wrote a trace.

  | Build | Slowest change in ms | Growth in MiB |
  | --- | --- | --- |
  | Neither fix (seed 902, 40 s, another VM) | 212 | 160 |
  | The heap goal | **378** * | 166 |
  | Also paced bodies (chosen) | 243, **401** | 151, 150 |
  | The heap goal, and no huge pages | **297**, **260** | 128, 179 |
  | Also paced bodies | **297**, 198 * | 151, 118 |

  So the pacing lowered the live heap of the first collection (240 to 263 MiB, from 265 to 280), but these runs prove no gain in latency from it or
  from small pages. What remains in the first 300 ms is a sum: 20 to 30 runnable goroutines, a collection of 120 to 145 ms, and then the ninety peerings,
  which can be admitted before the first pause starts. Checking the pause again after a preparation was not tried. The 401 ms came at 0.8 s, just after all three replicas had begun a snapshot;
  its cause was not traced.

  Of two full runs with both fixes, seed 311 passed (215 ms, 201 MiB, 0.2% steal). Seed 902 **failed** with 6,088 ms, 257 MiB and 3,045 resyncs. It had 7.1% steal,
  and the lab itself ran up to 175 ms late. Its cause was not traced, so the fixes are not ruled out.

  Three full runs with the stubs, on one VM of 32 cores. The slow changes were not traced, so steal is not proven to be their cause.

  | Seed | Steal | Slowest change in ms | Growth in MiB |
  | --- | --- | --- | --- |
  | 902 | 7.5% | 232 | 189 |
  | 311 | 16.3% | **265** | 196 |
  | 903 | 10.4% | **399** | 152 |
  | 311, on a second VM | 24.2% | **264** | 231 |
  | 311, on a third | 6.6% | **310** | 161 |

  The results of an earlier set of these three runs were lost with their VM, unread.

  A build that logged the stages of each slow change, each long hold of the state's lock, and the run queues then showed four causes:

  - **Spans.** The ninety peerings held the applier for 18 to 157 ms. A fork now computes the spans, and the applier installs them if their inputs
    are unchanged. A peering counts as four writes, so 32 are prepared. Consecutive small updates for the same hosts are queued as one. The hold is now 3 to 15 ms, which alone did not help.
  - **Wide deltas.** Two tenants' changes to most hosts saturated the CPUs that the switches share, and the scheduler lets such deltas take three in four narrow turns.
    A tenant's wide change that is paced by cost now gets 4 slots instead of 16, and no narrow turn, for 750 ms.
  - **The proposal window.** A transaction of 40,000 operations filled the scheduler's `CostWindow` throughout its preparation. Other tenants' batches on that replica
    got no response for 261 and 299 ms, until it ended. That may also explain the 401 ms. One transaction now holds at most an eighth, and a refused one in a batch counts as 1.
  - **A deferred snapshot** waited for the next entry, so it began together with the load. It now begins when its pause ends.

  Every run, in order, on one VM of 32 cores. All but the first and the last three were instrumented; * marks a CPU profile.

  | Build | Seconds | Seeds | Steal in % | Slowest change in ms | Growth in MiB |
  | --- | --- | --- | --- | --- | --- |
  | None of the four fixes | 5, 10, 6 * | 311 | 25.2, 0.6, 12.8 | **961**, 225, **586** | 121, 175, 131 |
  | Spans | 6 | 311, 903, 902 | 3.1, 3.7, 0.4 | **318**, **388**, **287** | 171, 121, 124 |
  | Also the snapshot. For diagnosis, without noise | 3 | 311 | 0.2 | 12 | 3 |
  | The same, without only the two wide tenants' noise | 3 * | 311 | 0.1 | 137 | 144 |
  | Also wide deltas, with all noise | 5, 5, 40, 120 | 903, 902, 311, 903 | 0.4, 1.4, 1.4, 5.1 | 176, 137, 192, **278** | 171, 142, 174, 209 |
  | All four | 4 | 903, 311, 902 | 1.2, 1.6, 4.9 | 166, 168, 189 | 110, 116, 122 |
  | All four | 2 * | 903, 311 | 1.7, 1.5 | 133, 160 | 112, 145 |
  | With 4 processors instead of 8 (rejected) | 2 | 903, 311 | 1.1, 0.1 | 248, 237 | 137, 148 |
  | All four, full runs | 120 | 311, 902, 903 | 0.2, 0.5, 0.4 | 158, 198, 235 | 200, 188, 215 |

  Afterwards, instrumented runs of 2 s with 16 processors took 113 and 168 ms (seeds 903 and 311, up to 0.3% steal). That was not adopted: two runs prove no gain, and
  [more processors slowed a busy replica](../replica-runtime.md). `large-applies` passed for 20 s with 76 ms.

  The slowest changes of the full runs were not traced. In the instrumented runs with all four fixes and 8 processors, the slowest was always scheduled in the first 100 ms,
  and waited 55 to 129 ms before its queue sent it. Noisy reads, bodies, TLS handshakes and garbage collections then keep the run queues long. A tenant's batch
  of 1,000 small transactions also holds the applier for 7 to 81 ms, and starts no pause. Checking the pause again after a preparation remains untried, because prepared writes no longer hold the applier for long.

  Two later full runs with seed 311, untraced: 056e59b passed with 161 ms at 11.9% steal, and d15102d **failed** with 319 ms at 14.7%.
  Admission had changed between them, so 056e59b and the later 043a025 were alternated on one VM. These runs show no regression:

  | Seed | 056e59b: slowest change (steal) | 043a025 |
  | --- | --- | --- |
  | 311 | **278 ms** (0.8%) | 144 ms (0.3%) |
  | 312 | **262 ms** (5.9%) | 147 ms (0.2%) |
  | 313 | 162 ms (0.5%) | 121 ms (0.2%) |

  d63a3d7 passed with seed 311: 210 ms at 7.4% steal.

  [Fair queues](../fair-queue.md) have since replaced the lanes. Four runs of 10 s on 32 idle cores passed with 70 to 231 ms, and those on 16 shared CPUs failed. No full run has been made with them.

  Execution traces and each slow change's stages, on 16 CPUs, then showed what a quiet change waits for:

  - **Three commits in a row.** The lab's queues start together with the noise. A new queue created its session, sent its first batch alone, and only then the rest. A session now returns its window.
  - **CPU time.** In the first second the switches took 8 cores, the replicas 5.2 and the lab 1.9. No single request dominates the replicas' samples: large bodies and preparations
    have 19%, reads 16%, garbage collection 15%, and handshakes, snapshots and the applier 6 to 7% each. Each replica marks its heap for 40% of that time. Copies of chunks and the growth of an increment's
    buffers were a quarter of the allocation, and are gone.

  Runs on 32 quiet cores with under 1% steal, alternated. Those of 3810c369 also failed the packet checks, whose lab did not yet know the gateway's ICMP errors.

  | Build | Seconds | Seeds | Slowest change in ms | Growth in MiB |
  | --- | --- | --- | --- | --- |
  | 5a7ffdf0 | 4 | 311, 313, 315 | 206, 72, 170 | 141, 161, 160 |
  | 3810c369 | 4 | 311 to 316 | 89, 122, 103, 144, 124, 154 | 149, 148, 144, 136, **353**, 142 |
  | The same on 16 of the CPUs | 4 | 320 | **500** | **334** |
  | The same on all | 120 | 317 | **734** | **1,576** |

  The large growths were [another bug](wide-peerings-escape-flooding.md), which is fixed. Three full runs of ab08d322 with seeds 311 to 313 then passed, with 125, 83 and 122 ms.
  Alternated with them, 0.3.0 took **276**, **459** and 106 ms, at 4.1, 2.6 and 0.1% steal against 2.2, 0.1 and 0.1%.
- **Cost:** a large write with a tenant's token can wait 250 ms longer for each expensive write before it. A tenant's body of 4 MiB waits about 0.1 s, and longer behind
  other tenants' large bodies. A replica collects up to twice as often while its live heap grows. While other tenants write, a tenant's expensive change to a wide network
  reaches its switches at a quarter of the rate, or later still while other deltas wait: up to 750 ms later by design, which was not measured. Operators' changes are unaffected.
- **Test:** without the fix, `TestPeeringRequestKeepsLargeTransactionOffTheApplier` measured 134% of the preparation's work on the applier, and
  `TestLargeWritesDoNotFollowAStallAtOnce` saw no pause. `TestPreparedPeeringRequestsEqualSerialOnes` compares both kinds of execution.
  `TestPeeringAcceptanceKeepsLargeTransactionOffTheApplier` failed before forks had stubs. `TestBurstOfRequestsDoesNotRaiseTheHeapGoal` and
  `TestSimultaneousLargeBodiesArriveAtALimitedRate` fail without the two later fixes.
  `TestChangesOfSpansStayOffTheApplier`, `TestTransactionOfOnlyPeeringsIsPreparable`, `TestConsecutiveUpdatesForTheSameHostsAreQueuedOnce`, `TestPacedChangeTakesFewSlotsUntilItIsDue`,
  `TestLargeTransactionsInPreparationDoNotDelayABusySender` and `TestEntryWithManyTransactionsCausesSnapshot` fail without the last four.
  `TestPreparedSpansEqualSerialOnes` compares results and hashes. `TestTenantsThatStartAtOnceGetOnlyTheShareOfOneBucket` is expected to fail.
