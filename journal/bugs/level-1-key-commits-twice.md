# level-1-key-commits-twice

After the raise, a retry with a rotated token did not find an idempotency key of feature level 1.

- **Status:** fixed at feature level 3
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** the retry got a second version, and restored a revoked rule.
- **Cause:** level 1 stores only a hash of the token's id and the key, and the lookup used only the caller's token id.
- **Fix:** the raise to level 3 records the namespace of each token from level 1, and `findLevel1Result` tries the ids of the caller's
  namespace for as long as keys of level 1 remain. A token that was deleted below level 3 cannot be recorded: neither the key nor
  the history holds its id. Its rotation is judged by the level at which it happened.
- **Cost:** one SHA-256 hash per such token and keyed request, until those keys have expired. The snapshot has a new field.
- **Test:** `TestKeyOfLevel1AnswersRetryWithRotatedToken` got a second version without the fix.
