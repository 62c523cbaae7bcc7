# pending-list-omits-versions-after-return

`/v1/pending` omitted the earlier versions that became pending when a host returned to a former address.

- **Status:** fixed
- **Found by:** an independent check of the code, then reproduced.
- **Symptom:** The list had 4 of 6 pending versions. Enforcement queries were correct.
- **Cause:** `pendingIndex` assumed that a version stays enforced on a host, and that none before the host's creation awaits it.
- **Fix:** When a host's table becomes unknown, also by resuming an id, the index scans again from the first version that awaits it.
- **Cost:** One more scan of the history for each such change.
- **Test:** `TestPendingListHasEarlierVersionsAfterAHostReturnsToAFormerAddress`, which failed without the fix.
