# hung-disk-unreported-during-snapshot-fetch

A replica whose disk hung while it fetched a snapshot showed as healthy.

- **Status:** fixed
- **Found by:** an independent check of consensus.
- **Symptom:** After 60 s it was `follower`, and `fabric_consensus_storage_failed` was 0.
- **Cause:** Only log writes and the opening of the store had a timeout.
- **Fix:** A disk operation on the fetched file that takes 30 s gives the role `storage_failed`, also during a join or a repair.
- **Cost:** None.
- **Test:** `TestDiskThatHangsDuringASnapshotFetchIsReported`. A join and a repair were not run.
