# snapshot-due-by-size-stops-commits

A replica with room for its log committed almost nothing after a failed snapshot that was due by size or entry count.

- **Status:** fixed
- **Found by:** an independent check of the core.
- **Symptom:** Each new engine stopped just after its replay.
- **Cause:** The replayed entries counted again, so the same snapshot was due at once.
- **Fix:** While the last snapshot has failed, only new entries count.
- **Cost:** None. A disk with less than 1 MiB free still refuses writes, as promised (`storage-failed-replica-commits`).
- **Test:** `TestReplayDoesNotMakeAFailedSnapshotDueAgain` failed without the fix. With 1.1 MiB free on three replicas, writes took about 20 ms.
