# pending-join-retires-repaired-replica

A repaired replica committed its own retirement, and the cluster lost its quorum.

- **Status:** limit
- **Remains:** If a replica joins because its damage cannot be repaired from the running replicas, and another needed voter is lost for good before it votes again, the cluster needs a restore.
- **Found by:** an independent check of consensus.
- **Symptom:** No write committed, although two of three replicas had complete logs.
- **Cause:** The leader logged its earlier request to join without a majority that could commit it.
- **Fix:** A join first commits a membership change without effect. A replica with a repairable state joins only through peers that
  ran before a repair that failed, and not while its own disk refuses the repair. It repairs at once if all other voters run, because they can
  then contradict its disk, and otherwise after 4 s.
- **Cost:** One more commit for each join. While another voter is down, a repairable replica waits 4 s and then verifies its disk: one of five voted after 5.3 s.
  With one of five replicas paused, an independent check measured 10.8 s until the vote, against 6.2 s before this fix.
- **Test:** `TestJoinIsNotLoggedWithoutAMajorityOfOtherVoters`, and `TestRepairableReplicaKeepsItsVoteDespiteAMajority`, whose replica got a
  new id without the fix. `TestVoterFailsBetweenTheTwoEntriesOfAJoin` is expected to fail.

Three replica processes, with one flipped bit in an old log record or in the snapshot:

| | Join first | Repair first |
| --- | --- | --- |
| From the start to the vote | 0.26 to 0.31 s (4 runs) | 0.23 to 0.76 s (12 runs) |
| The other follower is killed during the snapshot fetch | No quorum (1 run) | Quorum (3 runs) |

## What remains

A leads, C is damaged, and B is lost.

If C's state cannot be repaired and A has not seen the join commit, no fix exists. B and C may have saved changes without A, and no
remaining file shows whether they did. A and an empty C must therefore not form a majority. After that commit A holds every saved change,
but only a joint configuration could give C its vote in the same step. Leaving that configuration needs B again, so it would only move the window.

C also counts as unrepairable if every running peer has failed as a source, or if it is damaged again within a minute of a repair.
A later attempt might succeed, but C cannot know that, and waiting for it without a limit would leave the cluster without C's vote.
