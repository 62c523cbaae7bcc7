# second-restore-lists-port-moved-before-backup

After a second restore, `restore-status` listed a port whose move was in the backup, and the release was refused.

- **Status:** fixed
- **Found by:** an independent check of the fix of [backup-during-hold-hides-lost-changes](backup-during-hold-hides-lost-changes.md), which caused it.
- **Symptom:** A host had a version that a first restore lost, and stayed down. Its port was moved after the release and before the second backup.
  When the host returned during the second hold, the report advised moving the port back.
- **Cause:** `hasMissedVersion` was false for every table with a lost version.
- **Fix:** Such a table has missed a change in the backup if a released restore is between their versions. Its other ports are still listed.
- **Test:** `TestSecondRestoreOmitsAPortThatMovedAfterTheFirstRelease`, which listed the port without the fix.
