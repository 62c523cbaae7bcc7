# idle-client-write-refused-after-upload

A slow upload failed with the 429 for an outdated key sequence. No release had this bug.

- **Status:** fixed
- **Found by:** an independent check of the fixes.
- **Symptom:** after 50,000 idempotency keys, an idle client's upload of 20 s was not repeated.
- **Cause:** that refusal, from the fix of paused-proxy-repeats-write, arrived after the retry deadline.
- **Fix:** each call gets one attempt after that refusal, whatever its deadline. The refusal also has the sequence in its body, because a proxy may remove the header.
- **Cost:** such a call can exceed its timeout by one attempt.
- **Test:** `TestOutdatedKeySequenceGetsOneAttemptAfterTheTimeout`, which got the 429 without the fix.
