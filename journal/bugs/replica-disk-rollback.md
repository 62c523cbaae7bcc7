# replica-disk-rollback

A saved change is lost if a replica's whole disk is rolled back while no other holder of the change can be heard.

- **Status:** open
- **Remains:** A saved change is lost if one replica's whole disk is rolled back and it forms a majority with replicas that
  lack the change, while every replica and switch that knows its commit is unreachable.
- **Found by:** the random schedules, which excuse it as `replica_disk_rolled_back`.
- **Symptom:** The majority elects a leader without the change and uses its version again.
- **Cause:** Take replicas A, B and C. In one execution, A stops, its disk is imaged, and B fails for good. In another, A runs
  again after the image, commits with B, and is rolled back while B is unreachable. A and C then have the same disks and
  receive the same messages in both. The first requires them to accept writes, so they do in the second too.
- **Fix:** None exists without storage that cannot be rolled back. The argument also covers a holder that never learned the
  commit and cannot be elected, whose entry looks like any uncommitted one, and a first replica without
  `--expected-replicas`, which looks like a cluster of one. Reachable evidence is used: see
  `rollback-outvotes-running-holder.md`, `storage-failed-holder-gives-no-evidence.md` and `first-replica-rollback-forks-cluster.md`.
- **Test:** `TestRollbackWithEveryOtherHolderUnreachableLosesCommits` is expected to fail.
