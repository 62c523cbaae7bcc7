# apply-wait-exits-1-after-commit

`apply --wait` exited with 1 and no JSON if the quorum was lost during its wait.

- **Status:** fixed
- **Found by:** an independent check of the clients.
- **Symptom:** The message ended with "the request had no effect", although the change was committed.
- **Cause:** A wait for a tenant dropped its last answer when a later request failed.
- **Fix:** The client returns that answer, marked as local, beside the error, and `apply` reports it with code 3.
- **Cost:** None.
- **Test:** `TestApplyIsPendingIfItsWaitLosesTheQuorum` failed without the fix.
