# repeated-stale-restore-gets-lower-epoch

A superseded replica's stale backup restored to a lower version once the clock had passed the superseding epoch.

- **Status:** fixed
- **Found by:** an independent check of the code, then reproduced.
- **Symptom:** The version was below that of an earlier restore of the same backup, and could be one that the superseding cluster had used.
- **Cause:** The epoch's range was skipped only if the epoch was ahead of the clock at the restore.
- **Fix:** It is skipped if the epoch was ahead of the clock at the backup's creation.
- **Cost:** Such a restore always has a lead of at least 19 hours.
- **Test:** `TestRestoresOfASupersededBackupStayOrderedAfterTheClockPassesTheEpoch`, which failed without the fix.
