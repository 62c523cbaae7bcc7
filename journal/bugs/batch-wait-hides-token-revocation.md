# batch-wait-hides-token-revocation

A batch's wait hid the revocation of its token.

- **Status:** fixed
- **Found by:** an independent check of the documented exceptions.
- **Symptom:** The result was `{"enforced": false, "pending": []}` without an error.
- **Cause:** `addEnforcement` dropped the error of the wait.
- **Fix:** The result has it as `wait_error`. In `error`, existing clients would take a committed transaction for a rejected one.
- **Cost:** None.
- **Test:** `TestBatchWaitReportsTheRevocationOfItsToken` found no error in the response.
