# storage-failed-replica-commits

After a failed snapshot, a replica had the role `storage_failed` but led, and served reads and writes.

- **Status:** fixed
- **Found by:** an independent check of the fix for `snapshot-retry-stops-commits`.
- **Symptom:** Writes succeeded on a replica with that role, even on a disk without a free byte.
- **Cause:** A failed snapshot only changed the reported role, and the retry tested the disk with an append to the preallocated log.
- **Fix:** After a failed snapshot the replica writes a file of 1 MiB every second. While that does not fit, it runs no engine. Otherwise it
  resumes and reports its true role. Its status, the alert and the check of a removal still show the failed snapshot.
- **Cost:** A majority with less than 1 MiB free no longer commits to the rest of its preallocated log once a snapshot has failed.
- **Test:** `TestReplicaWithFullDiskRefusesRequestsAfterAFailedSnapshot` failed without the fix. `TestFailedRetryOfASnapshotStopsNoCommit` covers
  the other case. On a full tmpfs, 50 of 50 writes got 503. With 1.2 MiB free, all writes after the engine's restart committed.
  An independent check found that the tests that no longer expect the role passed without the alert's metric.
  `TestFailedRetryOfASnapshotStopsNoCommit` now requires it.
