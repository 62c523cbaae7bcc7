# ended-session-fails-queue-at-failover

A queue whose session had ended between batches failed its next batch if a replica was paused.

- **Status:** partly fixed
- **Found by:** an independent check of the clients.
- **Symptom:** 409 with an unknown outcome, although a majority was healthy.
- **Cause:** After an attempt without a response, the queue cannot know whether the session ended before or after it.
- **Fix:** After 200 ms without a batch, the queue first repeats its last sequence number without operations, which has no effect, and replaces an ended session. It also replaces one that was idle for 5 minutes. What remains: an eviction within those 200 ms, or just after the check, together with a lost response. That needs a record of evicted sessions in the replicated state.
- **Cost:** One more round trip and log entry for a batch after a pause.
- **Test:** `TestSessionThatEndedWhileIdleSurvivesFailedReplica`: 409.
