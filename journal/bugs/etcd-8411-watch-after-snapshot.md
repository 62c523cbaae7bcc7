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
