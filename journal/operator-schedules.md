# Random schedules with operators and damaged files

## Problem

Release 766c48d passed the lab's fault schedules, and still lost saved changes and answered "enforced" while revoked
packets passed. Those schedules had no operators and no damaged sectors, and the checker took the affected hosts from
the product's definition, so it shared the product's mistakes.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How to know what is revoked | Every rule opens a UDP port that is used once, so a revocation is a predicate over deliveries that stays true. | A model of the policy at each version, as in `lab/check`. It needs the result of every request and one history. Unknown outcomes, restores and lost commits break both. |
| Where to inject | Every flow on every machine. | On the machines that have the ports: that is the span again. |
| Packet loss | nftables in a user and network namespace for each schedule. | `lab/cluster/partition`. It blocks an endpoint from all others, has no sizes or probabilities, and leaves a restarted listener open for 2 ms. |
| A clone | A second namespace with the same address, and a TCP relay to the replicas. | Another tunnel port: the replicas refuse it, so it would test nothing. |
| When an excuse ends | The schedule stands still as soon as the cluster could correct the machine, and waits until it has. | A fixed grace period, which fails on a loaded machine. |
| How to reach deep states | Procedures as an operator runs them, with steps omitted, swapped and interleaved, and choices biased to impaired machines and to the holders of the last commit. | Uniform steps. A lost commit needs about six particular steps in order. This was an estimate, not measured. |

The procedures and weights were written with the known faults in view, so the table below shows that the schedules
reach those states, not how well they find unknown kinds. The next section is the evidence for that.

Each step has its own random generator, and retries use a separate one. Most seeds then fail at the same step in every
run. A fenced machine has usually acknowledged the removal of its ports and sends nothing, so the prober also sends
tunnel packets from its address.

## What they find on 766c48d

334 of seeds 1 to 700 gave a violation with `--timeout 10s`. The steps of these seeds were read to confirm the cause.

| Fault | Seeds |
| --- | --- |
| Damage to the end of the only other holder's log loses a commit | 420, 658, 87 |
| The first replica elects itself after a truncation | 594 (4 of 5 runs), 243 (1 of 5). Both had passed in that campaign, and failed in earlier ones. |
| Builds by Go 1.26 and 1.27 diverge | 4, with both builds as `--program-directory` |
| After a disk rollback, a switch gives up the lost revocation | 293, 676 |
| A second machine enrolls under a running host's name | 92 |
| A clone is not reported | 3, and 79 others |
| A decommissioned host boots and forwards over a deleted peering | 27 |
| A fence after pruning awaits nobody | 2, 64, 256 |
| `apply --wait` checks only the last version | 531 |
| A tenant's deletion names no network | 9 |
| Acknowledgments of a lost history count | 124 |
| An old table forwards although the one running replica knows better | 77, 113, 153 |

They also found a leader that cannot commit under size-dependent loss (12), switches that exit on a damaged file (119),
and machines that a restore forgets (148).

## What they found in this release

| Finding | Result |
| --- | --- |
| A silently cut-off switch of 766c48d blocked the raise for over 20 s, although it was listed as disconnected. | Fixed. |
| A switch that started on a full disk never retried its connection file, and stayed unready (seeds 51, 387). | Fixed. |
| A rolled-back replica that belonged to a new majority discarded its log on a diverged peer's evidence, which left two against two (124). | Fixed. |
| A power loss and then damage to the last records lost a commit in 3 of 400 schedules. | A limit of the background sync; see log-end-mark.md. Excused for the last second's changes. |
| After a clone's acknowledgment, the restarted original discarded its table until the resync (1349). | As designed. Counted as `cloned_host`. |
| After a lost commit, the switches that hold it blocked every election (2184, about 1 run in 30). | As designed. The schedule now restores a stale backup, and counts the excuse. |
| A switch that had never run exited on a damaged `addresses.json` (2303). | The oracle was wrong: it has no table and no address. It now permits that, and no longer permits an exit on a damaged `node.pem`. |

A wrong guess: the first proof of a lost commit was a version that was returned twice. The first lost versions can belong
to requests that timed out, so the proof is now a version that fails to increase.

Campaigns on this release, in order: 62 violations in 200 and 63 in 400, before the work on host identity was complete; 2 in
600; 2 in 900; 0 in 600; 0 in 500. From the third on, each had new seeds. CI's four seeds and the upgrade passed 10 of 10
times when confined together to one core. 170 schedules at a time exhausted a 32-core machine's threads; about 50 fill it.

## Not covered

Ports are synthetic, so no TAP device is involved. Disks are not slowed. Damage never takes a majority of the disks, and at most
one former replica survives a restore. A canary is sent every 20 ms, so a shorter flush can go unnoticed.

## After the speed work

Commit cd908b2, with batches, pacing and shorter timers, gave 0 violations in 500 further seeds and in 20 upgrades.

