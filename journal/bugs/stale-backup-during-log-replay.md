# stale-backup-during-log-replay

`backup save --stale` just after a start saved only the last snapshot.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** A valid backup of version 1 from a replica whose log had 14,002.
- **Cause:** Nothing waited for the replay.
- **Fix:** `WaitReplayed` waits until the state machine has reached the replica's commit index, also while no engine runs; otherwise the answer is 503. The token is checked again afterwards.
- **Cost:** The backup waits for the replay.
- **Test:** `TestStaleBackupWaitsForLogReplay`: backups of version 1 and others below 8,001. Its first form made one request at a time, and passed without the fix. `TestWaitReplayedCoversTheStoredCommitsWithoutQuorum` covers the new function.
