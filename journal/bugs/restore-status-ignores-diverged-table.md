# restore-status-ignores-diverged-table

`restore-status` omitted the lost changes of a diverged switch.

- **Status:** fixed
- **Found by:** an independent check of the operator's tools.
- **Symptom:** A lost `port disable` and a lost `host fence` were not listed, and both flows went from 0 to 20 of 20 packets at the release.
- **Cause:** The lost version numbers had been used again, so the table seemed to precede the backup.
- **Fix:** Until the release, a restored level 3 state keeps the backup's version hashes and the witness checksums of its `diverged` verdicts. A switch
  sends its witness with its table, and a table that differs from the backup's history always counts. If no hash can be compared, as in a backup below
  level 3, a table is disregarded only for a port or host that has a later version in the backup.
- **Cost:** Up to 2 MiB of state for each unreleased restore, and one field in a diagnostic response.
- **Test:** The case "reused version" of `TestRestoreReportsTheLostChangesOfATableBelowTheBackupVersion`, which failed without the fix. The bug's script passes.
