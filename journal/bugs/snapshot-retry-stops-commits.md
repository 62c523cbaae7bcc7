# snapshot-retry-stops-commits

A replica whose disk had room for its log, but not for a snapshot, committed nothing.

- **Status:** fixed
- **Found by:** the script of `old-preallocation-error-fails-storage`, after the fix of `full-disk-flaps-to-follower`.
- **Symptom:** Every write got 503 until space was freed.
- **Cause:** That fix repeated a failed snapshot at each start of the engine, and each failure stopped the engine again.
- **Fix:** Only a snapshot that is due stops the engine. Other retries run every second, and only end the role `storage_failed`.
- **Cost:** A replica with that role could still commit, until the fix of `storage-failed-replica-commits`.
- **Test:** `TestFailedRetryOfASnapshotStopsNoCommit` failed without the fix.
