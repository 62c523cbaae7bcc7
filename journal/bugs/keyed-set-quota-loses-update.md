# keyed-set-quota-loses-update

Below feature level 3, concurrent `tenant set-quota --idempotency-key` commands reverted each other.

- **Status:** fixed
- **Found by:** an independent check of the clients' fixes.
- **Symptom:** One limit had its former value, and the repetition with the key exited with code 0.
- **Cause:** The first fix of `busy-tenant-blocks-set-quota` wrote without a precondition and checked the history afterwards. A repetition checked an empty range.
- **Fix:** A command that copies a value always has a precondition on the version that it read. The unguarded write and its check are deleted.
- **Cost:** Below level 3, a command that omits a limit can fail with 412 (`busy-tenant-blocks-set-quota`), and its repetition with the key fails with 422.
- **Test:** `TestSetQuotaRevertsNothingBelowLevel3`: an outdated quota was written.
