# snapshot-transfer-livelock

A majority never committed again if one member needed a snapshot that took more than about 5 s.

- **Status:** fixed
- **Found by:** an independent check of consensus.
- **Symptom:** The leader resigned again and again, and each complete snapshot was discarded.
- **Cause:** The watchdog ignored the transfer, and the snapshot was offered to Raft with a message of the old term.
- **Fix:** Transferred bytes postpone the resignation. A fetched snapshot stays staged until the next real `MsgSnap` of
  any term, provided that its source is still a checked peer. A fetch from a former leader gets 2 s more, doubled with
  each cancellation; never cancelling would let a trickling source block it. The leader also keeps the log after a
  snapshot that it serves, which steady writes would otherwise compact.
- **Cost:** Up to 256 MiB of the leader's memory while a follower catches up.
- **Test:** `TestFetchedSnapshotIsInstalledUnderALaterTerm`, which found the first transfer discarded without the fix,
  and `TestSnapshotProgressPostponesResignation`.
