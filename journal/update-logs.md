# Update logs and cursors in place of a queue per switch

## Problem

In 0.3.0 a change cost its whole span. The compiler listed the span under the state lock, and `Publish` appended the update to a queue
and a backlog for each host, under one mutex. These figures are from prototypes with emulated switches, on 16 shared CPUs, one run each:

| Case, with a network of 100,000 ports on 10,000 hosts | 0.3.0 | Prototype |
| --- | --- | --- |
| One change, on each replica | 1.1 ms | |
| 10,000 `port_create` through one queue | Not finished after 155 s | 8.0 s, by merging a publication's changes of one span. Other tenants still waited 5.3 s. |
| 3,000 hosts return that missed one change | 14.7 s, and 4.9 GB of entry hashes | 0.49 s, with a log of updates by base digest |
| A follower is killed at 10 wide changes a second | Slowest change 28 s | 0.99 s, with the same log |

A host that joined a span also made every replica encode the segment anew, twice if the price is counted.

## Options

| Option | Why not |
| --- | --- |
| Merge the changes of one publication | It still visits the span for each publication, and a stream of single changes gains nothing. |
| A cursor per network, and a delta scans all cursors of its host | A hub's host holds the segments of up to 1,000 peers, and would scan them for each delta. |
| Per network, a list of cursors in the order of their positions | It gives exact deadlines, but each delta moves a cursor in each of its lists, and the host still has to find its changed networks. |
| **Per network, the current cursors before the pending ones** | Chosen. A change visits only the current ones. Each of those became current by a delta, so the visits cannot outnumber the deltas. |

These were judged on paper. Only the last was built.

## Design

- A log is one byte array, and a position is an offset. A delta is a slice, so nothing is encoded per switch.
- A live cursor does not search by digest. The digest is not cryptographic, and a tenant could craft changes whose sum hides an operator's from a switch that lags.
- A log keeps twice its segment's size. A bound by time would cost 300 MB for ten minutes at 5,000 changes a second, mostly for networks whose
  whole segment is smaller than their log. An update that is as large as the segment, such as the first, empties the log.
- A switch that falls behind its log gets the segment. That removed the queue limits, and the rule that let a transfer finish before an overflow closed the stream.
- The visits run in the shards' senders, outside the state lock.
- The tracker was meant to read the same logs. It has its own, of versions only, because a query that sees a version must see its joins, and publication is asynchronous.

## What each part gains

Counted in tests, which need no quiet machine:

| Case | 0.3.0, by reading | Now |
| --- | --- | --- |
| Visits of hosts for 10,000 changes on 10,000 hosts that get no delta meanwhile | 100,000,000 | 10,000 |
| Copies of those updates | One list of 10,000 slices for each host | None |
| Encodings of a segment of 10,000 entries that grows by 2,000 joins | 2,000 | 2 |
| Resync after 33,333 changes of 64,000 entries | A hash for each entry | A slice of the log |

## Checks, and what they found

`test/models/update_logs.pml` passes with 483,453 states for two versions and one fault. An earlier form without the rollback of a store passed
with three versions, in 25 million states.

- **A wrong guess:** starting a resync at the host's last acknowledged version was listed as a wrong variant, and passed. Updates overwrite whole
  entries, so repeating them is harmless. It fails only if the store was rolled back, which the model then gained.
- The property test found a real bug. A host that left a span before the senders had visited an urgent change was scheduled with the
  priority of its departure. `leaveSpan` now takes the more urgent one.

## Price

A joining host can receive entries of its network that were deleted before it joined, followed by their deletions. It never forwards by them.
