# large-entry-resent-per-heartbeat

A large entry was sent again for every heartbeat response of a probing follower.

- **Status:** fixed
- **Found by:** an independent check of consensus.
- **Symptom:** 10 to 30 copies crossed the link, and writes stopped for up to 50 s.
- **Cause:** Raft repeats its probing append, with at least one whole entry, after each heartbeat response.
- **Fix:** A probing append above 1 KiB is sent without entries. A follower also retransmits no proposal while its
  backlog to the leader makes progress.
- **Cost:** One more round trip before a large first entry.
- **Test:** `TestLargeEntryIsSentOnceToAProbingFollower`. Without the fix, more than eight copies arrived.
