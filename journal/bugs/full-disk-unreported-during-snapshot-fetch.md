# full-disk-unreported-during-snapshot-fetch

A follower whose disk was too full for a snapshot showed as healthy, and a removal relied on it.

- **Status:** fixed
- **Found by:** an independent check of consensus.
- **Symptom:** The removal succeeded, and no write committed after it.
- **Cause:** A failure of the staged file was only logged, like a network error. A removal counted every voter that
  answered a call.
- **Fix:** Such a failure gives the role `storage_failed` until a snapshot is stored or no longer needed, also during a
  join. The engine keeps running, because a restart would show `follower` between the attempts. A removal counts only
  voters that replicate.
- **Cost:** None.
- **Test:** `TestFollowerThatCannotStoreItsSnapshotReportsFailedStorage`, which timed out without the fix, and
  `TestRemovalDoesNotCountVoterThatAwaitsASnapshot`.
