# version-zero-reported-enforced

Version 0, and `null` in `versions`, were reported as "enforced".

- **Status:** fixed
- **Found by:** an independent check of the core.
- **Symptom:** A query for the missing version of a refused transaction succeeded.
- **Cause:** Version 0 passed the check for existence, and no host existed then.
- **Fix:** It answers 404.
- **Cost:** None.
- **Test:** `TestVersionThatWasNeverCommittedIsNotFound` got 200.
