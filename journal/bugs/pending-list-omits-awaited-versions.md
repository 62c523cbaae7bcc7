# pending-list-omits-awaited-versions

`/v1/pending` omitted versions that were not enforced.

- **Status:** partly fixed
- **Remains:** Before the latest 48 MiB of the history, `/v1/pending` has only the versions that the replica saw pending and each network's last change, so it can omit the oldest.
- **Found by:** an independent check of recorded requests.
- **Symptom:** The list was empty while a fence was pending.
- **Cause:** The lists and gauges came from the backlogs of hosts that got a delta, and enforcement from each version's requirements, which also await earlier changes.
- **Fix:** `pendingIndex` derives the pending list, each host's oldest pending version and both gauges from those requirements. It reads each version once, and verifies the pending ones at every call. The gauges also count machines with a verdict. Backlogs supply only times.
- **Cost:** A scrape or list reads the history entries since the previous one while some host lags, in steps of 0.5 ms. Of the versions older than the history's window it has only those that it saw pending and the last change of each network.
- **Test:** `TestPendingListsAgreeWithEnforcement`: the lists differed with all three seeds. `TestVersionStaysPendingAfterItLeavesTheHistoryWindow` was added with the fix. `TestPendingListHasEveryVersionBeforeTheHistoryWindow` shows what remains.
