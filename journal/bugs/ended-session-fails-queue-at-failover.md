# ended-session-fails-queue-at-failover

A queue whose session had ended between batches failed its next batch if a replica was paused.

- **Status:** partly fixed
- **Found by:** an independent check of the clients.
- **Symptom:** 409 with an unknown outcome, although a majority was healthy.
- **Cause:** After an attempt without a response, the queue cannot know whether the session ended before or after it.
- **Fix:** After 200 ms without a batch, the queue first repeats its last sequence number without operations, which has no effect, and replaces an ended session. It also replaces one that was idle for 5 minutes. The client alone cannot close the remaining window, which needs a record of evicted sessions in the replicated state.
- **Remains:** If a queue's session is evicted within 200 ms of its last use, and the next batch's first attempt also gets no response, that batch fails with an unknown outcome.
- **Cost:** One more round trip and log entry for a batch after a pause.
- **Test:** `TestSessionThatEndedWhileIdleSurvivesFailedReplica`: 409. `TestSessionThatEndsRightAfterBatchSurvivesFailedReplica` shows what remains.
