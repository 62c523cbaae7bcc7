# Judging a run from its history

## Problem

A reference run has 18,000 versions, 2,000 switches that each skip most of them, and over 6 million
packets. The checker must find one wrong packet among them, and must not accuse a correct system on a
workload that it has never seen. It knows the version that delivered a packet, but not the sender's
version, and nothing at all about a dropped packet.

## Decisions

**One model with a timeline per variable.** Replaying versions and packets in one sorted pass would need
no old state, but a lost packet is judged against ranges of versions, and a cut-off switch's range is a
minute old. Copying a network for each version costs 10,000 ports a change in `wide-network`. A sorted
list of values per variable gives random access, and rules stay a linear scan. Neither alternative was
built.

**A lost packet is a violation only if every possible version allows it.** The lower end of a switch's
range is its last report. The upper end is the last version proposed within the packet's transit, or
before the switch was cut off. Without that second bound, "fail static" would be untestable: any later
revocation would excuse a flushed table.

**Socket overflows excuse losses by time, not by count.** One dropped GRO buffer counts once and can hold
64 packets. The report lists these losses separately, and the cases that concern loss count them.

**A late switch is not a violation by default.** Promise 4 says "within 2 s, or is shown as pending", and
the second half has its own check. The built-in profiles set the hard bound in `criteria.json`.

**Power loss needs a hook.** After SIGKILL the page cache keeps everything, and no unprivileged call reads
what is on the disk beneath it. Programs built with `faultinject` copy changed chunks to an image after
each sync, and the lab writes the image back. A random kill would rarely hit a write, so syncs hang for the
last 100 ms. The hook trusts that the call before it did sync, and does not undo creations or renames.

**Broken builds are one overlay.** Each defect is a statement at the start of a named function, enabled by
an environment variable, so seven defects cost one build.

## Changes to a check after a run failed

A model that had not written them reviewed each change.

| Failure | Cause | Change |
| --- | --- | --- |
| 62 of the first 200 random schedules violated `isolation`: "no version that its sender may have had allows it". | The check was wrong. It expected a fenced switch to stop sending, but a fence makes the other switches drop, and the receivers were cut off and lacked it. | The fence is judged by the receiver's version only. Tests cover both outcomes. |
| A generated third-party style workload violated `packet_versions`: a paused switch had a version proposed after the pause. | The lab was wrong. SIGSTOP is asynchronous, and other threads ran for about 40 ms more. Reading the code showed a second gap: a restarted replica's listener is unfiltered for about 2 ms. | The lab waits for the stop. A partition counts as uncertain for 1 s after a replica starts. The first version of this exempted the rest of the partition and trusted any report of a cut-off switch; the review rejected it as weaker than the promise. |
| Three of eight such workloads violated `isolation` with "altered" packets. | The lab was wrong. A cross-tenant ping had hit the sender's own gateway address, and the gateway's echo reply was recorded as a corrupt delivery. | The lab does not record a gateway's reply. |
| Sharded `reference` violated `packet_verdicts` on 57 replies. | The check was wrong. It took a flow's first listed delivery as its earliest, but merged shards are not in time order. | It compares the times. |
| Sharded `reference` violated `isolation`: a port's former host sent for it. | The hosts of one shard share an IP address, and the port had moved within the shard. A receiver checks only the outer IP, because tunnel source ports vary. | In a sharded run the receiver's check accepts any host with that IP. The sender's own version must still have the port. |
| An aborted run violated `linearizability` and `packet_versions`. | Writes that never returned their outcome had committed, and the model lacked them. | With such a write, the checks that need the model report `could_not_run`. The run still fails. The review proposed this. |

Changes without a failure:

- Probe verdicts were looked up among the committed versions. The review showed that two tenants' changes can
  commit in an order in which no version has the expected verdict. They are now judged by a replay in `at_ms` order.
- The achieved packet rate counted all packets, so a generator that was 40 s late still reported 100,000/s.
  It now counts those injected within the duration.
- The transit window is at least twice the slowest delivery, because an overloaded machine stalled for 2 s.
- The true difference of a resync no longer counts the entries of segments that leave the table. It was
  larger than what the replicas sent (204 against 102), because a removal carries no entries.
- Catch-up was reported from the end of the lab's heal. Healing 2,000 hosts took up to 7.7 s on 8 cores, so
  most switches had caught up "before" it and the maximum read 56 ms. It now counts from the start of the heal.

## A failure that changed the product

`disks` at scale 1 on 32 cores kept every promise, but the first commit came 3.6 s after the quorum's return,
against the profile's limit of 3 s. A restarted replica waits 2 s for witnesses when a voter is missing. That
wait began only after the log was read, and an election timeout followed. Counting from the process start and
campaigning at once gave 2.2 s in two of the three restarts, and 3.5 s in the other: Raft ignores a campaign
while committed membership changes are unapplied, and that log held an earlier rejoin. The first campaign now
waits for the replay. The limit stayed.

That gave 3.06 s. The rest was the replay itself: the whole topology fits in about 60 entries, below both
snapshot thresholds, so every restart replayed it. A lower byte threshold would add snapshots at high change
rates. Large entries now have their own threshold of 4 MiB. With the reference state on one host, on 8 shared
cores, the first commit after a restart of all replicas took 0.85 and 0.65 s, against 1.33 and 1.44 s before.
`disks` then passed with 2.48 s.

## Campaign on commit 0b3b985

One 32-core AMD EPYC VM with about 5% steal. Each case ran once, at scale 1 with seed 1 and exact time bounds,
through `scripts/run-fault-profile`. There were no violations.

| Case | Result |
| --- | --- |
| `reconnect-storm` | All 300 caught up within 327 ms. No allowed packet was lost. The replicas' sampled counters show 33,463 entries and 1.30 MB sent, for a true difference of 33,650 entries; the killed leader's count may be incomplete. |
| `miss-storm` | All 473,760 allowed first packets between forwarding switches arrived. Another 630 were injected before a restarted switch had its table; with them the share is 99.87%. The controller's message rate rose by 2%, and the p99 latency by 2.7 ms. |
| `stale-cache` | 100,000 flows were established, and no packet passed after the switch's report. |
| `atomicity` | 0 of 160,000 denied packets were delivered, and 0 of 160,000 allowed packets were dropped. |
| `reuse` | No new owner received a stale sender's packet. |
| `partitions` | None of 307 attempts committed on a minority. Writes resumed 129 ms after the leader's death. The slowest propagation took 1.36 s. |
| `disks` | Nothing committed without a quorum, and writes resumed within 2.48 s of its return. |

200 random schedules with 3 replicas (87,833 changes, 3.1 million packets) and 40 with 5 replicas passed.
