# Independent check

## Problem

The lab, its checker and the daemons were written together, so they can share a misreading of the
interfaces. A model that wrote none of them checked the promises from outside.

## Method

A Python client, kept outside the repository, uses only `fabric-lab up`, HTTPS, hand-built synthetic frames
and its own policy model. Its first 16 scenarios were written before reading any code. Reading the
consensus, enforcement, reconciler, intent, switch and lab code added 10.

| Scenarios | What they do |
| --- | --- |
| 3 recorded histories | Kill and pause nodes under change and packet load, and restart them with kept, erased, restored, overwritten or bit-flipped disks. Every response and packet is then checked against the promises. |
| 7 directed cases | Time bounds, loss of one of two copies, switch stores without a controller, 503 outcomes, compaction, migration and fencing, restore. |
| 6 contract tests | Errors, preconditions, idempotency, packet corner cases, random operations against the model, tenant tokens, repeated `up`. |
| 10 workload groups | Workloads built from the format description: every event type, overlapping and unfinished faults, false expectations, floods, no root. |

To show that the client can fail, it ran against five broken builds: no revision check on a cache hit, no
conflict check, nothing ever pending, no detection of a copied log, and wipe on reconnect. It caught each.

That first round did not cover power loss, 1 or 5 replicas, more than 50 hosts, sharded runs, TAP devices, certificates,
quotas, policy files or the console. Silent partitions are covered only through `fabric-lab run`.

## Findings

No recorded history violated a promise. One run of the three has about 3,400 commits and 14,000 deliveries.

| Finding | How it was found | State |
| --- | --- | --- |
| A switch that was descheduled until its socket was over three quarters full discarded most of the busiest port's packets, although it could forward them all. One run lost 16,114 allowed packets and failed `allowed_traffic`. | Reading the shedder, then SIGSTOP at 100,000 packets/s. A flood with ordinary `host_pause` events did not show it, because the checker excuses a paused host. | Fixed. The same scenario loses none. |
| The API took `"remote_cidr": ""`, other empty match fields and `"remote_network": 0` as absent, which widened the rule. | Invalid requests | Fixed |
| `fabric-lab run` refused a topology in which a port without `ip` preceded one with the lowest address. | Workload | Fixed |
| The checker ignored an event's `conflicts_with`. | Reading, then a workload | Fixed |
| `probe_verdicts` failed a correct run when two peered tenants' changes committed out of `at_ms` order. | Reading, then a workload | Fixed |
| A traffic seed above 2^63 - 1 was refused. | Workload | Fixed |
| The manual overstated the detection of restored files: an old file written into the existing inode passes if the identity file is untouched. | Reading | The limit is now documented. |
| An aborted run reports false `linearizability` and `packet_versions` violations, because writes of unknown outcome are missing from the checker's log. | A starved run | Fixed. Such a run still fails. |

One documented behaviour remains a limit. After a UDP flow is revoked and the opposite direction is allowed
on the same 5-tuple, replies are dropped until the old entry expires.

## Failures caused by load

The machine's load average was between 50 and 450. The client measures its own stalls with a sleep and an
fdatasync. Eight scenario runs missed a catch-up bound or lost their quorum while that probe was stalled too.
Seven passed when repeated with the same seed, and the eighth has a fixed schedule and passed too. Starvation
is an inference: four separate clusters failed in the same minute, and replicas' TLS handshakes failed.
The first run also measured a catch-up of 8.7 s and writes of 4.8 and 7.3 s, with the probe stalled for half of
each or more.

At raised priority, with 12 hosts, in one run:

| Fault | Until a write commits | Then until it is enforced |
| --- | --- | --- |
| Leader killed | 0.04 s | 0.01 s |
| Leader paused, twice | 0.49 and 0.59 s | 0.71 and 0.60 s |
| Follower paused | under 0.01 s | 1.03 s |

## Review of checks that changed after a failure

