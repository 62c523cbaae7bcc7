# late-hedge-fails-download

A hedge after the retry deadline failed a download that made progress.

- **Status:** fixed
- **Found by:** an independent check of earlier leads.
- **Symptom:** `the replica is not ready, and another one is`, with no further attempt.
- **Cause:** The hedge ended the attempt, and the deadline then refused the next.
- **Fix:** An attempt that a hedge ends is always followed by another.
- **Cost:** None.
- **Test:** `TestHedgeAfterRetryDeadlineIsFollowedByAttempt`: the read failed.
