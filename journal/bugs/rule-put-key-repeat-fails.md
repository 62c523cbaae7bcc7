# rule-put-key-repeat-fails

A repeated `rule put --remote-network NAME --idempotency-key` failed after the peer had ended the peering.

- **Status:** fixed
- **Found by:** an independent check of the clients' fixes.
- **Symptom:** 422 for a committed rule.
- **Cause:** The request had an id while the name could be resolved, and the name afterwards.
- **Fix:** With a key it always has the name, except at feature level 1, which lacks that field.
- **Cost:** None.
- **Test:** `TestRepeatedRulePutReturnsItsFirstResultAfterUnpeering`: the repetition failed.
