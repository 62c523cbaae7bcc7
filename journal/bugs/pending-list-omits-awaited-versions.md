# pending-list-omits-awaited-versions

`/v1/pending` omitted versions that were not enforced.

- **Status:** fixed
- **Found by:** an independent check of recorded requests.
- **Symptom:** The list was empty while a fence was pending.
- **Cause:** The lists and gauges came from the backlogs of hosts that got a delta, and enforcement from each version's requirements, which also await earlier changes.
- **Fix:** `pendingIndex` derives the pending list, each host's oldest pending version and both gauges from those requirements. It reads each version once, and verifies the pending ones at every call. The gauges also count machines with a verdict. Backlogs supply only times. A first version read only the history's window. It then read the archive too. Since 0.4.0, [an index](../pending-index.md) logs every pending version instead, and a restarted replica fetches that log from the others. After a restart of all replicas, expired versions fill the rest of the list: exactly if the stored history has them, and otherwise marked `uncertain`. At first a call looked up only 200 of them. Now each call continues one scan, and marks the versions that it has not reached `uncertain` too, so a list that is not full omits nothing.
- **Cost:** About 110 bytes for each pending version, up to 96 MiB. A call that scans 10,000 versions took 89 ms of CPU time, once, in the test's small store. After a restart of all replicas, a full list need not have the oldest versions.
- **Test:** `TestPendingListsAgreeWithEnforcement`: the lists differed with all three seeds. `TestVersionStaysPendingAfterItLeavesTheHistoryWindow` was added with the fix. `TestPendingListHasEveryVersionBeforeTheHistoryWindow` got 2 of 100 versions without the archive. `TestPendingListHasVersionsWithoutAHistoryEntry` lacked the expired version. `TestUncertainVersionsDisplaceNoKnownOneAndNeedAHostThatLacksAChange` covers the reverted attempt. `TestPendingListHasExpiredVersionsThatFollowManyEnforcedOnes` covers the scan.

## Why expired versions are uncertain

Take two histories that differ only in whether version V changed a network of a lagging host or another network, and in which both networks
change again later. Once V's entry has expired, a restarted replica has no record that tells them apart, but V is pending on that host in only one.
A host can lag without limit, so no bounded history avoids this. An enforcement query answers "pending" for both, which is safe. If the list simply did the same,
any expired entry, even that of a deleted tenant without ports, would then raise `FabricChangePending` for a stopped host that lacks nothing, and
100 such versions would displace the revocations that are known to be pending. A host that lacks a change is listed anyway, by that network's last change.

An attempt listed each expired version for the hosts that might lack it. It was reverted, because an independent check of the fix showed that
displacement. With one host stopped, a stranger sent peering requests for 100 s, and then a port on that host was deleted. In 3 of 3 runs, the list had the
stranger's versions 10 to 109 and not the deletion.

Now the known versions are selected first, and the gauges ignore the others. The expired ones start at the lowest version that a host with a known pending change may lack,
so a stopped host that lacks nothing causes none. One call examines at most 10,000 further ones.

Two ways to scan the whole history were rejected by reasoning. Within one call, an hour of a region's 18 million versions would take about a minute. In the background, every
replica would read them after each restart of all, although usually no one asks.
