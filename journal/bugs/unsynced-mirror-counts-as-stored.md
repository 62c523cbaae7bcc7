# unsynced-mirror-counts-as-stored

A restarted replica could acknowledge log entries that were only in the page cache.

- **Status:** fixed before its release
- **Found by:** reading the recovery of the end mark. No run has lost a commit to it.
- **Symptom:** A replica is killed, or its disk fails, after it has written a record to the end mark and before the log has it. After the restart it
  reports those entries as stored, without a write. A power loss before the next write would then lose them.
- **Cause:** `Open` synced the log's last segment before it read it, but not the end mark, which from level 4 can supply the last record.
- **Fix:** `Open` also syncs the end mark and drops its cached pages.
- **Cost:** One sync at each start.
- **Test:** `TestOpenAwaitsSyncOfMirror`. Without the fix, `Open` succeeded although the mark could not be synced.
