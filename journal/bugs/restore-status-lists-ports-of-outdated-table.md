# restore-status-lists-ports-of-outdated-table

`restore-status` listed ports that had moved before the backup.

- **Status:** partly fixed
- **Remains:** `restore-status` lists a port that was deleted before the backup if a switch missed the deletion. The release then needs `--disconnect-ports`.
- **Found by:** an independent check of the operator's tools.
- **Symptom:** The release was refused, with the advice to move running guests' ports back to a failed host.
- **Cause:** A table that precedes the move was taken for the guests' location.
- **Fix:** A table does not count for a port that has a later version in the backup.
- **Cost:** None known.
- **Test:** `TestRestoreOmitsAPortThatMovedBeforeTheBackup`, which failed without the fix.
  `TestKnownBugRestoreListsAPortThatWasDeletedBeforeTheBackup`, an expected failure, shows what remains.
- **Options rejected:** By reasoning; none was built. A deleted port leaves no version to compare. Omitting every absent port of a table from
  before the backup would also omit one whose creation an earlier restore lost, and the release would disconnect its guest unannounced.
