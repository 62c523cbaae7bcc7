# release-omits-port-of-cut-off-host

A release disconnected a working port that no report listed.

- **Status:** fixed
- **Found by:** an independent check of the fix of [restore-status-lists-ports-of-outdated-table](restore-status-lists-ports-of-outdated-table.md), which caused it.
- **Symptom:** A port left a cut-off host before the backup, and returned after it. The release needed no `--disconnect-ports`, and 0 of 20 packets passed.
- **Cause:** The host's own table was skipped as outdated, and the other tables because the host had answered.
- **Fix:** The other tables count if the host's own is outdated for the port.
- **Cost:** None known.
- **Test:** `TestRestoreListsAPortThatReturnedToAHostWithAnOutdatedTable`, which failed without the fix. The bug's script passes.
