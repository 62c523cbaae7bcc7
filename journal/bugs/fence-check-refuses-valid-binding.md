# fence-check-refuses-valid-binding

A binding to a host that was not fenced got 409.

- **Status:** fixed
- **Found by:** an independent check of the API's fixes.
- **Symptom:** A move failed after a rejected `host_fence` in its batch.
- **Cause:** The first fix of [move-to-fenced-host-succeeds](move-to-fenced-host-succeeds.md) judged a batch before it was
  applied.
- **Fix:** `Apply` checks the fence.
- **Cost:** Feature levels 1 and 2 accept the binding.
- **Test:** `TestFencedHostIsJudgedWhenTheTransactionIsApplied` got 409.
