# queues-evict-each-others-sessions

More than 64 queues of one tenant failed submissions with `unknown_session`.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** About half of the submissions of 200 queues failed without any fault.
- **Cause:** The queue created a new session only once, and other queues evicted it before its first batch.
- **Fix:** It repeats until `RetryTimeout`, while the outcome is known. That alone left 71 failures on a loaded machine, where hedges made outcomes unknown. So a hedged batch now keeps its first request open, and uses that response if the later attempts fail. Then 42 failed because retries 200 ms apart kept evicting each other. Now at most 16 queues of a client replace their session at a time, with random delays of up to 4 s. The lab's recorder assumed one request at a time and no session checks, so the fault tests aborted until it ended the hedged request and skipped those checks.
- **Cost:** A failed batch waits for its hedged requests, at most `AttemptTimeout`.
- **Test:** `TestQueueOutlastsRepeatedEvictionOfNewSessions` (409) and `TestHedgedAttemptDecidesTheOutcomeAfterEviction` (an unknown outcome).
