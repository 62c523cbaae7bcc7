# duplicate-of-refused-request-commits

A request that was refused with 409 before its proposal left its idempotency key unused.

- **Status:** partly fixed
- **Remains:** Below feature level 3, a 409 for the feature level, for a raise or for a release is not stored with its key, so a duplicate of the request can commit once the reason has ended.
- **Found by:** an independent check of the manual's caveats.
- **Symptom:** A delayed duplicate or a retry is judged again, and can commit what its client saw refused.
- **Cause:** Only the state machine stores results.
- **Fix:** From feature level 3, the refusal of a release that would disconnect ports is logged and stored with its key, as in a batch.
- **Cost:** That refusal takes a log entry with a new field, and has at most 640 bytes. The next release needs a new key.
- **Test:** `TestRefusalOfAReleaseIsStoredWithItsKey` failed without the fix. `TestRefusalForTheFeatureLevelLeavesItsKeyUnused` shows what
  remains.

## Why the rest has no fix

Below level 3, replicas of earlier releases may apply the log, and a key's result is what they compute from the request's operations. They stop
on a field or a raise above their level, and they would execute the release. No entry of theirs stores a given rejection with a key. Logging other,
failing operations under the key would answer a duplicate with 422 instead of the first result, and would not stop one with a rotated token.
