# The region's recovery at full size

## Question

Do three voters keep the recovery bounds with 30,000 hosts when a replica fails, a zone returns, the load doubles, or descriptors run out? If not, what breaks first?

A quarter of the region fits beside other work on the development machine, but those faults depend on the number of connections per replica, which
only scale 1 has. One separate machine of 32 cores is the smallest that answers this.

## Result

The machine could not carry the region: it had 12 to 15% CPU steal, and committed 2,400 to 3,200 of the 5,000 changes a second. So the runs answered
another question, what an overloaded cluster does. Each is one run with 29,800 emulated and 200 real hosts, seed 21.

| Commit | Workload | Result |
| --- | --- | --- |
| 653628e | `region-replica-faults`, 65 s | Aborted at the first fault: `/v1/status` timed out. Requests waited 6 s in the client before it. |
| 67cdad0 | The same at 1,500 changes/s, 80 s | Aborted after 62 s. 3 elections, 62,464 resyncs, and changes up to 57 s late. |
| 6ec893f | `region`, 30 s, **no replica fault** | 1 election, 81,133 resyncs and 101,975 handshakes. No change failed, but the median was 17 s. |

The last run shows that overload still caused more work. One replica counted 30,491 redirects and 32,931 handshakes, and refused 37,622 connections for
descriptors. Handshakes were 20% of its CPU time and heartbeats 11%, against 7% for deltas from the scheduler. The emulated hosts spent 35% on handshakes, over half of
it on key shares, which they generated before they knew whether the replica would admit them.

The wrong guess was that any 32 cores would do. A lower change rate did not help either, because the connections' cost does not depend on it.

## At 15,000 hosts, with the profiles' full durations

Commit 8588bd7, on a 32-core VM that ran nothing else, with at most 0.1% steal. `--scale 0.5`, seed 31, 200 real and 14,800 emulated hosts, one run each:

    SCALE=0.5 scripts/benchmark-enforcement bin out 31 region-zone-loss region-replica-faults region-cold-start

| Profile | Result | p50 / p99 / max, ms | Slowest catch-up | Other figures |
| --- | --- | --- | --- | --- |
| `region-zone-loss` | Passed | 8.1 / 150 / 1,274 | 1.9 s | Writes resumed after 165 ms. A resync took at most 1.07 times its difference, plus 64 KiB. `/metrics` took up to 981 ms. |
| `region-replica-faults` | **Failed:** 79 resyncs of other replicas' switches | 9.5 / 452 / 1,303 | 0.8 s | All time bounds held, and no switch of a failed replica had more than 2 resyncs. |
| `region-cold-start` | **Failed:** 713 violations; the five listed are changes over 2 s | 8.9 / 4,050 / 4,973 | 4.8 s | Writes resumed after 1.8 s, with at most 3 handshakes per host. With a quorum, a change took up to 2.8 s. |

No check of safety failed, and no change failed.

The logs of four of the 79 hosts show two causes. Three of them lost their stream to the killed replica, and resynchronized elsewhere within a millisecond. The
checker still names another replica as theirs, so it probably places those resyncs before the fault. That was not confirmed, and the checker is unchanged. The fourth
was redirected from a healthy replica by the rebalancing that followed the fault, which is a real miss.

The late changes of the cold start were scheduled in the seconds after the quorum's return, while the switches were still reconnecting.