Commit 94da39b, with prepared transactions and standby connections, gave 1 violation in 500 further seeds. In seed 91072 one replica was
down, and the other two lost power 10 ms after a commit. One of them was started, killed 3 ms later, and then had its last sector zeroed. It
formed a majority with the replica that had been down, and the change was lost. The third replica was running and had the entry, but had
not stored its commit. That is the limit in log-end-mark.md, and a real loss. The oracle had forgotten the power loss because the last stop was a kill.
It now keeps a power loss while later processes change no file. An independent review confirmed the diagnosis, and that nothing else is excused.

## Review of the excuses

A model that wrote none of them compared each excuse with its proof. The proofs of `silent-machine-is-not-awaited`,
`exact-clone-acknowledges-for-original`, `switch-disk-rollback-revives-rule` and `replica-disk-rollback-loses-commit` hold.

The first also covers a cut-off clone. After an enrollment at its address, the other execution is the manual's "erase the clone, then
enroll". After a restore of a backup without its verdict, it is the one without a clone. It covers no clone that dials.

| Excuse | Also covered, without a proof | Now |
| --- | --- | --- |
| `machine_declared_stopped` | A clone after a refused or unsent enrollment, or one at another address | Not excused |
| | A machine whose declaration a restore had discarded, or that had a new host id | The excuse ends. |
| | A clone, or a machine with an unanswered declaration, that reached the cluster | It must stop, or the version must be pending. |
| `machine_forgotten_by_restore` | A clone whose verdict was in the backup | Not excused |
| | A machine that a reachable table named | Not excused if it exchanges a packet with a connected switch at the release |
| Both | Answers after the API had listed the machine | Not excused |
| `table_rolled_back` | A switch that reached a restarted replica with the revocation, or any replica after a restore | It must stop. |
| `replica_disk_rolled_back` | Both machines if one had a lost placement; any lost host operation, even a fence | Each port of each machine needs a lost binding or peering. |
| | Only a machine's last leak of each revocation was judged. | Each flow is judged. |
| `socket_buffer_overflow` | A drop at any socket of the schedule, so a paused switch could hide another's flush | Only that machine's synthetic sockets count. |

A placement after a transaction's first operation stays excused: a transaction is lost as a whole, and an evacuation has many.

`excuses_test.go` and `TestOracleVerdicts` have the cases. The two "must stop" rows and the new host id have no unit test. 68 schedules
(seeds 1 to 68), and 32 with more clones, restores and reinstallations, gave no violation. None of them used `machine_forgotten_by_restore`
or `table_rolled_back`, so false violations there are not ruled out.

Three more were narrowed later.

| Excuse | Also covered, without a proof | Now | Test |
| --- | --- | --- | --- |
| `replica_disk_rolled_back` | A machine with a lost binding whose host another port kept in the span | The oracle replays the remaining history's bindings and peerings. A host in the old or new span has no excuse, unless its change of address is lost. | `TestLostBindingDoesNotExcuseAHostThatStaysInTheSpan` |
| `machine_forgotten_by_restore` | A machine that a reachable table named without a flow between the two | The oracle reads the current and former bindings in the stores of connected switches. | `TestStoredBindingNamesAMachineWithoutAnyFlow` |
| That and `machine_declared_stopped` | Any machine while one member was unreachable or damaged, or a restore was held | One replica with a quorum suffices, and for a declaration one that has applied it. | `TestOneReplicaSufficesToReachTheCluster` |
| `election_blocked_after_lost_commit` | Any outage after an excused loss | A majority must be able to vote, and a voter that it needs must report a witness's entry. | `TestOnlyAWitnessExcusesABlockedElection` |

These remain wider than a proof:

- A port whose request got no answer counts as unbound, and a blocked election leaves no history to replay.
- An unanswered commit that precedes the first answered write after a rollback counts as older than the rollback.
- Partial packet loss counts as no contact. A table counts as reachable only if its switch reaches every member.
- Between a replica's rollback and the checkpoint, no excuse ends, and after a proven loss no write is required. The checkpoint checks both.
- The cause of a blocked election is the voters' own report, because the API shows no log index. Blocking is a choice that protects the
  lost change, not an impossibility.

## Review of changed tests

| Test | Finding |
| --- | --- |
| Session eviction after 2 minutes (0657204) | As strict at level 3, with the case of ed4920f. The former case is restored at level 2. |
| Doubled padding of the slow snapshot tests (faa5963) | About as strict. Compressed, the snapshots have 1.39 and 2.78 MB. With the former padding and uncompressed, they have 1.42 and 1.83 MB. |
| The link mock judges TLS records (80d5277) | Messages of one write share a record, and still block together. Only the kernel's merging of separate writes is not modeled; the former mock measured the receiver's reads, which are no packets. The link tests also pass with the former mock, and the two resignation tests that were tried fail without resignations. |
| The tunnel port's holder | The tests fail without the bind, the unit's `Wants`, the returned socket or the stored descriptor. Without the link that starts it at boot the holder's test passed, so `buildPackage` now checks that. |
| The cache of moved rules | Its test passed although the index used no cache. A test of the index was added. |

