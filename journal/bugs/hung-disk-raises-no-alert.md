# hung-disk-raises-no-alert

A replica with a hung disk raised no alert.

- **Status:** fixed
- **Found by:** an independent check of earlier leads.
- **Symptom:** After 30 s its role was `stopped`, and `fabric_consensus_storage_failed` stayed 0.
- **Cause:** The role was set only after the blocked writer had returned.
- **Fix:** The engine sets `storage_failed` before it waits for its workers. A disk that hangs for 30 s while the store
  is opened has the same effect.
- **Cost:** None.
- **Test:** `TestHungDiskIsReportedAsFailedStorage`, which timed out without the fix.
