# first-write-refusal-ends-failover

A write with a short timeout failed over and then ended with the 429 for an outdated key sequence. No release had this bug.

- **Status:** fixed
- **Found by:** an independent check of the fixes.
- **Symptom:** above 50,000 idempotency keys, `--timeout 2s` failed if the first replica was paused.
- **Cause:** that of idle-client-write-refused-after-upload.
- **Fix:** the same.
- **Cost:** the same.
- **Test:** `TestOutdatedKeySequenceGetsOneAttemptAfterTheTimeout`.
