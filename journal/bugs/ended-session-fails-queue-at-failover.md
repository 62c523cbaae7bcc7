# ended-session-fails-queue-at-failover

A queue whose session had ended between batches failed its next batch if a replica was paused.

- **Status:** fixed at feature level 3
- **Found by:** an independent check of the clients.
- **Symptom:** 409 with an unknown outcome, although a majority was healthy.
- **Cause:** After an attempt without a response, the queue cannot know whether the session ended before or after it.
- **Fix:** After 200 ms without a batch, the queue first repeats its last sequence number without operations, which has no effect, and replaces an
  ended session. It also replaces one that was idle for 5 minutes. That left an eviction within the 200 ms or during the retries, so from level 3 the
  limit on the count spares a session for 2 minutes after its last use. A record of evicted sessions was rejected: it lacks the results of an applied batch.
- **Cost:** One more round trip and log entry for a batch after a pause. An owner can exceed its count for a while, within the 64 MiB of all sessions.
- **Test:** `TestSessionThatEndedWhileIdleSurvivesFailedReplica` and `TestNewSessionsDoNotEndASessionDuringItsRetry` got 409.
