# backup-during-hold-hides-lost-changes

After the restore of a backup that was saved during a hold, `restore-status` listed no port.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** The release needed no `--disconnect-ports`, revived a disabled and a fenced port, and disconnected a moved one.
- **Cause:** The second backup's version exceeds that of every table, so all tables seemed to precede it.
- **Fix:** A table whose version any restore has discarded always counts (`FindTableOrigin`).
- **Cost:** None known.
- **Test:** The case "backup during a hold" of `TestRestoreReportsTheLostChangesOfATableBelowTheBackupVersion`, which failed without the fix. The bug's script passes.
