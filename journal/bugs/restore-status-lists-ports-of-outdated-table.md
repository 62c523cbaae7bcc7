# restore-status-lists-ports-of-outdated-table

`restore-status` listed ports that had moved before the backup.

- **Status:** partly fixed
- **Remains:** `restore-status` lists a port whose deletion before the backup a switch missed, if its network changes during the hold or the table's hash cannot be checked (backup below level 3, earlier switch release, over 262,144 versions behind). The release then needs `--disconnect-ports`.
- **Found by:** an independent check of the operator's tools.
- **Symptom:** The release was refused, with the advice to move running guests' ports back to a failed host.
- **Cause:** A table that precedes the move was taken for the guests' location.
- **Fix:** A table does not count for a port that has a later version in the backup. A deleted port has no version, so it is omitted if the table's
  [hash](restore-status-ignores-diverged-table.md) proves that the backup includes the port's creation, and the backup has its network's last change.
  Without that proof the creation may have been lost, and omitting the port would disconnect its guest unannounced.
  From the code, a port that a switch's table has from before an earlier restore is also listed if it changes during the hold. That was not run.
- **Cost:** That of the hashes.
- **Test:** `TestRestoreOmitsAPortThatMovedBeforeTheBackup` and `TestRestoreOmitsAPortThatWasDeletedBeforeTheBackup`, which failed without the fix, and
  `TestRestoreListsAPortOfAnOutdatedTableThatIsDeletedDuringTheHold`.
  `TestKnownBugRestoreListsADeletedPortOfATableWithoutAHash`, an expected failure, shows what remains.