| Change | Verdict |
| --- | --- |
| `10a8c70`: a fence is judged by the receiver's version | As strict as the promise. |
| `f42f917`: a gateway's reply is no delivery; a pause starts when all threads stop | Corrects the record. |
| `76dae42`: a partition can leak while a replica restarts | **Too weak.** It exempted the rest of the partition and hid an ineffective fault. `645ed67` replaces it, and is accepted. |
| `d8b4fb5`: the transit window grows with the slowest delivery | Accepted. It can excuse losses but no delivery, and the report states the slowest delivery. |
| `70e1ae0`, `6501b44`: catch-up and achieved rate | Stricter. |
| `e44a040`: hosts of one shard share a tunnel IP | Accepted. The sender's own version must still hold the port. |
| `71b97e2`: background packets are sent in bursts of 250 ms | Weakens no check, but is a lighter load than evenly spaced packets. Every figure must state it. |

## Second round

Another model that had not written the product added 14 scenarios for what the manual promises. They build their
clusters with `init`, `join` and `enroll`, without the lab.

| Scenarios | What they cover |
| --- | --- |
| 3 recorded histories | 1 and 5 replicas under faults; adding, removing and replacing every replica under load. |
| 4 procedures | Certificates of 8 s; join tokens and decommissioned credentials; connections across restarts and 16 random migrations; stale backup, restore and `accept-copy`. |
| 7 contract tests | curl's defaults, BOM and `null`; quotas, the transaction rate limit and revocation; size limits; history and watch across failover; policy files; trace against the model; responses against the OpenAPI document. |

A build without migration of connections, certificate renewal and quotas failed the three matching scenarios. No
history violated a promise. The serious findings all came from valid requests near the stated limits. Each figure is
one run on 8 shared cores.

| Finding | Before | After |
| --- | --- | --- |
| The [conflict check](intent-state.md#the-conflict-check) was quadratic: 100,000 rules of one priority in a transaction. | Every replica unavailable; killed after 2 minutes of CPU | 1.9 s |
| The [classifier](flow-table.md) was quadratic: 10,000 rules with one match, within a tenant's quota. | 4.6 s of switch CPU | Under 0.3 s |
| Removing a segment scanned all local ports: 20,000 tenants deleted at once. | 25 s of switch CPU | Under 0.3 s |
| Group names allowed 1.3 GB of entries within the default quota, and a resync carries 128 MiB. Calculated, not run. | No limit on their size | 4,096 bytes a port |
| `fabricctl snapshot restore` | "unknown command" | Prints the procedure |

The model that found these also fixed them. Afterwards each of the 40 scenarios passed, on `fa43d91` or `bacfb55`, with
no missed time bound. One at a time they take 10 minutes.

Two limits remain. Several very large tenants on one host can still exceed 128 MiB. A client that writes its whole body
before it reads, such as Python's `http.client`, can see a closed connection instead of the 413.

Still not covered: power loss, scale, sharded runs, TAP devices, the console, packages, the limits on connections and
queued requests, and the expiry of history and idempotency keys.

### Review of later changes, up to `847d511`

| Change | Verdict |
| --- | --- |
| `b8851c2`: after a write of unknown outcome, the violations that depend on the model become `could_not_run` | Accepted: the run still fails and the messages remain. A real violation in such a run is not in `violation_count`, so read `passed`. |
| `4a68a64`: the lab samples its queries from a seeded generator | As strict. The rates are unchanged. |
| `79abe38`: one more latency figure | Changes no check. |
| Reconciler, enforcement, replica and consensus since `71b97e2` | Reading found no safety error. The scheduler can hold a delta for 750 ms while heartbeats say that the replica is current. If it then pauses, the 1.3 s of failover bring a revocation past 2 s. It is shown as pending, so the promise holds. This was not observed. |

## Final round

All 40 scenarios passed in one run on `a146fb9`, the last commit that changes the programs, on an idle machine.
