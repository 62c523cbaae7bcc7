# stale-backup-refused-after-disk-failure

A survivor whose disk failed with commits not yet applied gave no stale backup.

- **Status:** fixed
- **Found by:** an independent check of the consensus fixes.
- **Symptom:** `backup save --stale` timed out at every attempt.
- **Cause:** A stale backup waits for every known commit, and a stopped engine abandoned those that it had not applied.
- **Fix:** Unless the process ends, a stopped engine applies all its committed entries from memory, so the backup
  includes them.
- **Cost:** The next attempt to open the disk, or to join, waits for that.
- **Test:** `TestEngineWithFailedStorageAppliesItsRemainingCommits`. Without the fix, the applied index stayed below the
  commit index.
