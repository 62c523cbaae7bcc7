# etcd-8411-watch-after-snapshot

A follower on a link of 2 Mbit/s needed 139 to 228 s to catch up.

- **Status:** fixed
- **Found by:** a scenario from etcd's issue 8411.
- **Symptom:** It received over 40 MB of entries, and was not ready after 120 s.
- **Cause:** By the result of the fixes, repeated copies of its first missing entry filled the link, as in
  `large-entry-resent-per-heartbeat.md`. That was not isolated from the other fixes for slow links.
- **Fix:** See that file and `snapshot-transfer-livelock.md`. In the same scenario the follower was then ready after 18
  s, with a complete watch. It needs no snapshot there, because the compressed entries fit into the retained log, so the
  scenario's demand for one cannot be met.
- **Cost:** None of its own.
- **Test:** `TestLargeEntryIsSentOnceToAProbingFollower`, and `TestSlowClusterWithOneReplicaDownMakesProgress`, which
  forces a snapshot over a slow link during writes. Both failed without the fixes.

## The scenario's demand for a snapshot

Sending one where the retained entries suffice would only slow the follower down. With the other two replicas restarted, which
forces a snapshot, the scenario passed its one run: ready after 110 s instead of 18 s, with 645 of 645 versions in order.

`TestWatchIsCompleteAcrossASnapshotOverASlowLink` makes the same demands: a running follower with an open watch returns over
2 Mbit/s during writes, receives a snapshot, becomes ready, and shows each version once and in order. To be quick, it has a
snapshot of 1.4 MB instead of about 23 MB, and a timeout of 60 s. It was written after the fixes and not run without them.

An independent check judged the Go test less strict than the script: its timeout is about ten times the transfer's duration, and it reopens a failed watch.
