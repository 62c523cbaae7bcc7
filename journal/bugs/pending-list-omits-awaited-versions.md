# pending-list-omits-awaited-versions

`/v1/pending` omitted versions that were not enforced.

- **Status:** fixed
- **Found by:** an independent check of recorded requests.
- **Symptom:** The list was empty while a fence was pending.
- **Cause:** The lists and gauges came from the backlogs of hosts that got a delta, and enforcement from each version's requirements, which also await earlier changes.
- **Fix:** `pendingIndex` derives the pending list, each host's oldest pending version and both gauges from those requirements. It reads each version once, and verifies the pending ones at every call. The gauges also count machines with a verdict. Backlogs supply only times. A first version read only the history's window. It now reads the archive too.
- **Cost:** A scrape or list reads the history entries since the previous one while some host lags, in steps of 0.5 ms. In the archive, a step also starts a merge of all tenants' queues.
- **Test:** `TestPendingListsAgreeWithEnforcement`: the lists differed with all three seeds. `TestVersionStaysPendingAfterItLeavesTheHistoryWindow` was added with the fix. `TestPendingListHasEveryVersionBeforeTheHistoryWindow` got 2 of 100 versions without the archive. `TestPendingListHasVersionsWithoutAHistoryEntry` lacked the expired version.

## Expired versions

Take two histories that differ only in whether version V changed a network of a lagging host or another network, and in which both networks
change again later. Once V's entry has expired, a restarted replica has no record that tells them apart, but V affected that host in only one.
A host can lag without limit, so no bounded history avoids this. An enforcement query answers "pending" for both, and now the list does too.

The list leaves out a host that has the last change of each of its networks, unless an entry of the provider, such as a fence, has expired after its
applied version. So a deleted tenant's entries list no stopped host that lacks nothing. The cost is that expired versions that did not affect a lagging
host can fill the list. The gauges and a host's `pending_version` use only versions that are known to affect it, because an expired version has no time.
