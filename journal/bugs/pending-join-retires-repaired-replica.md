# pending-join-retires-repaired-replica

A repaired replica committed its own retirement, and the cluster lost its quorum.

- **Status:** partly fixed
- **Remains:** If another needed voter is lost for good after a damaged replica has begun to join and before it votes again, the cluster needs a restore.
- **Found by:** an independent check of consensus.
- **Symptom:** No write committed, although two of three replicas had complete logs.
- **Cause:** The leader logged its earlier request to join without a majority that could commit it.
- **Fix:** A join first commits a membership change without effect.
- **Cost:** One more commit for each join.
- **Test:** `TestJoinIsNotLoggedWithoutAMajorityOfOtherVoters`. `TestVoterFailsBetweenTheTwoEntriesOfAJoin` is expected to fail.

## What remains

A leads, C is damaged, and B is lost.

If C's state cannot be repaired and A has not seen the join commit, no fix exists. B and C may have saved changes without A, and no
remaining file shows whether they did. A and an empty C must therefore not form a majority. After that commit A holds every saved change,
but only a joint configuration could give C its vote in the same step. Leaving that configuration needs B again, so it would only move the window.

If C's state can be repaired, a repair before any join avoids the retirement. Two versions were built, and neither was kept:

| Version | Result |
| --- | --- |
| Repair at once | The package's tests passed. It removes the 4 s in which restarting peers can come up to contradict a damaged disk, which weakens a check against loss. |
| Send no join until the repair after 4 s has failed | The package's tests, a new test of the kept Raft id and 16 random schedules passed, but those made only one repair. Every repairable fault then costs a voter for 4 s longer, of the 5 s that the lab allows for a recovery. A repair that fails once still leads to the join. |

The second version is not known to be unsafe. It would narrow this bug, at that cost.
