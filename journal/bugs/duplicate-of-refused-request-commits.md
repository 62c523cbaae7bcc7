# duplicate-of-refused-request-commits

A request that was refused with 409 before its proposal left its idempotency key unused.

- **Status:** fixed
- **Found by:** an independent check of the manual's caveats.
- **Symptom:** A delayed duplicate or a retry is judged again, and can commit what its client saw refused.
- **Cause:** Only the state machine stores results.
- **Fix:** The refusal of a release, of a raise, or for the feature level is logged and stored with its key, as in a batch. The entry omits the
  operations, so a replica of 0.3.0 decodes it, and has the hash of the whole body, so a duplicate finds it.
- **Cost:** That refusal takes a log entry, and has at most 640 bytes. The next attempt needs a new key.
- **Test:** `TestRefusalOfAReleaseIsStoredWithItsKey`, `TestRefusalForTheFeatureLevelIsStoredWithItsKey` and `TestRefusalOfARaiseIsStoredWithItsKey`.

## Why levels 1 and 2 had no fix

No entry of those levels stores a given rejection with a key. Since 0.4.0 they accept no write.
