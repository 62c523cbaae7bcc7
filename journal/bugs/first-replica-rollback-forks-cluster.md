# first-replica-rollback-forks-cluster

A first replica that was rolled back to before the joins ran as a second cluster.

- **Status:** fixed
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** It returned hundreds of versions that the majority never had, also after it could reach the others.
- **Cause:** It counted diverged peers only among its own voters, skipped verification on a disk that had never run, and
  had no record of the intended size.
- **Fix:** `init` and `restore` take `--expected-replicas`, and the replica refuses reads and writes until it has seen
  that many voters. A sole voter also stops when a peer shows a membership change that its log lacks, and a first start
  waits 0.6 s for peers. The first version let the majority take the fork's commit index for a witness, and never elect
  a leader again. Memberships are now part of the comparison of histories.
- **Cost:** The first start of a cluster takes 0.6 s longer. Without the flag, a rolled-back first replica that reaches
  nobody still commits: it cannot be told from a cluster of one. That is a case of the open
  [replica-disk-rollback-loses-commit](replica-disk-rollback-loses-commit.md).
- **Test:** `TestFirstReplicaRefusesRequestsUntilTheExpectedReplicasVote`, which got 404 without the API's check.
  `TestForkedFirstReplicaStopsWhenItReachesTheMajority`, which timed out without the fix.
  `TestRolledBackFirstReplicaCommitsNothingBelowTheExpectedVoterCount`,
  `TestCompleteClusterMayShrinkBelowTheExpectedVoterCount` and `TestFirstStartWaitsForPeers` cover the new setting and
  wait.
