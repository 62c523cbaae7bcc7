# fence-rejection-not-stored-with-key

A duplicate of a rejected move to a fenced host was committed later.

- **Status:** fixed
- **Found by:** an independent check of the API's fixes.
- **Symptom:** It reverted a later move.
- **Cause:** The first fix of [move-to-fenced-host-succeeds](move-to-fenced-host-succeeds.md) rejected before the proposal, which
  stores no result.
- **Fix:** `Apply` checks the fence.
- **Cost:** Feature levels 1 and 2 accept the binding.
- **Test:** `TestFencedHostIsJudgedWhenTheTransactionIsApplied` saw the duplicate committed.
