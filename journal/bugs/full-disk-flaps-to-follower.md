# full-disk-flaps-to-follower

A replica whose full disk had failed a snapshot showed as a follower, and a removal relied on it.

- **Status:** fixed
- **Found by:** an independent check of consensus.
- **Symptom:** The role was `follower` in 92 to 95% of the samples.
- **Cause:** The retry tested the disk only with an append to the preallocated log.
- **Fix:** Until it has written a snapshot, the replica reports `storage_failed` and names itself as unusable for a removal.
- **Cost:** None.
- **Test:** `TestRemovalDoesNotCountVoterWhoseLastSnapshotFailed`.