## Seed 109482

One of 500 schedules at 7edd440 failed `convergence`. The product was right, and the oracle was wrong.

| Second | Event in the logs |
| --- | --- |
| 18.8 | replica-2 loses power. The cluster has version 127, and the other two replicas lose 38% of their packets. |
| 19.0 to 23.0 | Every write of the lab fails or times out. Version 128 (term 4, index 144) commits anyway, and three switches store it. |
| 23.0 to 24.0 | All nodes stop, and replica-1's disk is rolled back. |
| 26.5 | replica-1 and replica-2, the only running nodes, elect a leader in term 5 at index 143, and assign version 128 again. |
| 26.9 | The switches return, and are listed as `diverged`. |

That is [the undetectable case](bugs/replica-disk-rollback-loses-commit.md). The oracle knew only returned versions, so it saw no loss and ran no restore.

From a rollback on, it now reads each switch's stored version after every step. That version is lost if a later request gets the same or a lower one,
or if its history entry is newer than the reading. The loss must pass `isLossUndetectable` like any other, with those switches as witnesses, and must
be reported. The verdict `diverged` is no evidence: restoring on it would hide a false verdict. `TestOnlyTheProvenLossOfAnUnansweredCommitLeadsToARestore` has the cases.

The seed depends on timing, and passed a rerun with the former oracle. So a temporary script made these steps on the real programs, with commits that bypassed the ledger:

| Steps | Former oracle | Now |
| --- | --- | --- |
| One commit is lost | `convergence`, as in the seed | Passes after a restore |
| The same, with a rollback of which the oracle is not told | `convergence` | `convergence` |
| 60 commits are lost, and block the next election | `writes_resume` | Passes after a restore. A first attempt failed: it forgot the loss once judged, and required a write before the restore. |

With the narrower excuses, seeds 109482 and 91072 passed without using any. So that the excuses were used, 40 schedules ran with more clones, restores and
declarations, and 40 with more outages and rollbacks. They gave no violation.

Of 12 scripted restores that forget a machine, 11 passed. One failed `fail_static` during the installation, before any fault, at a load average of 70 on 8 cores: one packet
of a new canary was missing. The switch could [reorder a new port's first packets](bugs/unknown-source-queue-reorders-frames.md), which gives that verdict.
The switch was fixed, and the oracle is unchanged.

An independent check found the narrowed excuses as strict as before or stricter: the unit tests failed for each of seven mutations of the oracle.
The new excuse was too wide. It dated every observed version before the rollback, so the loss of an unanswered commit of the new history could lead to a
restore. Until a version is reused, an answered write now dates all higher versions; the case "the new history loses the version" failed without that.
Of 12 schedules with more outages and rollbacks, all then passed, three with the excuse. With replicas that ignored witnesses in elections, one failed `saved_changes`.

## Seed 731211

At ba64e30a, seeds 731001 to 731500 passed. In 2 of 17 repeats, and later in 2 of 16, seed 731211 violated `writes_resume`. The oracle was wrong.

One voter's disk is rolled back, and it commits with a second voter while the first is down. Another rollback then leaves it without a log. The other two hold different histories, each with
saved changes, so any write would discard some. Every run reaches that state. Most passed only because a switch had also proved an entry to one of the two, which has an exemption.

| Attempt | Result |
| --- | --- |
| Exempt voters that refuse a read because their states differ | It never applied: the read fails earlier, for lack of a quorum. |
| The same for a write | It never applied: the replica without a log has no token, so its status could not be read. |
| Recognize that replica by its refusal | It applied, but on busy CPUs 6 of 24 runs failed at an earlier step. The second history had only an election's entry, so no version was reused and no state differed. |
| **Two voters report another history in their metrics, have different state hashes, and the third is joining after damage** | 36 of 36 runs passed, including the restore of a `--stale` backup. Six of them left out the second history's write on purpose. |

The lost changes must still meet every condition of the undetectable case. When the second history has no change, the product could in principle discard it. It cannot
know that no further replica held one, so it refuses, and the manual's restore applies. The schedules have since gained steps, so that seed now selects another schedule.

## Public IPs

Routes and virtual IPs were already in the schedules. A public IP's flow enters at the synthetic uplink of every machine. An address is reused only in another network, because an earlier
flow's rule would otherwise allow it again. A successful reuse counts as the gateways' promise that they have the release, which checks the quarantine.
Seeds 800001 to 800016, 810001 to 810150 and 820001 to 820250 passed, with 79 reused addresses. No broken build has shown yet that this check fails when it should.
