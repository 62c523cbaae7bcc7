# level-1-key-commits-twice

After the raise, a retry with a rotated token did not find an idempotency key of feature level 1.

- **Status:** limit
- **Remains:** A write first sent at feature level 1 commits twice if it is retried after its token was deleted below level 3. Let writes finish before an upgrade.
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** the retry got a second version, and restored a revoked rule.
- **Cause:** level 1 stores only a hash of the token's id and the key, and the lookup used only the caller's token id.
- **Fix:** the raise to level 3 records the namespace of each token from level 1, and `findLevel1Result` tries the ids of the caller's
  namespace for as long as keys of level 1 remain. A token that was deleted below level 3 cannot be recorded: neither the key nor
  the history holds its id.
- **Cost:** one SHA-256 hash per such token and keyed request, until those keys have expired. The snapshot has a new field.
- **Test:** `TestKeyOfLevel1AnswersRetryWithRotatedToken` got a second version without the fix.
  `TestKnownBugKeyOfLevel1CommitsTwiceIfItsTokenWasDeletedBelowLevel3` is expected to fail.

## What remains

The results of levels 1 and 2 are frozen, so a retry there commits twice. After the raise, the state holds only SHA-256(id, key) for the
deleted token. These options were rejected by reasoning, and none was built:

| Option | Defect |
| --- | --- |
| Record the id at the deletion | A replica that starts from a snapshot of level 1 or 2 lacks the record, so results would diverge. |
| Try every id of level 1 | Tokens share the id counter with rules and ports. That is millions of hashes in `Apply` for each request that repeats an old body with a new key. |
| Answer or refuse by the body alone | A new request with the same operations, such as a second revocation, would not be applied. |
