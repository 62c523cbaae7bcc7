# An independent check of the distribution of changes

A model that wrote none of the code checked the rewrite since 0.3.0 against the six guarantees and these recovery bounds: no change over 2 s with a quorum,
catch-up within 5 s, and writes within 1 s of the leader's loss and 10 s of a restart of all replicas. The machine had 32 cores and mostly a load of 50 to 230.

## Findings

| Finding | Found by | State |
| --- | --- | --- |
| [A restarting replica of the majority gives up its state to a minority](bugs/former-majority-stops-replaying-replica.md) | Schedule 73369 | Fixed in 3f93364. 0.3.0 has it. |
| [A tenant uses up the congestion allowance of its operators](bugs/tenant-uses-up-congestion-allowance.md) | Reading | Fixed in ddcc869 |
| 152 silent switches with distinct digests of a 1.8 MB segment block a healthy switch's comparison for 30 s | Reading, then a test in virtual time | Fixed in 1afa7c9 |
| [A reinstalled host is `duplicate` after a restore](bugs/restore-marks-reinstalled-host-duplicate.md) | Schedule 73558 | Open. 0.3.0 has it. |

Neither reading nor a run showed a false "enforced", an omitted pending host, a split transaction or a stale entry.

Reading also showed these, and no run tested them:

- The Go client's queue orders by tenant. So a revocation waits behind its tenant's earlier submissions to a congested network, at 80 a second, even if it concerns another network.
- Only deletions pass the gate freely. Disabling a port or putting a rule that denies shares 100 operations a second with the sender's other changes.
- At level 3 a proof in an admission request never counts, so a switch that is refused for lack of descriptors delivers none until the raise.
- As in 0.3.0, a resync trusts an equal digest, which is a sum of hashes that are not cryptographic.

## Runs on real processes

The black-box checker records all requests, answers and packets under faults, and replays them on its own model. It ran in its strict mode, without rollbacks of a switch's disk.

| Run | Commit | Seeds | Result |
| --- | --- | --- | --- |
| Black-box checker, 300 s | f120c3b | 7311, 7312 | No violation in 42,154 versions |
| The same | 7f0c1e6 | 7361 | No violation in 29,025 versions |
| 200 s, with expiry of the history | ddcc869 | 7331 | None |
| 240 s, 30% of the writes, mostly faults of switches | ddcc869; 3f93364 | 7341, 7343; 7345, 7347 | None |
| 240 s, no restore: replicas of 0.3.0; switches of 0.3.0; either release at each start | f120c3b | 7321; 7323; 7324 | One unexpected exit each in 7321 and 7323, see below |
| `fabric-lab schedules` | f120c3b; ddcc869; 3f93364 | 73200 to 73219; 73300 to 73379; 73400 to 73559 | 2 of 260 failed, see above |
| `random-faults`, as in `make fault-schedules` | f120c3b | 73100 to 73160 | 61 passed |
| `fabric-lab upgrade` from 0.3.0 | 3f93364 | 73600 to 73605 | 6 passed |

In runs 7321 and 7323, one switch each died of SIGHUP in the same second, one of each release and in separate PID namespaces. Neither the product nor the checker sends that
signal, and its sender is unknown. All other checks of those records passed, and so did a second run of both seeds.

Those workloads have small segments and short outages, so two scripts were added for this check. They are not in the repository.

- **Large segments.** 10 switches and a network of thousands of ports and rules, with moves and peerings. Each round stops up to 7 switches, and may force snapshots and kill one or all replicas.
  Six seeds ran on ddcc869 and 7f0c1e6, two of them with nodes of 0.3.0. In 207 rounds, 2,005 tables equaled a model at their version, and 13,823 answers listed every stopped host that they had to.
  The resyncs took 1,265 segments from logs, 666 from comparisons and 96 from shared differences.
- **An outage beyond the history,** on ddcc869. A revocation, a departure and a fence stayed exactly pending on all replicas, also after a rolling restart. After a restart of all replicas at once,
  the answers were supersets, and `/v1/pending` lacked the departure's own version.

## Time bounds

Scale 0.04 with 1,160 emulated and 40 real hosts, 40 s, seed 7351, on ddcc869. One run each, with no steal. The second column had 16 CPUs mostly to itself.

| Profile | At a load of about 120 | With free CPUs |
| --- | --- | --- |
| `region-replica-faults` | 2 changes over 2 s, at most 2.13 s; 379 other violations, with 400 resyncs of unrelated switches. The replicas had 11.7 threads waiting for 0.7 cores. | At most 292 ms; 94 violations of the limits on resyncs |
| `region-cold-start` | Catch-up in 2.3 s; 44 violations, those shown for over 3 handshakes | One host with 4 handshakes |
| `region-zone-loss` | Passed | Not run |

So the missed 2 s were CPU starvation. The extra resyncs were not. In the one host that was traced, rebalancing after one fault ran into the next, 6.4 s later, to which the checker attributes it.

## Tests and checkers

Deleted tests were listed by name, and the assertions of all retained ones in the rewritten packages were compared by a script. The assertions that differ were read, but not changes of timing or setup.

- By its name, each deleted test has a successor, or covered a removed mechanism or a release before 0.3.0.
- Three are narrower. `TestHighChangeRateCoalescesWithBoundedDelay` has lost its case of the fixed rate limit, which no longer exists. `TestLaggingVoterDoesNotEndADispute` now tests the monitor without a cluster.
  `TestReplicaWithTwoAddressesGetsOneStream` allows 4 dials instead of exactly 3.
- The lab's restart allowance rises above 3 s only in the `region` profiles. It still ends at the first commit, and `max_quorum_recovery_ms` checks that. But that criterion covers only certain losses of the quorum,
  and the allowance also possible ones.
- `bounds_start_ms` suspends the time bounds in two profiles of deliberate overload, and no check of safety.

## Two reports of the black-box checker

- **[Lost replies during a migration](bugs/outdated-source-drops-copies-of-replies.md)** are no loss for the guest. In the trace that was read, every reply reached the host that had sent the request, and only the stalled source
  lacked its copy. The proposed correction exempts a reply only while a host lacks a step, as the checker already does for other hosts. Seven new records had no such report, even with every packet checked,
  so the conclusion rests on that trace and on reading.
- **A version without a transaction,** after a restore, is a defect of the checker, by reading: it records all attempts of one `Commit` as one, although the first can commit in the discarded history. It did not recur.
