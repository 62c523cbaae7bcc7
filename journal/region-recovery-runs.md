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
