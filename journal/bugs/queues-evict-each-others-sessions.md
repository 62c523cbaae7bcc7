# queues-evict-each-others-sessions

More than 64 queues of one tenant failed submissions with `unknown_session`.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** About half of the submissions of 200 queues failed without any fault.
- **Cause:** The queue created a new session only once, and other queues evicted it before its first batch.
- **Fix:** It repeats with backoff until `RetryTimeout`, while the outcome is known.
- **Cost:** None.
- **Test:** `TestQueueOutlastsRepeatedEvictionOfNewSessions`: 409.
