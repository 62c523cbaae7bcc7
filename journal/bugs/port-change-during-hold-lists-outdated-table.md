# port-change-during-hold-lists-outdated-table

A change of a port during the hold made a table from before its move count again.

- **Status:** fixed
- **Found by:** an independent check of the fix of [restore-status-lists-ports-of-outdated-table](restore-status-lists-ports-of-outdated-table.md).
- **Symptom:** The release was refused, with the advice to move a running guest's port back to a failed host.
- **Cause:** The change overwrote the port's version in the backup.
- **Fix:** A table from before the backup does not count for a binding that the latest table with the port lacks.
- **Cost:** That also omits such a table's binding after a lost move has been repeated. If no later table has the port, it is still listed.
- **Test:** `TestRestoreOmitsAPortThatMovedBeforeTheBackupAndChangedDuringTheHold`, which failed without the fix. The bug's script passes.
