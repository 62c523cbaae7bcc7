# restore-status-lists-ports-of-outdated-table

`restore-status` listed ports that had moved before the backup.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** The release was refused, with the advice to move running guests' ports back to a failed host.
- **Cause:** A table that precedes the move was taken for the guests' location.
- **Fix:** A table does not count for a port that has a later version in the backup.
- **Cost:** A port that was deleted before the backup is still listed, because it looks like one whose creation was lost.
- **Test:** `TestRestoreOmitsAPortThatMovedBeforeTheBackup`, which failed without the fix.
