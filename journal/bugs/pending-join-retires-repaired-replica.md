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
